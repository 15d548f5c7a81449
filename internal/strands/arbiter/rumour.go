package arbiter

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// rumour is a chain of councils that leads to another history.
type rumour struct {
	bearer ids.Device
	chain  []*wire.Council
	// recovery is the first that the device would have to cross.
	recovery *wire.Council
	at       time.Time
}

// Shown takes councils from a device on another history. It doesn't block.
func (a *Arbiter) Shown(bearer ids.Device, chain []*wire.Council) {
	// It is for the last voters before a recovery to rule on it.
	if a.Voters.Adopt(council.Advance(a.Strand, a.Voters.Voters(), chain, nil)) {
		a.Voters.Introduce(bearer) // it may know of later councils than fitted in its answer
	}
	m, ok := a.MoveAlong(chain, anyone)
	if !ok {
		return
	}
	c := &rumour{bearer, chain, m.Recoveries()[0], time.Now()}
	a.rumour.Store(c)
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

// MoveAlong returns the move to the last history that a chain proves.
func (a *Arbiter) MoveAlong(chain []*wire.Council, mayRecover council.MayRecover) (m Move, ok bool) {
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
	return history == 0 || history == own || state.History == own && council.Includes(state.Councils, history)
}

// check makes a move across one recovery if that has closed the device's history, and reports whether it has.
func (a *Arbiter) check(ctx context.Context, m Move) bool {
	recovery := m.Recoveries()[0]
	// A newcomer takes the word of the admin who invited it. If that one has been removed, so has the invitation.
	l, _ := invite.Parse(a.Membership().GetLink()) // with no link, no admin is named
	if a.Membership().GetJoinedAt() == 0 && l.Admin == council.Authority(recovery) {
		return a.Move(ctx, m) == nil
	}
	if council.Compare(m.To, m.From) < 0 {
		a.meetRival(ctx, m)
		return false
	}
	ruling := a.hear(ctx, a.noticeTo(m.From, recovery), nil).ruling
	if ruling == rejected {
		a.refuted.Store(recovery)
	}
	m.Closed = ruling == closed
	return m.Closed && a.Move(ctx, m) == nil
}

// meetRival takes an admin's recovery that began before this device's history, and is no ancestor of it. It is for the
// later one to close the earlier, so its voters get a notice like those that were lost.
func (a *Arbiter) meetRival(ctx context.Context, m Move) {
	rival := m.Recoveries()[0]
	if noticeFor(a.Membership(), council.History(rival)) >= 0 || a.CatchUp(ctx) != nil {
		return
	}
	if !a.accepts(rival) { // by a fresh read, or a former admin could halt a sleeper by rejecting its notice
		a.refuted.Store(rival)
		return
	}
	own := council.SinceRecovery(a.State().Councils)
	if len(own) == 0 {
		return
	}
	n := a.noticeTo(m.To, own[0])
	n.SinceMs = a.Now().UnixMilli()
	_ = a.Remember(func(to *wire.Membership) { // the rival will be shown again
		if council.History(to.GetCouncil()) == council.History(own[0]) {
			to.Notices = withNotice(to.GetNotices(), n, a.Now())
		}
	})
	a.added.Broadcast()
}

// Bearer returns the device that last showed a recovery, or the zero one.
func (a *Arbiter) Bearer() (d ids.Device) {
	if c := a.rumour.Load(); c != nil {
		d = c.bearer
	}
	return d
}
