package sequencer

import (
	"sync/atomic"
	"time"
)

const (
	// A leader is strained if, over strainWindow, it has spent strainedShare of the time on at least strainedJobs jobs.
	// Fewer are long work, such as a migration, which says nothing of the machine.
	strainWindow  = 5 * time.Second
	strainedShare = 0.75
	strainedJobs  = 10
)

// Strain is how long a transaction took, when running them last left the leader no time.
type Strain struct {
	Pace time.Duration
	At   time.Time
}

// Lasts reports whether that is still so.
func (s *Strain) Lasts() bool { return s != nil && time.Since(s.At) < strainWindow*3/2 }

// strainMeter sums the jobs of one window.
type strainMeter struct {
	latest *atomic.Pointer[Strain]
	since  time.Time
	busy   time.Duration
	jobs   int
}

// note adds a job that has just ended, and saves what it finds at the end of a strained window.
func (m *strainMeter) note(took time.Duration) {
	m.busy, m.jobs = m.busy+took, m.jobs+1
	length := time.Since(m.since)
	if length < strainWindow {
		return
	}
	if m.latest != nil && m.jobs >= strainedJobs && m.busy.Seconds() >= strainedShare*length.Seconds() {
		m.latest.Store(&Strain{m.busy / time.Duration(m.jobs), time.Now()})
	}
	*m = strainMeter{latest: m.latest, since: time.Now()}
}
