package relayconn

import (
	"context"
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
