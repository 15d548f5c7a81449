package api

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	leastPatience = 500 * time.Millisecond
	// hangUpMemory is for how long after a hang-up no longer wait is tried.
	hangUpMemory = time.Minute
)

// shownPatience learns how long the clients that state no timeout will wait. A late refusal is all that slows a flood,
// but one that is too late costs a new connection, which is three times as dear. The zero value is ready.
type shownPatience struct {
	mu       sync.Mutex
	guess    time.Duration
	hungUpAt time.Time
}

func (p *shownPatience) get() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(p.guess, leastPatience), timing.Patience)
}

// note takes how long such a client was kept waiting for a refusal, and whether it had gone by then.
func (p *shownPatience) note(now time.Time, waited time.Duration, gone bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if gone {
		p.guess, p.hungUpAt = min(p.guess, waited*7/8), now
	} else if now.Sub(p.hungUpAt) > hangUpMemory {
		p.guess = max(p.guess, waited*2)
	}
}
