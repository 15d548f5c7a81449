package arbiter

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// maxClosed bounds the histories whose end a voter remembers. For an older one a sleeper needs a link.
const maxClosed = 8

// ServeClose answers a [wire.Close], after putting it to the log if that has yet to be done.
func (a *Arbiter) ServeClose(ctx context.Context, from ids.Device, request []byte) (*wire.Reply, error) {
	asked := new(wire.Close)
	if err := wire.Unmarshal(request, asked); err != nil {
		return nil, failure.New(failure.Invalid, "the request to close a history is malformed")
	}
	reply := &wire.CloseReply{History: a.history()}
	if state := a.State(); state.History == reply.GetHistory() {
		reply.Councils = council.Page(council.Since(state.Councils, asked.GetHistory(), asked.GetNumber()))
		// Only "closed" is final. The other rulings rest on a fresh read, which also shows that the history has a quorum.
		if !a.isClosedBy(asked) && a.mayJudge(from, asked) && a.CatchUp(ctx) == nil {
			reply.Refusal = wire.FailureOf(a.propose(ctx, asked))
			a.rule(from, asked, reply)
		}
	}
	for _, c := range a.Membership().GetGoneBackFrom() {
		if council.History(c) == asked.GetHistory() {
			reply.WentBack, reply.KnewLater = true, reply.GetKnewLater() || c.GetNumber() > asked.GetNumber()
		}
	}
	if a.attestClosed(asked) {
		reply.Ruling = closed
	}
	return &wire.Reply{Body: wire.Marshal(reply)}, nil
}

// mayJudge keeps a stranger from causing any work, unless it brings an admin's signature, or follows a
// recovery that an admin has turned down.
func (a *Arbiter) mayJudge(from ids.Device, asked *wire.Close) bool {
	state, recovery := a.State(), asked.GetRecovery()
	isKnown := state.Roster.Admits(from) || state.Roster.HasRemoved(from)
	switch {
	case state.Roster == nil, recovery != nil && a.isOnOrPast(council.History(recovery)):
		return false
	case asked.GetHistory() != a.history(): // it can still reject a rival of the recovery that it followed
		return recovery != nil && isKnown
	case !council.Has(a.Voters.Voters(), a.Self):
		return false
	case recovery == nil:
		return state.Roster.CheckChoice(a.Strand, asked.GetChoice()) == nil
	default:
		return isKnown || a.accepts(recovery) || state.Roster.ChoiceAgainst(council.History(recovery)) != nil
	}
}

// propose commits what a request calls for, and returns why a choice doesn't count. The roster then tells the outcome.
// The leader checks it all again: the checks here only spare the log, but for [Arbiter.hasWon].
func (a *Arbiter) propose(ctx context.Context, asked *wire.Close) (refusal error) {
	r, recovery := a.State().Roster, asked.GetRecovery()
	var op []byte
	switch {
	case asked.GetHistory() != a.history():
		return nil
	case asked.GetChoice() != nil:
		if err := r.CheckChoice(a.Strand, asked.GetChoice()); err != nil {
			return err
		}
		if recovery == nil && !a.hasWon(ctx, asked.GetChoice()) {
			return nil
		}
		op = roster.Choose(asked.GetChoice(), recovery)
	case r.Shut() == nil && a.accepts(recovery) && council.Compare(recovery, a.Voters.Voters()) > 0:
		op = roster.Close(recovery)
	default:
		return nil
	}
	_ = a.Commit(ctx, op) // the asker repeats a request that has had no effect
	return nil
}

// hasWon reports whether the old voters say that their history was chosen. A signature doesn't show that,
// since the loser of two opposite choices has one too, and would leave both histories closed.
func (a *Arbiter) hasWon(ctx context.Context, choice *wire.Choice) bool {
	saved, behind := a.notices()
	for _, n := range slices.Concat(saved, behind) {
		if council.History(n.GetFormer()) == choice.GetOld() && council.History(n.GetRecovery()) == choice.GetRecovered() {
			h := a.hear(ctx, n, nil)
			return h.ruling == rejected && h.choice() != nil
		}
	}
	return false
}

