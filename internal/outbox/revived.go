package outbox

import (
	"encoding/binary"

	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

// A backup may bring back a write that the disk had lost, after later ones have committed. So a write that was queued
// under another disk id tells the leader how far its device's commits are known to come before it. The leader rejects it
// if there is one beyond that. No clock is asked, so one that can't be placed either way is rejected too.

// unknownFrom gives [wire.Transaction.UnknownFrom] for an entry. The caller holds o.writing.
func (o *Outbox) unknownFrom(w *wire.QueuedWrite) uint64 {
	if w.GetDisk() == 0 || w.GetDisk() == o.Disk.DiskID() {
		return 0
	}
	return max(w.GetQueuedAfter(), o.latestCommit) + 1
}

func (o *Outbox) loadLatestCommit() error {
	saved, err := o.Disk.Get(storeKey(o.Strand, ofLatestCommit))
	o.latestCommit, _ = binary.Uvarint(saved)
	return err
}

// keepLatestCommit stores the position of the latest commit apart from its entry, which may be dismissed.
// The caller holds o.writing.
func (o *Outbox) keepLatestCommit(batch *store.Batch, w *wire.QueuedWrite) {
	if v := w.GetVerdict(); v.GetFailure() == nil && v.GetPosition() > o.latestCommit {
		o.latestCommit = v.GetPosition()
		batch.Set(storeKey(o.Strand, ofLatestCommit), binary.AppendUvarint(nil, o.latestCommit))
	}
}
