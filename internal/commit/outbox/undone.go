package outbox

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A write that a restore has undone keeps the verdict of its commit, and only how it is shown changes. Its user may then make it
// anew, so the undoing is saved too: a history that lacks both the write and the restore must not run it.

// show is describe, with what restores have done since.
func (o *Outbox) show(w *wire.QueuedWrite) Write {
	write := describe(w)
	if write.State == Rejected && w.GetVerdict().GetFailure().Is(failure.MaybeUndone) { // it was not run, since it may stand already
		write.State = MaybeUndone
	}
	if restore := o.restoreOfDoubt(w); write.State == Rejected && restore != 0 {
		write.State, write.Reason = MaybeUndone, failure.MayBeBack(restore)
	}
	if write.State != Committed || w.GetChangesMembers() {
		return write
	}
	undoing := o.undoing(w)
	switch write.Reason = undoing.Err(write.Position); {
	case undoing.Unsure:
		write.State = MaybeUndone
	case undoing.By != 0:
		write.State = Undone
	case w.GetVerdict().GetFailedPart() != nil:
		part := w.GetVerdict().GetFailedPart()
		write.Reason = failure.New(failure.Code(part.GetCode()), "only a part of the request committed, since a statement failed: %s", part.GetMessage())
	}
	return write
}

// restoreOfDoubt returns a restore that may have brought back a write from a history that was left, or 0.
// It may have come after the verdict that this history lacks the write.
func (o *Outbox) restoreOfDoubt(w *wire.QueuedWrite) uint64 {
	if max(w.GetFirstCommit(), w.GetDoubtedFrom()) == 0 || !w.GetOrdered() && !w.GetVerdict().GetFailure().Is(failure.NoQuorum) {
		return 0
	}
	restores := o.restores()
	for _, r := range slices.Backward(restores) {
		if r.Unsure && r.Position > w.GetTransaction().GetAfterRestore() && restores.MayStand(r.Position) {
			return r.Position
		}
	}
	return 0
}

// noteRuledOut precedes a verdict. A leader that rejects a write from another history has found it in no restore so far.
func noteRuledOut(w *wire.QueuedWrite, answer courier.Answer) {
	v, earlier := answer.Verdict, w.GetVerdict()
	isRecalled := earlier != nil && protocol.Upholds(v, earlier)
	if w.GetOrdered() && max(firstCommit(w), w.GetDoubtedFrom()) != 0 && v.GetFailure() != nil && !v.GetFailure().Is(failure.MaybeUndone) && !isRecalled {
		w.Transaction.AfterRestore = max(w.GetTransaction().GetAfterRestore(), answer.RestoredAt)
	}
}

// undoing returns what has become of an entry's commit.
func (o *Outbox) undoing(w *wire.QueuedWrite) roster.Undoing {
	v := w.GetVerdict()
	if known := o.restores(); known.Latest() >= v.GetUndoneBy() {
		return known.Undoing(v.GetPosition())
	}
	return roster.Undoing{By: v.GetUndoneBy(), Unsure: v.GetMaybeUndone()} // the leader knew more than this device does yet
}

// noteUndoing brings an entry's note of its undoing up to date, and reports whether that has changed it.
// A roster that lacks the restore takes nothing back: only a later restore does.
func (o *Outbox) noteUndoing(w *wire.QueuedWrite) bool {
	if !isCommittedInOrder(w) || w.GetRecheck() || o.restores().Latest() < w.GetUndoneBy() {
		return false
	}
	before := w.GetUndoneBy()
	w.UndoneBy = o.undoing(w).By
	return w.GetUndoneBy() != before
}

// saveUndoings follows the news of a restore. It leaves a failure for the sender's next turn, or for [Outbox.Recheck].
func (o *Outbox) saveUndoings() {
	latest := o.restores().Latest()
	if latest == o.savedRestore {
		return
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	changed, bytes := map[uint64]*wire.QueuedWrite{}, 0
	for _, ordinal := range o.committed {
		w, err := o.load(ordinal)
		if err != nil {
			return
		}
		if o.noteUndoing(w) {
			changed[ordinal], bytes = w, bytes+proto.Size(w)+bytesPerWrite
		}
	}
	if len(changed) == 0 || o.Disk.Claim(bytes) && o.putAll(changed, commitUnsynced) == nil {
		o.savedRestore = latest
	}
}

func (o *Outbox) roster() *roster.Roster {
	if o.Roster == nil {
		return nil
	}
	return o.Roster()
}

func (o *Outbox) restores() roster.Restores {
	if r := o.roster(); r != nil {
		return r.Restores
	}
	return nil
}

// NoteRestores tells the watchers if the device has learned of a restore since the last call.
func (o *Outbox) NoteRestores() {
	if latest := o.restores().Latest(); o.lastRestore.Swap(latest) != latest {
		o.changed.Broadcast()
		o.sender.Kick()
	}
}
