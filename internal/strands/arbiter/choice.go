package arbiter

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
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
	errGivenUp      = failure.New(failure.Rejected, "that recovery has been given up already, by an earlier choice, so only the old history can go on")
	errChosenOther  = failure.New(failure.Rejected, "it has been settled already, and the other history goes on")
)

// Chooser signs a choice.
type Chooser struct {
	// RecoveryKey may be nil.
	Device, RecoveryKey ed25519.PrivateKey
	// Remove names the members and devices that go with the choice. Readmit lets any others stay whom only the losing history has removed.
	Remove  []string
	Readmit bool
}

// removing returns a choice that also removes some members and devices.
func (c Chooser) removing(strand ids.Strand, choice *wire.Choice, remove []string) *wire.Choice {
	choice = proto.CloneOf(choice)
	choice.Remove = remove
	for _, key := range []ed25519.PrivateKey{c.Device, c.RecoveryKey} {
		if key != nil && len(remove) > 0 {
			council.SignRemovals(key, strand, choice)
		}
	}
	return choice
}

// sign uses both keys: an admin who has joined a recovery with her key is known there only by her new device, and in the old
// history only by that key.
func (c Chooser) sign(strand ids.Strand, old uint64, recovered *wire.Council, keepOld bool) *wire.Choice {
	choice := council.NewChoice(c.Device, strand, old, council.History(recovered), keepOld)
	if choice.Voters = recovered; c.RecoveryKey != nil {
		choice.Signature, choice.Seconded = council.SignChoice(c.RecoveryKey, strand, choice), choice.GetSignature()
	}
	return choice
}

// Choose has the named side of a fork go on, on an admin's word. It succeeds only if the other can commit no more, and may be repeated.
func (a *Arbiter) Choose(ctx context.Context, by Chooser, name string) error {
	if err := a.choose(ctx, by, name); err != nil {
		return err
	}
	return a.checkRemoved(ctx, by.Remove)
}

func (a *Arbiter) choose(ctx context.Context, by Chooser, name string) error {
	for _, fork := range a.forks(ctx) {
		if keepOld := name == sideOf(fork, true); keepOld || name == sideOf(fork, false) {
			// Each fork is settled by itself, so with two recoveries the choices could form a ring, and close every history.
			hasLost := !keepOld && a.find(ctx, fork.GetRecovery()).ruling == closed
			if hasLost {
				by.Remove, by.Readmit = nil, true // they were meant for the other history
			}
			err := a.settle(ctx, by, fork, by.sign(a.Strand, council.History(fork.GetFormer()), a.newestOf(fork.GetRecovery()), keepOld || hasLost))
			if err == nil && hasLost {
				return errChosenOther
			}
			return err
		}
	}
	if r := a.State().Roster; r != nil {
		for _, c := range r.Closure.GetKept() {
			switch name {
			case nameOf(c.GetOld(), c.GetRecovered(), true):
				if council.History(c.GetVoters()) != c.GetRecovered() { // an earlier release made the choice, and named nobody to ask
					return nil
				}
				return a.end(ctx, c.GetVoters(), by.sign(a.Strand, c.GetOld(), c.GetVoters(), true))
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
func (a *Arbiter) settle(ctx context.Context, by Chooser, fork *wire.Notice, choice *wire.Choice) error {
	from := a.Voters.Voters()
	h := a.hear(ctx, fork, nil)
	if h.ruling == undecided {
		return errOldUnreached
	}
	var hint string
	if h.ruling == frozen {
		remove, err := a.reviewRemovals(ctx, by, fork, h, choice.GetKeepOld())
		if err != nil {
			return err
		}
		h = a.hear(ctx, fork, by.removing(a.Strand, choice, remove))
		if len(remove) > 0 {
			hint = ". If the strand keeps a history, the choice waits until a storage device that stays has all of it, or `strandline history NAME --keep off` has erased it"
		}
	}
	refusal := h.first(func(r *wire.CloseReply) bool { return r.GetRefusal() != nil }).GetRefusal()
	isOnOld := council.History(from) == choice.GetOld()
	switch {
	case refusal != nil:
		return refusal.Err()
	case h.ruling == undecided || h.ruling == frozen:
		return failure.New(failure.UnknownOutcome, "the old history's storage has not said whether the choice has committed. It does no harm to repeat it%s", hint)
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
		return a.end(ctx, fork.GetRecovery(), choice)
	default:
		isClosed := a.giveUp(ctx, from, choice)
		if err := a.goBack(ctx, from, h); err != nil {
			return failure.New(failure.UnknownOutcome, "the old history goes on, but this device has yet to return to it: %v", err)
		}
		if isClosed {
			return nil
		}
		return a.end(ctx, from, choice) // this device may have taken its majority away
	}
}

// end gives up a recovered history that has lost, and fails unless that can commit no more.
func (a *Arbiter) end(ctx context.Context, recovered *wire.Council, choice *wire.Choice) error {
	const open = "the old history goes on, but the recovered one is not closed yet, and its members may still commit there. "
	h := a.hear(ctx, a.noticeTo(recovered, nil), choice)
	isOnIt := func(r *wire.CloseReply) bool { return r.GetHistory() == council.History(recovered) }
	switch {
	case h.ruling == closed || h.hasGoneBack(choice):
		return nil
	case h.first(func(r *wire.CloseReply) bool { return r != nil }) != nil && a.find(ctx, h.voters).ruling == closed: // for a third history
		return nil
	case h.first(isOnIt) != nil:
		return failure.New(failure.UnknownOutcome, open+"Its storage lacks a majority, or doesn't know this device or key for an admin's: "+
			"repeat the choice, on a device of one of its own admins")
	}
	return failure.New(failure.UnknownOutcome, open+"Its storage doesn't answer. If that is gone for good, nothing is left to do. Otherwise repeat the choice once it is back")
}

// hasGoneBack reports whether so many of a recovered history's voters are back on the chosen one that the rest are no majority.
func (h hearing) hasGoneBack(choice *wire.Choice) bool {
	return !most(h.voters, func(v ids.Device) bool { // may vote, or may have handed over to others that do
		return h.replies[v] == nil || h.replies[v].GetHistory() != choice.GetOld() || h.replies[v].GetKnewLater()
	})
}

// find looks for today's voters of a recovered history. Their ruling is "closed" if it has been given up.
func (a *Arbiter) find(ctx context.Context, recovery *wire.Council) hearing {
	return a.hear(ctx, a.noticeTo(a.newestOf(recovery), nil), nil)
}

// newestOf returns the last voters that the device knows of a recovered history.
func (a *Arbiter) newestOf(recovery *wire.Council) *wire.Council {
	if own := a.Voters.Voters(); council.History(own) == council.History(recovery) {
		return own
	}
	return recovery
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
	// Barred, unless nil, says why it can't be chosen.
	Barred error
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
		holders[1] = a.find(ctx, fork.GetRecovery())
	}
	if holders[1].ruling == closed {
		sides[1].Barred = errGivenUp
	}
	for i, h := range holders {
		sides[i].Voters, sides[i].Relays = h.voters, h.relays
	}
	return sides, nil
}
