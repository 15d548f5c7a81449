package arbiter

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

func (a *Arbiter) noticeTo(voters, recovery *wire.Council) *wire.Notice {
	return newNotice(a.Membership(), a.State().Roster, a.Self, voters, recovery)
}

// notices returns those that the device has saved, and one for each other recovery behind its replica, the latest first.
func (a *Arbiter) notices() (saved, behind []*wire.Notice) {
	m, state := a.Membership(), a.State()
	for _, n := range m.GetNotices() {
		// A stored notice may not name its recovery. That is the device's council until it has copied the replica, which then does.
		if voters := a.Voters.Voters(); n.GetRecovery() == nil && council.IsChildOf(voters, council.History(n.GetFormer())) {
			n = proto.CloneOf(n)
			n.Recovery = voters
		}
		if n.GetRecovery() != nil {
			saved = append(saved, n)
		}
	}
	if state.History != a.history() {
		return saved, nil
	}
	chain := state.Councils
	for i := len(chain) - 1; i > 0 && len(behind) < maxNotices; i-- {
		if council.IsRecovery(chain[i]) && !slices.ContainsFunc(saved, isTo(council.History(chain[i-1]))) {
			n := a.noticeTo(chain[i-1], chain[i])
			n.SinceMs = time.UnixMicro(int64(chain[i].GetOrigin())).UnixMilli()
			behind = append(behind, n)
		}
	}
	return saved, behind
}

// cameFrom reports whether the device has a notice saved for a history, and so may go back there.
func (a *Arbiter) cameFrom(n *wire.Notice) bool {
	return noticeFor(a.Membership(), council.History(n.GetFormer())) >= 0
}

// due returns the notices to deliver. Voters that have joined since a recovery deliver it too, since all who made or
// followed it may be asleep.
func (a *Arbiter) due() []*wire.Notice {
	if a.history() == 0 {
		return nil
	}
	saved, behind := a.notices()
	votes := council.Has(a.Voters.Voters(), a.Self) && !a.Membership().GetRemoved()
	return append(saved, slices.DeleteFunc(behind, func(n *wire.Notice) bool {
		_, told := a.told.Load(council.History(n.GetRecovery()))
		return !a.cameFrom(n) && (told || !votes)
	})...)
}

// deliver keeps at it for as long as a notice is due. It doesn't block.
func (a *Arbiter) deliver() {
	if a.delivering.Load() || len(a.due()) == 0 {
		return
	}
	a.Go(&a.delivering, func(ctx context.Context) {
		for a.Awake(ctx) == nil {
			added, due := a.added.Next(), a.due()
			if len(due) == 0 {
				return
			}
			a.deliverAll(ctx, due)
			var latest int64
			for _, n := range due {
				latest = max(latest, n.GetSinceMs())
			}
			select {
			case <-time.After(noticePause(a.Now().Sub(time.UnixMilli(latest)))):
			case <-added: // a new notice must not wait out an old one's pause
			case <-ctx.Done():
				return
			}
		}
	})
}

func noticePause(age time.Duration) time.Duration {
	if age > noticeSettles {
		return timing.Rarely
	}
	// The longer that the lost voters have been silent, the less likely they are to return just now.
	return min(max(age/10, timing.Answer), timing.OutageRetry)
}

// hearAll returns a hearing for each notice.
func (a *Arbiter) hearAll(ctx context.Context, notices []*wire.Notice) []hearing {
	hearings := make([]hearing, len(notices))
	var asking task.Group
	for i, n := range notices {
		asking.Go(func() { hearings[i] = a.hear(ctx, n, nil) })
	}
	asking.Wait()
	return hearings
}

// deliverAll acts on each ruling. What can't be saved is found again by the next delivery.
func (a *Arbiter) deliverAll(ctx context.Context, due []*wire.Notice) {
	from := a.Voters.Voters()
	for i, h := range a.hearAll(ctx, due) {
		n := due[i]
		if a.history() != council.History(from) {
			return
		}
		a.rulings.Store(council.History(n.GetFormer()), h.ruling)
		switch {
		case h.ruling == closed || a.haveFollowed(n, h):
			a.told.Store(council.History(n.GetRecovery()), true)
			_ = a.Remember(func(m *wire.Membership) {
				m.Notices = slices.DeleteFunc(m.GetNotices(), isTo(council.History(n.GetFormer())))
			})
		case h.ruling == rejected:
			a.heedRejection(ctx, from, n, h)
		case h.ruling == undecided && a.cameFrom(n):
			for d, reply := range h.replies {
				a.Shown(d, reply.GetCouncils()) // some may have gone on with a rival recovery
			}
		}
	}
}

