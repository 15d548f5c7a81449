package arbiter

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A recovery may have gone on from before a device joined. Following it then ends the device's membership, its stale reads
// and its queued writes. So a user's link first asks whether the device would have a place there.

var errUnwelcome = failure.New(failure.InviteInvalid, "the recovery went on from before this device joined, and has no open invitation for this link, "+
	"so the device stays as it was: ask an admin of the recovered strand for a new link")

// ServeWouldAdmit fails with invite_invalid if a history has neither heard of a device, nor has an open invitation with an id.
// If it has only removed the device, the reply has the position of that. Strangers ask, so it makes no fresh read.
func (a *Arbiter) ServeWouldAdmit(d ids.Device, invitation string, history uint64) (*wire.Reply, error) {
	hasKey := func(r *roster.Roster) bool {
		key, _ := r.FindKey(invite.PersonalID(a.Strand, invitation))
		return key.GetCheck() != nil
	}
	switch s := a.State(); {
	case !s.Usable || s.History != history:
		return nil, failure.New(failure.CatchingUp, "this device holds no copy of that history")
	case s.Roster.Admits(d), slices.ContainsFunc(s.Roster.Invitations, func(v roster.Invitation) bool { return v.ID == invitation }), hasKey(s.Roster):
		return new(wire.Reply), nil
	case s.Roster.HasRemoved(d):
		return &wire.Reply{Position: s.Roster.Devices.Get(d).Since}, nil
	}
	return nil, errUnwelcome
}

// checkWelcome fails if some of a history's voters say that the device has no place there, and none says that it has.
func (a *Arbiter) checkWelcome(ctx context.Context, voters *wire.Council, invitation string) (refusal error) {
	errand, devices := ids.NewStrand(), council.Devices(voters)
	a.Visit(errand, a.Membership().GetRelays(), devices)
	defer a.Network.DropCircle(errand)
	var asking task.Group
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	answers := make(chan error, len(devices))
	for _, d := range devices {
		asking.Go(func() {
			var answer error
			defer func() { answers <- answer }()
			reply, err := a.Call(ctx, d, link.Urgent, &wire.Call{Request: &wire.Call_WouldAdmit{WouldAdmit: invitation}, History: council.History(voters)})
			if removedAt := reply.GetPosition(); removedAt != 0 && removedAt < a.Membership().GetJoinedAt() { // which ended an earlier membership
				err = errUnwelcome
			}
			answer = err
		})
	}
	for range devices {
		if err := <-answers; err == nil {
			return nil
		} else if errors.Is(err, failure.InviteInvalid) {
			refusal = errUnwelcome
		}
	}
	return refusal
}
