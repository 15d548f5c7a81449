package recovery

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// maxConfirmed bounds the recoveries that a voter remembers having confirmed. For an older one a sleeper needs a link.
const maxConfirmed = 8

// Rule answers an appeal. It rests on a fresh read, so it also shows that this device's history has a quorum.
//
// A voter that confirms a recovery is about to follow it, which ends that quorum. So it remembers its answer for those
// that ask later. One that followed on its user's word has no such answer to give.
//
// A recovery may have died with its founder's disk. So unless the asker has seen it running, a voter gives up no commit for it.
func (a *Arbiter) Rule(ctx context.Context, from ids.Device, appeal *wire.Appeal) *wire.Reply {
	state, voters, recovery := a.State(), a.Voters.Voters(), appeal.GetRecovery()
	own := council.History(voters)
	reply := &wire.Reply{History: own}
	if state.History() == own {
		reply.Councils = council.Page(council.Since(state.Config.GetCouncils(), appeal.GetHistory(), appeal.GetNumber()))
	}
	authority, _ := ids.DeviceFrom(appeal.GetFounder()) // the zero id may recover nothing
	asked := &wire.Appeal{History: appeal.GetHistory(), Recovery: recovery}
	hasLeft, isNew := own != appeal.GetHistory(), !hasConfirmed(a.Membership(), asked)
	// Of a history that it has left, a voter can only dispute a rival of the recovery that it followed.
	mayJudge := !hasLeft || recovery != nil && isNew
	mayJudge = mayJudge && (recovery == nil || !a.isOnOrPast(council.History(recovery)))
	// A voter that has joined the recovered strand is a stranger here.
	mayJudge = mayJudge && (state.Admits(from) || state.Removed(from) || !hasLeft && a.isByAnAdmin(recovery, state))
	if mayJudge && state.History() == own && (hasLeft || council.Has(voters, a.Self)) && a.CatchUp(ctx) == nil {
		disputed := !hadRight(a.State().Roster, authority, recovery) || !hasLeft && isNew && a.isForsaken(ctx, appeal)
		if state = a.State(); state.History() != own {
			return reply
		}
		if reply.Disputed, reply.Removed = disputed, state.Removed(from); disputed {
			return reply
		}
		if !hasLeft && a.isByAnAdmin(recovery, state) && (appeal.GetRunning() || council.Continues(recovery, own, a.AtLastCommit().Point())) {
			_ = a.Remember(func(m *wire.Membership) { // what isn't saved isn't confirmed
				if !hasConfirmed(m, asked) {
					m.Confirmed = append(m.Confirmed[max(len(m.GetConfirmed())+1-maxConfirmed, 0):], asked)
				}
			})
			a.pursue()
		}
	}
	reply.Confirmed = hasConfirmed(a.Membership(), asked) && (hasLeft || hadRight(a.State().Roster, council.Authority(recovery), recovery))
	return reply
}

func hasConfirmed(m *wire.Membership, asked *wire.Appeal) bool {
	return slices.ContainsFunc(m.GetConfirmed(), func(c *wire.Appeal) bool { return proto.Equal(c, asked) })
}

// isForsaken reports whether a recovery's founder has been rolled back to the history that it left, and nobody is known to carry on.
// Where the voters can't do without the founder, they could never confirm it anyway.
func (a *Arbiter) isForsaken(ctx context.Context, appeal *wire.Appeal) bool {
	voters, leader, founder := a.Voters.Voters(), a.Voters.Leader(), council.Founder(appeal.GetRecovery())
	authority, _ := ids.DeviceFrom(appeal.GetFounder())
	switch {
	case appeal.GetRunning() && most(voters, func(v ids.Device) bool { return v != founder }):
		return false
	case !leader.IsZero() && (leader == authority || leader == founder):
		return true
	case founder.IsZero():
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Answer/2) // the asker is waiting, and will ask again
	defer cancel()
	_, err := a.progressOn(ctx, founder, council.History(voters))
	return err == nil
}

func (a *Arbiter) isByAnAdmin(recovery *wire.Council, s *replica.State) bool {
	mayRecover := func(authority ids.Device) bool { return hadRight(s.Roster, authority, recovery) }
	return council.IsRecovery(recovery) && council.Advance(a.Strand, nil, []*wire.Council{recovery}, mayRecover) != nil
}

// pursue has a voter follow a recovery that it has confirmed, once enough of the others have. The appeal that was answered
// is then closed, and if the recovered strand has removed this voter, nobody will call on it again. It doesn't block.
func (a *Arbiter) pursue() {
	if a.unfollowed() == nil {
		return
	}
	a.Go(&a.pursuing, func(ctx context.Context) {
		for tries := 1; a.Awake(ctx) == nil; tries++ {
			recovery := a.unfollowed()
			if recovery == nil {
				return
			}
			a.Shown(council.Founder(recovery), []*wire.Council{recovery})
			if !task.Sleep(ctx, task.Backoff(tries, time.Second, timing.OutageRetry)) {
				return
			}
		}
	})
}

// unfollowed returns the last recovery of its present history that the device has confirmed, unless the voters now dispute it.
func (a *Arbiter) unfollowed() *wire.Council {
	voters := a.Voters.Voters()
	for _, c := range slices.Backward(a.Membership().GetConfirmed()) {
		recovery := c.GetRecovery()
		if c.GetHistory() == council.History(voters) && council.Compare(recovery, voters) > 0 && !proto.Equal(recovery, a.refuted.Load()) {
			return recovery
		}
	}
	return nil
}
