package strand

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// usher calls on the devices that have been given storage, and have not asked for a seat. They hear of the grant by their feed,
// which an idle device may have lost without noticing. Every voter calls, since an idle strand may have no leader.
type usher struct {
	*local.Strand
	seat *voting.Seat
	// called holds those that it has begun to call. Only the steward uses it.
	called map[ids.Device]bool
}

func awaitsSeat(d roster.Device) bool { return d.Storage && d.Seat == 0 && !d.Removed }

// review starts the calls to each device that is new to the usher.
func (u *usher) review() {
	before, r := u.called, u.Replica.State().Roster
	if u.called = nil; r == nil || !u.seat.Occupied() {
		return
	}
	u.called = map[ids.Device]bool{}
	for _, d := range r.Active(awaitsSeat) {
		if u.called[d.ID] = true; !before[d.ID] && d.ID != u.Device.Self {
			u.Go(func() { u.call(d.ID) })
		}
	}
}

// call goes on for about as long as an idle device takes to check for itself. It pauses first, since most need no call.
func (u *usher) call(d ids.Device) {
	for _, pause := range heraldPauses {
		if !task.Sleep(u.Context(), pause) || u.Device.Awake(u.Context()) != nil {
			return
		}
		if r := u.Replica.State().Roster; r == nil || !awaitsSeat(r.Devices.Get(d)) || !u.seat.Occupied() {
			return
		}
		u.Send(d, link.Steady, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: &wire.Summons{ToSeat: true}}})
	}
}

// heardOfSeat has the device check its feed, which brings it the grant.
func (r *Router) heardOfSeat(from ids.Device) {
	switch {
	case r.Removed():
	case council.Has(r.Courier.Voters(), from):
		r.feed.Need(0)
		r.ProbeSoon() // one that still runs under a lost seat has no feed
	default:
		r.Courier.Introduce(from)
	}
}
