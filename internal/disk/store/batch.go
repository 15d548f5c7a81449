package store

import (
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
// commits, and one with sync only after all that was added to any [Log] before it.
// While the disk refuses writes, Commit may wait: see [Store.Full], [Store.Stalled] and [Store.StopWaiting].
func (b *Batch) Commit(sync bool) error {
	if b.err != nil {
		return b.err
	}
	if sync {
		if err := b.kv.nodeLog.sync(); err != nil {
			return err
		}
	}
	if !b.changes.Empty() {
		if err := b.kv.writing(func(db *pebble.DB) error { return db.Apply(&b.changes, pebble.NoSync) }); err != nil {
			return err
		}
		b.kv.syncs.committed.Add(1)
	}
	if sync {
		return b.kv.SyncRecords()
	}
	return nil
}

// CommitAtStart is Commit for a node's start, which must go on to serve reads whatever the disk refuses. It then reports
// false, and the batch may or may not become durable later. Nothing may have been added to a [Log] yet.
func (b *Batch) CommitAtStart(sync bool) (committed bool, err error) {
	kv := b.kv
	if b.err != nil || kv.Exhausted() || kv.writable() != nil {
		return false, b.err
	}
	if !b.changes.Empty() {
		if err := kv.reading(func(db *pebble.DB) error { return db.Apply(&b.changes, pebble.NoSync) }); err != nil {
			return false, err
		}
		kv.syncs.committed.Add(1)
	}
	if !sync {
		return true, nil
	}
	synced := make(chan error, 1)
	go func() { synced <- kv.SyncRecords() }()
	for refusals := 0; refusals < 2; { // a single failure is repeated at once
		select {
		case err := <-synced:
			return err == nil, err
		case <-time.After(recheck):
			refusals += int(min(kv.fs.refused.Load(), 1))
		}
	}
	return false, nil
}

// Sync makes everything committed or added so far durable. Concurrent calls share their fsyncs, and with nothing new it is free.
func (kv *keyValues) Sync() error {
	mark := LogMark(kv.nodeLog.added.Load())
	kv.FlushLog()
	if err := kv.SyncRecords(); err != nil {
		return err
	}
	return kv.nodeLog.await(mark)
}

// SyncRecords is Sync for batches alone. It saves how far the log has come, by which a start can tell that some is missing.
func (kv *keyValues) SyncRecords() error {
	return kv.syncs.await(func(commits uint64) error {
		return kv.writing(func(db *pebble.DB) error {
			progress := Progress{commits, LogMark(kv.nodeLog.durable.Load())}
			if err := errors.Join(db.Set(pulseKey, progress.encode(), pebble.Sync), kv.fs.err()); err != nil {
				return err
			}
			if err := kv.insist(func() error { return kv.nameplate.pulse.commitsSynced(commits) }); err != nil {
				return err
			}
			return kv.afterSync(Progress{Batches: commits})
		})
	})
}

// Progress is how much a folder has ever made durable. Batches and the log are synced apart, so neither count can make
// up for the other: a disk has all of it only if it has both.
type Progress struct {
	Batches uint64
	Log     LogMark
}

// Covers reports whether p has all that another has.
func (p Progress) Covers(other Progress) bool {
	return p.Batches >= other.Batches && p.Log >= other.Log
}

// With returns what p and another have between them.
func (p Progress) With(other Progress) Progress {
	return Progress{max(p.Batches, other.Batches), max(p.Log, other.Log)}
}

// Within returns what p and another both have.
func (p Progress) Within(other Progress) Progress {
	return Progress{min(p.Batches, other.Batches), min(p.Log, other.Log)}
}

// sum rises with either count.
func (p Progress) sum() uint64 { return p.Batches + uint64(p.Log) }

func (p Progress) encode() []byte { return appendNumbers(nil, p.Batches, uint64(p.Log)) }

func decodeProgress(b []byte) Progress {
	in := numbers{rest: b}
	return Progress{in.next(), LogMark(in.next())}
}

// Synced returns how much has been made durable. The disk holds the counts. Until this run has synced, they are
// what the start found, of which the last may be only in the kernel's cache.
func (kv *keyValues) Synced() Progress {
	kv.syncs.mu.Lock()
	defer kv.syncs.mu.Unlock()
	return Progress{kv.syncs.durable, LogMark(kv.nodeLog.durable.Load())}
}

// AfterSync has each later sync call fn with the count that it has raised, and zero for the other, before any caller hears
// that the sync is over. Calls may overlap.
func (kv *keyValues) AfterSync(fn func(Progress) error) { kv.after.Store(&fn) }

func (kv *keyValues) afterSync(p Progress) error {
	if after := kv.after.Load(); after != nil {
		return (*after)(p)
	}
	return nil
}

// syncGroup lets one caller at a time sync on behalf of all who are waiting.
type syncGroup struct {
	committed atomic.Uint64

	mu       sync.Mutex
	finished sync.Cond
	durable  uint64
	syncing  bool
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
	commits := g.committed.Load()
	err := task.Guard(func() error { return sync(commits) }) // other strands are waiting
	g.mu.Lock()
	if g.syncing = false; err == nil {
		g.durable = commits
	}
	g.finished.Broadcast()
	task.Repanic(err)
	return err
}
