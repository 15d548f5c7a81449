package store

import (
	"slices"
	"sync/atomic"
	"time"
)

// readTimes holds how long the latest reads of pages took, in any of a store's files.
type readTimes struct {
	took [16]atomic.Int64
	next atomic.Uint32
}

// note takes a read that has just ended.
func (r *readTimes) note(began time.Time) {
	r.took[r.next.Add(1)%uint32(len(r.took))].Store(int64(time.Since(began)))
}

// PageReadTook returns the third longest of the latest reads of pages. So one stall doesn't count, and nor do the many
// that the kernel answers from memory.
func (s *Store) PageReadTook() time.Duration {
	var took [len(s.reads.took)]time.Duration
	for i := range took {
		took[i] = time.Duration(s.reads.took[i].Load())
	}
	slices.Sort(took[:])
	return took[len(took)-3]
}
