package feed

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// A preferred source has too many subscribers if maxLateMarks entries in a row, each chosen when the last arrived,
	// take lateAfter. One alone may be a stall. It is then left alone for shunFor.
	lateAfter    = 250 * time.Millisecond
	maxLateMarks = 3
	shunFor      = 30 * time.Second
)

// favour is a follower's dealings with the source that it prefers.
type favour struct {
	source            ids.Device
	switched, shunned time.Time
	// mark is an index that was known to be committed at marked.
	mark      uint64
	marked    time.Time
	lateMarks int
}

// Prefer asks for entries as soon as they commit, and moves a working subscription to another voter.
// It stays there until that one fails or can't keep up.
func (f *Follower) Prefer(source ids.Device) {
	f.mu.Lock()
	if !source.IsZero() && time.Since(f.favour.shunned) >= shunFor {
		f.pressed = time.Now()
		if f.told != wire.Follow_READING {
			defer f.task.Kick()
		}
	}
	f.mu.Unlock()
	f.moveTo(source)
}

// moveTo is Prefer, at whatever pace.
func (f *Follower) moveTo(source ids.Device) {
	f.mu.Lock()
	previous, now, v := f.source, time.Now(), &f.favour
	if source.IsZero() || now.Sub(v.shunned) < shunFor {
		f.mu.Unlock()
		return
	}
	// A preferred source that fails is not tried over and over.
	move := !previous.IsZero() && source != previous && (source != v.source || now.Sub(v.switched) > timing.BackgroundRetry)
	v.source = source
	if move {
		f.source, v.switched, f.asked = source, now, now
	}
	f.mu.Unlock()
	if move {
		f.follow(source, restart)
		unsubscribe(f.Send, previous)
		f.task.Kick()
	}
}

// disappointed reports, once, that the preferred source keeps the replica far behind.
func (f *Follower) disappointed(now time.Time, applied uint64) bool {
	v := &f.favour
	if f.source.IsZero() || f.source != v.source || applied < v.mark {
		return false
	}
	if v.lateMarks++; v.mark == 0 || now.Sub(v.marked) < lateAfter {
		v.lateMarks = 0
	}
	if v.mark, v.marked = f.wanted, now; v.mark <= applied {
		v.mark = 0
	}
	if v.lateMarks < maxLateMarks {
		return false
	}
	f.favour, f.pressed, f.asked = favour{shunned: now}, time.Time{}, now
	return true
}

// leave subscribes to the best source but one.
func (f *Follower) leave() {
	unsubscribe(f.Send, f.Source())
	if next := f.choose(false); !next.IsZero() {
		f.follow(next, restart)
	}
	f.task.Kick()
}
