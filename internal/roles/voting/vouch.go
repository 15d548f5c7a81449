package voting

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

var (
	errAccused = failure.New(failure.Invalid, "this device's disk is known to be an old one, or another copy of it has run, so nobody can vouch for it. "+
		"It votes again once the other storage devices have brought it up to date")
	errBusy    = failure.New(failure.CatchingUp, "this device is copying the strand; try again when that is done")
	errUnasked = failure.New(failure.CatchingUp, "this device has yet to look for its disk's mark at its relays; try again when it is not suspended")
)

// Awaited returns the voters whose answers this device is waiting for, if [Seat.Vouch] would do in their place.
func (s *Seat) Awaited() []ids.Device {
	if s.Occupied() || !s.InDoubt() || s.accused() {
		return nil
	}
	awaited := council.Devices(s.Courier.Voters())
	if last := s.latest.Load(); last != nil {
		awaited = slices.Clone(last.absent)
	}
	return slices.DeleteFunc(awaited, func(d ids.Device) bool { return d == s.Device.Self })
}

// AwaitsOperator reports whether this device is an only voter whose folder has been moved or restored, for all that it can tell.
func (s *Seat) AwaitsOperator() bool {
	return s.isOnlyVoter() && s.InDoubt() && !s.accused() && s.Device.Witness.FateOf(s.Membership().GetSeatDisk()).Change == store.Copied
}

// accused reports whether a nameplate, mark, stamp or claim shows that the seat has been further on than this disk, or has another holder.
func (s *Seat) accused() bool {
	m, w := s.Membership(), s.Device.Witness
	return w.FateOf(m.GetSeatDisk()).Change == store.Replaced || s.isSuperseded(m)
}

var errNotForKeepers = failure.New(failure.Invalid, "no relay has shown this host's mark, or its folder has been moved or changed, "+
	"so only its own operator can vouch for it, with `strandline vouch`")

// Waits reports whether [Seat.Vouch] has anything to end or to refuse.
func (s *Seat) Waits() bool { return s.InDoubt() && !s.Occupied() || s.AwaitsLog() }

// VouchFromAfar is Vouch for a pool's keeper, who can't see the machine. So nothing about the disk may be amiss but its
// new incarnation, and a relay's mark must have had its chance to accuse it.
func (s *Seat) VouchFromAfar(ctx context.Context) (vouched bool, err error) {
	if err := s.awaitRelaysWord(ctx); err != nil {
		return false, err
	}
	switch w := s.Device.Witness; {
	case s.accused():
		return false, errAccused
	case !w.HasMark() || s.Membership().GetSeatDisk() != w.Disk():
		return false, errNotForKeepers
	}
	return s.Vouch(ctx)
}

// awaitRelaysWord returns once the relays have had their time to show the node's mark.
func (s *Seat) awaitRelaysWord(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timing.Pursuit, errUnasked)
	defer cancel()
	w := s.Device.Witness
	return s.Replica.Advanced().Until(ctx, func() bool { return w.Asked(true) || w.Asked(s.isOnlyVoter()) })
}

// Vouch takes the operator's word that this disk holds all that the device last had, and that no other copy of it will run.
// It reports whether that has ended a doubt. The word is for this once, and evidence that comes later still stops the voter.
func (s *Seat) Vouch(ctx context.Context) (vouched bool, err error) {
	if err := s.returnToUnprovenSeat(ctx); err != nil {
		return false, err
	}
	if s.AwaitsLog() {
		err := s.dropFloor(ctx)
		return err == nil, err
	}
	if !s.InDoubt() && s.diskChecked() {
		return false, nil
	}
	w := s.Device.Witness
	if !w.Settled() {
		return false, store.ErrFull
	}
	if err := s.awaitRelaysWord(ctx); err != nil {
		return false, err
	}
	if err := s.proving.LockUnless(ctx); err != nil {
		return false, err
	}
	defer s.proving.Unlock()
	if w.Unwitnessed() { // or a relay that it hears or marks once it votes, and that has no mark either, would undo this
		w.ForgoMark()
	}
	if s.MayReclaimNow() {
		s.reclaim(ctx) // the voters that are there may know better than the operator, or may all be there
	}
	if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	before, disk := s.Membership(), w.Disk()
	switch {
	case !s.InDoubt():
		return false, nil
	case s.accused():
		return false, errAccused
	}
	if err := w.Vouched(ctx); err != nil {
		return false, err
	}
	// The seat goes on under its last claim, so that a later one by another copy still stops it. Only a moved folder can't.
	if last := s.claims().On(before.GetSeat()); last != nil && last.GetDisk() != disk {
		if _, err := s.stake(ctx, before.GetSeat(), disk); err != nil {
			return false, err
		}
	}
	if err := s.retake(ctx, before, disk, s.Replica.Log().State().GetTerm(), floorOf(before), before.GetFloorAfterLoss()); err != nil {
		return false, err
	}
	s.Log.Warn("this device votes again on its operator's word that its disk was not restored")
	if s.AwaitsLog() {
		return true, s.dropFloor(ctx)
	}
	return true, nil
}

// AwaitsLog reports whether this voter is below the floor of its roll call, only in case its disk has gone back.
func (s *Seat) AwaitsLog() bool {
	return s.BelowFloor() && !s.Membership().GetFloorAfterLoss() && s.Facts().Seated() && s.diskChecked()
}

// dropFloor frees the vote of a disk that has forgotten nothing. The voter that had the better log may have gone.
func (s *Seat) dropFloor(ctx context.Context) error {
	if !s.roleLock.LockWithin(timing.Answer) {
		return errBusy
	}
	defer s.Changed()
	defer s.roleLock.Unlock()
	s.Stop()
	return s.RememberWithin(ctx, func(m *wire.Membership) {
		if !m.GetFloorAfterLoss() {
			m.FloorTerm, m.FloorIndex = 0, 0
		}
	})
}

// returnToUnprovenSeat puts the device back in doubt on its old seat, if the majority that was giving it a new one has gone.
// The new seat has never counted, since it votes only after the old one's removal, which this log would hold.
func (s *Seat) returnToUnprovenSeat(ctx context.Context) error {
	mayReturn := func() bool {
		m, state := s.Membership(), s.Replica.State()
		if !state.Seat(m.GetUnprovenSeat()).GetVoting() || m.GetUnproven().GetSeat() != m.GetUnprovenSeat() || !s.merelyUnproven() {
			return false
		}
		pending, err := s.Replica.HandOversAfter(state)
		return err == nil && len(pending) == 0
	}
	if !mayReturn() || !courier.Unreached(s.Courier.Poll(ctx)) {
		return nil
	}
	if !s.roleLock.LockWithin(timing.Answer) {
		return errBusy
	}
	defer s.Changed()
	defer s.roleLock.Unlock()
	if s.Stop(); !mayReturn() {
		return nil
	}
	s.forsaken.Store(s.Membership().GetSeat())
	return s.RememberWithin(ctx, func(m *wire.Membership) {
		if m.GetUnproven() != nil {
			m.CopySeat(m.GetUnproven())
			m.UnprovenSeat, m.Unproven = 0, nil
		}
	})
}
