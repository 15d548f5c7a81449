package arbiter

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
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
func (a *Arbiter) reviewRemovals(ctx context.Context, by Chooser, fork *wire.Notice, old hearing, keepOld bool) ([]string, error) {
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
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	removed, err := removable(winner, by.Remove, keepOld)
	if err != nil || by.Readmit {
		return removed.IDs(), err
	}
	return removed.IDs(), checkDecided(winner, loser, removed, keepOld)
}

const removeFirst = "run `strandline remove` on a device that is on that history, and then choose"

// removable returns whom a choice is to remove from the history that wins, whose roster may be nil.
func removable(winner *roster.Roster, names []string, isOld bool) (roster.Targets, error) {
	if len(names) == 0 {
		return nil, nil
	} else if winner == nil {
		return nil, failure.New(failure.NoQuorum, "nothing was chosen, since that history's members can't be read from this device")
	}
	switch targets, err := winner.RemovableByChoice(names); {
	case err != nil:
		return nil, failure.New(failure.From(err).Code, "nothing was chosen: %v", err)
	case len(targets) > 0 && !isOld:
		return nil, failure.New(failure.Invalid, "nothing was chosen. The recovered history takes removals already: "+removeFirst)
	case len(targets) > maxRemoved:
		return nil, failure.New(failure.TooLarge, "a choice can remove at most %d members or devices: remove the rest afterwards, and add --readmit", maxRemoved)
	default:
		return targets, nil
	}
}

// checkDecided fails unless each device that the loser has removed is known to stay out. A roster that can't be read is nil, and shows nothing.
func checkDecided(winner, loser *roster.Roster, removed roster.Targets, keepOld bool) error {
	advice := removeFirst
	if keepOld {
		advice = "add --remove WHO for each member or device"
	}
	if loser == nil {
		return failure.New(failure.Invalid, "nothing was chosen, since the other history's members can't be read from this device, and it may have removed some. "+
			"Bring its storage online, or choose on a device that it knows. If you can't, ask its admins whom they removed, %s, and add --readmit", advice)
	}
	var names []string
	for d := range loser.Devices.All() {
		if id := d.ID; d.Removed && (winner == nil || winner.Admits(id) && !removed.Has(winner.Devices.Get(id)) && !winner.IsLeaving(winner.Devices.Get(id))) {
			names = append(names, cmp.Or(winner, loser).Describe(id))
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return failure.New(failure.Invalid, "nothing was chosen, since the other history has removed some devices that this one may not have. To keep them out, %s. "+
		"If that was a mistake or a thief's doing, or this history needs them as its storage, add --readmit. They are %s", advice, strings.Join(names, ", "))
}

// checkRemoved follows a choice, and so asks the history that goes on. If that had been chosen already, nobody was removed with it.
func (a *Arbiter) checkRemoved(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	began := time.Now()
	for tries := 1; ; tries++ {
		r := a.rosterOf(ctx, a.find(ctx, a.Voters.Voters()))
		if r != nil && len(r.Leaving()) == 0 {
			if left := slices.DeleteFunc(slices.Clone(names), r.HasGone); len(left) > 0 {
				return failure.New(failure.Invalid, "the choice stands, but had been made already, without removing %s: run `strandline remove`", strings.Join(left, ", "))
			}
			return nil
		}
		if time.Since(began) > HearingTime || !task.Retry(ctx, tries, timing.FirstRetry, time.Second) {
			return failure.New(failure.UnknownOutcome, "the choice stands, but its storage has yet to say that the removals are done. "+
				"It takes no writes until they are: repeat the choice, or see `strandline members`")
		}
	}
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
