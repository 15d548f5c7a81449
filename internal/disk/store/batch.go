package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/basics/task"
)

// ownPrefix starts the store's own keys, and no caller's.
const ownPrefix = '!'

func isOwn(key []byte) bool { return len(key) > 0 && key[0] == ownPrefix }

// Get returns a copy of a key's value, or nil if it has none.
func (kv *keyValues) Get(key []byte) (value []byte, err error) {
	err = kv.reading(func(db *pebble.DB) error {
		value, err = get(db, key)
		return err
	})
	return value, err
}

// Scan calls each for the keys in [from, to), in order, until it returns false. A nil bound is open.
// The slices are valid only during the call.
func (kv *keyValues) Scan(from, to []byte, each func(key, value []byte) (more bool)) error {
	return kv.reading(func(db *pebble.DB) error {
		return scan(db, from, to, func(key, value []byte) bool { return isOwn(key) || each(key, value) })
	})
}

func get(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, explainDamage(err)
	}
	value = append([]byte{}, value...)
	return value, closer.Close()
}

func scan(db *pebble.DB, from, to []byte, each func(key, value []byte) bool) error {
	if to != nil && slices.Compare(from, to) >= 0 {
		return nil
	}
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		// Close reports a failure to read the value.
		if value, err := it.ValueAndErr(); err != nil || !each(it.Key(), value) {
			break
		}
	}
	return explainDamage(it.Close())
}

func explainDamage(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Batch is a set of changes to the key-value space that apply atomically. It copies what it is given.
// One goroutine uses it, and commits it at most once.
type Batch struct {
	kv      *keyValues
	changes pebble.Batch
	err     error
}

// NewBatch returns an empty batch. One that is never committed needs no closing.
func (kv *keyValues) NewBatch() *Batch { return &Batch{kv: kv} }

// Set gives a key a value.
func (b *Batch) Set(key, value []byte) { b.record(isOwn(key), b.changes.Set(key, value, nil)) }

// Delete removes a key.
func (b *Batch) Delete(key []byte) { b.record(isOwn(key), b.changes.Delete(key, nil)) }

// DeleteRange removes the keys in [from, to).
func (b *Batch) DeleteRange(from, to []byte) {
	if slices.Compare(from, to) < 0 {
		own := string(from) < string(ownPrefix+1) && string(to) > string(ownPrefix)
		b.record(own, b.changes.DeleteRange(from, to, nil))
	}
}

func (b *Batch) record(own bool, err error) {
	if own {
		err = fmt.Errorf("keys that start with %q belong to the store", ownPrefix)
	}
	b.err = errors.Join(b.err, err)
}

// Commit applies the batch, and with sync waits until it is durable. Batches become durable in the order of their
// commits. While the disk refuses writes, Commit may wait: see [Store.Full], [Store.Stalled] and [Store.StopWaiting].
func (b *Batch) Commit(sync bool) error {
	if b.err != nil {
		return b.err
	}
	if !b.changes.Empty() {
		if err := b.kv.writing(func(db *pebble.DB) error { return db.Apply(&b.changes, pebble.NoSync) }); err != nil {
			return err
		}
		b.kv.syncs.committed.Add(1)
	}
	if sync {
		return b.kv.Sync()
	}
	return nil
}

// Sync makes everything committed so far durable. Concurrent calls share one fsync, and with nothing new it is free.
func (kv *keyValues) Sync() error {
	return kv.syncs.await(func(commits uint64) error {
		return kv.writing(func(db *pebble.DB) error {
			if err := errors.Join(db.Set(pulseKey, binary.AppendUvarint(nil, commits), pebble.Sync), kv.fs.err()); err != nil {
				return err
			}
			kv.seal.pulse.commitsSynced(commits)
			if after := kv.syncs.after.Load(); after != nil {
				return (*after)(commits)
			}
			return nil
		})
	})
}

// Synced counts the batches that have ever been made durable. The disk holds the count.
func (kv *keyValues) Synced() uint64 {
	kv.syncs.mu.Lock()
	defer kv.syncs.mu.Unlock()
	return kv.syncs.durable
}

// AfterSync has each later sync call fn with that count, before any caller hears that the sync is over.
func (kv *keyValues) AfterSync(fn func(synced uint64) error) { kv.syncs.after.Store(&fn) }

// SyncWithin is Sync for a caller that can wait a while, in the hope that someone else's sync will do.
// On a slow disk it waits less, since the sync itself takes part of that time.
func (kv *keyValues) SyncWithin(d time.Duration) error {
	if d -= time.Duration(kv.syncs.took.Load()); d > 0 && kv.syncs.join(d) {
		return nil
	}
	return kv.Sync()
}

// syncGroup lets one caller at a time sync on behalf of all who are waiting.
type syncGroup struct {
	committed atomic.Uint64
	took      atomic.Int64 // how long the last sync did
	after     atomic.Pointer[func(synced uint64) error]

	mu       sync.Mutex
	finished sync.Cond
	durable  uint64
	syncing  bool
	advanced task.Signal // of durable
}

// join reports whether every commit counted so far has become durable within d. It starts no sync.
func (g *syncGroup) join(d time.Duration) bool {
	target, patience := g.committed.Load(), time.NewTimer(d)
	defer patience.Stop()
	for {
		advanced := g.advanced.Next()
		g.mu.Lock()
		durable := g.durable
		g.mu.Unlock()
		if durable >= target {
			return true
		}
		select {
		case <-advanced:
		case <-patience.C:
			return false
		}
	}
}

// await returns once a call of sync has covered every commit counted so far.
func (g *syncGroup) await(sync func(commits uint64) error) error {
	target := g.committed.Load()
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.syncing && g.durable < target {
		g.finished.Wait()
	}
	if g.durable >= target {
		return nil
	}
	g.syncing = true
	g.mu.Unlock()
	commits, began := g.committed.Load(), time.Now()
	err := sync(commits)
	g.took.Store(int64(time.Since(began)))
	g.mu.Lock()
	if g.syncing = false; err == nil {
		g.durable = commits
		g.advanced.Broadcast()
	}
	g.finished.Broadcast()
	return err
}
