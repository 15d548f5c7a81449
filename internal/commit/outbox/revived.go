package outbox

import (
	"encoding/binary"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// A backup may bring back a write that the disk had lost, after later ones have committed. So a write that was queued
// in an earlier run tells the leader how far its device's commits are known to come before it. The leader rejects it
// if there is one beyond that. No clock is asked, so one that can't be placed either way is rejected too.
//
// A write of this run may be held up on its way until the disk has been lost, and the next run has committed. So it is
// checked too, but only refused. A run that hears the refusal has outlived that commit, and says so as it tries again.

// unknownFrom gives [wire.Transaction.UnknownFrom] for an entry. The caller holds o.writing.
// Releases before 81810f18 recorded neither position. Their entries need no exemption, since no leader noted their commits.
func (o *Outbox) unknownFrom(w *wire.QueuedWrite) uint64 {
	known := max(w.GetQueuedAfter(), o.latestCommit)
	if o.JoinedAt != nil { // even one that was queued during the join comes after all of an earlier membership's
		known = max(known, o.JoinedAt())
	}
	if w.GetIncarnation() == o.last.Incarnation {
		known = max(known, o.outlived)
	}
	return known + 1
}

// outlive reports whether a refusal names a commit that this run had not heard of, so that another try will do better.
func (o *Outbox) outlive(refusal error) bool {
	o.writing.Lock()
	defer o.writing.Unlock()
	position := failure.OvertakenAt(refusal)
	if position <= o.outlived {
		return false
	}
	o.outlived = position
	return true
}

func (o *Outbox) loadLatestCommit() error {
	saved, err := o.Disk.Get(storeKey(o.Strand, ofLatestCommit))
	o.latestCommit, _ = binary.Uvarint(saved)
	return err
}

// keepLatestCommit stores the position of the latest commit apart from its entry, which may be dismissed.
// The caller holds o.writing.
func (o *Outbox) keepLatestCommit(batch kv.Batch, w *wire.QueuedWrite) {
	position := ownCommit(w)
	// Queued writes commit in order, so none has committed after the last. A higher position is of a history that the device has left.
	isLast := o.last == ID{w.GetIncarnation(), w.GetTransaction().GetSequence()}
	if position > o.latestCommit || (position != 0 && isLast) {
		o.latestCommit = position
		batch.Set(storeKey(o.Strand, ofLatestCommit), binary.AppendUvarint(nil, o.latestCommit))
	}
}

// maxLeft bounds the histories whose latest commits are kept.
const maxLeft = 16

// noteLeft saves the latest commit in a history that the device leaves, and returns the latest that it has made in the next, or
// in what that holds of its ancestors. Without that, its own dismissed commit there would pass for another copy's.
func (o *Outbox) noteLeft(batch kv.Batch, left uint64, holds func(history uint64) uint64) (latest uint64, _ error) {
	const size = 16
	key := storeKey(o.Strand, ofHistoriesLeft)
	saved, err := o.Disk.Get(key)
	saved = slices.Concat(saved[len(saved)%size:], binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, left), o.latestCommit))
	for record := range slices.Chunk(saved, size) {
		latest = max(latest, min(binary.BigEndian.Uint64(record[8:]), holds(binary.BigEndian.Uint64(record))))
	}
	batch.Set(key, saved[max(len(saved)-maxLeft*size, 0):])
	return latest, err
}

// Move describes the history that a device is entering.
type Move struct {
	// Left is the one that it leaves, whose commits Entered is known to have up to Shared.
	Left, Entered, Shared uint64
	// Last is the position after which Left's mean nothing there, and would vouch for commits that the device has never heard of.
	Last uint64
	// Holds gives the position up to which it has another history's commits.
	Holds func(history uint64) uint64
}

// LeaveHistory precedes a move. The outbox must be held for a [Outbox.Recheck].
func (o *Outbox) LeaveHistory(m Move) error {
	left, last := m.Left, m.Last
	o.writing.Lock()
	defer o.writing.Unlock()
	batch := o.Disk.NewBatch()
	regained, err := o.noteLeft(batch, left, m.Holds)
	if err != nil {
		return err
	}
	err = o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		if awaitsVerdict(w) || w.GetQueuedAfter() > last { // any other has committed in both histories
			w.Transaction.MadeAfter, w.QueuedAfter = m.place(o.madeAfter(w)), min(w.GetQueuedAfter(), last)
			noteEarlierRestores(w, last)
			batch.Set(storeKey(o.Strand, byOrdinal, ordinal), wire.Marshal(w))
		}
	})
	if err != nil {
		return err
	}
	o.latestCommit, o.outlived = max(min(o.latestCommit, last), regained), min(o.outlived, last)
	batch.Set(storeKey(o.Strand, ofLatestCommit), binary.AppendUvarint(nil, o.latestCommit))
	batch.Set(storeKey(o.Strand, ofHeard), binary.AppendUvarint(nil, m.Shared))
	traces := o.revise(batch)
	traces.move(m)
	if err := batch.Commit(true); err != nil {
		return err
	}
	traces.show()
	o.heard.position.Store(m.Shared) // the device knows no other position there until it has asked, or copied the strand afresh
	o.heard.inRun.Store(false)
	if o.held > 0 {
		o.moving = &m
	}
	o.changed.Broadcast()
	return nil
}

// ownCommit returns where an entry itself committed, or 0. Another attempt under its key may have come after later writes.
func ownCommit(w *wire.QueuedWrite) uint64 {
	if v := w.GetVerdict(); v.GetFailure() == nil && !v.GetOfKey() {
		return v.GetPosition()
	}
	return 0
}
