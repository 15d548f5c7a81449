package outbox

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// Damage takes records one block at a time, and an entry is seldom in the same block as the index keys that point to it.
// So each is rebuilt from the other: the index of ids keeps enough of a write for the leader to be asked how it ended.

func (o *Outbox) idIndex(id ID) []byte { return storeKey(o.Strand, byID, id.Incarnation, id.Sequence) }

func (o *Outbox) keyIndex(key string) []byte {
	sum := sha256.Sum256([]byte(key))
	return append(storeKey(o.Strand, byKey), sum[:]...)
}

// isKeyed reports whether queueing under an entry's key again is a repeat of it. It isn't if the entry was never a queued
// write, or was lost and left the key free. Nor is it if the device has joined again since: keys are a member's own, and the
// leader knows whether this one has used it.
func isKeyed(w *wire.QueuedWrite) bool {
	tx := w.GetTransaction()
	return w.GetOrdered() && tx.GetKey() != "" && tx.GetCause() != wire.Cause_CAUSE_DAMAGE && !w.GetFormer()
}

// put stores an entry with its index keys.
func (o *Outbox) put(batch kv.Batch, ordinal uint64, w *wire.QueuedWrite) {
	pointer := binary.BigEndian.AppendUint64(nil, ordinal)
	trace := &wire.QueuedWrite{Ordered: w.GetOrdered(), QueuedMs: w.GetQueuedMs(), Former: w.GetFormer(), TicketTail: w.GetTicketTail(), Transaction: cancellationOf(w)}
	batch.Set(storeKey(o.Strand, byOrdinal, ordinal), wire.Marshal(w))
	batch.Set(o.idIndex(idOf(w)), slices.Concat(pointer, wire.Marshal(trace)))
	if isKeyed(w) {
		batch.Set(o.keyIndex(w.GetTransaction().GetKey()), pointer)
	}
}

// remove deletes an entry with the index keys that point to it.
func (o *Outbox) remove(batch kv.Batch, ordinal uint64, w *wire.QueuedWrite) error {
	if key := w.GetTransaction().GetKey(); key != "" {
		pointer, err := o.Disk.Get(o.keyIndex(key))
		if err != nil {
			return err
		}
		if ordinalIn(pointer) == ordinal {
			batch.Delete(o.keyIndex(key))
		}
	}
	batch.Delete(o.idIndex(idOf(w)))
	batch.Delete(storeKey(o.Strand, byOrdinal, ordinal))
	if w.GetProgramBytes() > 0 {
		o.deleteParts(ordinal, batch)
	}
	return nil
}

// ordinalIn returns 0, which no entry has, for an index key that is missing.
func ordinalIn(pointer []byte) uint64 {
	if len(pointer) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(pointer)
}

// lookUp follows an index key. It returns a nil entry unless that leads to the one that is wanted.
func (o *Outbox) lookUp(index []byte, wanted func(*wire.QueuedWrite) bool) (uint64, *wire.QueuedWrite, error) {
	pointer, err := o.Disk.Get(index)
	if pointer == nil || err != nil {
		return 0, nil, err
	}
	saved, err := o.Disk.Get(storeKey(o.Strand, byOrdinal, ordinalIn(pointer)))
	if saved == nil || err != nil {
		return 0, nil, err
	}
	w := new(wire.QueuedWrite)
	if err := wire.Unmarshal(saved, w); err != nil || !wanted(w) {
		return 0, nil, err
	}
	return ordinalIn(pointer), w, nil
}

func (o *Outbox) withID(id ID) (uint64, *wire.QueuedWrite, error) {
	return o.lookUp(o.idIndex(id), func(w *wire.QueuedWrite) bool { return idOf(w) == id })
}

// withKey returns, with its program, the write that queueing under a key would repeat, or nil. Once a write has had a verdict,
// only the leader knows what its key has become. But nobody uses an automatic key for another write.
func (o *Outbox) withKey(key string) (*wire.QueuedWrite, error) {
	ordinal, w, err := o.lookUp(o.keyIndex(key), func(w *wire.QueuedWrite) bool { return w.GetTransaction().GetKey() == key })
	if err == nil {
		err = o.loadParts(ordinal, w)
	}
	if err != nil || !isKeyed(w) || isChosen(key) && !isIn(w, toRun, toCancel) {
		return nil, err
	}
	return w, nil
}

