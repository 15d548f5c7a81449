package engine

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorClock counts the processor time of the thread that made it.
type processorClock struct{ id int32 }

// newProcessorClock names the clock as pthread_getcpuclockid does.
func newProcessorClock() processorClock {
	const perThread, scheduled = 4, 2
	return processorClock{int32(^unix.Gettid()<<3 | perThread | scheduled)}
}

func (c processorClock) read() time.Duration {
	var t unix.Timespec
	if unix.ClockGettime(c.id, &t) != nil { // a sandbox may hide it, and runaways must still end
		return time.Duration(time.Now().UnixNano())
	}
	return time.Duration(t.Nano())
}
