package sequencer

import (
	"math"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// The strands that wait for a verdict may be as many as the node serves in timing.BurstWait, or leastIntake if that is more.
	leastIntake = 16
	// More than that is a pause or a burst until it has lasted burstFor. A crowd is then expected for timing.LoadMemory.
	burstFor = 500 * time.Millisecond
)

// Intake tells when more strands wait for a node's verdicts than it can serve in good time.
//
// A crowd of phones that each pay once, into different strands, forms no line at any one sequencer and fills no device's
// window. So the node counts the strands that have begun to wait, and compares that with how fast they are served.
// By Little's law the quotient is the wait, whether that is for a core, the disk, a relay or a follower.
//
// Changes of the roster don't count. They are never turned away, and a pool makes dozens at once, so after any short stall
// the payments would be refused in their place.
//
// The zero value is ready. It is safe for concurrent use.
type Intake struct {
	mu      sync.Mutex
	waiting int
	// served counts the waits that have ended, each of which fades in timing.BurstWait. It is as of servedAt.
	served   float64
	servedAt time.Time
	// fullSince is zero unless there are too many, and crowdAt is when a caller was last turned away.
	fullSince, crowdAt time.Time
}

// enter counts a strand that had no transactions, and has been sent one.
func (in *Intake) enter() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting++
	in.isFull(time.Now())
}

// leave counts that strand's next answer.
func (in *Intake) leave() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting, in.served = in.waiting-1, in.served+1
	in.isFull(time.Now())
}

// Crowded reports whether a device that is about to send a transaction should be turned away.
func (in *Intake) Crowded() bool { return in.exceeds(1) }

// overflows is Crowded for a transaction that has come already. It leaves room for those whose probes were let in.
func (in *Intake) overflows() bool { return in.exceeds(1.5) }

func (in *Intake) exceeds(margin float64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Now()
	if !in.isFull(now) || now.Sub(in.fullSince) < burstFor && now.Sub(in.crowdAt) > timing.LoadMemory {
		return false
	}
	in.crowdAt = now
	return float64(in.waiting) > margin*in.room()
}

func (in *Intake) room() float64 { return max(in.served, leastIntake) }

func (in *Intake) isFull(now time.Time) bool {
	if in.servedAt.IsZero() {
		in.servedAt = now
	}
	in.served, in.servedAt = in.served*math.Exp(-float64(now.Sub(in.servedAt))/float64(timing.BurstWait)), now
	if float64(in.waiting) <= in.room() {
		in.fullSince = time.Time{}
	} else if in.fullSince.IsZero() {
		in.fullSince = now
	}
	return !in.fullSince.IsZero()
}

// beginWaiting and endWaiting keep the node's count. The caller holds the lock.
func (s *Sequencer) beginWaiting() {
	if len(s.held) == 0 && !s.counted {
		s.counted = true
		s.Intake.enter()
	}
}

func (s *Sequencer) endWaiting() {
	if s.counted {
		s.counted = false
		s.Intake.leave()
	}
}
