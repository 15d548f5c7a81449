package arbiter

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// summon keeps telling the other devices of a recovery made here, for some hours after each start,
// so that old voters that return don't carry on by themselves.
func (a *Arbiter) summon() {
	const rounds = 100
	isFounder := func() bool {
		state := a.State()
		own := council.SinceRecovery(state.Councils)
		return state.Usable && len(own) > 0 && council.Founder(own[0]) == a.Self && !a.Membership().GetRemoved()
	}
	if !isFounder() {
		return
	}
	a.Go(&a.summoning, func(ctx context.Context) {
		for round := 1; round <= rounds && a.Awake(ctx) == nil && isFounder(); round++ {
			for _, d := range a.State().Roster.Active(func(d roster.Device) bool { return d.ID != a.Self }) {
				a.Send(d.ID, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: new(wire.Summons)}})
			}
			if !task.Retry(ctx, round/4, time.Second, 5*time.Minute) {
				return
			}
		}
	})
}

// AskAdmins has a voter that has been away call the admins that don't vote, since one may have recovered the strand.
// By now that one calls only once a minute, and until then the old voters would acknowledge commits. It doesn't block.
func (a *Arbiter) AskAdmins() {
	const maxAsked = 8
	r, voters := a.State().Roster, a.Voters.Voters()
	if r == nil || !council.Has(voters, a.Self) || a.Membership().GetRemoved() {
		return
	}
	admins := r.Active(func(d roster.Device) bool {
		_, holds, _ := r.Authority(d.ID) // one with no authority holds nothing
		return holds.Has(caps.Admin) && !council.Has(voters, d.ID)
	})
	for _, d := range admins[:min(len(admins), maxAsked)] {
		a.Voters.Introduce(d.ID)
	}
}
