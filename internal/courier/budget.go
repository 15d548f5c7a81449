package courier

import (
	"sync"
	"time"
)

const (
	// A retry costs as much as triesPerRetry first tries earn.
	triesPerRetry = 10
	// A device that does little may still retry retriesPerSecond times, and save up maxRetries.
	retriesPerSecond, maxRetries = 10, 50
)

// Budget bounds the probes and checks that a device repeats, in all its strands together, so that no trouble can make it
// send much more than it does without. The zero value is full. It is safe for concurrent use.
type Budget struct {
	mu sync.Mutex
	// spent is how far it is from full, as of the time at.
	spent float64
	at    time.Time
}

// earn counts a first try.
func (b *Budget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(b.spent-1.0/triesPerRetry, 0)
}

// spend reports whether a retry may be sent.
func (b *Budget) spend(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.After(b.at) {
		b.spent, b.at = max(b.spent-now.Sub(b.at).Seconds()*retriesPerSecond, 0), now
	}
	if b.spent+1 > maxRetries {
		return false
	}
	b.spent++
	return true
}
