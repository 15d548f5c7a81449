// Package observe tells a benchmark where the time and bytes of a whole process go. With no [Observer], a call costs one load.
package observe

import (
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Observer is called from any goroutine, often under a lock, and must be quick.
type Observer interface {
	// Step is one run of a task on the loop. The strand is zero for a node's own tasks.
	Step(run func(), strand ids.Strand, waited, took time.Duration)
	// Wait is the time that one item spent in a queue, or in a call that others wait for.
	Wait(queue string, waited time.Duration)
	// Sent is one packet.
	Sent(purpose string, bytes int)
}

var observer atomic.Pointer[Observer]

// With sets the process's observer, until stop is called.
func With(o Observer) (stop func()) {
	observer.Store(&o)
	return func() { observer.Store(nil) }
}

// Step calls step, which runs a task whose function is run, and times it.
func Step(run func(), strand ids.Strand, waited time.Duration, step func()) {
	o := observer.Load()
	if o == nil {
		step()
		return
	}
	began := time.Now()
	step()
	(*o).Step(run, strand, waited, time.Since(began))
}

// Wait is [Observer.Wait].
func Wait(queue string, waited time.Duration) {
	if o := observer.Load(); o != nil {
		(*o).Wait(queue, waited)
	}
}

// Sent is [Observer.Sent].
func Sent(purpose string, bytes int) {
	if o := observer.Load(); o != nil {
		(*o).Sent(purpose, bytes)
	}
}
