package outbox

import (
	"encoding/binary"
	"math"

	"github.com/strandline/strandline/internal/kv"
	"github.com/strandline/strandline/internal/wire"
)

// A backup may bring back a write that the disk had lost, after later ones have committed. So a write that was queued
// in an earlier run tells the leader how far its device's commits are known to come before it. The leader rejects it
// if there is one beyond that. No clock is asked, so one that can't be placed either way is rejected too.

// unknownFrom gives [wire.Transaction.UnknownFrom] for an entry. The caller holds o.writing.
func (o *Outbox) unknownFrom(w *wire.QueuedWrite) uint64 {
	if w.GetIncarnation() == o.last.Incarnation {
		return math.MaxUint64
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
func (o *Outbox) keepLatestCommit(batch kv.Batch, w *wire.QueuedWrite) {
	if position := ownCommit(w); position > o.latestCommit {
		o.latestCommit = position
		batch.Set(storeKey(o.Strand, ofLatestCommit), binary.AppendUvarint(nil, o.latestCommit))
	}
}

// ownCommit returns where an entry itself committed, or 0. Another attempt under its key may have come after later writes.
func ownCommit(w *wire.QueuedWrite) uint64 {
	if v := w.GetVerdict(); v.GetFailure() == nil && !v.GetOfKey() {
		return v.GetPosition()
	}
	return 0
}
