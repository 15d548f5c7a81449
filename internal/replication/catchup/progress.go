package catchup

import (
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
)

// Progress describes a [Fetch] so far. Sizes are bytes of pages, before compression.
type Progress struct {
	// Total is an estimate that firms up as pages are compared.
	Done, Total uint64
	// FromPeers is the part of Done that untrusted devices sent.
	FromPeers uint64
	// Direct is about how much of Done no relay carried. Only the caller knows, and may fill it in.
	Direct uint64
	// Left is the time to go at the recent rate, or 0 if unknown.
	Left time.Duration
	// Waiting says that no donor is sending just now, and Problem says why, in plain words.
	Waiting bool
	Problem string
	// NoRoom is set while the reason is that this device can't hold the strand.
	NoRoom error
	// Full says that the disk has filled with fetched pages, and has taken none since.
	Full bool
	// Metered says that the copy has paused until the device is on a network that isn't metered. The caller fills it in.
	Metered bool
}

const (
	// rateMemory is roughly how far back the rate looks.
	rateMemory = 5 * time.Second
)

// meter turns counts of pages into reports.
type meter struct {
	report          func(Progress)
	done, fromPeers int
	// The disk was full, if so, when doneWhenFull pages were done.
	full         bool
	doneWhenFull int

	reported     time.Time
	doneReported int
	// The recent rate is pages over seconds. Both fade.
	pages, seconds float64
	left           time.Duration // as last reported
}

// moving reports, now and then, that the transfer is under way, and at once that it is complete.
func (m *meter) moving(remaining int, now time.Time) {
	elapsed := now.Sub(m.reported)
	if elapsed < timing.Progress && remaining > 0 {
		return
	}
	if !m.reported.IsZero() {
		kept := float64(rateMemory) / float64(rateMemory+elapsed)
		m.pages = m.pages*kept + float64(m.done-m.doneReported)
		m.seconds = m.seconds*kept + elapsed.Seconds()
	}
	m.reported, m.doneReported = now, m.done
	p := m.progress(remaining)
	if m.pages >= 1 {
		p.Left = time.Duration(min(float64(remaining)*m.seconds/m.pages, 1e9) * float64(time.Second))
	}
	m.left = p.Left
	m.report(p)
}

// waiting reports a pause, which doesn't count towards the rate.
func (m *meter) waiting(remaining int, why, noRoom error) {
	m.reported = time.Time{}
	if errors.Is(why, store.ErrFull) {
		m.full, m.doneWhenFull = true, m.done
	}
	p := m.progress(remaining)
	p.Waiting, p.Problem, p.NoRoom = true, why.Error(), noRoom
	m.report(p)
}

func (m *meter) progress(remaining int) Progress {
	return Progress{
		Done:      uint64(m.done) * pages.Size,
		Total:     uint64(m.done+remaining) * pages.Size,
		FromPeers: uint64(m.fromPeers) * pages.Size,
		Full:      m.isFull(),
	}
}

func (m *meter) isFull() bool { return m.full && m.done == m.doneWhenFull }
