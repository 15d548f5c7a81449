package datagram

import (
	"net/netip"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"
)

// A packet must find the whole process idle, with no timer near, so the receiver is a process of its own.
func TestWorkThatAPacketStartsOnOneThreadIsInterrupted(t *testing.T) {
	const variable = "DATAGRAM_TEST_SENDER"
	socket, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if sender := os.Getenv(variable); sender != "" {
		answerOnceInterrupted(socket, Endpoint{Addr: netip.MustParseAddrPort(sender)})
		return
	}
	receiver := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	receiver.Env = append(os.Environ(), variable+"="+socket.Local().String(), "GOMAXPROCS=1")
	if err := receiver.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Wait() }) // the context has killed it
	answers := make(chan Endpoint, 1)
	go socket.Serve(func(packets []Packet) { answers <- packets[0].Peer })
	for i, pause := range []time.Duration{10 * monitorNap, monitorNap / 4, 5 * monitorNap, 0} {
		select {
		case from := <-answers:
			time.Sleep(pause)
			socket.Write([]Packet{{Data: []byte{0}, Peer: from}})
		case <-time.After(10 * time.Second):
			t.Fatalf("the work for packet %d let no other goroutine run", i)
		}
	}
}

func answerOnceInterrupted(socket Socket, to Endpoint) {
	answer := []Packet{{Data: []byte{0}, Peer: to}}
	socket.Write(answer)
	socket.Serve(func([]Packet) {
		var otherRan atomic.Bool
		go otherRan.Store(true)
		for !otherRan.Load() {
		}
		socket.Write(answer)
	})
}
