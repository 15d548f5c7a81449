package collector

import (
	"sync"
	"time"
)

// lookEvery is how often a large heap's turnover is measured between collections. Going by those alone, a host that had been
// idle would meet a load with little room for garbage, and collect twice in its first seconds.
// In between it is glanced at, to see whether a collection is due.
const lookEvery, glanceEvery = time.Second, time.Second / 4

// runway is how many times the garbage that a large heap is allowed the runtime is told that it may have.
const runway = 3

// pacer decides how much garbage may gather before the next collection.
//
// The runtime starts a collection as late as it dares, and if that proves too late, whoever allocates must stop and mark.
// On a host that is the loop, and every payment waits behind it. So the pacer starts a large heap's collections itself,
// far below the goal that the runtime knows of, and marking is left to the background. See journal/garbage-collector.md.
type pacer struct {
	// limit returns the memory that the process may have.
	limit      func() int64
	garbage    func(now, last heap) int64
	setPercent func(int) int

	mu sync.Mutex
	// collected is the heap after the last collection. looked is the same, but with the time and counts of the last look.
	collected, looked heap
	// The next collection is due once allowed bytes have been allocated, counting from gathersFrom. That is less than
	// wanted if memory is short.
	wanted, allowed, gathersFrom int64
	// busy is when the process last collected, or was seen not to be quiet.
	busy time.Time
}

func (p *pacer) afterCollection(now heap) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.collected
	now.bulkUntil = last.bulkUntil
	if now.isBulkSince(last) {
		now.bulkUntil = now.at.Add(bulkLasts)
	}
	p.collected, p.looked, p.busy, p.gathersFrom = now, now, now.at, now.allocated
	p.allow(p.garbage(now, last))
}

func (h heap) isBulkSince(last heap) bool {
	return 2*(h.inBuffers-last.inBuffers) > h.allocated-last.allocated
}

func (p *pacer) allow(garbage int64) {
	goal := p.collected.fit(garbage, p.limit())
	if p.wanted, p.allowed = garbage, goal; p.collected.scanned >= largeScan {
		goal = p.collected.fit(runway*garbage, p.limit())
		p.allowed = min(garbage, goal/2)
	}
	p.setPercent(int(100 * goal / max(p.collected.live, 1)))
}

// takeDue reports whether the caller is to start a collection.
func (p *pacer) takeDue(now heap) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.allocated-p.gathersFrom < p.allowed {
		return false
	}
	p.gathersFrom = now.allocated
	return true
}

func (p *pacer) isLarge() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.collected.scanned >= largeScan
}

// look reports whether it has allowed more. It allows less only after a long quiet, since that may start a collection.
func (p *pacer) look(now heap) (raised bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.looked
	span := now.at.Sub(last.at)
	if span < lookEvery {
		return false
	}
	now.live, now.scanned, now.bulkUntil = last.live, last.scanned, last.bulkUntil
	p.looked = now
	if float64(now.allocated-last.allocated) >= quietBytesPerS*span.Seconds() {
		p.busy = now.at
	}
	wanted := p.garbage(now, last)
	raised = wanted > now.modestGarbage() && wanted > p.wanted+p.wanted/4 && !now.isBulkSince(last)
	if raised || (wanted < p.wanted && now.at.Sub(p.busy) > collectEvery) {
		p.allow(wanted)
	}
	return raised
}
