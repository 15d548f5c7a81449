package witness

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// maxOwnMarks bounds the marks of this run that it remembers.
const maxOwnMarks = 1024

// ownMarks tells the marks that this run has filed from those of a twin, which was resumed from a snapshot of its memory.
// The count alone can't, since both go on from the same one.
type ownMarks struct {
	mu     sync.Mutex
	latest []ownMark // oldest first
}

type ownMark struct{ count, nonce uint64 }

// add returns the nonce for a count, which is no lower than the last.
func (o *ownMarks) add(count uint64) uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	if n := len(o.latest); n == 0 || o.latest[n-1].count != count {
		nonce := ids.Nonce() ^ uint64(time.Now().UnixNano()) // a twin's random numbers may be the same for a while
		o.latest = append(o.latest[max(n+1-maxOwnMarks, 0):], ownMark{count, nonce})
	}
	return o.latest[len(o.latest)-1].nonce
}

// mayHave reports whether a mark in this run's name is its own, or too old to tell.
func (o *ownMarks) mayHave(mark *wire.Mark) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Contains(o.latest, ownMark{mark.GetCounter(), mark.GetNonce()}) || len(o.latest) > 0 && mark.GetCounter() < o.latest[0].count
}
