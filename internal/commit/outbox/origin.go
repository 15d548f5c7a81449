package outbox

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

// A write may wait for any time, and be sent to a history other than the one in which it was made. So it says who made it, and
// after which commit. The leader judges by that, and by no clock, whether it could have forgotten an earlier attempt.
// The position may be too low, which only gets the write refused. It is never raised.

// noteOrigin completes a write that is being queued, or taken over in doubt.
func (o *Outbox) noteOrigin(tx *wire.Transaction) {
	// The history comes first. If the device moves in between, the leader finds that it isn't its own.
	tx.MadeAfter = &wire.Moment{History: o.history(), Position: o.heard.position.Load()}
	if o.Known != nil {
		tx.MadeAfter.Position = max(tx.GetMadeAfter().GetPosition(), o.Known())
	}
	if tx.GetKey() == "" {
		return
	}
	tx.QueuedMs = o.heardTime()
	if r := o.roster(); r != nil {
		tx.MadeAfter.Forgettings = r.Forgettings.Marks()
	}
	if mark := o.recallHeard(ofForgetting, &o.heard.forgetting); mark != 0 && !slices.Contains(tx.GetMadeAfter().GetForgettings(), mark) {
		tx.MadeAfter.Forgettings = append(tx.MadeAfter.Forgettings, mark) // a replica may lag, and an outline be old
	}
}

func (o *Outbox) history() uint64 {
	if o.History == nil {
		return 0
	}
	return o.History()
}

// madeAfter takes an earlier release's entry to be of the present history, since its position was lowered at each move.
func (o *Outbox) madeAfter(w *wire.QueuedWrite) *wire.Moment {
	return cmp.Or(w.GetTransaction().GetMadeAfter(), &wire.Moment{History: o.history(), Position: w.GetQueuedAfter()})
}

// place returns a moment of the history being entered that is no later than one of any other.
func (m Move) place(at *wire.Moment) *wire.Moment {
	switch at.GetHistory() {
	case m.Entered:
		return at
	case m.Left:
		return lowered(at, m.Entered, m.Shared)
	}
	return lowered(at, m.Entered, m.Holds(at.GetHistory()))
}

// lowered returns a moment of a history that is no later than a position. Forgettings are known by their marks in any history.
func lowered(at *wire.Moment, history, most uint64) *wire.Moment {
	return &wire.Moment{History: history, Position: min(at.GetPosition(), most), Forgettings: at.GetForgettings()}
}

// author returns the member who queues a write now, or "" if that is not sure: a replica that is catching up may still show
// an earlier membership, and a recovery may have brought one back.
func (o *Outbox) author() string {
	if joined, listed := o.member(), o.listedMember(); o.JoinedAs != nil && (listed == "" || joined == "" || listed == joined) {
		return cmp.Or(listed, joined)
	}
	return ""
}

// listedMember returns the device's member by the roster, or "".
func (o *Outbox) listedMember() string {
	if r := o.roster(); r != nil {
		return r.Devices.Get(o.Device).Member
	}
	return ""
}

// noteLeaving adds what only the history that is being left can say of an entry, and reports whether that was news.
// The next has its commits up to shared.
func (o *Outbox) noteLeaving(w *wire.QueuedWrite, shared uint64) bool {
	changed := o.noteUndoing(w)
	if member := o.listedMember(); w.GetOrdered() && !w.GetFormer() && w.GetTransaction().GetQueuedBy() == "" && member != "" {
		w.Transaction.QueuedBy, changed = member, true
	}
	if !w.GetOrdered() && stageOf(w) == toCancel && w.GetDoubtedFrom() == 0 && !w.GetChangesMembers() {
		w.DoubtedFrom, changed = shared+1, true
	}
	return changed
}

// noteEarlierRestores precedes a move that keeps the positions up to last. A restore among those that is below the entry's
// first commit came before it, whether or not the device had heard of it, and so can't have brought it back.
func noteEarlierRestores(w *wire.QueuedWrite, last uint64) {
	after := w.GetTransaction().GetAfterRestore()
	if w.GetFirstCommit() == 0 { // otherwise that commit is of another history than the one being left
		after = max(after, firstCommit(w))
	}
	w.FirstCommit, w.Transaction.AfterRestore = firstCommit(w), min(after, last)
}

// addOrigin completes the transaction that is about to be sent for an entry.
func (o *Outbox) addOrigin(w *wire.QueuedWrite, tx *wire.Transaction) {
	own := w.GetTransaction()
	tx.MadeAfter, tx.QueuedBy, tx.CommittedAt, tx.AfterRestore = o.madeAfter(w), own.GetQueuedBy(), firstCommit(w), own.GetAfterRestore()
	if own.GetExpiresMs() != 0 && !tx.GetCancel() {
		tx.Clock = o.Now().Unix()
	}
	if own.GetKey() == "" && !w.GetOrdered() { // a leader below level 4 has no other sign that a restored file may hold it
		tx.CommittedAt = cmp.Or(tx.GetCommittedAt(), w.GetDoubtedFrom())
	}
	o.addDates(w, tx)
}

// addDates gives a leader below level 4 what it judges a key's age by. A date that is too early only gets the write refused.
func (o *Outbox) addDates(w *wire.QueuedWrite, tx *wire.Transaction) {
	own := w.GetTransaction()
	byStrand, isDated := own.GetQueuedMs(), own.GetQueuedMs() != 0 && own.GetWaitedMs() == 0
	tx.QueuedMs, tx.WaitedMs, tx.WaitedAtMostMs = 0, 0, 0
	switch {
	case own.GetKey() == "":
	case tx.GetCancel() && (!isDated || firstCommit(w) != 0): // an outcome of any age may be its own
	case isDated:
		tx.QueuedMs = byStrand
	default: // the device had never heard the strand's time
		tx.QueuedMs, tx.WaitedMs = max(cmp.Or(byStrand, w.GetQueuedMs()), 1), max(o.Now().UnixMilli()-w.GetQueuedMs(), 1)
	}
}

// strangersVerdict ends a write whose device the strand doesn't know, and so tells nothing of its restores.
func strangersVerdict(tx *wire.Transaction, denial error) *wire.Verdict {
	if tx.GetCommittedAt() != 0 {
		denial = failure.New(failure.MaybeUndone, "the strand has lost this device's admission, with any commit that it made, and it was not run again. "+
			"A restore may have brought it back, so look for its rows before making it anew")
	}
	return &wire.Verdict{Failure: wire.FailureOf(denial)}
}
