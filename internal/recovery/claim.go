package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// claimLife is how long the user is told of a claim. Each search for the voters renews one whose bearer is online.
const claimLife = 10 * time.Minute

// claim is a chain of councils that leads to another history.
type claim struct {
	bearer ids.Device
	chain  []*wire.Council
	// recovery is the first that the device would have to cross.
	recovery *wire.Council
	at       time.Time
}

// Shown takes councils from a device on another history. It doesn't block.
func (a *Arbiter) Shown(bearer ids.Device, chain []*wire.Council) {
	// It is for the last voters before a recovery to confirm it.
	if a.Voters.Adopt(council.Advance(a.Strand, a.Voters.Voters(), chain, nil)) {
		a.Voters.Introduce(bearer) // it may know of later councils than fitted in its answer
	}
	m, ok := a.moveAlong(chain, anyone)
	if !ok {
		return
	}
	c := &claim{bearer, chain, m.recoveries()[0], time.Now()}
	a.claim.Store(c)
	a.shown.Broadcast()
	a.Go(&a.checking, func(ctx context.Context) {
		if a.check(ctx, m.throughFirst()) {
			a.Voters.Introduce(bearer)
		} else {
			task.Sleep(ctx, time.Second) // each check costs the voters a fresh read
		}
	})
}

// anyone accepts every signer. A signature shows only who made a recovery, and not that they had the right.
func anyone(ids.Device) bool { return true }

// moveAlong returns the move to the last history that a chain proves.
func (a *Arbiter) moveAlong(chain []*wire.Council, mayRecover council.MayRecover) (m Move, ok bool) {
	m.From = a.Voters.Voters()
	m.Steps = council.Proved(a.Strand, m.From, chain, mayRecover)
	if !slices.ContainsFunc(m.Steps, council.IsRecovery) {
		// It may be a rival that was started earlier, or by a slower clock.
		m.Steps = council.Proved(a.Strand, nil, council.SinceRecovery(chain), mayRecover)
	}
	if len(m.Steps) == 0 {
		return m, false
	}
	m.To = m.Steps[len(m.Steps)-1]
	return m, !a.isOnOrPast(council.History(m.To))
}

// isOnOrPast reports whether the device is on a history, or on one that is known to descend from it.
func (a *Arbiter) isOnOrPast(history uint64) bool {
	state, own := a.State(), council.History(a.Voters.Voters())
	return history == 0 || history == own || state.History() == own && council.Includes(state.Config.GetCouncils(), history)
}

// check makes a move across one recovery if the voters confirm that, and reports whether it has.
func (a *Arbiter) check(ctx context.Context, m Move) bool {
	recovery := m.recoveries()[0]
	// A newcomer takes the word of the admin who invited it. If that one has been removed, so has the invitation.
	l, _ := invite.Parse(a.Membership().GetLink()) // with no link, no admin is named
	if a.Membership().GetJoinedAt() == 0 && l.Admin == council.Authority(recovery) {
		return a.Move(ctx, m) == nil
	}
	switch a.plead(ctx, a.appealAgainst(m.From, recovery), m.To).ruling {
	case confirmed:
		// Of two true recoveries, the later stands.
		m.Confirmed = true
		return (council.Compare(m.To, m.From) > 0 || a.rivalDisputes(ctx, m.To)) && a.Move(ctx, m) == nil
	case disputed, removed:
		a.refuted.Store(recovery)
	case undecided, contested, followed:
	}
	return false
}

// rivalDisputes asks the voters of an earlier recovery whether they dispute the one that this device is on.
func (a *Arbiter) rivalDisputes(ctx context.Context, rival *wire.Council) bool {
	own := council.SinceRecovery(a.State().Config.GetCouncils())
	if len(own) == 0 {
		return false
	}
	ruling := a.plead(ctx, a.appealAgainst(rival, own[0]), a.Voters.Voters()).ruling
	return ruling == disputed || ruling == removed
}

// Advice tells the user of a choice that the device waits for, or of a recovery that it has been shown and not followed,
// or is empty. Anyone can claim a recovery, so that only explains why no majority answers.
func (a *Arbiter) Advice() string {
	if a.Membership().Halted() {
		return haltedAdvice
	}
	c := a.claim.Load()
	if c == nil || time.Since(c.at) > claimLife {
		return ""
	}
	recovery, r := c.recovery, a.State().Roster
	if history := council.History(recovery); a.isOnOrPast(history) || history == council.History(a.refuted.Load()) || a.checkRight(recovery) != nil {
		return ""
	}
	founder := council.Founder(recovery).Short()
	if r != nil {
		founder = r.Describe(council.Founder(recovery))
	}
	return fmt.Sprintf("device %s says that it has recovered the strand, which the storage members have not confirmed. "+
		"Ask someone you trust whether that is an admin's doing, and if so open a link from the recovered strand with `strandline join`", founder)
}
