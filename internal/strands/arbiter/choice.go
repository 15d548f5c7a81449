package arbiter

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// nameOf names one side of a fork. Only a comparison of the two shows the name, so nobody chooses unseen, nor in a later fork
// than the one that they saw.
func nameOf(old, recovered uint64, isOld bool) string {
	if isOld {
		return fmt.Sprintf("old-%08x", uint32(old^recovered))
	}
	return fmt.Sprintf("recovered-%08x", uint32(old^recovered))
}

func sideOf(fork *wire.Notice, isOld bool) string {
	return nameOf(council.History(fork.GetFormer()), council.History(fork.GetRecovery()), isOld)
}

// forks returns those that the device knows of, with the one that has frozen its own history first.
func (a *Arbiter) forks(ctx context.Context) (forks []*wire.Notice) {
	_ = a.CatchUp(ctx) // without a majority here, the other side may still be chosen
	if recovery := a.closure().GetCause().GetRecovery(); recovery != nil {
		forks = append(forks, a.noticeTo(a.Voters.Voters(), recovery))
	}
	saved, behind := a.notices()
	return slices.Concat(forks, saved, behind)
}

var (
	errOldUnreached = failure.New(failure.NoQuorum, "most storage devices of the old history don't answer, so nothing was chosen; try again")
	errChosenOther  = failure.New(failure.Rejected, "it has been settled already, and the other history goes on")
)

// Choose has the named side of a fork go on, on the word of an admin's device or recovery key. It may be repeated.
func (a *Arbiter) Choose(ctx context.Context, key ed25519.PrivateKey, name string) error {
	for _, fork := range a.forks(ctx) {
		if keepOld := name == sideOf(fork, true); keepOld || name == sideOf(fork, false) {
			old, recovered := council.History(fork.GetFormer()), council.History(fork.GetRecovery())
			return a.settle(ctx, fork, council.NewChoice(key, a.Strand, old, recovered, keepOld))
		}
	}
	if r := a.State().Roster; r != nil {
		for _, c := range r.Closure.GetKept() {
			switch name {
			case nameOf(c.GetOld(), c.GetRecovered(), true):
				return nil
			case nameOf(c.GetOld(), c.GetRecovered(), false):
				return errChosenOther
			}
		}
	}
	if ctx.Err() != nil { // so the forks may be out of date
		return context.Cause(ctx)
	}
	return failure.New(failure.NotFound, "the strand has no history called %.64q to choose: `strandline histories` lists them", name)
}

// settle commits a choice in the old history, where the first one wins. Only then does it touch the recovered one.
func (a *Arbiter) settle(ctx context.Context, fork *wire.Notice, choice *wire.Choice) error {
	from := a.Voters.Voters()
	h := a.hear(ctx, fork, nil)
	if h.ruling == undecided {
		return errOldUnreached
	}
	if h.ruling == frozen {
		h = a.hear(ctx, fork, choice)
	}
	refusal := h.first(func(r *wire.CloseReply) bool { return r.GetRefusal() != nil }).GetRefusal()
	isOnOld := council.History(from) == choice.GetOld()
	switch {
	case refusal != nil:
		return refusal.Err()
	case h.ruling == undecided || h.ruling == frozen:
		return failure.New(failure.UnknownOutcome, "the old history's storage has not said whether the choice has committed. It does no harm to repeat it")
	case choice.GetKeepOld() != (h.ruling == rejected):
		return errChosenOther
	case !choice.GetKeepOld() && isOnOld:
		if err := a.goOn(ctx, Move{From: from, To: fork.GetRecovery(), Steps: []*wire.Council{fork.GetRecovery()}, Closed: true}); err != nil {
			return failure.New(failure.UnknownOutcome, "the recovered history goes on, but this device has yet to follow it: %v", err)
		}
		return nil
	case !choice.GetKeepOld():
		a.rulings.Delete(choice.GetOld())
		return nil
	case isOnOld:
		a.giveUp(ctx, fork.GetRecovery(), choice) // if its voters are away, they find the choice when they next deliver their notices
		return nil
	default:
		a.giveUp(ctx, from, choice)
		if err := a.goBack(ctx, from, h); err != nil {
			return failure.New(failure.UnknownOutcome, "the old history goes on, but this device has yet to return to it: %v", err)
		}
		return nil
	}
}

// Side is one history of a fork.
type Side struct {
	// Name is for [Arbiter.Choose].
	Name string
	// RecoveredBy describes the device that started it, and is empty for the old one.
	RecoveredBy string
	// Current says that this device is on it.
	Current bool
	// Voters hold it. They were found at Relays, unless this device is on it.
	Voters *wire.Council
	Relays []string
}

// Sides returns both sides of the fork that waits for a choice, the old one first, or nothing if no history within reach is frozen.
func (a *Arbiter) Sides(ctx context.Context) ([]Side, error) {
	forks := a.forks(ctx)
	hearings := a.hearAll(ctx, forks)
	i := slices.IndexFunc(hearings, func(h hearing) bool { return h.ruling == frozen })
	if i < 0 && a.closure().GetRuling() == frozen {
		return nil, errOldUnreached
	} else if i < 0 {
		return nil, context.Cause(ctx)
	}
	fork, r := forks[i], a.State().Roster
	if r == nil {
		return nil, failure.New(failure.CatchingUp, "this device has not finished joining the strand")
	}
	isOnOld := a.history() == council.History(fork.GetFormer())
	sides := []Side{
		{Name: sideOf(fork, true), Current: isOnOld},
		{Name: sideOf(fork, false), Current: !isOnOld, RecoveredBy: r.Describe(council.Founder(fork.GetRecovery()))},
	}
	holders := []hearing{hearings[i], {voters: a.Voters.Voters()}}
	if isOnOld {
		holders[1] = a.hear(ctx, a.noticeTo(fork.GetRecovery(), nil), nil) // which asks nothing, but finds today's voters
	}
	for i, h := range holders {
		sides[i].Voters, sides[i].Relays = h.voters, h.relays
	}
	return sides, nil
}
