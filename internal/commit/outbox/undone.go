package outbox

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A write that a restore has undone keeps the verdict of its commit, so nothing sends it again. Only how it is shown changes.

// show is describe, with what restores have done since.
func (o *Outbox) show(w *wire.QueuedWrite) Write {
	write := describe(w)
	if write.State != Committed || w.GetChangesMembers() {
		return write
	}
	undoing := roster.Undoing{By: w.GetVerdict().GetUndoneBy(), Unsure: w.GetVerdict().GetMaybeUndone()}
	if known := o.restores(); known.Latest() >= undoing.By { // otherwise the leader knew more than this device does yet
		undoing = known.Undoing(write.Position)
	}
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

func (o *Outbox) restores() roster.Restores {
	if o.Roster == nil {
		return nil
	}
	if r := o.Roster(); r != nil {
		return r.Restores
	}
	return nil
}

// NoteRestores tells the watchers if the device has learned of a restore since the last call.
func (o *Outbox) NoteRestores() {
	if latest := o.restores().Latest(); o.lastRestore.Swap(latest) != latest {
		o.changed.Broadcast()
	}
}
