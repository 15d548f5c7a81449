//go:build unix

package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A caller that is slow to be scheduled returns its connection long after the reply, when the node may have restarted.
func TestAConnectionThatDiedBeforeItWasReturnedIsNotUsed(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	p := pool{address: listener.Addr().String(), dial: dial}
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

func TestTheJSONAPIChecksAConnectionBeforeUsingIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer server.Close()
	c := New(server.URL, "")
	defer c.Close()
	for range 2 {
		if _, err := c.Strand("s").Run(t.Context(), Transaction{SQL: "SELECT 1"}); err != nil || len(c.pool.idle) != 1 {
			t.Fatal(len(c.pool.idle), "idle connections, and", err)
		}
		server.CloseClientConnections()
		if _, err := c.pool.idle[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	}
}
