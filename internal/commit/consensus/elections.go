package consensus

import (
	"cmp"
	"slices"
	"sync"
)

// maxElections is how many of a node's groups may stand at once. An election takes two round trips, so on a
// quick network that is some hundreds a second, and fewer by itself as the network or the disk slows down.
const maxElections = 32

// Elections lets the groups of one node stand for election a few at a time, the busiest first. The zero value is ready.
type Elections struct {
	mu      sync.Mutex
	running int
	waiting []candidate // the busiest last; a group is in it at most once
}

type candidate struct {
	heat  float64
	start func()
}

// enter reports whether an election may begin now. If not, start is called on another goroutine when it may.
// Either way the caller must then leave.
func (e *Elections) enter(heat float64, start func()) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	// A busy strand has places of its own. Quiet ones that have noticed a death a moment sooner may hold all the others.
	if e.running < maxElections || (heat >= busyHeat && e.running < 2*maxElections) {
		e.running++
		return true
	}
	place, _ := slices.BinarySearchFunc(e.waiting, heat, func(c candidate, heat float64) int { return cmp.Compare(c.heat, heat) })
	e.waiting = slices.Insert(e.waiting, place, candidate{heat, start})
	return false
}

func (e *Elections) leave() {
	e.mu.Lock()
	defer e.mu.Unlock()
	last := len(e.waiting) - 1
	if last < 0 || e.running > maxElections {
		e.running--
		return
	}
	go e.waiting[last].start()
	e.waiting = slices.Delete(e.waiting, last, last+1)
}
