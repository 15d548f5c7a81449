package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall/js"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
)

// records is a [kv.Store] in IndexedDB. Reads go to a mirror in memory, which a batch reaches only once it is durable.
// So there is never anything left to sync.
type records struct {
	kv.Memory
	host js.Value
	// committing keeps the mirror's order the same as the database's.
	committing sync.Mutex
	// doubtful holds the keys that a failed batch may have changed in the database. The next batch sets them from the mirror.
	doubtful map[string]bool
	// unstored has the database's value, or nil, for each key that [batch.CommitUnstored] has changed in the mirror alone.
	unstored map[string][]byte
}

func loadRecords(host js.Value) *records {
	r, entries := &records{host: host, doubtful: map[string]bool{}, unstored: map[string][]byte{}}, host.Call("takeRecords")
	mirror := r.Memory.NewBatch()
	for i := range entries.Length() {
		key := bytesOf(entries.Index(i).Index(0))
		if value, sound := withoutChecksum(entries.Index(i).Index(1)); sound {
			mirror.Set(key, value)
		} else { // it counts as lost, and the next batch deletes it
			r.doubtful[string(key)] = true
		}
	}
	_ = mirror.Commit(true) // memory never fails
	return r
}

func (r *records) NewBatch() kv.Batch { return &batch{records: r, mirror: r.Memory.NewBatch()} }

type batch struct {
	records *records
	mirror  kv.Batch
	// changes are of the type Change, in storage.ts.
	changes []any
	spans   []span
	set     [][]byte // keys
}

// span is the keys in [from, to).
type span struct{ from, to string }

func (b *batch) Set(key, value []byte) {
	b.spans = append(b.spans, span{string(key), string(key) + "\x00"})
	b.set = append(b.set, slices.Clone(key))
	b.mirror.Set(key, value)
	b.changes = append(b.changes, object{"key": bytesTo(key), "value": withChecksum(value)})
}

func (b *batch) Delete(key []byte) { b.DeleteRange(key, append(slices.Clip(key), 0)) }

func (b *batch) DeleteRange(from, to []byte) {
	if string(from) < string(to) { // IndexedDB refuses an empty range
		b.spans = append(b.spans, span{string(from), string(to)})
		b.mirror.DeleteRange(from, to)
		b.changes = append(b.changes, object{"from": bytesTo(from), "to": bytesTo(to)})
	}
}

func (b *batch) covers(key string) bool {
	return slices.ContainsFunc(b.spans, func(s span) bool { return s.from <= key && key < s.to })
}

// replaces reports whether it sets a record that is there.
func (b *batch) replaces() bool {
	return slices.ContainsFunc(b.set, func(key []byte) bool {
		value, _ := b.records.Get(key) // memory never fails
		return value != nil
	})
}

// Commit fails for certain only once the database has taken the batch back. The error's name can't settle that, since a
// sync that finds no room fails just as a refusal for the site's quota does.
func (b *batch) Commit(bool) error {
	if len(b.changes) == 0 {
		return nil
	}
	r := b.records
	r.committing.Lock()
	defer r.committing.Unlock()
	err := r.write("commit", append(r.reversal(b.covers), b.changes...), !b.replaces())
	if err == nil {
		maps.DeleteFunc(r.unstored, func(key string, _ []byte) bool { return b.covers(key) })
		return b.mirror.Commit(true)
	}
	r.doubt(b.spans)
	if r.write("revert", r.reversal(func(string) bool { return false })) != nil {
		return kv.ErrUnfinished
	}
	return storageFailure(err)
}

func storageFailure(err error) error {
	if thrown, ok := errors.AsType[js.Error](err); ok && thrown.Get("name").String() == "QuotaExceededError" {
		return failure.New(failure.DiskFull, "the browser has no more room for this site's data")
	} else if ok {
		return fmt.Errorf("use the browser's storage: %w", err)
	}
	return err
}

// CommitUnstored implements [kv.Derivable].
func (b *batch) CommitUnstored() error {
	r := b.records
	r.committing.Lock()
	defer r.committing.Unlock()
	for _, key := range b.set {
		r.unstored[string(key)] = r.stored(string(key))
	}
	return b.mirror.Commit(true)
}

// stored returns the value that the database should have for a key, or nil.
func (r *records) stored(key string) []byte {
	value, differs := r.unstored[key]
	if !differs {
		value, _ = r.Get([]byte(key)) // memory never fails
	}
	return value
}

// write must be given changes that settle every doubtful key.
func (r *records) write(method string, args ...any) error {
	_, err := await(context.Background(), r.host.Call(method, args...))
	if err == nil {
		clear(r.doubtful)
	}
	return err
}

func (r *records) doubt(spans []span) {
	for _, s := range spans {
		r.doubtful[s.from] = true
		_ = r.Scan([]byte(s.from), []byte(s.to), func(key, _ []byte) bool { // memory never fails
			r.doubtful[string(key)] = true
			return true
		})
	}
}

// reversal returns the changes that give the doubtful keys their values from before.
func (r *records) reversal(except func(key string) bool) []any {
	back := batch{mirror: r.Memory.NewBatch()}
	for key := range r.doubtful {
		switch value := r.stored(key); {
		case except(key): // its old value would only take up room
		case value == nil:
			back.Delete([]byte(key))
		default:
			back.Set([]byte(key), value)
		}
	}
	return back.changes
}
