package outbox

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
)

// heard is the highest position that voters have told of. It places the writes of a device that has no replica to do so.
// What it must cover is the commits that the outbox has no record of, which are all of earlier runs. So it is enough to
// save the first position of each run, and later ones only when the sender runs anyway.
type heard struct {
	position atomic.Uint64
	inRun    atomic.Bool
	// skewMs is [Outbox.skew], which is saved alike.
	skewMs           atomic.Uint64
	saved, savedSkew uint64 // only the sender touches these
}

// Heard notes a position that has committed. It never waits.
func (o *Outbox) Heard(position uint64) {
	if position == 0 {
		return
	}
	for old := o.heard.position.Load(); old < position && !o.heard.position.CompareAndSwap(old, position); {
		old = o.heard.position.Load()
	}
	if !o.heard.inRun.Swap(true) {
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
	skew, unread := o.Disk.Get(storeKey(o.Strand, ofSkew))
	o.heard.savedSkew, _ = binary.Uvarint(skew)
	o.heard.skewMs.Store(o.heard.savedSkew)
	return errors.Join(err, unread)
}

// saveHeard leaves a failure for the sender's next turn, since an older position is still true.
func (o *Outbox) saveHeard() {
	o.saveNumber(ofHeard, o.heard.position.Load(), &o.heard.saved)
	o.saveNumber(ofSkew, o.heard.skewMs.Load(), &o.heard.savedSkew)
}

func (o *Outbox) saveNumber(kind byte, n uint64, saved *uint64) {
	if n == *saved || !o.Disk.Claim(bytesPerWrite) {
		return
	}
	batch := o.Disk.NewBatch()
	batch.Set(storeKey(o.Strand, kind), binary.AppendUvarint(nil, n))
	if batch.Commit(false) == nil {
		*saved = n
	}
}
