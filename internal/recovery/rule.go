package recovery

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/wire"
)

// maxConfirmed bounds the recoveries that a voter remembers having confirmed. For an older one a sleeper needs a link.
const maxConfirmed = 8

// Rule answers an appeal. It rests on a fresh read, so it also shows that this device's history has a quorum.
//
// A voter that confirms a recovery is about to follow it, which ends that quorum. So it remembers its answer for those
// that ask later. One that followed on its user's word has no such answer to give.
func (a *Arbiter) Rule(ctx context.Context, from ids.Device, appeal *wire.Appeal) *wire.Reply {
	state, voters, recovery := a.State(), a.Voters.Voters(), appeal.GetRecovery()
	own := council.History(voters)
	reply := &wire.Reply{History: own}
	if state.History() == own {
		reply.Councils = council.Page(council.Since(state.Config.GetCouncils(), appeal.GetHistory(), appeal.GetNumber()))
	}
	authority, _ := ids.DeviceFrom(appeal.GetFounder()) // the zero id may recover nothing
	asked := &wire.Appeal{History: appeal.GetHistory(), Recovery: recovery}
	hasConfirmed := func(m *wire.Membership) bool {
		return slices.ContainsFunc(m.GetConfirmed(), func(c *wire.Appeal) bool { return proto.Equal(c, asked) })
	}
	hasLeft := own != appeal.GetHistory()
	// Of a history that it has left, a voter can only dispute a rival of the recovery that it followed.
	mayJudge := !hasLeft || recovery != nil && !hasConfirmed(a.Membership())
	mayJudge = mayJudge && (recovery == nil || !a.isOnOrPast(council.History(recovery)))
	if mayJudge && state.History() == own && (hasLeft || council.Has(voters, a.Self)) && (state.Admits(from) || state.Removed(from)) && a.CatchUp(ctx) == nil {
		if state = a.State(); state.History() != own {
			return reply
		}
		// A founder that leads the history that it left has been rolled back to before its own recovery, which nobody can continue.
		leader := a.Voters.Leader()
		rolledBack := !hasLeft && !leader.IsZero() && (leader == authority || leader == council.Founder(recovery))
		reply.Disputed, reply.Removed = !MayRecover(state.Roster, authority) || rolledBack, state.Removed(from)
		if reply.GetDisputed() {
			return reply
		}
		if !hasLeft && council.IsRecovery(recovery) && council.Advance(a.Strand, nil, []*wire.Council{recovery}, state.Roster.MayRecover) != nil {
			_ = a.Remember(func(m *wire.Membership) { // what isn't saved isn't confirmed
				if !hasConfirmed(m) {
					m.Confirmed = append(m.Confirmed[max(len(m.GetConfirmed())+1-maxConfirmed, 0):], asked)
				}
			})
		}
	}
	reply.Confirmed = hasConfirmed(a.Membership()) && (hasLeft || MayRecover(a.State().Roster, council.Authority(recovery)))
	return reply
}
