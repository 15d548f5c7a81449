package vitals

import (
	"math"
	"time"
)

// A leader does more work than its followers, so an overload makes it look slow beside them, and would do so to any other.
// Slowness that begins with a surge of work is therefore not held against it. A leader that only seemed well while it had
// little to do looks the same, so that excuse ends after longestSurge.
const (
	// A surge is surgeFactor times the load that was last carried well, and leastSurge more, in entries a second.
	// Less than leastSurge shows too little of what a leader can carry.
	surgeFactor, leastSurge = 1.25, 10
	// The load is a mean over about loadSpan, and has been carried well if no leader looks slow for trialSpan after.
	loadSpan, trialSpan = time.Second, 2 * time.Second
	// A full leader batches, so more work may come as fewer entries, and show only in their bytes. Those count up to fullEntry for each,
	// so that a large write is no surge. Half of the rise must show in the mean over bulkSpan, in which a stall and its backlog cancel out.
	bulkSpan, fullEntry = 3 * time.Second, 16 << 10
	// Queues take aftermath to drain.
	aftermath, longestSurge = 5 * time.Second, 30 * time.Second
)

// load follows the work of a panel's strands.
type load struct {
	// rate and bulk, which is in bytes a second, are as of worked.
	rate   work
	bulk   float64
	worked time.Time
	// onTrial is the rate at tried, or 0 if a leader has looked slow since.
	onTrial, carried work
	tried            time.Time
	// The latest surge that made a leader look slow was first seen at began, and last at seen.
	began, seen time.Time
	// relay is this node's latest round trip to a relay.
	relay time.Duration
}

// work is an amount a second.
type work struct{ entries, bytes float64 }

// left returns what remains of a mean over a span, since the last entry.
func (l *load) left(now time.Time, span time.Duration) float64 {
	return math.Exp(-max(now.Sub(l.worked), 0).Seconds() / span.Seconds())
}

// add notes an entry.
func (l *load) add(now time.Time, size int) {
	left, bytes := l.left(now, loadSpan), float64(min(size, fullEntry))
	l.rate = work{l.rate.entries*left + 1/loadSpan.Seconds(), l.rate.bytes*left + bytes/loadSpan.Seconds()}
	l.bulk, l.worked = l.bulk*l.left(now, bulkSpan)+bytes/bulkSpan.Seconds(), now
	if now.Sub(l.tried) < trialSpan {
		return
	}
	if l.onTrial.entries > 0 {
		l.carried = l.onTrial
	}
	l.onTrial, l.tried = l.rate, now
}

// doubt notes that a leader looks slow.
func (l *load) doubt(now time.Time) {
	l.onTrial = work{}
	if l.isSurging(now) {
		l.excuse(now)
	}
}

func (l *load) isSurging(now time.Time) bool {
	left := l.left(now, loadSpan)
	more, larger := l.rate.entries*left >= surgeFactor*l.carried.entries+leastSurge, l.rate.bytes*left >= surgeFactor*l.carried.bytes+fullEntry
	backlog := l.bulk*l.left(now, bulkSpan) < (1+surgeFactor)/2*l.carried.bytes
	return l.carried.entries >= leastSurge && (more || larger && !backlog)
}

// noteRelay takes this node's round trip to a relay, or 0. A spell in which that is very long leaves a backlog of repeats,
// which is a surge that adds no entries. Only its start and end count, so relays that are always far excuse nothing.
func (l *load) noteRelay(now time.Time, trip time.Duration) {
	if trip == 0 {
		return
	}
	if shorter, longer := min(trip, l.relay), max(trip, l.relay); shorter > 0 && longer > max(Severe, 2*shorter) {
		l.excuse(now)
	}
	l.relay = trip
}

func (l *load) excuse(now time.Time) {
	if lull := now.Sub(l.seen); lull > longestSurge {
		l.began = now
	} else if lull > aftermath {
		l.began = l.began.Add(lull) // only time spent in surges uses up the excuse
	}
	l.seen = now
}

// excuses reports whether a surge accounts for a slow leader.
func (l *load) excuses(now time.Time) bool {
	return now.Sub(l.seen) < aftermath && now.Sub(l.began) < longestSurge
}
