package sequencer

import (
	"slices"
	"sync"
	"time"
)

const (
	// A result that is too large for the log stays in the leader's memory for largeResultLife, in case its verdict is lost.
	largeResultLife = time.Minute
	// maxLargeResultBytes bounds them all. The newest is kept whatever its size.
	maxLargeResultBytes = 64 << 20
)

// largeResults keeps the results that no log entry carries. It outlasts the head's idle times, since a large
// verdict can be on its way for longer than those.
type largeResults struct {
	mu    sync.Mutex
	kept  []largeResult // oldest first
	bytes int
	timer *time.Timer
}

type largeResult struct {
	position uint64
	results  []byte
	expires  time.Time
}

func (l *largeResults) keep(position uint64, results []byte) {
	if len(results) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept, l.bytes = append(l.kept, largeResult{position, results, time.Now().Add(largeResultLife)}), l.bytes+len(results)
	for l.bytes > maxLargeResultBytes && len(l.kept) > 1 {
		l.dropOldest()
	}
	if l.timer == nil {
		l.timer = time.AfterFunc(largeResultLife, l.expire)
	}
}

func (l *largeResults) expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.kept) > 0 && !time.Now().Before(l.kept[0].expires) {
		l.dropOldest()
	}
	if l.timer = nil; len(l.kept) > 0 {
		l.timer = time.AfterFunc(time.Until(l.kept[0].expires), l.expire)
	}
}

func (l *largeResults) dropOldest() {
	l.bytes -= len(l.kept[0].results)
	l.kept = slices.Delete(l.kept, 0, 1)
}

// get returns nil if the results of the commit at a position are not kept.
func (l *largeResults) get(position uint64) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.kept, func(r largeResult) bool { return r.position == position }); i >= 0 {
		return l.kept[i].results
	}
	return nil
}
