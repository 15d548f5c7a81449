//go:build unix && !linux

package engine

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorClock counts the whole process's processor time, since only C can read another thread's.
type processorClock struct{}

func newProcessorClock() processorClock { return processorClock{} }

func (processorClock) read() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
