package outbox

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// The key-value space copies a value several times over, each time that it is written or compacted. So a large program is
// stored in parts beside its entry, and is read only to be sent or shown.
const partBytes = 128 << 10

// storeParts moves a large program out of a new entry. Until the entry follows, nothing refers to the parts.
func (o *Outbox) storeParts(ordinal uint64, w *wire.QueuedWrite) error {
	if o.strayParts {
		batch := o.Disk.NewBatch()
		batch.DeleteRange(o.unusedParts())
		if err := batch.Commit(false); err != nil {
			return err
		}
	}
	program := w.GetTransaction().GetProgram()
	if len(program) <= partBytes {
		return nil
	}
	w.Transaction.Program, w.ProgramBytes, w.ProgramHash = nil, uint32(len(program)), xxh3.Hash(program)
	number := uint64(0)
	o.strayParts = true
	for part := range slices.Chunk(program, partBytes) {
		batch := o.Disk.NewBatch()
		batch.Set(storeKey(o.Strand, byPart, ordinal, number), part)
		if err := batch.Commit(false); err != nil {
			return err
		}
		number++
	}
	return nil
}

// loadParts puts the program back into an entry that won't be stored again. If damage has taken a part, the write
// counts as cancelled, so that it still gets its verdict.
func (o *Outbox) loadParts(ordinal uint64, w *wire.QueuedWrite) error {
	if w.GetProgramBytes() == 0 {
		return nil
	}
	program := make([]byte, 0, w.GetProgramBytes())
	err := o.Disk.Scan(storeKey(o.Strand, byPart, ordinal), storeKey(o.Strand, byPart, ordinal+1), func(_, part []byte) bool {
		program = append(program, part...)
		return true
	})
	if xxh3.Hash(program) == w.GetProgramHash() {
		w.Transaction.Program = program
	} else if awaitsVerdict(w) && !w.GetTransaction().GetCancel() {
		advance(w, event{cause: stopped, why: wire.Cause_CAUSE_DAMAGE})
	}
	return err
}

// eachWhole visits the entries in order, with their programs.
func (o *Outbox) eachWhole(visit func(*wire.QueuedWrite)) error {
	var unread error
	err := o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		unread = cmp.Or(unread, o.loadParts(ordinal, w))
		visit(w)
	})
	return cmp.Or(err, unread)
}

func (o *Outbox) deleteParts(ordinal uint64, batch kv.Batch) {
	batch.DeleteRange(storeKey(o.Strand, byPart, ordinal), storeKey(o.Strand, byPart, ordinal+1))
}

// unusedParts is the range of keys beyond the last entry's. Ordinals are used again once their entries have been
// dismissed, so what a crash left may be anywhere in it.
func (o *Outbox) unusedParts() (from, to []byte) {
	return storeKey(o.Strand, byPart, o.ordinal+1), storeKey(o.Strand, byPart+1)
}
