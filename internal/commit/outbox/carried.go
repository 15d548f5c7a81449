package outbox

import (
	"cmp"
	"math"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

// A queued write may be sent to a history other than the one in which it was made. There its device may be another member's,
// and a restore may have brought back its rows without its verdict. So it carries what the leader needs to tell.

// noteOrigin records in a write that is being queued who makes it, and which restores it follows.
func (o *Outbox) noteOrigin(tx *wire.Transaction) {
	tx.AfterRestore = o.restores().Latest()
	// A replica that is catching up may still show an earlier membership, and a recovery may have brought one back.
	if o.JoinedAs == nil {
		return
	}
	if joined, listed := o.JoinedAs(), o.listedMember(); listed == "" || joined == "" || listed == joined {
		tx.QueuedBy = cmp.Or(listed, joined)
	}
}

// listedMember returns the device's member by the roster, or "".
func (o *Outbox) listedMember() string {
	if r := o.roster(); r != nil {
		return r.Devices[o.Device].Member
	}
	return ""
}

// noteLeaving adds what only the history that is being left can say of an entry, and reports whether that was news.
// The next has its commits up to shared.
func (o *Outbox) noteLeaving(w *wire.QueuedWrite, shared uint64) bool {
	changed := o.noteUndoing(w)
	// A write that has no verdict may be in any file that has a later commit.
	if w.GetVerdict() == nil && w.GetDoubtedFrom() == 0 && !w.GetChangesMembers() {
		w.DoubtedFrom, changed = shared+1, true
	}
	if member := o.listedMember(); w.GetOrdered() && !w.GetFormer() && w.GetTransaction().GetQueuedBy() == "" && member != "" {
		w.Transaction.QueuedBy, changed = member, true
	}
	return changed
}

// noteSharedRestores precedes a move that keeps the positions up to last, and reports whether it has changed the entry.
// Every restore among those that is below the entry's commit came before it, whether or not the device had heard of it.
func noteSharedRestores(w *wire.QueuedWrite, last uint64) bool {
	before, first := w.GetTransaction().GetAfterRestore(), w.GetFirstCommit()
	after := before
	if w.FirstCommit = firstCommit(w); first == 0 { // otherwise that commit is of another history than the one being left
		after = max(after, w.GetFirstCommit())
	}
	w.Transaction.AfterRestore = min(after, last)
	return w.GetTransaction().GetAfterRestore() != before || w.GetFirstCommit() != first
}

// firstCommit returns the lowest position at which an entry has been said to have committed, or 0.
func firstCommit(w *wire.QueuedWrite) uint64 {
	v := w.GetVerdict()
	if v == nil || v.GetFailure() != nil || w.GetChangesMembers() {
		return w.GetFirstCommit()
	}
	return min(max(v.GetPosition(), 1), cmp.Or(w.GetFirstCommit(), math.MaxUint64))
}

// carry completes the transaction that is about to be sent for an entry.
func carry(w *wire.QueuedWrite, tx *wire.Transaction) {
	own := w.GetTransaction()
	after := own.GetAfterRestore()
	tx.QueuedBy, tx.CommittedAt, tx.AfterRestore = own.GetQueuedBy(), firstCommit(w), 0
	if own.GetKey() == "" && !w.GetOrdered() { // a file names its keys and queues, and a write that they lack must stay free
		tx.CommittedAt = cmp.Or(tx.GetCommittedAt(), w.GetDoubtedFrom())
	}
	if tx.GetCommittedAt() != 0 {
		tx.AfterRestore = after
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
