package relay

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

// A reply to a phone on a radio is sent twice. It is that last leg which loses packets, so the relay makes the copy, and
// spares the host a packet and a timer. See journal/fewer-bytes.md.

// maxEchoes bounds those that wait. Any may be dropped.
const maxEchoes = 1024

type echoes struct {
	mu sync.Mutex
	// waiting has the oldest first.
	waiting []echo
	wake    chan struct{}
}

type echo struct {
	due      time.Time
	from, to *guest
	frame    hop.Frame
}

func (e *echoes) add(now time.Time, from, to *guest, f *hop.Frame) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.waiting) < maxEchoes {
		copied := hop.Frame{Type: f.Type, Class: hop.Bulk, Conn: f.Conn, Body: bytes.Clone(f.Body)}
		e.waiting = append(e.waiting, echo{now.Add(timing.EchoGap), from, to, copied})
		task.Notify(e.wake)
	}
}

// sendEchoes adds those that are due, unless the link is full, and reports whether any remain.
func (t *turn) sendEchoes() (more bool) {
	e, full, due := &t.echoes, t.shaper.isLate(), 0
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; due < len(e.waiting) && !t.now.Before(e.waiting[due].due); due++ {
		if next := &e.waiting[due]; !full {
			t.offer(next.from, next.to, &next.frame)
		}
	}
	e.waiting = slices.Delete(e.waiting, 0, due)
	return len(e.waiting) > 0
}

func (s *Server) keepEchoes() { s.whileBusy(s.echoes.wake, timing.EchoGap/2, (*turn).sendEchoes) }
