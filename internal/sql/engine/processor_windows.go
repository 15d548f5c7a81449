package engine

import (
	"time"

	"golang.org/x/sys/windows"
)

// processorClock counts the whole process's processor time.
type processorClock struct{}

func newProcessorClock() processorClock { return processorClock{} }

func (processorClock) read() time.Duration {
	var created, exited, kernel, user windows.Filetime
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &created, &exited, &kernel, &user) // a process may always ask of itself
	return durationOf(kernel) + durationOf(user)
}

func durationOf(t windows.Filetime) time.Duration {
	return (time.Duration(t.HighDateTime)<<32 | time.Duration(t.LowDateTime)) * 100
}
