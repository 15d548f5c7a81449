package outbox

import (
	"encoding/binary"
	"sync/atomic"
)

// heard is the highest position that voters have told of. It places the writes of a device that has no replica to do so.
// What it must cover is the commits that the outbox has no record of, which are all of earlier runs. So it is enough to
// save the first position of each run, and later ones only when the sender runs anyway.
type heard struct {
	position atomic.Uint64
	inRun    atomic.Bool
	// anchor is the latest of this opening, or nil. It is saved alike.
	anchor atomic.Pointer[anchor]
	// Only the sender touches these.
	saved       uint64
	savedAnchor *anchor
}

// Heard notes a position that has committed. It never waits.
func (o *Outbox) Heard(position uint64) {
	if position == 0 {
		return
	}
	for old := o.heard.position.Load(); old < position && !o.heard.position.CompareAndSwap(old, position); {
		old = o.heard.position.Load()
	}
	if o.readStrandTime(); !o.heard.inRun.Swap(true) {
		o.sender.Kick()
	}
}

// forgetHeard drops the positions that may be of another history.
func (o *Outbox) forgetHeard(after uint64) {
	o.heard.position.Store(min(o.heard.position.Load(), after))
	o.heard.inRun.Store(false)
}

func (o *Outbox) loadHeard() error {
	saved, err := o.Disk.Get(storeKey(o.Strand, ofHeard))
	o.heard.saved, _ = binary.Uvarint(saved)
	o.heard.position.Store(o.heard.saved)
	return err
}

// saveHeard leaves a failure for the sender's next turn, since an older position or time is still true.
func (o *Outbox) saveHeard() {
	if position := o.heard.position.Load(); position != o.heard.saved && o.saveRecord(ofHeard, binary.AppendUvarint(nil, position)) {
		o.heard.saved = position
	}
	o.saveAnchor()
}

func (o *Outbox) saveRecord(kind byte, value []byte) (saved bool) {
	if !o.Disk.Claim(bytesPerWrite) {
		return false
	}
	batch := o.Disk.NewBatch()
	batch.Set(storeKey(o.Strand, kind), value)
	return batch.Commit(false) == nil
}
