package outbox

import (
	"encoding/binary"
	"sync/atomic"
	"time"
)

// heard is the highest position that voters have told of. It places the writes of a device that has no replica to do so.
// It is saved at the first news of each run, which covers the commits of earlier runs, and then whenever the sender runs.
type heard struct {
	position atomic.Uint64
	inRun    atomic.Bool
	// timeMs is the strand's time, and forgetting the mark of its latest forgetting of keys.
	timeMs, forgetting lastHeard
	// Only the sender touches this.
	saved uint64
}

// lastHeard is a number that voters tell of. It has a record of its own, and is 0 until this opening hears one.
type lastHeard struct {
	atomic.Uint64
	// Only the sender touches this.
	saved uint64
}

// recallHeard returns 0 if the device has never heard one.
func (o *Outbox) recallHeard(kind byte, last *lastHeard) uint64 {
	if n := last.Load(); n != 0 {
		return n
	}
	saved, _ := o.Disk.Get(storeKey(o.Strand, kind)) // the write's own entry fails if the disk does
	if len(saved) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(saved)
}

func (o *Outbox) saveLastHeard(kind byte, last *lastHeard) {
	if n := last.Load(); n != last.saved && o.saveRecord(kind, binary.BigEndian.AppendUint64(nil, n)) {
		last.saved = n
	}
}

// HeardOfForgetting notes the mark that has come with an answer, or does nothing for 0. It never waits.
func (o *Outbox) HeardOfForgetting(mark uint64) {
	if mark != 0 && o.heard.forgetting.Swap(mark) != mark {
		o.sender.Kick()
	}
}

// timeEvery is how far the strand's time must move to be worth a write.
const timeEvery = time.Minute

// NoteTime follows word from a voter, which may have brought the strand's time. It never waits.
func (o *Outbox) NoteTime() {
	if o.StrandTime == nil {
		return
	}
	if now, known := o.StrandTime(); known && now.Sub(time.UnixMilli(int64(o.heard.timeMs.Load()))).Abs() >= timeEvery {
		o.heard.timeMs.Store(uint64(now.UnixMilli()))
		o.sender.Kick()
	}
}

// heardTime returns a time of the strand's that has passed, in Unix milliseconds, or 0 if the device has never heard one.
func (o *Outbox) heardTime() int64 {
	o.NoteTime()
	return int64(o.recallHeard(ofTime, &o.heard.timeMs))
}

// Heard notes a position that has committed. It never waits.
func (o *Outbox) Heard(position uint64) {
	if position == 0 {
		return
	}
	for old := o.heard.position.Load(); old < position && !o.heard.position.CompareAndSwap(old, position); {
		old = o.heard.position.Load()
	}
	if o.NoteTime(); !o.heard.inRun.Swap(true) {
		o.sender.Kick()
	}
}

// forgetHeard drops the positions that a rollback may have taken.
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
	o.saveLastHeard(ofTime, &o.heard.timeMs)
	o.saveLastHeard(ofForgetting, &o.heard.forgetting)
}

func (o *Outbox) saveRecord(kind byte, value []byte) (saved bool) {
	if !o.Disk.Allot(bytesPerWrite) {
		return false
	}
	batch := o.Disk.NewBatch()
	batch.Set(storeKey(o.Strand, kind), value)
	return batch.Commit(false) == nil
}
