package task

import (
	"context"
	"sync"
	"sync/atomic"
)

// Scope is the lifetime of an owner of background work. It is safe for concurrent use.
type Scope struct {
	// Panicked is as in [Report], for the work that Go starts. It must be set before there is any.
	Panicked func(error)

	ctx    context.Context //nolint:containedctx // it is the lifetime
	cancel context.CancelCauseFunc
	ended  atomic.Bool
	// mu keeps work from being added once Cancel has returned.
	mu   sync.RWMutex
	busy sync.WaitGroup
	// working counts the work that Go has started, and the calls of Bind that are not done.
	working atomic.Int32
}

// NewScope returns a Scope that lasts until Cancel.
func NewScope() *Scope {
	s := new(Scope)
	s.BeginScope()
	return s
}

// BeginScope readies a zero Scope.
func (s *Scope) BeginScope() { s.ctx, s.cancel = context.WithCancelCause(context.Background()) }

// Ended reports whether the scope has been cancelled.
func (s *Scope) Ended() bool { return s.ended.Load() }

// Context ends with the scope.
func (s *Scope) Context() context.Context { return s.ctx }

// Cancel tells the scope's work to end, and refuses more.
func (s *Scope) Cancel(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended.Store(true)
	s.cancel(cause)
}

// Wait returns once the work of a cancelled scope has ended.
func (s *Scope) Wait() { s.busy.Wait() }

func (s *Scope) enter() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.busy.Add(1)
	s.working.Add(1)
	return true
}

func (s *Scope) leave() {
	s.working.Add(-1)
	s.busy.Done()
}

// Working reports whether any of the scope's work is under way.
func (s *Scope) Working() bool { return s.working.Load() > 0 }

// Go runs fn in the background, unless the scope is cancelled.
func (s *Scope) Go(fn func()) {
	if s.enter() {
		go func() {
			defer s.leave()
			Report(s.Panicked, fn)
		}()
	}
}

// GoCleanUp runs fn in the background even if the scope is cancelled. It must be called before Wait.
func (s *Scope) GoCleanUp(fn func()) { s.busy.Go(func() { Report(s.Panicked, fn) }) }

// Once is Go for a job of which one runs at a time. It does nothing if running says that one is.
func (s *Scope) Once(running *atomic.Bool, job func(context.Context)) {
	if running.CompareAndSwap(false, true) {
		s.Go(func() {
			defer running.Store(false)
			job(s.ctx)
		})
	}
}

// Bind returns a context that also ends with the scope, and holds Wait back until done is called.
func (s *Scope) Bind(ctx context.Context) (_ context.Context, done func(), _ error) {
	if !s.enter() {
		return nil, nil, context.Cause(s.ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })
	return ctx, func() { stop(); cancel(nil); s.leave() }, nil
}
