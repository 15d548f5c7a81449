package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall/js"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
)

// records is a [kv.Store] in IndexedDB. Reads go to a mirror in memory, which a batch reaches only once it is durable.
// So one that fails has changed nothing, and there is never anything left to sync.
type records struct {
	kv.Memory
	// committing keeps the mirror's order the same as the database's.
	committing sync.Mutex
}

func loadRecords() *records {
	r, entries := new(records), host.Call("takeRecords")
	mirror := r.Memory.NewBatch()
	for i := range entries.Length() {
		mirror.Set(bytesOf(entries.Index(i).Index(0)), bytesOf(entries.Index(i).Index(1)))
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
}

func (b *batch) Set(key, value []byte) {
	b.mirror.Set(key, value)
	b.changes = append(b.changes, object{"key": bytesTo(key), "value": bytesTo(value)})
}

func (b *batch) Delete(key []byte) { b.DeleteRange(key, append(slices.Clip(key), 0)) }

func (b *batch) DeleteRange(from, to []byte) {
	if string(from) < string(to) { // IndexedDB refuses an empty range
		b.mirror.DeleteRange(from, to)
		b.changes = append(b.changes, object{"from": bytesTo(from), "to": bytesTo(to)})
	}
}

func (b *batch) Commit(bool) error {
	if len(b.changes) == 0 {
		return nil
	}
	b.records.committing.Lock()
	defer b.records.committing.Unlock()
	_, err := await(context.Background(), host.Call("commit", b.changes))
	if thrown, ok := errors.AsType[js.Error](err); ok && thrown.Get("name").String() == "QuotaExceededError" {
		return failure.New(failure.DiskFull, "the browser has no more room for this site's data")
	} else if err != nil {
		return fmt.Errorf("write to the browser's storage: %w", err)
	}
	return b.mirror.Commit(true)
}
