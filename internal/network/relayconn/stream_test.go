package relayconn

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
)

// withTCP lets a set use TCP, and counts the work that it would start, which here is only dials and streams.
func withTCP(s *Set) (started *int) {
	started = new(int)
	s.Serve = func([]datagram.Packet) {}
	s.Go = func(func(context.Context) func(time.Time)) { *started++ }
	return started
}

func TestANewStreamIsGivenTimeForALateFirstAnswer(t *testing.T) {
	acceptor, err := datagram.NewAcceptor()
	if err != nil {
		t.Fatal(err)
	}
	near, _ := net.Pipe()
	stream := acceptor.Accept(near, nil)
	defer stream.Close()
	s, began := newSet(), time.Now()
	withTCP(s)
	s.SetNeeds([]Need{{Relays: addressesOfOneRelay(1, 1), Count: 1}}, true, false)
	s.Tend(began)
	c := s.Conn(addressOf(1))
	c.trip = time.Millisecond // from before the link became slow
	c.useStream(began, stream)
	now := began
	for ; c.stream != nil && now.Sub(began) < time.Minute; now = now.Add(50 * time.Millisecond) {
		s.Tend(now)
		s.Take()
	}
	if kept := now.Sub(began); kept < timing.Dial || kept > 2*timing.Dial {
		t.Error("a silent stream was kept for", kept)
	}
}

func TestTCPIsTriedAtOnceWhereUDPHasStoppedWorking(t *testing.T) {
	udp, tcp := datagram.Endpoint{Addr: netip.MustParseAddrPort("127.0.0.1:1")}, datagram.Endpoint{Stream: new(datagram.Stream)}
	for sinceUDP, want := range map[time.Duration]int{time.Second: 0, time.Minute: 1} {
		s, now := newSet(), time.Now()
		dials, home := withTCP(s), s.Conn(addressOf(1))
		home.heardBy(now.Add(-sinceUDP), udp)
		home.heardBy(now, tcp)
		if s.Conn(addressOf(2)).Check(now); *dials != want {
			t.Errorf("%v after UDP last worked, another relay was dialled %d times", sinceUDP, *dials)
		}
	}
}

func TestASuccessorIsOfferedOnlyOnceItHasTakenTheDevice(t *testing.T) {
	s, now := newSet(), time.Now()
	old := s.Conn(addressOf(1))
	old.noteSuccessor(addressOf(2).String())
	if got := old.State(now, addressOf(1)).Replacement; got != "" {
		t.Error("before any answer it offers", got)
	}
	old.successor.passWorks = true
	if got := old.State(now, addressOf(1)).Replacement; got != addressOf(2).String() {
		t.Errorf("after an answer it offers %q", got)
	}
	old.successor.fail(now, "dead")
	if got := old.State(now, addressOf(1)).Replacement; got != "" {
		t.Error("after a failure it offers", got)
	}
}
