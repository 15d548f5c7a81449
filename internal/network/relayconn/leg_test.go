package relayconn

import (
	"math"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/hop"
)

func TestTalliesGiveTheLossAcrossAWrapAndARelayThatForgets(t *testing.T) {
	c, now := newSet().Conn(addressOf(1)), time.Now()
	tally := hop.Tally{Counter: math.MaxUint32 - 150, Received: 500, Sent: math.MaxUint32 - 50}
	cross := func(lostEachWay uint32) float64 {
		tally.Counter, tally.Sent = tally.Counter+100, tally.Sent+100
		tally.Received, c.received = tally.Received+100-lostEachWay, c.received+100-lostEachWay
		c.noteTally(now, tally)
		return c.Estimate().Loss
	}
	cross(0)
	wrapped := cross(0) + cross(0)
	tally.Received, tally.Sent = 0, 0
	if forgotten := cross(0); wrapped > 0 || forgotten > 0 {
		t.Errorf("with nothing lost, it found %v and %v", wrapped, forgotten)
	}
	for range 20 {
		cross(5)
	}
	if loss := cross(5); math.Abs(loss-0.05) > 0.005 {
		t.Errorf("a loss of 5%% was taken for %v", loss)
	}
}

func TestOnlyLossesThatNoRelayAvoidsCountAgainstTheDevice(t *testing.T) {
	for lostAtOther, want := range map[uint32]uint32{0: 0, 20: 100} {
		s, now := newSet(), time.Now()
		lossy, other := s.Conn(addressOf(1)), s.Conn(addressOf(2))
		s.tend(other)
		for i := uint32(1); i <= 6; i++ {
			other.noteTally(now, hop.Tally{Counter: 100 * i, Received: (100 - lostAtOther) * i})
			lossy.noteTally(now, hop.Tally{Counter: 100 * i, Received: 80 * i})
		}
		if total := lossy.State(now, addressOf(1)).Total; total.Lost != want {
			t.Errorf("with %d%% lost at the other relay, it counted %+v", lostAtOther, total)
		}
	}
}
