package arbiter

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A choice gives up the other history's removals with its other commits. Those may be a true admin's or a thief's, so neither
// keeping nor dropping them is safe unasked. The recovered history is open, and takes removals before the choice.
// The old one is frozen until then, so its removals go with the choice.

// maxRemoved fits one change of membership.
const maxRemoved = 200

// reviewRemovals fails unless the chooser has decided on each device that only the losing history has removed, and
// returns the ids of the members and devices that the choice is to remove. old is a hearing of the frozen history.
func (a *Arbiter) reviewRemovals(ctx context.Context, by Chooser, fork *wire.Notice, old hearing, keepOld bool) (remove []string, _ error) {
	if by.Readmit && len(by.Remove) == 0 {
		return nil, nil
	}
	var winner, loser *roster.Roster
	var asking task.Group
	asking.Go(func() { winner = a.rosterOf(ctx, old) })
	asking.Go(func() { loser = a.rosterOf(ctx, a.find(ctx, fork.GetRecovery())) })
	if asking.Wait(); !keepOld {
		winner, loser = loser, winner
	}
	if winner == nil && len(by.Remove) > 0 {
		return nil, failure.New(failure.NoQuorum, "nothing was chosen, since that history's members can't be read from this device")
	} else if winner == nil {
		return nil, context.Cause(ctx)
	}
	decided := map[string]bool{}
	for _, who := range by.Remove {
		id, err := winner.RemovableByChoice(who)
		if err != nil {
			return nil, err
		} else if id != "" {
			decided[id], remove = true, append(remove, id)
		}
	}
	const removeFirst = "run `strandline remove` on a device that is on that history, and then choose"
	switch {
	case len(remove) > 0 && !keepOld:
		return nil, failure.New(failure.Invalid, "nothing was chosen. The recovered history takes removals already: "+removeFirst)
	case len(remove) > maxRemoved:
		return nil, failure.New(failure.TooLarge, "a choice can remove at most %d members or devices: remove the rest afterwards, and add --readmit", maxRemoved)
	case len(remove) > 0 && winner.Level < level.Strict:
		return nil, failure.New(failure.UpgradeRequired, "nothing was chosen, since that history's storage can't remove anyone with a choice until it is upgraded")
	}
	// Storage is left out: a recovery usually removes the old storage, which the old history can't do without.
	undecided := winner.Active(func(d roster.Device) bool {
		return loser.HasRemoved(d.ID) && !d.Storage && !decided[d.ID.String()] && !decided[d.Member]
	})
	if by.Readmit || len(undecided) == 0 {
		return remove, context.Cause(ctx)
	}
	var names []string
	for _, d := range undecided {
		names = append(names, winner.Describe(d.ID))
	}
	advice := removeFirst
	if keepOld {
		advice = "add --remove WHO for each member or device"
	}
	return nil, failure.New(failure.Invalid, "nothing was chosen, since only the other history has removed some devices. To keep them out, %s. "+
		"If that was a mistake or a thief's doing, add --readmit. They are %s", advice, strings.Join(names, ", "))
}

// checkRemoved follows a choice, and so asks the history that goes on. If that had been chosen already, nobody was removed with it.
func (a *Arbiter) checkRemoved(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	r := a.rosterOf(ctx, a.find(ctx, a.Voters.Voters()))
	if r == nil {
		return failure.New(failure.UnknownOutcome, "the choice stands, but its storage doesn't say who its members are: repeat it, or see `strandline members`")
	}
	left := slices.DeleteFunc(slices.Clone(names), func(who string) bool {
		id, err := r.RemovableByChoice(who)
		return id == "" && err == nil || errors.Is(err, failure.NotFound) // a name goes with its member
	})
	if len(left) > 0 {
		return failure.New(failure.Invalid, "the choice stands, but had been made already, without removing %s: run `strandline remove`", strings.Join(left, ", "))
	}
	return nil
}

// rosterOf returns a fresh roster from a hearing's voters, or nil if they have no majority or don't know this device.
func (a *Arbiter) rosterOf(ctx context.Context, h hearing) *roster.Roster {
	errand, devices := ids.NewStrand(), council.Devices(h.voters)
	a.Visit(errand, h.relays, devices)
	defer a.Network.DropCircle(errand)
	ctx, cancel := context.WithTimeout(ctx, HearingTime)
	defer cancel()
	found := make(chan *roster.Roster, len(devices)+1)
	var asking task.Group
	for _, d := range devices {
		if h.replies[d] == nil || h.replies[d].GetHistory() != council.History(h.voters) {
			continue
		}
		asking.Go(func() {
			reply, err := a.Call(ctx, d, link.Urgent, &wire.Call{Request: &wire.Call_Outline{Outline: &wire.Outline{Whole: true}}, History: council.History(h.voters)})
			if r, malformed := roster.FromOutline(reply.GetBody()); err == nil && malformed == nil {
				found <- r
				cancel()
			}
		})
	}
	asking.Wait()
	found <- nil
	return <-found
}
