package voting

import (
	"bytes"
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// One of two voters whose disk is empty, or from before it took its seat, can't be given a new one: that is a commit, which
// needs the old seat's vote. So it adopts the old seat, as a disk that is known to be lost.
//
// That rests wholly on the other's log. Nothing commits among two without both, so that holds every commit and every change
// of voters, provided that it has not gone back itself. The adopter knows nothing of that, not even whether the two are still
// the voters. So the other must have a proof of its own, and the adopter's answer to a roll call must not give it one.

// adoptListedSeat puts such a device in doubt on the seat that its copy lists, if the other voter's answer allows.
func (s *Seat) adoptListedSeat(ctx context.Context) {
	f := s.Facts()
	own, voters := f.Membership.GetSeat(), f.Voters
	if len(voters.GetDevices()) != 2 || f.Replica.Seat(own) != nil || !f.Continuable() || council.Compare(f.Replica.Council(), voters) != 0 {
		return
	}
	seats := f.Replica.Config.GetSeats()
	i := slices.IndexFunc(seats, func(seat *wire.Seat) bool { return seat.GetVoting() && bytes.Equal(seat.GetDevice(), f.Self[:]) })
	if i < 0 {
		return
	}
	answers, absent := s.callRoll(ctx, voters)
	if len(absent) > 0 || !answers.allowAdoption(f.Self, voters) {
		return
	}
	_ = s.RememberWithin(ctx, func(m *wire.Membership) { // if this fails, the caller tries again
		if m.GetSeat() == own {
			m.TakeSeat(seats[i].GetId(), 0)
			m.UnprovenSeat, m.Unproven = 0, nil
		}
	})
}

// allowAdoption reports whether the other of two voters has proof of its disk, and knows of no later voters.
func (r roll) allowAdoption(self ids.Device, voters *wire.Council) bool {
	for d, p := range r {
		if d != self && (!p.GetProven() || p.GetBelowFloor() || council.Compare(p.GetCouncil(), voters) != 0) {
			return false
		}
	}
	return !r.changing()
}

// seatlessPartner returns the other of two voters, if that has forgotten its seat. It then counts as absent.
// A pending change may leave no need of it, and rules its adoption out.
func (r roll) seatlessPartner(self ids.Device, voters *wire.Council) []ids.Device {
	if len(voters.GetDevices()) != 2 || !council.Has(voters, self) || r.changing() {
		return nil
	}
	return slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return d == self || !r[d].GetSeatless() })
}
