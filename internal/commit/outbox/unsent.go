package outbox

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// A write is unsent if nothing has left the device under its key. This run's keys are known as they leave. Those of earlier
// runs are in the outbox's entries, or else in a Bloom filter, which takes a key before it leaves or its entry goes.
// A block of the filter that is missing may have had any key, so damage, a full disk and an older release all err on the safe side.

// The filter mistakes one key in a hundred once it has 13,000.
const filterBlocks, filterBlockBytes, filterProbes = 8, 2048, 4

// NoteNoKeys records that a device has used no key, unless it has an outbox already.
// Without that, [Outbox.Unsent] holds for no write under an application's key.
func NoteNoKeys(records kv.Store, batch kv.Batch, strand ids.Strand) error {
	isNew := true
	err := records.Scan(storeKey(strand, 0), storeKey(strand, 0xff), func(_, _ []byte) bool {
		isNew = false
		return false
	})
	for block := uint64(0); isNew && block < filterBlocks; block++ {
		batch.Set(storeKey(strand, ofUsedKeys, block), make([]byte, filterBlockBytes))
	}
	return err
}

// keyFilter has nil for a block that is missing.
type keyFilter [filterBlocks][]byte

func placeOf(key string) (block uint64, bits [filterProbes]uint16) {
	sum := sha256.Sum256([]byte(key))
	for i := range bits {
		bits[i] = binary.BigEndian.Uint16(sum[1+2*i:]) % (8 * filterBlockBytes)
	}
	return uint64(sum[0] % filterBlocks), bits
}

// add reports whether the key's block has changed.
func (f *keyFilter) add(key string) (changed bool) {
	if changed = !f.mayHave(key); changed {
		block, bits := placeOf(key)
		for _, bit := range bits {
			f[block][bit/8] |= 1 << (bit % 8)
		}
	}
	return changed
}

func (f *keyFilter) mayHave(key string) bool {
	block, bits := placeOf(key)
	return len(f[block]) != filterBlockBytes || !slices.ContainsFunc(bits[:], func(bit uint16) bool { return f[block][bit/8]&(1<<(bit%8)) == 0 })
}

// loadUsedKeys precedes the reading of the entries.
func (o *Outbox) loadUsedKeys() error {
	return o.Disk.Scan(storeKey(o.Strand, ofUsedKeys), storeKey(o.Strand, ofUsedKeys, filterBlocks), func(key, value []byte) bool {
		o.earlierKeys[key[len(key)-1]%filterBlocks], o.filtersKeys = slices.Clone(value), true
		return true
	})
}

// keepKey puts a key in the stored filter. If there is no room for that, it deletes the key's block. The caller holds o.writing.
func (o *Outbox) keepKey(key string) (err error) {
	if !o.filtersKeys || !isChosen(key) {
		return nil
	}
	var stored keyFilter
	block, _ := placeOf(key)
	name := storeKey(o.Strand, ofUsedKeys, block)
	if stored[block], err = o.Disk.Get(name); err != nil || !stored.add(key) {
		return err
	}
	batch := o.Disk.NewBatch()
	batch.Set(name, stored[block])
	if err = batch.Commit(true); errors.Is(err, failure.DiskFull) {
		batch = o.Disk.NewBatch()
		batch.Delete(name)
		err = batch.Commit(true)
	}
	return err
}

// NoteKey must precede a direct transaction, which may leave the device only if that succeeds.
func (o *Outbox) NoteKey(ctx context.Context, key string) error {
	if !o.filtersKeys || !isChosen(key) {
		return nil
	}
	err := o.change(ctx, func(begin func() error) error {
		if err := begin(); err != nil {
			return err
		}
		return o.keepKey(key)
	})
	if errors.Is(err, kv.ErrUnfinished) { // that doubt is about the note alone
		return kv.ErrHung
	}
	return err
}

// NoteSent must be given each message that the device sends, if it is to use [Outbox.Unsent].
func (o *Outbox) NoteSent(e *wire.Envelope) {
	var sent uint64
	m := cmp.Or(e.GetSubmit(), e.GetUpload().GetSubmit())
	for _, tx := range m.GetTransactions() {
		if o.sentKeys.add(tx.GetKey()) && o.unsettled.Load() > 0 {
			o.changed.Broadcast()
		}
		if m.GetIncarnation() == o.last.Incarnation {
			sent = max(sent, tx.GetSequence())
		}
	}
	for known := o.sentUpTo.Load(); sent > known; known = o.sentUpTo.Load() {
		if o.sentUpTo.CompareAndSwap(known, sent) {
			o.changed.Broadcast()
		}
	}
}

// Unsent reports whether a write is known never to have left the device, nor any other under its key. Sending isn't
// recorded on disk, so that is known only of this run's writes.
func (o *Outbox) Unsent(w Write) bool {
	t, _ := parseTicket(w.ID)
	isRepeat := isChosen(w.Key) && (o.earlierKeys.mayHave(w.Key) || o.sentKeys.mayHave(w.Key))
	return w.State == Queued && t.Incarnation == o.last.Incarnation && t.Sequence > o.sentUpTo.Load() && !isRepeat
}

// maxSentKeys bounds the keys that are remembered. Past it, any key may have been sent.
const maxSentKeys = 1 << 16

// sentKeys are the application's keys that have left the device in this run. Its zero value is ready.
type sentKeys struct {
	mu   sync.Mutex
	keys map[string]bool
}

// add reports whether it has learned anything.
func (s *sentKeys) add(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isChosen(key) || s.keys[key] || len(s.keys) == maxSentKeys {
		return false
	}
	if s.keys == nil {
		s.keys = map[string]bool{}
	}
	s.keys[key] = true
	return true
}

func (s *sentKeys) mayHave(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys[key] || len(s.keys) == maxSentKeys
}

func isChosen(key string) bool { return key != "" && !strings.HasPrefix(key, wire.AutomaticKey) }
