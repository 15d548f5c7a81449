package feed

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
)

const (
	// minLeap is the fewest entries that are worth the work of merging.
	minLeap = 4
	// keptLeaps lets a subscriber miss a few slots, and still be sent leaps.
	keptLeaps = 4
)

var encoders = sync.Pool{New: func() any { return new(pages.Encoder) }}

// editions are the states to which a busy strand's slow subscribers are brought: one for each period, whenever in it
// their slots come. So they all take the same leaps, and each commit is encoded once.
type editions struct {
	// trail starts at the latest edition, whose index that is. It is nil while the strand is too quiet to have any.
	trail *replica.Trail
	index uint64
	// next is when the following edition may be made.
	next  time.Time
	leaps []*wire.Entry
}

// begin makes the state at an index the first edition, unless there is one, or the replica has moved on.
func (e *editions) begin(r *replica.Replica, index uint64, next time.Time) {
	if e.trail == nil {
		*e = editions{trail: r.Trail(index), index: index, next: next}
	}
}

func (e *editions) end() {
	if e.trail != nil {
		e.trail.Close()
	}
	*e = editions{}
}

// latest returns the index to which slow subscribers are to be brought now. It makes an edition if one is due.
func (e *editions) latest(t turn, next time.Time) uint64 {
	if e.trail != nil && !t.now.Before(e.next) && !e.leap(t, next) {
		e.end()
	}
	if e.trail == nil {
		return t.Index
	}
	return e.index
}

// leap makes the next edition, and reports false if the entries since the last can't be merged or aren't worth it.
func (e *editions) leap(t turn, next time.Time) bool {
	if t.Index < e.index+minLeap {
		return false
	}
	encoder, _ := encoders.Get().(*pages.Encoder)
	defer encoders.Put(encoder)
	merged, trail := e.trail.Leap(encoder, t.State)
	if merged == nil {
		return false
	}
	leap := &wire.Entry{Index: merged.GetIndex(), Term: merged.GetTerm(), Data: merged.GetData(), Skipped: merged.GetIndex() - e.index - 1}
	e.trail.Close()
	e.trail, e.index, e.next = trail, leap.GetIndex(), next
	e.leaps = append(slices.Delete(e.leaps, 0, max(len(e.leaps)+1-keptLeaps, 0)), leap)
	return len(leap.GetData()) <= largeEntry
}

// leapFrom returns the leap that follows an index, or nil.
func (e *editions) leapFrom(index uint64) *wire.Entry {
	for _, leap := range e.leaps {
		if leap.GetIndex()-leap.GetSkipped() == index+1 {
			return leap
		}
	}
	return nil
}

// expire ends the editions once a whole period has passed without one. It returns when to call again, or never.
func (e *editions) expire(now, never time.Time) time.Time {
	if over := e.next.Add(slowPace); e.trail != nil && now.Before(over) {
		return over
	}
	e.end()
	return never
}
