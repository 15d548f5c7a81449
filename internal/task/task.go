// Package task has the concurrency tools that let thousands of idle strands cost no goroutine and no timer.
package task

import (
	"sync"
	"time"
)

// linger is about how long a Worker keeps its goroutine, and the stack that it has grown, after the last kick.
const linger = time.Second

// Worker runs a function after each Kick, never concurrently. Kicks that arrive while it runs share the next run.
type Worker struct {
	run  func()
	wake chan struct{}
	done sync.WaitGroup

	mu      sync.Mutex
	running bool
	closed  bool
}

// NewWorker returns a Worker that has no goroutine until it is kicked.
func NewWorker(run func()) *Worker { return &Worker{run: run, wake: make(chan struct{}, 1)} }

// Kick asks for a run. It doesn't block.
func (w *Worker) Kick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return
	}
	Notify(w.wake)
	if !w.running {
		w.running = true
		w.done.Go(w.loop)
	}
}

// Close waits for the run in progress. There are no more after it returns.
func (w *Worker) Close() {
	w.mu.Lock()
	if !w.closed {
		w.closed = true
		close(w.wake)
	}
	w.mu.Unlock()
	w.done.Wait()
}

func (w *Worker) loop() {
	idle := time.NewTimer(OnGrid(linger/2, linger))
	defer idle.Stop()
	for ran := false; ; {
		select {
		case _, open := <-w.wake:
			if !open {
				return
			}
			w.run()
			ran = true
		case <-idle.C:
			if !ran && w.retire() {
				return
			}
			ran = false
			idle.Reset(OnGrid(linger/2, linger))
		}
	}
}

func (w *Worker) retire() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running = len(w.wake) > 0
	return !w.running
}

// Notify puts a token in a channel of capacity one, unless it already holds one.
func Notify(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Signal wakes everyone who is waiting for something to change. The zero value is ready.
type Signal struct {
	mu sync.Mutex
	c  chan struct{}
}

// Next returns a channel that the next Broadcast closes. Take it before looking at the state.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

// Broadcast announces a change.
func (s *Signal) Broadcast() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}
