package outbox

import (
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A write that a restore has undone keeps the verdict of its commit, and only how it is shown changes. Its user may then make it
// anew, so the undoing is saved too: a history that lacks both the write and the restore must not run it.

// show is describe, with what restores have done since.
func (o *Outbox) show(w *wire.QueuedWrite) Write {
	write := describe(w)
	position := commitOf(w.GetVerdict())
	if write.State != Committed && (write.State != Spent || position == 0) || w.GetChangesMembers() {
		return write
	}
	switch undoing := o.undoing(w); {
	case undoing.By != 0:
		if write.State, write.Position, write.Reason = Undone, position, undoing.Err(position); undoing.Unsure {
			write.State = MaybeUndone
		}
	case write.State == Committed && w.GetVerdict().GetFailedPart() != nil:
		part := w.GetVerdict().GetFailedPart()
		write.Reason = failure.New(failure.Code(part.GetCode()), "only a part of the request committed, since a statement failed: %s", part.GetMessage())
	}
	return write
}

// commitOf returns the position of a verdict's commit, or of the one that has spent its key.
func commitOf(v *wire.Verdict) uint64 {
	if v.GetFailure() != nil {
		return v.GetFailure().GetCommittedAt()
	}
	return v.GetPosition()
}

// undoing returns what has become of an entry's commit.
func (o *Outbox) undoing(w *wire.QueuedWrite) roster.Undoing {
	v := w.GetVerdict()
	if known := o.restores(); known.Latest() >= v.GetUndoneBy() {
		return known.Undoing(commitOf(v))
	}
	return roster.Undoing{By: v.GetUndoneBy(), Unsure: v.GetMaybeUndone()} // the leader knew more than this device does yet
}

// noteUndoing brings an entry's note of its undoing up to date, and reports whether that has changed it.
// A roster that lacks the restore takes nothing back: only a later restore does.
func (o *Outbox) noteUndoing(w *wire.QueuedWrite) bool {
	if !isCommittedInOrder(w) || w.GetRecheck() || o.restores().Latest() < w.GetUndoneBy() {
		return false
	}
	restore := o.undoing(w).By
	if restore == w.GetUndoneBy() {
		return false
	}
	advance(w, event{cause: restored, restore: restore})
	return true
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
	if len(changed) == 0 || o.Disk.Allot(bytes) && o.putAll(changed, commitUnsynced) == nil {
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
