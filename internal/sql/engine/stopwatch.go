package engine

import (
	"runtime"
	"time"
)

// maxLap is the most work that is counted between two readings. The clocks of a virtual machine that was paused
// may jump, those of its threads included.
const maxLap = 20 * watchTick

// stopwatch times one goroutine, and can be read from another.
type stopwatch struct {
	// workOnly counts only the time for which the goroutine has had a processor.
	workOnly bool
	clock    processorClock

	total  time.Duration
	at     time.Time     // of the last reading
	worked time.Duration // by the clock, at the last reading
}

func (s *stopwatch) start(workOnly bool) {
	if s.workOnly, s.at = workOnly, time.Now(); workOnly {
		runtime.LockOSThread() // the system counts by thread
		s.clock = newProcessorClock()
		s.worked = s.clock.read()
	}
}

func (s *stopwatch) stop() {
	if s.workOnly {
		runtime.UnlockOSThread()
	}
}

func (s *stopwatch) read() time.Duration {
	now := time.Now()
	lap := now.Sub(s.at)
	if s.workOnly {
		worked := s.clock.read()
		lap, s.worked = min(lap, worked-s.worked, maxLap), worked
	}
	s.total, s.at = s.total+lap, now
	return s.total
}