// mend brings the entries and the indexes to agree. It writes nothing if they do.
func (o *Outbox) mend() error {
	pointers := map[string][]byte{}
	for _, index := range []byte{byID, byKey} {
		err := o.Disk.Scan(storeKey(o.Strand, index), storeKey(o.Strand, index+1), func(key, value []byte) bool {
			pointers[string(key)] = slices.Clone(value)
			return true
		})
		if err != nil {
			return err
		}
	}
	mended := map[uint64]*wire.QueuedWrite{}
	taken, ordered, last := map[uint64]bool{0: true}, map[uint64]bool{}, uint64(0)
	err := o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		id := string(o.idIndex(idOf(w)))
		if ordinalIn(pointers[id]) != ordinal || isKeyed(w) && ordinalIn(pointers[string(o.keyIndex(w.GetTransaction().GetKey()))]) < ordinal {
			mended[ordinal] = w
		}
		delete(pointers, id)
		taken[ordinal], ordered[w.GetIncarnation()], last = true, w.GetOrdered(), ordinal
	})
	if err != nil {
		return err
	}
	prefix := storeKey(o.Strand, byID)
	maps.DeleteFunc(pointers, func(key string, _ []byte) bool { return key[len(prefix)-1] != byID })
	for _, pointer := range pointers {
		last = max(last, ordinalIn(pointer))
	}
	for _, key := range slices.Sorted(maps.Keys(pointers)) {
		numbers := []byte(key[len(prefix):])
		id := ID{binary.BigEndian.Uint64(numbers), binary.BigEndian.Uint64(numbers[8:])}
		ordinal, w := ordinalIn(pointers[key]), lostWrite(id, pointers[key], ordered[id.Incarnation])
		if taken[ordinal] { // its place in the order is gone too
			last++
			ordinal, w.Ordered = last, false
		}
		taken[ordinal], mended[ordinal] = true, w
		o.Logger.Warn("damage has taken an entry of the outbox; the leader will be asked whether it committed", "id", id)
	}
	return o.putAll(mended, commitMended)
}

// lostWrite stands in for an entry of which only the id's index key is left. If that has no trace of it, as those of
// earlier releases don't, the entry is of the same kind as the others of its incarnation.
func lostWrite(id ID, pointer []byte, ordered bool) *wire.QueuedWrite {
	w := new(wire.QueuedWrite)
	if len(pointer) <= 8 || wire.Unmarshal(pointer[8:], w) != nil || w.GetTransaction() == nil {
		w = &wire.QueuedWrite{Ordered: ordered, Transaction: new(wire.Transaction)}
	}
	w.Incarnation, w.Transaction.Sequence = id.Incarnation, id.Sequence
	advance(w, event{cause: stopped, why: wire.Cause_CAUSE_DAMAGE})
	return w
}

// commitMended lets a browser with no room start. Its next start mends the same damage again.
func commitMended(batch kv.Batch) error {
	err := commitUnsynced(batch)
	if derivable, ok := batch.(kv.Derivable); ok && errors.Is(err, failure.DiskFull) {
		return derivable.CommitUnstored()
	}
	return err
}

func commitUnsynced(batch kv.Batch) error { return batch.Commit(false) }

// putAll stores entries in order, so that a key's index points to its latest write, and syncs them.
func (o *Outbox) putAll(entries map[uint64]*wire.QueuedWrite, commit func(kv.Batch) error) error {
	if len(entries) == 0 {
		return nil
	}
	for _, ordinal := range slices.Sorted(maps.Keys(entries)) {
		batch := o.Disk.NewBatch()
		o.put(batch, ordinal, entries[ordinal])
		if err := commit(batch); err != nil {
			return err
		}
	}
	return o.Disk.Sync()
}
