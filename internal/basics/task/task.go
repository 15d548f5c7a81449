// Package task has the concurrency tools that let thousands of idle strands cost no goroutine and no timer.
package task

import "sync"

// Worker runs a function after each Kick, never concurrently. Kicks that arrive while it runs share the next run.
// It has a goroutine only while it runs.
type Worker struct {
	run      func()
	panicked func(error)
	done     sync.WaitGroup
	// unfinished outlasts only a run that has panicked.
	unfinished bool

	mu                      sync.Mutex
	kicked, running, closed bool
}

// NewWorker returns a Worker that has not been kicked.
func NewWorker(run func()) *Worker { return &Worker{run: run} }

// NewGuardedWorker is NewWorker for a strand's work. A panic goes to panicked as in [Report], and no run follows it.
func NewGuardedWorker(panicked func(error), run func()) *Worker {
	return &Worker{run: run, panicked: panicked}
}

// Kick asks for a run. It doesn't block.
func (w *Worker) Kick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return
	}
	if w.kicked = true; !w.running {
		w.running = true
		w.done.Go(w.loop)
	}
}

// Close waits for the run in progress, and for one that has been asked for. There are no more after it returns.
func (w *Worker) Close() {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	w.done.Wait()
}

func (w *Worker) loop() {
	GrowStack()
	for w.takeKick() {
		if !w.unfinished {
			w.unfinished = true
			Report(w.panicked, func() { w.run(); w.unfinished = false })
		}
	}
}

func (w *Worker) takeKick() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running, w.kicked = w.kicked, false
	return w.running
}

// GrowStack gives a new goroutine a stack of 16 KiB in one step, while there is next to nothing on it to move.
// Left alone it would double several times, deep in a call, which for a short job costs more than the job.
//
//go:noinline
func GrowStack() {
	if never { // the frame is all that is wanted, and clearing it would only push other things out of the cache
		var room [10 << 10]byte
		use(room[:])
	}
}

var never bool

//go:noinline
func use([]byte) {}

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
func (s *Signal) Broadcast() { s.Awaited() }

// Awaited is Broadcast, and reports whether anybody has begun to wait since the last. Whoever still waits begins again.
func (s *Signal) Awaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	awaited := s.c != nil
	if awaited {
		close(s.c)
		s.c = nil
	}
	return awaited
}
