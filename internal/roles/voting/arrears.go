package voting

import (
	"sync/atomic"
	"time"
)

// arrearsGrace is how long a voter may lack an entry that another has applied, and still feed its subscribers.
const arrearsGrace = 3 * time.Second

// arrears times how long the replica has been known to be behind another voter's. The zero value is ready for use.
type arrears struct{ oldest atomic.Pointer[arrear] }

type arrear struct {
	index uint64
	since time.Time
}

// note takes an index that is committed, and the replica's own, which is lower.
func (a *arrears) note(committed, applied uint64) {
	if oldest := a.oldest.Load(); oldest == nil || oldest.index <= applied {
		a.oldest.CompareAndSwap(oldest, &arrear{committed, time.Now()})
	}
}

func (a *arrears) overdue(applied uint64) bool {
	oldest := a.oldest.Load()
	return oldest != nil && applied < oldest.index && time.Since(oldest.since) > arrearsGrace
}

func (a *arrears) clear() { a.oldest.Store(nil) }
