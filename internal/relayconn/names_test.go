package relayconn

import (
	"context"
	"net/netip"
	"testing"
	"time"
)

// The old machine may go on answering, with a copy of the relay that those who look the name up afresh don't use.
func TestAConnectionFollowsItsRelaysName(t *testing.T) {
	s, now, a := newSet(), time.Now(), addressOf(1)
	var lookUps []func(context.Context) func(time.Time)
	s.Go = func(work func(context.Context) func(time.Time)) { lookUps = append(lookUps, work) }
	a.HostPort = "localhost:1"
	c, former := s.Conn(a), netip.MustParseAddrPort("127.0.0.9:1")
	c.ips, c.resolvedAt = []netip.AddrPort{former}, now
	for _, at := range []time.Time{now.Add(time.Minute), now.Add(time.Hour)} {
		c.resolve(at)
	}
	if len(lookUps) != 1 {
		t.Fatal("the name was looked up", len(lookUps), "times")
	}
	if lookUps[0](t.Context())(now); c.endpoint().Addr == former {
		t.Error("it stays at", former)
	}
}
