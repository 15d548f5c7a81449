// Package quota keeps count of what a host stores, and says which strands it must stop storing more of.
package quota

import (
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
	// overdrawn says that the strand last grew when there was no room for it.
	overdrawn bool
}

// New returns a quota. Zero bytes means any number.
func New(strands int, bytes int64) *Quota {
	return &Quota{maxStrands: strands, maxBytes: bytes, shares: map[ids.Strand]share{}}
}

// fits reports whether there is room for a counted strand to have a size.
func (q *Quota) fits(id ids.Strand, bytes int64) bool {
	total, limit := q.total-q.shares[id].bytes+bytes, q.maxBytes
	if bytes > total/int64(len(q.shares)) {
		limit -= limit / 10
	}
	return q.maxBytes == 0 || total <= limit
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
	q.set(id, share{bytes: bytes})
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
		q.set(id, share{bytes, grew && !q.fits(id, bytes)})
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
	return held.overdrawn && !q.fits(id, held.bytes)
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
