package link

import (
	"cmp"
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// Estimate is what a route's packets have shown of it. The zero value knows nothing.
type Estimate struct {
	// Delay is the smoothed round trip, and Variation the mean distance of a round trip from it.
	Delay, Variation time.Duration
	// Loss is the share that has been lost of so many recent Packets, among which the older weigh less.
	Loss, Packets float64
	// At is when the latest round trip ended.
	At time.Time
	// Total counts every packet, for a caller that compares routes over one stretch of time.
	Total Count
}

// Count is how many packets have had a known fate, and how many of those were lost. Both wrap around.
type Count struct {
	Packets, Lost uint32
	// Indirect says that they went through a relay or a forwarder, which may have dropped them itself.
	Indirect bool
}

// rare is the share of exchanges that may take longer than [Estimate.Wait]. The slowest 1% of payments are what
// counts, and each needs about five packets to arrive.
const rare = 0.002

// Wait is about the longest that an exchange takes by the route, with its resends. It is what routes are compared by.
func (e Estimate) Wait() time.Duration {
	once := e.Delay + 2*e.Variation
	if e.Loss <= rare {
		return once
	}
	resends := math.Log(rare)/math.Log(min(e.Loss, 0.9)) - 1
	return once + time.Duration(resends*float64(once+timing.AckDelay))
}

// Tolerance is the longest wait that is as good as the given one, for all that measurements on busy machines can tell.
func Tolerance(wait time.Duration) time.Duration { return wait + wait/4 + timing.HostDelay }

// ClearlyLonger reports whether one wait is beyond the [Tolerance] of another.
func ClearlyLonger(wait, than time.Duration) bool { return wait > Tolerance(than) }

// StallFilter tells a long path from a machine that has stood still, at either end or between. A stall holds up only the
// packets that were on their way, so a far longer round trip than the last counts once another has begun after it.
// The zero value is ready to use.
type StallFilter struct {
	// doubtedAt is when the first of the latest such round trips ended.
	doubtedAt time.Time
}

// Believes takes a round trip that has just ended, and what was expected of it, or zero. One that is too short to hold
// a resend up for long always counts.
func (f *StallFilter) Believes(now time.Time, trip, expected time.Duration) bool {
	if trip <= max(timing.MaxResendGap, 2*expected) {
		f.doubtedAt = time.Time{}
		return true
	}
	f.doubtedAt = cmp.Or(f.doubtedAt, now)
	return now.Sub(f.doubtedAt) >= trip
}

const (
	// A round trip that follows a pause of delayMemory counts for as much as all before it.
	delayMemory = time.Second
	// Loss is counted over about lossPackets packets, or [timing.LossMemory] if that has fewer.
	lossPackets = 512
	// soundPackets are added to those that were counted, so that a few unlucky ones are no high rate of loss.
	soundPackets = 16
)

// Meter keeps an [Estimate] up to date. The zero value is ready to use.
type Meter struct {
	Estimate
	// lost is how many of the packets were, as of countedAt.
	lost      float64
	countedAt time.Time
}

// Time takes a round trip that has just ended.
func (m *Meter) Time(now time.Time, trip time.Duration) {
	if m.At.IsZero() {
		m.Delay, m.At = trip, now
		return
	}
	// The least gains are those of RFC 9002, section 5.3.
	pause := float64(now.Sub(m.At).Abs())
	gain := min(max(pause/(pause+float64(delayMemory)), 1.0/8), 1.0/2)
	// Variation falls more slowly than it rises, since a route that stalls now and then answers most packets at once.
	change := ((trip - m.Delay).Abs() - m.Variation) / 4
	if change < 0 {
		change = time.Duration(2 * gain * float64(change))
	}
	m.Variation += change
	m.Delay += time.Duration(gain * float64(trip-m.Delay))
	m.At = now
}

// Count takes packets whose fate has just become known. Lost is negative if some that were taken for lost have come after all.
func (m *Meter) Count(now time.Time, arrived, lost int) {
	m.Total = Count{Packets: m.Total.Packets + uint32(arrived+lost), Lost: m.Total.Lost + uint32(lost)}
	added := float64(arrived + lost)
	age := float64(now.Sub(m.countedAt).Abs())/float64(timing.LossMemory) + added/lossPackets
	m.Packets, m.lost, m.countedAt = m.Packets/(1+age)+added, max(m.lost/(1+age)+float64(lost), 0), now
	// One loss says nothing of a rate.
	m.Loss = max(m.lost-1, 0) / (m.Packets + soundPackets)
}
