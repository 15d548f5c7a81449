package task

import (
	"context"
	"sync/atomic"
	"time"
)

// maxAbandoned bounds the work that has outlasted its callers. Each piece may hold a thread.
const maxAbandoned = 1024

// Abandoned counts the work that nobody waits for any more. The zero value is ready, and it is safe for concurrent use.
type Abandoned struct{ count atomic.Int32 }

// Full reports that no more should be started.
func (a *Abandoned) Full() bool { return a.count.Load() >= maxAbandoned }

// Await runs work that can't be interrupted, such as a call to a disk, and reports whether that ended before ctx and
// a further grace. If not it goes on by itself, so it must touch nothing that the caller will.
func (a *Abandoned) Await(ctx context.Context, grace time.Duration, work func()) (ended bool) {
	if ctx.Done() == nil {
		work()
		return true
	}
	var either atomic.Bool // set by whichever is first: the work's end, or the caller's going
	done := make(chan error, 1)
	go func() {
		panicked := Catch(work)
		if either.Swap(true) {
			a.count.Add(-1)
		}
		done <- panicked
	}()
	select {
	case panicked := <-done:
		Repanic(panicked)
		return true
	case <-ctx.Done():
	}
	select {
	case panicked := <-done:
		Repanic(panicked)
		return true
	case <-time.After(grace):
	}
	if !either.Swap(true) {
		a.count.Add(1)
		return false
	}
	Repanic(<-done)
	return true
}
