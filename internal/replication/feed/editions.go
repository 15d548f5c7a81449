package feed

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
)

const (
	// editionCommits is how many an edition aims to gather. More would merge little better, and a reader that
	// returns would need a second round trip to fetch them.
	editionCommits = 64
	// minLeap is the fewest entries that are worth the work of merging.
	minLeap = 8
	// keptLeaps lets a subscriber miss a few slots, and still be sent leaps.
	keptLeaps = 4
)

// editions are the states to which a strand's slow subscribers are brought, whenever their slots come.
// So they all take the same leaps, and each commit is encoded once.
type editions struct {
	// The latest was made at madeAt, of the state with this index and position.
	index, position uint64
	madeAt          time.Time
	// next is when the following one may be made, which is at most pace later.
	next time.Time
	pace time.Duration
	// trail starts at the latest edition. It is nil while the strand is too quiet for leaps.
	trail *replica.Trail
	leaps []*wire.Entry
	// dense says that those are, as they can be while no older program takes them.
	dense bool
}

// edition returns the index to which slow subscribers are to be brought now. It makes an edition if one is due.
func (s *Source) edition(t turn) uint64 {
	e := &s.editions
	if t.now.Before(e.next) || t.Index <= e.index {
		return e.index
	}
	e.pace = paceAfter(e.pace, t.now.Sub(e.madeAt), t.Position-e.position)
	busy := t.Index >= e.index+minLeap && t.now.Sub(e.next) < idlePace
	if !busy || e.trail == nil || !e.leap(t, s.allReadDense()) {
		e.endLeaps()
		if e.index = t.Index; busy {
			e.trail = s.Replica.Trail(t.Index)
		}
	}
	e.position, e.madeAt, e.next = t.Position, t.now, nextSlot(s.born, t.now.Add(e.pace-slowPace), slowPace)
	return e.index
}

func (s *Source) readsDense(device ids.Device) bool { return s.Paths.Level(device) >= level.Ledger }

// allReadDense passes over a subscriber that the network has forgotten, which is sent no dense leap either way.
func (s *Source) allReadDense() bool {
	for device, sub := range s.subscribers {
		if sub.leaps && !s.readsDense(device) && s.Paths.Level(device) != level.None {
			return false
		}
	}
	return true
}

// paceAfter returns how long to wait for the next edition, if the latest has gathered so many commits in some time.
// The wait starts short and only doubles, so a few commits after a pause soon reach everyone, as does a sudden flood.
func paceAfter(last, took time.Duration, commits uint64) time.Duration {
	if took >= timing.InUse {
		return slowPace
	}
	enough := time.Duration(float64(took) * editionCommits / float64(max(commits, 1)))
	return max(min(enough, 2*last, idlePace).Truncate(slowPace), slowPace)
}

func (e *editions) endLeaps() {
	if e.trail != nil {
		e.trail.Close()
	}
	e.trail, e.leaps = nil, nil
}

// leap moves the edition to the replica's head, and reports false if the entries since the last can't be merged.
func (e *editions) leap(t turn, dense bool) bool {
	merged, trail := e.trail.Leap(t.State, dense)
	if merged == nil {
		return false
	}
	if dense != e.dense {
		e.leaps, e.dense = nil, dense
	}
	leap := &wire.Entry{Index: merged.GetIndex(), Term: merged.GetTerm(), Data: merged.GetData(), Skipped: merged.GetIndex() - e.index - 1}
	e.trail.Close()
	e.trail, e.index = trail, leap.GetIndex()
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

// expire lets go of the trail once an edition is overdue. It returns when to call again, or the zero time.
func (e *editions) expire(now time.Time) time.Time {
	if over := e.next.Add(slowPace); e.trail != nil && now.Before(over) {
		return over
	}
	e.endLeaps()
	return time.Time{}
}