// haveFollowed reports whether most of a notice's voters are on this device's history, which leaves theirs no quorum.
func (a *Arbiter) haveFollowed(n *wire.Notice, h hearing) bool {
	return most(h.voters, func(v ids.Device) bool {
		return v != council.Founder(n.GetRecovery()) && h.replies[v].GetHistory() == a.history()
	})
}

// heedRejection goes back if an admin of both histories has chosen so, and otherwise halts.
// A device that has joined since the recovery has nowhere to go back to.
func (a *Arbiter) heedRejection(ctx context.Context, from *wire.Council, n *wire.Notice, h hearing) {
	choice := h.choice()
	isGivenUp := choice != nil && choice.GetOld() == council.History(h.voters) && a.giveUp(ctx, from, choice)
	switch {
	case !a.cameFrom(n):
		if choice == nil || isGivenUp {
			a.told.Store(council.History(n.GetRecovery()), true)
		}
	case isGivenUp:
		_ = a.goBack(ctx, from, h)
	default:
		a.halt(n, h)
		a.withdraw(ctx, from, n, h)
	}
}

// withdraw takes a halted founder back if that leaves behind only its queued writes, which it sends again. Only a device
// that has been its history's one voter knows so. Any other may have slept through the removal of a thief.
func (a *Arbiter) withdraw(ctx context.Context, from *wire.Council, n *wire.Notice, h hearing) {
	if a.Membership().Halted() && council.Same(from, n.GetRecovery()) && council.Founder(from) == a.Self {
		m := a.wayBack(from, h)
		m.Unasked = true
		_ = a.Move(ctx, m) // or it stays halted
	}
}

// giveUp puts the choice of an older history to the voters of a recovered one, and reports whether they have closed it.
// Voters that have gone back without closing it never will. The device then checks the chooser's right itself, as they would have.
func (a *Arbiter) giveUp(ctx context.Context, recovered *wire.Council, choice *wire.Choice) bool {
	h, r := a.hear(ctx, a.noticeTo(recovered, nil), choice), a.State().Roster
	if h.ruling == closed {
		return true
	}
	maps.DeleteFunc(h.replies, func(_ ids.Device, reply *wire.CloseReply) bool { return !reply.GetWentBack() }) // a restored one's original may still run
	return h.hasGoneBack(choice) && r != nil && r.CheckChoice(a.Strand, choice) == nil && a.GivesUpOwnHistory(choice)
}

// wayBack returns the move to the history of voters that have rejected a recovery.
func (a *Arbiter) wayBack(from *wire.Council, h hearing) Move {
	m := Move{From: from, To: h.voters, Relays: h.relays}
	if h.saysRemoved() {
		m.To, m.Removed = a.whereNow(h), true
	}
	return m
}

func (h hearing) saysRemoved() bool {
	return most(h.voters, func(v ids.Device) bool { return h.replies[v].GetRemoved() })
}

func (a *Arbiter) goBack(ctx context.Context, from *wire.Council, h hearing) error {
	m := a.wayBack(from, h)
	if err := a.Move(ctx, m); err != nil && a.history() != council.History(m.To) {
		return err
	}
	return nil
}

// whereNow returns the voters that can give a removed device its verdicts, which may be those of a later recovery.
func (a *Arbiter) whereNow(h hearing) *wire.Council {
	for _, d := range council.Devices(h.voters) {
		now := council.Advance(a.Strand, h.voters, h.replies[d].GetCouncils(), anyone)
		if most(h.voters, func(d ids.Device) bool { return h.replies[d].GetHistory() == council.History(now) }) {
			return now
		}
	}
	return h.voters
}

// halt stops the device over a notice that was rejected, unless its user has chosen already.
// A host goes on: it has no user to ask and writes nothing, and the members could not commit its way back without it.
func (a *Arbiter) halt(n *wire.Notice, h hearing) {
	r := a.State().Roster
	if r != nil && r.Devices.Get(a.Self).Host {
		return
	}
	mayBeStolen := r == nil || slices.ContainsFunc(council.Devices(n.GetFormer()), func(d ids.Device) bool { return r.Devices.Get(d).Removed })
	wasHalted := a.Membership().Halted()
	_ = a.Remember(func(m *wire.Membership) {
		if i := noticeFor(m, council.History(n.GetFormer())); i >= 0 {
			m.Notices[i].Halted = !m.GetNotices()[i].GetOverruled()
			m.Notices[i].Removed = h.saysRemoved() && !mayBeStolen
		}
	})
	if !wasHalted && a.Membership().Halted() {
		a.Voters.Forget()
	}
}

// stay is the user's choice of the history that the device is on. The notices are kept, in case that was a mistake.
func (a *Arbiter) stay() error {
	defer a.Voters.Forget() // the voters have seemed to be silent
	return a.Remember(func(m *wire.Membership) {
		for _, n := range m.GetNotices() {
			n.Halted, n.Overruled = false, n.GetOverruled() || n.GetHalted()
		}
	})
}
