//go:build unix

package client

import (
	"errors"
	"io"
	"net"
	"testing"
)

// A caller that is slow to be scheduled returns its connection long after the reply, when the node may have restarted.
func TestAConnectionThatDiedBeforeItWasReturnedIsNotUsed(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	p := pool{address: listener.Addr().String()}
	dead, err := p.get(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_ = far.Close()
	if _, err := dead.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	p.put(dead, true)
	next, err := p.get(t.Context())
	if err != nil || next == dead {
		t.Fatal("got the dead connection, or", err)
	}
	_ = next.Close()
}
