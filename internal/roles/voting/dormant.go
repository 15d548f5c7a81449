package voting

import (
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/trust/roster"
)

// spell is what a voter has learned since it began to vote, and keeps while its strand is dormant.
type spell struct {
	holder
	began   uint64 // the index that had been applied
	beganAt uint64 // and the position
	// ledSince is the position at which its last tenure began, in ledTerm.
	ledTerm, ledSince uint64
	lifetimes         roster.Lifetimes
	rooms             quota.Rooms
}

// holder is who speaks for a seat.
type holder struct {
	seat, disk uint64
	claimedAs  uint64 // as in the membership
}

// Dormant is what an occupied seat keeps while its strand is closed. The seat that is given it must still pass every check
// of [Seat.Start], and goes on from it only if it does so at once, as the same holder.
type Dormant struct {
	*spell
	excused   bool
	group     consensus.Dormant
	sequencer *sequencer.Dormant
}

// Idle reports whether the seat is occupied, and has nothing to do until the strand's next message.
func (s *Seat) Idle() bool {
	v := s.voter.Load()
	return v != nil && v.halted.Load() == nil && s.Current() && !s.leaderless.Load() && v.group.Idle() && !s.alone.gate.holds()
}

// Fold calls stop, which must end the seat's work, and returns what is to be kept. That is nil if the seat was empty.
func (s *Seat) Fold(stop func()) *Dormant {
	v, q := s.voter.Load(), s.sequencer.Load()
	if stop(); v == nil || v.halted.Load() != nil {
		return nil
	}
	v.lifetimes.Fold()
	d := &Dormant{spell: v.spell, excused: s.excused.Load(), group: v.group.Fold()}
	if q != nil {
		d.sequencer = q.Fold()
	}
	return d
}

// Resume calls start, during which [Seat.Start] goes on from d, unless that is nil. The caller holds the role lock.
func (s *Seat) Resume(d *Dormant, start func()) {
	if d != nil && d.disk == s.Device.Witness.Disk() {
		s.excused.Store(d.excused)
		s.resuming.Store(d)
		defer s.resuming.Store(nil)
	}
	start()
}
