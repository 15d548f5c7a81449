// Package quota keeps count of what a host stores, and of how far a strand's voters will let it grow.
package quota

import (
	"math"
	"sync"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
)

// ErrFull refuses a strand for which the host has no room.
var ErrFull = failure.New(failure.Overloaded, "the host is full: it stores as many strands or bytes as its owner allows")

// Quota is safe for concurrent use. A nil one has no limits.
//
// The last tenth of the bytes is kept for strands that are smaller than average, so one that grows without end is
// stopped before it can stop the others.
type Quota struct {
	maxStrands int
	maxBytes   int64

	mu     sync.Mutex
	shares map[ids.Strand]share
	total  int64
}

type share struct {
	bytes int64
	// ceiling is set when the strand has grown without room. It is the size past which even a curbed strand is stopped.
	ceiling int64
	// curbed says that the strand's leader is keeping it from growing past this host's room.
	curbed bool
}

// grace is how far a curbed strand may pass its room: by the writes that were under way when its leader learned of
// the room, by an admin's deletions, and by the leader's own records.
func (q *Quota) grace() int64 { return min(max(q.maxBytes/10, 2<<20), 128<<20) }

// New returns a quota. Zero bytes means any number.
func New(strands int, bytes int64) *Quota {
	return &Quota{maxStrands: strands, maxBytes: bytes, shares: map[ids.Strand]share{}}
}

// room returns the largest size that a counted strand may have.
func (q *Quota) room(id ids.Strand) int64 {
	if q.maxBytes == 0 {
		return math.MaxInt64
	}
	free, average := q.maxBytes-q.total+q.shares[id].bytes, int64(math.MaxInt64)
	if others := int64(len(q.shares) - 1); others > 0 {
		average = (q.total - q.shares[id].bytes) / others
	}
	return max(free-q.maxBytes/10, min(free, average))
}

func (q *Quota) fits(id ids.Strand, bytes int64) bool { return bytes <= q.room(id) }

// Room returns the size in bytes to which a strand may grow.
func (q *Quota) Room(id ids.Strand) int64 {
	if q == nil {
		return math.MaxInt64
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.room(id)
}

func (q *Quota) set(id ids.Strand, s share) {
	q.total += s.bytes - q.shares[id].bytes
	q.shares[id] = s
}

// Reserve makes room for a strand to reach a size, or returns [ErrFull].
func (q *Quota) Reserve(id ids.Strand, bytes int64) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	held, known := q.shares[id]
	if known && bytes <= held.bytes {
		return nil
	}
	q.shares[id] = held
	if !known && len(q.shares) > q.maxStrands || !q.fits(id, bytes) {
		if !known {
			delete(q.shares, id)
		}
		return ErrFull
	}
	q.set(id, share{bytes: bytes, curbed: held.curbed})
	return nil
}

// Count notes that a strand has at least a size, whatever the limits. It was there before.
func (q *Quota) Count(id ids.Strand, bytes int64) { q.note(id, bytes, false) }

// Grew notes a strand's new size. If there was no room for that, it is [Quota.Over] until there is.
func (q *Quota) Grew(id ids.Strand, bytes int64) { q.note(id, bytes, true) }

func (q *Quota) note(id ids.Strand, bytes int64, grew bool) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; !known || bytes > held.bytes {
		q.shares[id] = held
		if !grew || q.fits(id, bytes) {
			held.ceiling = 0
		} else if held.ceiling == 0 {
			held.ceiling = bytes + q.grace()
		}
		held.bytes = bytes
		q.set(id, held)
	}
}

// Curb notes whether a strand's leader is keeping it from growing past this host's room. The host then goes on taking
// its commits, since the strand needs this host to commit anything, a deletion included.
func (q *Quota) Curb(id ids.Strand, curbed bool) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; known && held.curbed != curbed {
		held.curbed = curbed
		q.shares[id] = held
	}
}

// Over reports whether a strand must take no more commits.
func (q *Quota) Over(id ids.Strand) bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	held := q.shares[id]
	if held.ceiling == 0 || q.fits(id, held.bytes) {
		return false
	}
	return !held.curbed || held.bytes > held.ceiling
}

// Release gives a strand's room back.
func (q *Quota) Release(id ids.Strand) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.total -= q.shares[id].bytes
	delete(q.shares, id)
}
