package task

import (
	"context"
	"time"
)

// LongLock is a mutex that may be held while waiting for the network. Waiting for a [sync.Mutex] stops the clock of
// testing/synctest, so the holder's wait would never end there.
type LongLock chan struct{}

// NewLongLock returns a lock that is free.
func NewLongLock() LongLock { return make(LongLock, 1) }

// Lock waits until the lock is free, and takes it.
func (l LongLock) Lock() { l <- struct{}{} }

// TryLock takes the lock if it is free.
func (l LongLock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock frees the lock, which the caller must hold.
func (l LongLock) Unlock() { <-l }

// LockWithin is Lock for at most d, and reports whether it succeeded.
func (l LongLock) LockWithin(d time.Duration) bool {
	select {
	case l <- struct{}{}:
		return true
	case <-time.After(d):
		return false
	}
}

// LockUnless is Lock, unless ctx ends first.
func (l LongLock) LockUnless(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
