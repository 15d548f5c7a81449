package sequencer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// speed is what a node's fellow voters need in order to tell whether its transactions would be quicker with them.
type speed struct {
	mu sync.Mutex
	// turnarounds are those of the latest transactions, of which the last ended at finished.
	turnarounds [3]time.Duration
	finished    time.Time
	// job is the time of the standard job, whose last timing began at timed.
	job   time.Duration
	timed time.Time
}

func (s *speed) note(turnaround time.Duration) {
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
	if time.Since(s.timed) > time.Minute {
		s.timed = time.Now()
		spawn(c.timeJob)
	}
	return s.job
}

// timeJob takes the best of a few tries, which leaves out whatever else the machine was doing. Together they take about a millisecond.
func (c *Cores) timeJob() {
	var tries [5]time.Duration
	for i := range tries {
		began := time.Now()
		slices.Sort(rand.New(rand.NewPCG(1, uint64(i))).Perm(2048))
		if c.Work != nil {
			c.Work()
		}
		tries[i] = max(time.Since(began), 1)
	}
	c.speed.mu.Lock()
	defer c.speed.mu.Unlock()
	c.speed.job = slices.Min(tries[:])
}
