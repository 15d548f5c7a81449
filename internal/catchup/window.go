package catchup

import (
	"cmp"
	"slices"
	"time"
)

const (
	// targetDelay is the queue that a transfer may add at its bottleneck, be that a link, a disk or a CPU.
	targetDelay = 15 * time.Millisecond

	// Windows are in pages. The largest bounds the receiver's memory, and allows 100 MB/s at 150 ms.
	minWindow, firstWindow, maxWindow = 2, 32, 4096
	// requestsPerWindow keeps one reply's time on the wire a small part of targetDelay.
	requestsPerWindow = 16

	// The path's own round trip is the least seen in the last few periods, so a longer path is soon accepted.
	basePeriod, basePeriods = 10 * time.Second, 3
	// paceGain lets the window grow while requests are spaced out, and paceSlack allows for coarse timers.
	paceGain, paceSlack = 1.5, 2 * time.Millisecond
)

// window limits the pages in flight from one donor. Like LEDBAT, it reads a rising round trip as a queue forming,
// and so yields to other traffic without knowing any link's capacity.
type window struct {
	size     float64
	inFlight int
	settled  bool      // the opening, fast growth is over
	next     time.Time // when the next request is due

	latest [4]time.Duration // filtering these hides jitter
	bases  [basePeriods]time.Duration
	// opening is the round trip of the offer, if any. It precedes the first windows of rivals that start together.
	opening time.Duration
	period  time.Time // when bases[0] began
}

// chunk is the number of pages that one request should ask for.
func (w *window) chunk() int { return min(maxGet, max(minWindow, int(w.size)/requestsPerWindow)) }

func (w *window) hasRoom() bool { return w.inFlight+w.chunk() <= int(w.size) }

// roundTrip is the recent round trip, or 0 if none is known.
func (w *window) roundTrip() time.Duration { return slices.Min(w.latest[:]) }

// sent notes a request. Requests are paced, or a pause would be followed by a whole window at once.
func (w *window) sent(pages int, now time.Time) {
	w.inFlight += pages
	if earliest := now.Add(-paceSlack); w.next.Before(earliest) {
		w.next = earliest
	}
	w.next = w.next.Add(time.Duration(float64(w.roundTrip()) * float64(pages) / w.size / paceGain))
}

// answered notes a reply, and moves the window halfway to the target in each round trip.
func (w *window) answered(pages int, roundTrip time.Duration, now time.Time) {
	used := float64(w.inFlight) >= w.size/2
	w.inFlight -= pages
	w.sample(max(roundTrip, 1), now)

	delay := w.roundTrip() - slices.Min(w.bases[:])
	w.settled = w.settled || delay > targetDelay/2
	growth := 0.5
	if w.settled {
		// The page added in each round trip is what makes rival transfers converge on equal shares.
		growth = min(growth, 0.5*float64(targetDelay-delay)/float64(w.roundTrip())+0.5/w.size)
	}
	if growth < 0 || used {
		w.resize(w.size + growth*float64(pages))
	}
}

func (w *window) sample(roundTrip time.Duration, now time.Time) {
	if w.period.IsZero() {
		w.period = now.Truncate(basePeriod)
		for i := range w.latest {
			w.latest[i] = roundTrip
		}
		for i := range w.bases {
			w.bases[i] = min(roundTrip, cmp.Or(w.opening, roundTrip))
		}
	}
	copy(w.latest[1:], w.latest[:])
	w.latest[0] = roundTrip
	// Periods follow the wall clock, so that rivals at a relay drain at about the same time.
	if period := now.Truncate(basePeriod); !period.Equal(w.period) {
		w.drain()
		copy(w.bases[1:], w.bases[:])
		w.period, w.bases[0] = period, roundTrip
	}
	w.bases[0] = min(w.bases[0], roundTrip)
}

// drain gives up enough of the window for its queue to empty. A queue that never did would pass for part of the path,
// and the delay would creep up.
func (w *window) drain() {
	if base := slices.Min(w.bases[:]); w.settled {
		w.resize(w.size * float64(base) / float64(base+2*targetDelay))
	}
}

// halve is the answer to a lost request.
func (w *window) halve() {
	w.settled = true
	w.resize(w.size / 2)
}

func (w *window) resize(size float64) { w.size = min(maxWindow, max(minWindow, size)) }
