package relayconn

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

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
