package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
)

const (
	// chunkDelay is about the most that a chunk may add to the wait of the commits behind it, unless those are slow anyway.
	chunkDelay = 40 * time.Millisecond
	// The first chunks are the smallest, to time a commit that has next to nothing to carry.
	firstChunk, maxChunk = pages.Size, 512 << 10
)

// pacer finds the size of chunk that the way to the voters carries without a queue. The size grows while a chunk commits
// almost as soon as the smallest would, and halves when two in a row have been late. Two, because one may be lucky or unlucky.
type pacer struct {
	size int
	// usual is how long a commit takes that waits for no bytes, or 0 until two chunks have been timed.
	usual, previous time.Duration
	// wasLate says that a chunk has not been prompt, so that the size is near what the way carries.
	wasLate bool
}

func (p *pacer) committed(took time.Duration) {
	took = max(took, 1)
	quicker, slower := min(took, p.previous), max(took, p.previous)
	p.previous = took
	if quicker == 0 {
		return
	}
	// What the smallest chunks wait for is not their bytes, but a slow disk or a busy machine.
	if p.size == firstChunk || slower < p.usual {
		p.usual = slower
	}
	tolerated := max(chunkDelay, p.usual/2)
	switch {
	case took < p.usual+tolerated/8 && !p.wasLate && p.size > firstChunk:
		p.size = min(p.size*4, maxChunk)
	case took < p.usual+tolerated/2:
		p.size = min(p.size*2, maxChunk)
	case quicker > p.usual+tolerated:
		p.size, p.wasLate = p.size/2, true
		if p.size == firstChunk {
			p.usual, p.previous = 0, 0
		}
	}
}

// timeLanding returns a function that waits until the open batch has committed, and tells a pacer how long that took.
func (h *head) timeLanding(p *pacer) (await func()) {
	landed, began := h.open.whenLanded(), time.Now()
	return func() {
		select {
		case <-landed:
			p.committed(time.Since(began))
			h.Replica.Lighten()
		case <-h.ctx.Done():
		}
	}
}

// A step of minStride pages is no larger than a write that goes inline. One of maxStride takes a replica a few milliseconds.
const minStride, maxStride = inlineShared / pages.Size, 256

// stride is a pacer for steps that are counted in pages, each of which may take a few bytes of the entry or all its own.
type stride struct {
	pacer
	pages int
}

func (s *stride) next() int { return max(s.pages, minStride) }

// pace is [head.timeLanding] for such a step, which ends its batch.
func (h *head) pace(s *stride) (await func()) {
	s.size, h.open.paced = max(s.size, firstChunk), true
	b, awaitLanding := h.open, h.timeLanding(&s.pacer)
	return func() {
		if awaitLanding(); h.ctx.Err() == nil {
			s.pages = min(s.next()*s.size/max(b.bytes+len(b.results.GetRecord()), 1), 2*s.next(), maxStride)
			h.Replica.AwaitSaving(h.ctx)
		}
	}
}
