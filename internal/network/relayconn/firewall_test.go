package relayconn

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

func TestAVisitorThatHasHadAReplyDoesNotTakeLatePingsForAFirewall(t *testing.T) {
	for _, replied := range []bool{false, true} {
		s, now := newSet(), time.Now()
		s.Serve, s.Go = func([]datagram.Packet) {}, func(func(context.Context) func(time.Time)) {}
		c := s.Conn(addressOf(1))
		c.ips = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}
		letter := hop.Frame{Type: hop.TypeCall, Class: hop.Live, Body: []byte{hop.FirstLetter}}
		if c.Post(now, letter, false); replied {
			reply := c.hello.Key.SealDown(letter.Append(hop.NewRun().AppendSaltedHeader(nil, c.hello.Conn, now)))
			c.receive(now, &datagram.Packet{Data: reply}, func(*Conn, hop.Frame) {})
		}
		c.Check(now)
		for range 20 {
			now = now.Add(100 * time.Millisecond)
			s.Tend(now)
		}
		if c.dialing == replied {
			t.Errorf("replied = %v, and dialing = %v", replied, c.dialing)
		}
	}
}

// A letter that has been kept waiting yields, and a relay's silence then passes for a refusal.
func TestARefusalByTCPDoesNotMakeAFirewallPassForAFullRelay(t *testing.T) {
	for _, byTCP := range []bool{false, true} {
		s, now := newSet(), time.Now()
		withTCP(s)
		full, other := s.Conn(addressOf(1)), s.Conn(addressOf(2))
		if full.Check(now); byTCP {
			full.stream = new(datagram.Stream)
		} else {
			s.udpAt = now
		}
		full.refused(now, hop.Version, hop.Refusal{Reason: hop.Busy, RetrySeconds: 2})
		for range 15 {
			other.Send(now, hop.Frame{Type: hop.TypeCall, Class: hop.Feed, Body: []byte{hop.FirstLetter}})
			now = now.Add(50 * time.Millisecond)
			s.Tend(now)
		}
		if other.dialing != byTCP {
			t.Errorf("byTCP = %v, and dialing = %v", byTCP, other.dialing)
		}
	}
}

func TestALateRefusalByUDPEndsTheDialThatItsLatenessCaused(t *testing.T) {
	silent, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	var dial func(context.Context) func(time.Time)
	s, now := newSet(), time.Now()
	s.Serve, s.Go = func([]datagram.Packet) {}, func(job func(context.Context) func(time.Time)) { dial = job }
	c := s.Conn(addressOf(1))
	c.ips = []netip.AddrPort{netip.MustParseAddrPort(silent.Addr().String())}
	for c.Check(now); !c.dialing; s.Tend(now) {
		now = now.Add(100 * time.Millisecond)
	}
	refusal := hop.Refusal{Reason: hop.Busy, RetrySeconds: 1, Counter: c.counter}.Append(nil, c.hello.Conn)
	prefix, _ := hop.ParsePrefix(refusal)
	s.Receive(now, prefix, &datagram.Packet{Data: refusal}, nil)
	if dial(t.Context())(now); c.dialing || c.fruitless > 0 {
		t.Error("the dial went on until it failed")
	}
}
