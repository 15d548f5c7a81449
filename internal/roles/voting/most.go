package voting

import (
	"context"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Among five voters, a roll call needs only three that are steady: they run on proof, and have forgotten nothing.
// They could give the caller a new seat instead, but between its two seats the strand would survive no further loss.
//
// Every majority has one of the three, so their logs hold every commit. But an absent voter may hold a vote or an acknowledgement
// that the caller has forgotten, and make a majority of it later. So the three also pass a fence: before they read their logs,
// they move beyond any term in which it can have been given. Whoever learns of such a term learns of the claim with it.
//
// Among an even number, a new seat leaves room for another loss, and fewer than a majority prove nothing: see journal/restarts.md.

// MayAskMost reports whether a roll call could end this device's doubt though some voters are away.
func (s *Seat) MayAskMost() bool {
	voters := len(s.Courier.Voters().GetDevices())
	return voters >= 5 && voters%2 == 1 && s.Facts().Seat() == 0 && s.merelyUnproven() && s.Replica.State().Seat(s.Membership().GetSeat()).GetVoting()
}

// seekMost follows a roll call that some have missed, and reports whether the rest confirm this device.
func (s *Seat) seekMost(ctx context.Context, voters *wire.Council, first roll, seat, disk uint64) (roll, bool) {
	if !s.MayAskMost() || !first.hasSteadyMajority(s.Device.Self, voters) || len(first) == len(voters.GetDevices()) {
		return nil, false
	}
	claim, err := s.stake(ctx, seat, disk)
	if err != nil {
		return nil, false
	}
	answers := roll{}
	term, _ := first.best(voters)
	s.callOnEach(ctx, slices.Collect(maps.Keys(first)), max(term, 1), answers)
	confirmed := s.learn(ctx, answers.claims()) == nil && answers.hasSteadyMajority(s.Device.Self, voters) && answers.honour(claim) && answers.isFenced(voters)
	return answers, confirmed && s.merelyUnproven() && s.Device.Witness.Disk() == disk
}

// hasSteadyMajority is false while the voters may be changing, or anything is known against the caller's disk.
func (r roll) hasSteadyMajority(self ids.Device, voters *wire.Council) bool {
	steady := 0
	for d, p := range r {
		if r.outdates(p, voters) {
			return false
		}
		if d != self && p.GetSteady() && council.Has(voters, d) && council.Compare(p.GetCouncil(), voters) == 0 {
			steady++
		}
	}
	own, answered := r[self]
	return answered && own.change() <= store.Touched && council.Has(voters, self) && len(voters.GetDevices())%2 == 1 && steady >= council.Majority(voters) && !r.changing()
}

// isFenced reports whether each steady voter has passed every term that any of them had before.
func (r roll) isFenced(voters *wire.Council) bool {
	highest, _ := r.best(voters)
	for _, p := range r {
		if p.GetSteady() && p.GetTerm()+consensus.FenceGap <= highest {
			return false
		}
	}
	return true
}
