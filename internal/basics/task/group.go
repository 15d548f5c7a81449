package task

import (
	"sync"
	"sync/atomic"
)

// Group is a [sync.WaitGroup] whose goroutines' panics go on in Wait, where the guard of their strand can catch them.
// So one whose answer is awaited before that must send it by defer.
type Group struct {
	running  sync.WaitGroup
	panicked atomic.Pointer[error]
}

// Go runs fn in a new goroutine.
func (g *Group) Go(fn func()) {
	g.running.Go(func() { Report(func(err error) { g.panicked.CompareAndSwap(nil, &err) }, fn) })
}

// Wait returns once all have returned.
func (g *Group) Wait() {
	g.running.Wait()
	if err := g.panicked.Load(); err != nil {
		Repanic(*err)
	}
}

// IsClosed reports, without waiting, whether a channel that is only ever closed has been.
func IsClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
