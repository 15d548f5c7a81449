package kv

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// Attend is [Disk.Attend] for a disk whose await says how long to wait: that reports whether done was closed.
// It gives [ErrHung] if it gave up before work had begun, which then never does.
func Attend(work func(begin func() error) error, await func(done <-chan struct{}) bool) error {
	const waiting, begun, abandoned = 0, 1, 2
	var state atomic.Int32
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = work(func() error {
			if state.CompareAndSwap(waiting, begun); state.Load() == abandoned {
				return ErrHung
			}
			return nil
		})
	}()
	switch {
	case await(done):
		return err
	case !state.CompareAndSwap(waiting, abandoned):
		return ErrUnfinished
	}
	return ErrHung
}

// Guarded wraps a strand's work for [Disk.Attend], which runs it on another goroutine. A panic goes to panicked, as in [task.Report].
func Guarded(panicked func(error), work func(begin func() error) error) func(begin func() error) error {
	return func(begin func() error) error {
		err := ErrUnfinished
		task.Report(panicked, func() { err = work(begin) })
		return err
	}
}

// Plain makes a Disk of a Store that fails a commit for which it has no space. It may still hang.
type Plain struct {
	Store
	// overdue is closed when the last work that outlasted its caller ends.
	overdue atomic.Pointer[<-chan struct{}]
}

func (*Plain) Allot(int) bool                  { return true }
func (*Plain) Exhausted() bool                 { return false }
func (*Plain) Writable() error                 { return nil }
func (*Plain) AwaitRoom(context.Context) error { return nil }

func (p *Plain) Attend(ctx context.Context, work func(begin func() error) error) error {
	if overdue := p.overdue.Load(); overdue != nil {
		select {
		case <-*overdue:
		default:
			return ErrHung
		}
	}
	return Attend(func(begin func() error) error {
		return work(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return begin()
		})
	}, p.await)
}

func (p *Plain) await(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-time.After(timing.Pursuit):
		p.overdue.Store(&done)
		return false
	}
}
