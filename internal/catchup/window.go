package catchup

import (
	"cmp"
	"slices"
	"time"
)

const (
	// targetDelay is the queue that a transfer may add at its bottleneck, be that a link, a disk or a CPU.
	// On a donor's own uplink the network moves that queue out of live traffic's way.
	targetDelay = 15 * time.Millisecond

	// Windows are in pages. The largest bounds the receiver's memory, and allows 100 MB/s at 150 ms.
	minWindow, firstWindow, maxWindow = 2, 32, 4096
	// leastRate is in pages a second.
	leastRate = 24
	// A window starts by growing maxGrowth in each round trip. After a queue has stopped that, each round trip
	// without one brings it nearer that rate again, by boldness.
	maxGrowth, boldness = 0.5, 0.02
	// A request asks for what the window moves in replyTime, so that one reply is a small part of the queue.
	replyTime = targetDelay / 4

	// The path's own round trip is the least seen in the last few periods, so a longer path is soon accepted.
	basePeriod, basePeriods = 10 * time.Second, 3
	// Jitter is filtered over runs of replies that last about this long.
	filterTime = 15 * time.Millisecond
	// paceSlack allows for coarse timers.
	paceSlack = 2 * time.Millisecond
)

// window limits the pages in flight from one donor. Like LEDBAT, it reads a rising round trip as a queue forming,
// and so yields to other traffic without knowing any link's capacity.
type window struct {
	size     float64
	inFlight int
	surge    float64   // the share by which it grows in a round trip because no queue has been seen for a while
	next     time.Time // when the next request is due

	// Jitter only ever adds to a round trip, so the least of the recent ones shows the queue that stands.
	recent [2]least
	// jitter follows the difference between one round trip and the next.
	latest, jitter time.Duration
	bases          [basePeriods]time.Duration
	// opening is the round trip of the offer, if any. It precedes the first windows of rivals that start together.
	opening time.Duration
	period  time.Time // when bases[0] began
}

// least is the shortest of a run of round trips.
type least struct {
	roundTrip time.Duration
	samples   int
	since     time.Time
}

func newWindow() window { return window{size: firstWindow, surge: maxGrowth} }

// chunk is the number of pages that one request should ask for.
func (w *window) chunk() int {
	const leastRequests = 4 // in a window
	share := min(float64(replyTime)/float64(cmp.Or(w.roundTrip(), w.opening, time.Second)), 1.0/leastRequests)
	return min(maxGet, max(minWindow, int(w.size*share+0.5)))
}

func (w *window) hasRoom() bool { return float64(w.inFlight)+float64(w.chunk())/2 <= w.size }

// roundTrip is the recent round trip, or 0 if none is known.
func (w *window) roundTrip() time.Duration { return min(w.recent[0].roundTrip, w.recent[1].roundTrip) }

// sent notes a request. Requests are paced, or a pause would be followed by a whole window at once.
func (w *window) sent(pages int, now time.Time) {
	w.inFlight += pages
	if earliest := now.Add(-paceSlack); w.next.Before(earliest) {
		w.next = earliest
	}
	w.next = w.next.Add(time.Duration(float64(w.roundTrip()) * float64(pages) / w.size / (1 + maxGrowth)))
}

// target is the queue to aim for. A queue of the transfer's own making is steady. Delays that vary by more than that
// would not go away however far it yielded, and live traffic suffers them anyway.
func (w *window) target() time.Duration { return max(targetDelay, 4*w.jitter-targetDelay) }

// answered notes a reply, and moves the window halfway to the target in each round trip.
func (w *window) answered(pages int, roundTrip time.Duration, now time.Time) {
	used := float64(w.inFlight) >= w.size/2
	w.inFlight -= pages
	w.sample(max(roundTrip, 1), now)

	delay, target := w.roundTrip()-slices.Min(w.bases[:]), w.target()
	if delay > target {
		w.resize(w.size / (1 + w.surge)) // it has grown by that since the queue formed
		w.surge = 0
	} else if used {
		w.surge = min(maxGrowth, w.surge+boldness*float64(pages)/w.size)
	}
	// The half page added in each round trip is what makes rival transfers converge on equal shares.
	growth := min(maxGrowth, w.surge+0.5*float64(target-delay)/float64(w.roundTrip())+0.5/w.size)
	if growth < 0 || used {
		w.resize(w.size + growth*float64(pages))
	}
}

func (w *window) sample(roundTrip time.Duration, now time.Time) {
	if w.period.IsZero() {
		w.period, w.recent[0].roundTrip, w.recent[1].roundTrip = now.Truncate(basePeriod), roundTrip, roundTrip
		w.latest = roundTrip
		for i := range w.bases {
			w.bases[i] = min(roundTrip, cmp.Or(w.opening, roundTrip))
		}
	}
	w.jitter += ((roundTrip - w.latest).Abs() - w.jitter) / 16
	w.latest = roundTrip
	if run := w.recent[0]; run.samples >= 2 && now.Sub(run.since) >= min(run.roundTrip/2, filterTime) {
		w.recent = [2]least{{roundTrip: roundTrip, since: now}, run}
	}
	w.recent[0].roundTrip = min(w.recent[0].roundTrip, roundTrip)
	w.recent[0].samples++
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
	if base := slices.Min(w.bases[:]); w.surge < maxGrowth {
		w.resize(w.size * float64(base) / float64(base+2*targetDelay))
	}
}

// halve is the answer to a lost request.
func (w *window) halve() {
	w.surge = 0
	w.resize(w.size / 2)
}

func (w *window) resize(size float64) { w.size = min(maxWindow, max(w.floor(), size)) }

// floor keeps a transfer going under delays that it can't cure.
func (w *window) floor() float64 {
	return min(max(minWindow, leastRate*w.roundTrip().Seconds()), firstWindow/2)
}
