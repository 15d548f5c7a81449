package sequencer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/observe"
)

// speed is what a node's fellow voters need in order to tell whether its transactions would be quicker with them.
type speed struct {
	mu sync.Mutex
	// turnarounds are those of the latest transactions, of which the last ended at finished.
	turnarounds [3]time.Duration
	finished    time.Time
	// jobs are the latest times of the standard job, of which the last ended at timed. timing says that it is running.
	jobs   [2]time.Duration
	timed  time.Time
	timing bool
}

func (s *speed) note(turnaround time.Duration) {
	observe.Wait("sequencer", turnaround)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finished = time.Now()
	copy(s.turnarounds[1:], s.turnarounds[:])
	s.turnarounds[0] = turnaround
}

// Turnaround returns how long this node's transactions now take from their arrival until they have run, or 0 if it has
// none. It is the shortest of a few, since one long transaction says nothing of the machine.
func (c *Cores) Turnaround() time.Duration {
	s := &c.speed
	s.mu.Lock()
	defer s.mu.Unlock()
	shortest := slices.Min(s.turnarounds[:])
	if time.Since(s.finished) > time.Second+shortest {
		return 0
	}
	return shortest
}

// JobTime returns how long a core takes over a job that is the same on all nodes, or 0 until that has been timed.
// Followers run no SQL, so they have no other figure to compare. spawn runs the timing in the background.
func (c *Cores) JobTime(spawn func(func())) time.Duration {
	s := &c.speed
	s.mu.Lock()
	defer s.mu.Unlock()
	age := time.Since(s.timed)
	if age > time.Minute {
		clear(s.jobs[:])
	}
	if !s.timing && (age > time.Second || s.jobs[1] == 0) {
		s.timing = true
		spawn(c.timeJob)
	}
	return min(s.jobs[0], s.jobs[1])
}

// timeJob runs for about 5 ms. That is longer than the kernel's time slice, so it shows what share of a core the node gets,
// and shorter than Go's, so the node's own load hardly lengthens it.
func (c *Cores) timeJob() {
	began := time.Now()
	if c.Work != nil {
		c.Work()
	} else {
		random, numbers := rand.NewPCG(1, 1), make([]uint64, 2048)
		for range 48 {
			for i := range numbers {
				numbers[i] = random.Uint64()
			}
			slices.Sort(numbers)
		}
	}
	s := &c.speed
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timed, s.timing = time.Now(), false
	s.jobs = [...]time.Duration{max(s.timed.Sub(began), 1), s.jobs[0]}
}
