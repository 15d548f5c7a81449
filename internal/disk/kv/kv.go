// Package kv is what a device's own records, such as its outbox, ask of whatever keeps them.
// Package store provides it on a disk, and [Memory] where nothing need outlast the process.
package kv

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
)

var (
	// ErrClosed ends whatever is waiting when a node stops.
	ErrClosed = failure.ErrClosed
	// ErrFull means that a write was refused for lack of space, or that the disk has taken none since the node started.
	ErrFull error = failure.New(failure.DiskFull, "the disk is full or takes no writes; free some space or mend it, and the node will resume by itself")
	// ErrHung means that the disk is not answering, and that nothing was changed.
	ErrHung error = failure.New(failure.Overloaded, "this device's disk is not answering, so nothing was changed")
	// ErrUnfinished means that the disk is holding up a change, which it may yet take.
	ErrUnfinished error = failure.New(failure.UnknownOutcome, "this device's disk is full or not answering, and may yet take the change")
)

// Store is an ordered map of bytes. It is safe for concurrent use.
//
// A crash may lose the last batches that were committed, but none that a sync has covered, and never a part of one.
type Store interface {
	// Get returns a copy of a key's value, or nil if it has none.
	Get(key []byte) ([]byte, error)
	// Scan calls each for the keys that were in [from, to) as it began, in order, until that returns false.
	// The slices are valid only during the call, which may use the store.
	Scan(from, to []byte, each func(key, value []byte) (more bool)) error
	// NewBatch returns an empty batch. One that is never committed needs no closing.
	NewBatch() Batch
	// Sync makes everything committed so far durable.
	Sync() error
}

// Batch is a list of changes that apply atomically. It copies what it is given.
// One goroutine uses it, and commits it at most once.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange removes the keys in [from, to).
	DeleteRange(from, to []byte)
	// Commit applies the batch, and with sync waits until it is durable.
	Commit(sync bool) error
}

// Derivable is a Batch whose store can show values that it has no room for.
type Derivable interface {
	// CommitUnstored may follow a Commit that gave disk_full, if the batch only sets values that the next opening can
	// work out again. They last until then.
	CommitUnstored() error
}

// Disk is a Store whose commits may wait for long, because it is full or has hung.
type Disk interface {
	Store
	// Allot reports whether so many bytes may be queued, and if so counts them as taken.
	Allot(bytes int) bool
	// Exhausted reports that there is too little space even to queue a write.
	Exhausted() bool
	// Writable returns [ErrFull] if a commit would wait for space, and AwaitRoom returns once none would.
	Writable() error
	AwaitRoom(ctx context.Context) error
	// Attend runs work for a caller that can't wait for ever. Work must call begin before it changes anything, and stop
	// if that fails. So only [ErrUnfinished] leaves a doubt.
	Attend(ctx context.Context, work func(begin func() error) error) error
}
