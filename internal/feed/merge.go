package feed

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// A subscriber at a slow pace in a busy strand gets one leap for each slot, in place of its entries. That needs a trail
// from where the subscriber is. Subscribers that share a slot share the trail and the work of encoding.

const (
	// maxTrails bounds the states that a source holds. It is enough for every slot of both slow paces.
	maxTrails = 3 * slotGroups
	// trailLasts ends a trail in a strand that has gone quiet.
	trailLasts = 2 * idlePace
)

var encoders = sync.Pool{New: func() any { return new(pages.Encoder) }}

type trail struct {
	*replica.Trail
	ends time.Time
}

// trails are by the index at which they start.
type trails map[uint64]trail

// keep takes over a trail, which may be nil.
func (ts trails) keep(index uint64, t *replica.Trail, now time.Time) {
	switch _, held := ts[index]; {
	case t == nil:
	case held || len(ts) >= maxTrails:
		t.Close()
	default:
		ts[index] = trail{t, now.Add(trailLasts)}
	}
}

// leap returns the entries after an index as one, or nil.
func (ts trails) leap(after uint64, t turn) *wire.Entry {
	from, held := ts[after]
	if !held || t.Index <= after+1 {
		return nil
	}
	encoder, _ := encoders.Get().(*pages.Encoder)
	defer encoders.Put(encoder)
	e, next := from.Leap(encoder, t.State)
	if e == nil {
		return nil
	}
	ts.keep(e.GetIndex(), next, t.now)
	if len(e.GetData()) > largeEntry {
		return nil
	}
	return &wire.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData(), Skipped: e.GetIndex() - after - 1}
}

// prune closes the trails that no subscriber will leap from, and returns when the next of the others ends, or never.
func (ts trails) prune(needed map[uint64]bool, now, never time.Time) (next time.Time) {
	next = never
	for index, t := range ts {
		if needed[index] && now.Before(t.ends) {
			next = task.Earlier(next, t.ends)
		} else {
			t.Close()
			delete(ts, index)
		}
	}
	return next
}
