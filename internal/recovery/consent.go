package recovery

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// ErrUnreached says that nobody has shown the recovery that a link names.
var ErrUnreached = failure.New(failure.NoQuorum, "the link is from a recovery of the strand whose storage members don't answer; try again, or ask for a newer link")

var errDisputed = failure.New(failure.Forbidden, "the link is from a recovery that the strand's storage members dispute, so this device stays with them")

// Follow moves to the history whose voters a link names, or stays on it. If vouch is nil, the user has opened that link,
// which also settles a contest between histories. Otherwise each recovery on the way must pass vouch.
func (a *Arbiter) Follow(ctx context.Context, named *wire.Council, vouch council.MayRecover) error {
	history, own := council.History(named), a.Membership()
	if i := appealAbout(own, history); vouch == nil && i >= 0 {
		if went, err := a.goBack(ctx, own.GetOpenAppeals()[i]); went {
			return err
		}
	}
	if err := a.goOnTo(ctx, named, vouch); err != nil || vouch != nil || !own.Halted() || history != council.History(a.Voters.Voters()) {
		return err
	}
	return a.stay()
}

// goOnTo does nothing if the device is on the named history already, or past it.
func (a *Arbiter) goOnTo(ctx context.Context, named *wire.Council, vouch council.MayRecover) error {
	history := council.History(named)
	m, err := a.awaitClaim(ctx, named)
	if err != nil || a.isOnOrPast(history) {
		return err
	}
	for _, recovery := range m.recoveries() {
		if err := a.checkRight(recovery); err != nil {
			return err
		}
		if vouch != nil && !vouch(council.Authority(recovery)) {
			return failure.New(failure.Forbidden, "the host doesn't know that an admin recovered the strand. "+
				"If one did, have the host's operator open a link from the recovered strand with `strandline join`")
		}
	}
	// The appeal would soon undo a move that the voters dispute, but by then the queued writes would have left.
	first := m.recoveries()[0]
	appeal := a.appealAgainst(m.From, first)
	if i := appealAbout(a.Membership(), first.GetParent()); i >= 0 {
		appeal.Former = a.Membership().GetOpenAppeals()[i].GetFormer()
	}
	asking, cancel := context.WithTimeout(ctx, hearingTime)
	defer cancel()
	if ruling := a.plead(asking, appeal, m.To).ruling; ruling == disputed || ruling == removed {
		return errDisputed
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := a.Move(ctx, m); err != nil && !a.isOnOrPast(history) {
		return err
	}
	return a.learnOusted(ctx) // a thief may call before the copy has arrived
}

// awaitClaim asks a link's voters for the signed councils that lead to its history, unless the device gets there by itself.
func (a *Arbiter) awaitClaim(ctx context.Context, named *wire.Council) (Move, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*timing.Search, ErrUnreached)
	defer cancel()
	history, began := council.History(named), time.Now()
	for !a.isOnOrPast(history) {
		shown := a.shown.Next()
		if c := a.claim.Load(); c != nil && !c.at.Before(began) {
			if m, ok := a.moveAlong(council.Through(c.chain, history), anyone); ok && council.History(m.To) == history {
				return m, nil
			}
		}
		select {
		case <-shown:
		case <-time.After(timing.Answer / 6):
			for _, d := range council.Devices(named) {
				a.Voters.Introduce(d)
			}
		case <-ctx.Done():
			return Move{}, context.Cause(ctx)
		}
	}
	return Move{}, nil
}

// checkRight refuses a recovery that went on from before the replica's state, by a founder that is no admin in that state.
// Whatever its user has been told, the device knows better.
func (a *Arbiter) checkRight(recovery *wire.Council) error {
	s := a.State()
	if !s.Usable() || !council.IsChildOf(recovery, s.History()) || council.Continues(recovery, s.History(), s.Point()) ||
		hadRight(s.Roster, council.Authority(recovery), recovery) {
		return nil
	}
	return failure.New(failure.Forbidden, "the link is from a recovery by device %s, which had lost the right to make one: "+
		"this device holds a later state of the strand", s.Roster.Describe(council.Founder(recovery)))
}
