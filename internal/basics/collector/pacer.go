package collector

import (
	"sync"
	"time"
)

// lookEvery is how often a large heap's turnover is measured between collections. Going by those alone, a host that had been
// idle would meet a load with little room for garbage, and collect twice in its first seconds.
const lookEvery = time.Second

// pacer decides how much garbage may gather before the next collection.
type pacer struct {
	garbage    func(now, last heap) int64
	setPercent func(int) int

	mu sync.Mutex
	// collected is the heap after the last collection. looked is the same, but with the time and counts of the last look.
	collected, looked heap
	allowed           int64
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
	p.collected, p.looked, p.busy = now, now, now.at
	p.allow(p.garbage(now, last))
}

func (h heap) isBulkSince(last heap) bool {
	return 2*(h.inBuffers-last.inBuffers) > h.allocated-last.allocated
}

func (p *pacer) allow(garbage int64) {
	p.allowed = garbage
	p.setPercent(int(100 * garbage / max(p.collected.live, 1)))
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
	if span < lookEvery/2 { // a collection has just ended
		return false
	}
	now.live, now.scanned, now.bulkUntil = last.live, last.scanned, last.bulkUntil
	p.looked = now
	if float64(now.allocated-last.allocated) >= quietBytesPerS*span.Seconds() {
		p.busy = now.at
	}
	wanted := p.garbage(now, last)
	raised = wanted > now.modestGarbage() && wanted > p.allowed+p.allowed/4 && !now.isBulkSince(last)
	if raised || (wanted < p.allowed && now.at.Sub(p.busy) > collectEvery) {
		p.allow(wanted)
	}
	return raised
}
