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
	// Queues take aftermath to drain.
	aftermath, longestSurge = 5 * time.Second, 30 * time.Second
)

// load follows the work of a panel's strands.
type load struct {
	// rate is as of worked.
	rate   float64
	worked time.Time
	// onTrial is the rate at tried, or 0 if a leader has looked slow since.
	onTrial, carried float64
	tried            time.Time
	// A surge last made a leader look slow at seen. By then it had done so for excused, with any that it closely followed.
	seen    time.Time
	excused time.Duration
	// relay is this node's latest round trip to a relay.
	relay time.Duration
	// farAt is when a spell of very long ones last began or ended.
	farAt time.Time
}

func (l *load) rateAt(now time.Time) float64 {
	return l.rate * faded(now.Sub(l.worked), loadSpan)
}

func faded(age, span time.Duration) float64 { return math.Exp(-max(age, 0).Seconds() / span.Seconds()) }

// add notes an entry.
func (l *load) add(now time.Time) {
	l.rate, l.worked = l.rateAt(now)+1/loadSpan.Seconds(), now
	if now.Sub(l.tried) < trialSpan {
		return
	}
	if l.onTrial > 0 {
		l.carried = l.onTrial
	}
	l.onTrial, l.tried = l.rate, now
}

// doubt notes that a leader looks slow.
func (l *load) doubt(now time.Time) {
	l.onTrial = 0
	if l.isSurging(now) {
		l.excuse(now)
	}
}

func (l *load) isSurging(now time.Time) bool {
	return l.carried >= leastSurge && l.rateAt(now) >= surgeFactor*l.carried+leastSurge
}

// noteRelay takes this node's round trip to a relay, or 0. A spell in which that is very long leaves a backlog of repeats,
// which is a surge that adds no entries. Only its start and end count, so relays that are always far excuse nothing.
func (l *load) noteRelay(now time.Time, trip time.Duration) {
	if trip == 0 {
		return
	}
	if shorter, longer := min(trip, l.relay), max(trip, l.relay); shorter > 0 && longer > max(Severe, 2*shorter) {
		l.excuse(now)
		l.farAt = now
	}
	l.relay = trip
}

func (l *load) followsFarRelays(now time.Time) bool { return now.Sub(l.farAt) < aftermath }

func (l *load) excuse(now time.Time) {
	if gap := now.Sub(l.seen); gap > longestSurge {
		l.excused = 0
	} else {
		l.excused += min(gap, aftermath)
	}
	l.seen = now
}

// excuses reports whether a surge accounts for a slow leader.
func (l *load) excuses(now time.Time) bool {
	since := now.Sub(l.seen)
	return since < aftermath && l.excused+since < longestSurge
}

// A ping can't tell a link that has failed from one that a surge has filled, but the entries can. A full link delivers
// as many bytes as it ever did, for as long as its queue lasts.

// delivery follows the bytes of one leader's entries.
type delivery struct {
	// bytes are those of about the last loadSpan, and most is the highest that has lately been. Both are as of at.
	bytes, most float64
	at          time.Time
}

func (d *delivery) as(now time.Time) delivery {
	age := now.Sub(d.at)
	return delivery{d.bytes * faded(age, loadSpan), d.most * faded(age, longestSurge), now}
}

func (d *delivery) add(now time.Time, bytes int) {
	*d = d.as(now)
	d.bytes += float64(bytes)
	d.most = max(d.most, d.bytes)
}

func (d *delivery) hasHalved(now time.Time) bool {
	present := d.as(now)
	return present.bytes < present.most/2
}

// hasFailedLink reports whether a leader that has time to spare delivers far less than it did, and is long in being heard.
func (r *round) hasFailedLink(now time.Time, leader int) bool {
	trip, v, known := r.leadersReach(now, leader)
	return r.halved&(1<<leader) != 0 && known && trip > Severe && duration(max(v.GetLateUs(), v.GetWorkUs())) < leastGain
}
