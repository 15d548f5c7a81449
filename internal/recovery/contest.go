package recovery

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/wire"
)

// Two histories contest a strand when each has removed the other's admin. Either a former admin has recovered it, or a thief
// has the device that was lost, and the messages are the same. Going back would serve the thief, and going on the former
// admin. So a device halts, and its user says which history is true.

// maxOusted bounds the ousted devices that a reply names, and that an appeal keeps.
const maxOusted = 256

const haltedAdvice = "the former storage members dispute the recovery that this device follows, and the recovered strand has removed their admin's device. " +
	"Either that device was stolen, or the recovery was a former admin's, so this device commits nothing until you choose. Ask someone you trust, " +
	"and open the true strand's address with `strandline join`. To stay, that is the one that `strandline address` prints here"

func lastOusted(ousted []ids.Device) []ids.Device { return ousted[max(len(ousted)-maxOusted, 0):] }

// ousted lists the devices whose word alone doesn't uphold an appeal.
func (a *Arbiter) ousted(d *wire.OpenAppeal) []ids.Device {
	ousted := ids.DevicesFrom(d.GetOusted())
	if r := a.State().Roster; r != nil {
		ousted = append(ousted, r.Ousted()...)
	}
	return ousted
}

// hearInFull hears the recovered strand as well before it upholds an appeal, since the replica may lack a thief's removal.
func (a *Arbiter) hearInFull(ctx context.Context, d *wire.OpenAppeal) hearing {
	h := a.plead(ctx, d, a.Voters.Voters())
	if h.ruling != disputed && h.ruling != removed {
		return h
	}
	err := a.learnOusted(ctx)
	h.ruling = undecided
	open := a.Membership().GetOpenAppeals()
	if i := slices.IndexFunc(open, sameAs(d)); err == nil && i >= 0 {
		h.ruling = a.count(h.voters, open[i], h.replies)
	}
	return h
}

// learnOusted asks the voters of this device's history whom it has ousted, and notes that in the open appeals.
// One voter's word will do, since it can only make the device ask its user.
func (a *Arbiter) learnOusted(ctx context.Context) error {
	voters := a.Voters.Voters()
	if len(a.Membership().GetOpenAppeals()) == 0 || council.Has(voters, a.Self) {
		return nil
	}
	var ousted []ids.Device
	for _, reply := range a.callRoll(ctx, voters) {
		ousted = append(ousted, ids.DevicesFrom(reply.GetOusted())...) // silence ousts nobody
	}
	return a.Remember(func(m *wire.Membership) {
		for _, d := range m.GetOpenAppeals() {
			all := slices.Concat(ids.DevicesFrom(d.GetOusted()), ousted)
			slices.SortFunc(all, ids.Device.Compare)
			d.Ousted = ids.BytesOf(lastOusted(slices.Compact(all)))
		}
	})
}

// halt stops the device over a contested appeal, unless its user has chosen already.
// A host goes on: it has no user to ask and writes nothing, and the members could not commit its way back without it.
func (a *Arbiter) halt(d *wire.OpenAppeal) {
	if r := a.State().Roster; r != nil && r.Devices[a.Self].Host || d.GetHalted() || d.GetOverruled() {
		return
	}
	_ = a.Remember(func(m *wire.Membership) { // the next hearing tries again
		if i := slices.IndexFunc(m.GetOpenAppeals(), sameAs(d)); i >= 0 {
			m.OpenAppeals[i].Halted = !m.GetOpenAppeals()[i].GetOverruled()
		}
	})
	a.Voters.Forget()
}

// stay is the user's choice of the history that the device is on. The appeals stay open, in case that was a mistake.
func (a *Arbiter) stay() error {
	defer a.Voters.Forget() // the voters have seemed to be silent
	return a.Remember(func(m *wire.Membership) {
		for _, d := range m.GetOpenAppeals() {
			d.Halted, d.Overruled = false, d.GetOverruled() || d.GetHalted()
		}
	})
}

// goBack is the user's choice of a history that the device has left. It reports whether that contests the present one,
// since most links from there are merely old.
func (a *Arbiter) goBack(ctx context.Context, d *wire.OpenAppeal) (bool, error) {
	from := a.Voters.Voters()
	h := a.hear(ctx, d, false)
	if h.ruling != contested {
		return false, nil
	}
	if most(h.voters, func(v ids.Device) bool { return h.replies[v].GetRemoved() }) {
		return true, a.Move(ctx, Move{From: from, To: a.whereNow(h), Relays: h.relays, Removed: true})
	}
	return true, a.Move(ctx, Move{From: from, To: h.voters, Relays: h.relays})
}
