package voting

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// copyStanding is what a copy of a voter's disk, or one that is known to be old, knows of its original.
type copyStanding struct {
	voters int
	// changing says that some log holds a change of voters.
	changing bool
	// The original has been seen to run, has come to a relay, never said that it stopped, or stopped where the copy starts.
	rivalled, displaced, unstopped, moved bool
	// outwaited says that the other copy has had [rivalPause] to take the seat, and has this one's place at no relay.
	outwaited bool
}

func (s *Seat) copyOf(disk uint64, voters *wire.Council) copyStanding {
	w := s.Device.Witness
	c := copyStanding{
		voters:   len(voters.GetDevices()),
		rivalled: w.FateOf(disk).Rivalled, displaced: w.WasDisplaced(), unstopped: w.MayHaveRival(disk),
		moved: w.WasMoved(disk) && w.HeardAll(),
	}
	if c.rivalled || c.displaced {
		s.contested.CompareAndSwap(nil, new(time.Now()))
		since := s.contested.Load()
		c.outwaited = since != nil && time.Since(*since) >= rivalPause &&
			!slices.ContainsFunc(s.Device.Network.Relays(s.ID), func(relay link.RelayState) bool { return relay.Displaced })
	}
	return c
}

// mayCallRoll reports whether a roll call could give the device its seat. Only one of two voters may take it from a rival,
// since the other has every commit, and can't give it a new seat.
func (c copyStanding) mayCallRoll() bool { return !c.rivalled || c.voters == 2 && c.outwaited }

// mayResume reports whether the copy may stand in for its original.
// Among fewer than three voters, one that is cloned is no minority. An only voter has no other log to fall back on,
// so it needs its relays' word that the copy is no old backup.
func (c copyStanding) mayResume() bool {
	switch {
	case !c.mayCallRoll():
		return false
	case c.voters == 1:
		return !c.unstopped && c.moved
	case c.voters == 2 && (c.rivalled || c.displaced):
		// After a change of voters, the other copy may have no need of the one that holds it to the claim.
		return c.outwaited && !c.changing
	default:
		return true
	}
}

// KeepPlace has an only voter take its places at the relays back from a copy of it, which can't serve the members
// who would find it there.
func (s *Seat) KeepPlace() {
	if s.isOnlyVoter() && s.Status().Voting && !s.InDoubt() {
		s.Device.Network.TakeBack(s.ID)
	}
}
