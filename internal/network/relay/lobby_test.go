package relay

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

func startOnLoopback(t *testing.T) *Server {
	s := must(Start(Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestSilentStrangersKeepNoDeviceFromTCP(t *testing.T) {
	s := startOnLoopback(t)
	for range lobbyPlaces + 50 {
		conn := must(net.Dial("tcp", s.address.HostPort))
		defer conn.Close()
	}
	stream, err := datagram.Dial(t.Context(), "", []netip.AddrPort{netip.MustParseAddrPort(s.address.HostPort)})
	if err != nil {
		t.Fatal(err)
	}
	v := &visitor{hello: must(hop.NewHello(keyOf("phone"), s.address.Key))}
	stream.Write(v.seal(hop.KindHello, v.hello.Credential(s.address.Pass), hop.Ping{Stamp: 1}.Frame()))
	stream.Serve(func(packets []datagram.Packet) {
		v.receive(packets)
		stream.Close()
	})
	if v.latest().Stamp != 1 {
		t.Error("the device got no answer")
	}
}

func TestStreamThatOnlyDrawsRefusalsIsEnded(t *testing.T) {
	s := startOnLoopback(t)
	stream, began := must(datagram.Dial(t.Context(), "", []netip.AddrPort{netip.MustParseAddrPort(s.address.HostPort)})), time.Now()
	v := &visitor{hello: must(hop.NewHello(keyOf("stranger"), s.address.Key))}
	for range 2 * unprovenPackets {
		stream.Write(v.seal(hop.KindUp, nil))
	}
	if stream.Serve(v.receive); time.Since(began) > 9*time.Second {
		t.Errorf("it lasted until its time was up, and drew %d refusals", len(v.refusals))
	}
}

func TestLobbyIsSharedAmongSources(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLobby()
		var flood sync.WaitGroup
		defer flood.Wait()
		flooding, stop := context.WithCancel(t.Context())
		defer stop()
		flood.Go(func() {
			for i := 0; flooding.Err() == nil; i++ {
				ctx, evict := context.WithCancel(flooding)
				p, _ := l.enter(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 5: byte(i % 3), byte(i >> 8), byte(i)}), evict)
				flood.Go(func() { _ = p.awaitTurn(ctx) })
				time.Sleep(200 * time.Microsecond)
			}
		})
		time.Sleep(time.Second)
		began := time.Now()
		p, evicted := l.enter(netip.MustParseAddr("192.0.2.1"), func() { t.Error("the device was evicted") })
		if err := p.awaitTurn(t.Context()); err != nil || !evicted || time.Since(began) > 20*time.Millisecond {
			t.Errorf("beside 5,000 connections a second, its turn came after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Second)
	})
}
