package voting

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
)

// maySealProve reports whether spending the seal of a seat's incarnation would end its doubt.
//
// A seal leans on claims: if this disk has been outrun by one that called the roll instead, the other voters stop it.
// So it proves nothing for a device that is the only voter, or that its own log may have made so.
func (s *Seat) maySealProve(m *wire.Membership) bool {
	state := s.Replica.State()
	isAlone := func(voters *wire.Council) bool { return council.IsOnly(voters, s.Device.Self) }
	if m.GetSeatDisk() != s.Device.Witness.Disk() || s.isSuperseded(m) || isAlone(s.Courier.Voters()) || isAlone(state.Council()) {
		return false
	}
	pending, err := s.Replica.HandOversAfter(state)
	return err == nil && !slices.ContainsFunc(pending, func(h replica.HandOver) bool { return isAlone(h.Voters) })
}

// inherits reports whether a spent seal, or trust in the disk, answers for a seat.
func (s *Seat) inherits(m *wire.Membership) bool {
	w := s.Device.Witness
	return w.Inherits(m.GetSeatIncarnation()) && s.maySealProve(m)
}

// unseal passes a sealed seat to this incarnation, and reports whether it may. The seat has merely paused, so it keeps
// its term, vote, floor and claim.
func (s *Seat) unseal(ctx context.Context) bool {
	w, before := s.Device.Witness, s.Membership()
	if w.AwaitSeal(ctx, before.GetSeatIncarnation()); !s.inherits(before) {
		return false
	}
	err := s.RememberWithin(ctx, func(m *wire.Membership) {
		if m.GetSeat() == before.GetSeat() && m.GetSeatIncarnation() == before.GetSeatIncarnation() {
			m.SeatIncarnation = w.Incarnation()
		}
	})
	s.Log.Debug("this device has spent its seal, and votes again", "error", err) // after an error the caller tries again
	return true
}

// AwaitedRelays returns the addresses of the relays whose answers would end this device's doubt.
func (s *Seat) AwaitedRelays() []string {
	m := s.Membership()
	if relays := s.Device.Witness.SealWaitsFor(m.GetSeatIncarnation()); relays != nil && s.maySealProve(m) {
		return relays
	}
	return nil
}
