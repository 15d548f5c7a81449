package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// collect serves a socket or a stream, and copies what comes.
func collect(serve func(func([]Packet))) <-chan Packet {
	got := make(chan Packet, 1024)
	go serve(func(packets []Packet) {
		for _, p := range packets {
			p.Data = bytes.Clone(p.Data)
			got <- p
		}
	})
	return got
}

func next(t *testing.T, got <-chan Packet) Packet {
	t.Helper()
	select {
	case p := <-got:
		return p
	case <-time.After(30 * time.Second):
		t.Fatal("no packet came")
		return Packet{}
	}
}

func TestSocketsOfEveryFamilyAnswerFromTheAddressThatWasCalled(t *testing.T) {
	for _, c := range []struct{ server, client, called string }{
		{"127.0.0.1:0", "127.0.0.1:0", "127.0.0.1"}, {":0", ":0", "127.0.0.1"}, {":0", "127.0.0.1:0", "127.0.0.9"},
		{"[::1]:0", "[::1]:0", "::1"}, {":0", ":0", "::1"},
	} {
		t.Run(c.server+" called at "+c.called, func(t *testing.T) {
			if probe, err := net.ListenPacket("udp", net.JoinHostPort(c.called, "0")); err == nil {
				probe.Close()
			} else if c.called != "127.0.0.1" {
				t.Skip("this machine lacks the address")
			}
			server, client := must(ListenShared(c.server, 1))[0], must(Listen(c.client))
			defer server.Close()
			defer client.Close()
			questions, answers := collect(server.Serve), collect(client.Serve)
			to := netip.AddrPortFrom(netip.MustParseAddr(c.called), server.Local().Port())
			client.Write([]Packet{{Data: []byte("question"), Peer: Endpoint{Addr: to}}})
			server.Write([]Packet{{Data: []byte("answer"), Peer: next(t, questions).Peer}})
			if p := next(t, answers); p.Peer.Addr != to || string(p.Data) != "answer" {
				t.Errorf("%q came from %v", p.Data, p.Peer.Addr)
			}
		})
	}
}

func TestTrainsArriveAsTheirPacketsAndABadAddressLosesOnlyItsOwn(t *testing.T) {
	a, b := must(Listen("127.0.0.1:0")), must(Listen("127.0.0.1:0"))
	defer a.Close()
	defer b.Close()
	got := collect(b.Serve)
	for round := range 5 { // the receiver takes whole trains only after the first
		packets := []Packet{{Data: []byte{1}, Peer: Endpoint{Addr: netip.MustParseAddrPort("[::1]:1")}}}
		for i := range 60 {
			packets = append(packets, Packet{Data: bytes.Repeat([]byte{byte(round + i)}, MaxSize-i/59*500), Peer: Endpoint{Addr: b.Local()}})
		}
		a.Write(packets)
		for i, want := range packets[1:] {
			if p := next(t, got); !bytes.Equal(p.Data, want.Data) {
				t.Fatalf("packet %d of round %d has %d bytes", i, round, len(p.Data))
			}
		}
	}
}

func TestAFailedReadIsNotTheLast(t *testing.T) {
	results := []error{&net.OpError{Op: "read", Err: net.ErrWriteToConnected}, nil, net.ErrClosed}
	keepReading(func() (err error) {
		err, results = results[0], results[1:]
		return err
	})
	if len(results) > 0 {
		t.Errorf("it stopped with %d reads to go", len(results))
	}
}

func TestAStreamKeepsPacketsApart(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	got := collect(func(handle func([]Packet)) { must(NewAcceptor()).Accept(must(listener.Accept()), atOnce).Serve(handle) })
	stream := must(Dial(t.Context(), "", []netip.AddrPort{listener.Addr().(*net.TCPAddr).AddrPort()}))
	defer stream.Close()
	for size := 1; size <= MaxSize; size += 7 {
		stream.Write(bytes.Repeat([]byte{byte(size)}, size))
	}
	for size := 1; size <= MaxSize; size += 7 {
		if p := next(t, got); !bytes.Equal(p.Data, bytes.Repeat([]byte{byte(size)}, size)) {
			t.Fatalf("got %d bytes, want %d", len(p.Data), size)
		}
	}
}

func atOnce() error { return nil }

func TestGatherKeepsTheOrderWithinEachGroup(t *testing.T) {
	b := NewBatch()
	for _, name := range []string{"b1", "a1", "b2", "c1", "a2"} {
		i := b.Add(Endpoint{})
		b.Packets[i].Data = append(b.Packets[i].Data, name...)
	}
	b.Gather(func(i int) int { return int(b.Packets[i].Data[0]) })
	var got []byte
	for _, p := range b.Packets {
		got = append(got, p.Data...)
	}
	if string(got) != "a1a2b1b2c1" {
		t.Errorf("got %s", got)
	}
}