// rule fills in what a fresh roster says of a recovery, unless that is "closed", which must be saved first.
// A voter that has left the history in question can only reject: that its new one is frozen says nothing of the old.
func (a *Arbiter) rule(from ids.Device, asked *wire.Close, reply *wire.CloseReply) {
	state, recovery := a.State(), asked.GetRecovery()
	if recovery == nil || state.History != reply.GetHistory() {
		return
	}
	ruling := state.Roster.RulingOn(a.Strand, recovery)
	if ruling == rejected || (ruling == frozen && asked.GetHistory() == reply.GetHistory()) {
		reply.Ruling, reply.Removed, reply.Choice = ruling, state.Roster.HasRemoved(from), state.Roster.ChoiceAgainst(council.History(recovery))
	}
}

// closure returns what has frozen or closed the device's history, as far as it knows, or nil.
func (a *Arbiter) closure() *wire.Closure {
	r := a.State().Roster
	if r == nil || r.Shut() == nil || r.Closure.GetCause().GetHistory() != a.history() {
		return nil
	}
	return r.Closure
}

func (a *Arbiter) isClosedBy(asked *wire.Close) bool {
	c := a.closure()
	return c.GetRuling() == closed && sameCause(c.GetCause(), asked)
}

// sameCause reports whether two requests would end one history for the same other.
// One that names no other only asks whether the history has been given up.
func sameCause(a, b *wire.Close) bool {
	if a.GetRecovery() == nil && b.GetChoice() != nil && a.GetChoice().GetOld() != b.GetChoice().GetOld() {
		return false
	}
	return a.GetHistory() == b.GetHistory() && council.Same(a.GetRecovery(), b.GetRecovery())
}

// attestClosed reports whether the device can say, now and from now on, that a history has been closed. Its pages go when
// it follows, and sleepers ask days later, so it saves the answer before it gives it.
func (a *Arbiter) attestClosed(asked *wire.Close) bool {
	isSaved := func(m *wire.Membership) bool {
		return slices.ContainsFunc(m.GetClosed(), func(c *wire.Close) bool { return sameCause(c, asked) })
	}
	if asked.GetHistory() != a.history() {
		return isSaved(a.Membership())
	}
	cause := a.closure().GetCause()
	if cause == nil || !a.isClosedBy(asked) {
		return false
	}
	err := a.Remember(func(m *wire.Membership) {
		if !isSaved(m) {
			m.Closed = append(m.Closed[max(len(m.GetClosed())+1-maxClosed, 0):], cause)
		}
	})
	return err == nil && isSaved(a.Membership())
}

// pursue has a device whose history is closed follow the recovery. If that has removed it, nobody else will call on it.
// It doesn't block.
func (a *Arbiter) pursue() {
	if a.successor() == nil {
		return
	}
	a.Go(&a.pursuing, func(ctx context.Context) {
		for tries := 1; a.Awake(ctx) == nil; tries++ {
			recovery := a.successor()
			if recovery == nil {
				return
			}
			a.Shown(council.Founder(recovery), []*wire.Council{recovery})
			if !task.Retry(ctx, tries, time.Second, timing.OutageRetry) {
				return
			}
		}
	})
}

// successor returns the recovery that the device's history is to make way for, or nil.
func (a *Arbiter) successor() *wire.Council {
	if c := a.closure(); c.GetRuling() == closed {
		return c.GetCause().GetRecovery()
	} else if c != nil {
		return nil
	}
	// A stored folder may hold a voter's word for a recovery that the log has never seen. Those who had it don't ask again.
	voters := a.Voters.Voters()
	for _, c := range slices.Backward(a.Membership().GetClosed()) {
		if recovery := c.GetRecovery(); c.GetHistory() == council.History(voters) && council.Compare(recovery, voters) > 0 && a.accepts(recovery) {
			return recovery
		}
	}
	return nil
}
