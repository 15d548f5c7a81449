package relayconn

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
)

// A route through a relay has two legs, and each device measures its own. No peer has a part in a leg, so a slow peer
// can't make a relay look bad. A leg *ails* when it is much worse than it usually is. It is *outdone* when another,
// measured meanwhile, is sound and clearly better, which shows that the fault is not in the device's own link.
// A relay that is merely farther away than another is neither, so devices stay spread over all. See journal/routes.md.

const (
	// A leg in use is measured after measureEvery packets, but at most once in [timing.TryElsewhere].
	measureEvery = 32
	// fairSample is how many round trips a leg is judged by, beside another.
	fairSample = 4
	// usualSamples is about how many round trips the usual wait goes back.
	usualSamples = 64
)

// leg is what is known of the way to a relay and back. It outlasts sleep.
type leg struct {
	meter link.Meter
	// timedAt holds when the latest round trips ended, oldest first.
	timedAt [fairSample]time.Time
	// usual is the mean of the meter's waits, of which there have been so many samples.
	usual   time.Duration
	samples int
	// ailingSince is zero for a sound leg.
	ailingSince time.Time
	// scar is the most that an ailment has added to the wait, and lossScar the same for one with no queue. They are faded as of scarredAt.
	scar, lossScar time.Duration
	scarredAt      time.Time
	// jammedAt is when the relay last said that voters' frames queue for its cap, and jam for how long.
	jammedAt time.Time
	jam      time.Duration
	// reviewAt is when the leg will next be looked at, and reviewer the index of the session that will.
	reviewAt time.Time
	reviewer uint32

	// unmeasured counts the packets in both directions since the last ping.
	unmeasured int
	// These count packets as a [hop.Tally] does. fullSentByPing is as of the last request for one.
	received, fullReceived, fullSent, fullSentByPing uint32
	// balance is as of the relay's latest tally, which came at talliedAt. That is zero if there is none.
	balance   balance
	talliedAt time.Time
	// unavoidable sums the tallies at which no other leg was sounder.
	unavoidable link.Count
}

// balance counts the packets that have arrived at either end of a leg, and those that were lost. The counts wrap around.
type balance struct{ up, down, lost, full, fullLost int32 }

func (b balance) since(a balance) balance {
	return balance{b.up - a.up, b.down - a.down, b.lost - a.lost, b.full - a.full, b.fullLost - a.fullLost}
}

// Estimate describes the way to the relay and back.
func (c *Conn) Estimate() link.Estimate { return c.meter.Estimate }

// Ails reports whether the leg was much worse than usual when it was last measured, unless that is long ago.
func (c *Conn) Ails(now time.Time) bool {
	return !c.ailingSince.IsZero() && now.Round(0).Sub(c.meter.At) < timing.MaxRelayRest
}

// Outdone reports whether the leg ails, and a sound one has since proved clearly better. A rival counts as no better
// than it lately was: a relay that was left for being full is quick because it was left, and the same crowd would fill it again.
// But no crowd makes a leg lose packets while it has no queue, so such a leg is held only by a rival's losses of that kind.
func (c *Conn) Outdone(now time.Time) bool {
	if !c.Ails(now) {
		return false
	}
	for _, rival := range c.set.conns {
		comparable := !rival.down && rival.ailingSince.IsZero() && rival.timedAt[0].After(c.ailingSince)
		if !comparable {
			continue
		}
		scar := rival.scar
		if !c.hasQueue() {
			scar = rival.lossScar
		}
		if link.ClearlyLonger(c.meter.Wait(), max(rival.meter.Wait(), min(rival.usual, rival.meter.Wait())+rival.faded(now, scar))) {
			return true
		}
	}
	return false
}

// HasFaredAsWell reports whether the leg's recent troubles, if it has had any, were of the same order as another's.
func (c *Conn) HasFaredAsWell(now time.Time, other *Conn) bool {
	// Circuits leave a leg as soon as it ails, so even a small scar may stand for a bad fault. It takes over a minute to heal.
	const sameOrder, healed = 3, timing.HostDelay / 4
	return !c.Outdone(now) && c.scarAt(now) <= sameOrder*other.scarAt(now)+healed
}

// noteJam leaves a scar, so that the leg draws no circuit by its quick pings.
func (l *leg) noteJam(now time.Time, body []byte) {
	if wait, ok := hop.ParseWait(body); ok {
		l.jammedAt, l.jam = now, wait
		l.scar, l.lossScar, l.scarredAt = max(l.scarAt(now), wait), l.faded(now, l.lossScar), now.Round(0)
	}
}

// Jammed reports whether voters' frames have queued at the relay within some time.
func (c *Conn) Jammed(now time.Time, within time.Duration) bool { return now.Sub(c.jammedAt) < within }

// Jam is how long they queue there now, or 0.
func (c *Conn) Jam(now time.Time) time.Duration {
	if !c.Jammed(now, 2*timing.Jam) {
		return 0
	}
	return c.jam
}

func (l *leg) hurt(now time.Time, by time.Duration) {
	l.scar, l.lossScar, l.scarredAt = max(l.scarAt(now), by), l.faded(now, l.lossScar), now.Round(0)
	if !l.hasQueue() {
		l.lossScar = max(l.lossScar, by)
	}
}

func (l *leg) hasQueue() bool { return link.ClearlyLonger(l.meter.Delay+2*l.meter.Variation, l.usual) }

func (l *leg) scarAt(now time.Time) time.Duration { return l.faded(now, l.scar) }

func (l *leg) faded(now time.Time, scar time.Duration) time.Duration {
	return timing.Fade(scar, now.Sub(l.scarredAt), timing.LossMemory)
}

// CompareWith measures an ailing leg and a rival at the same moment, so that whatever delays the device delays both.
// It does so less often as the ailment goes on, and returns when it will again.
func (c *Conn) CompareWith(now time.Time, rival *Conn) time.Time {
	gap := min(max(now.Sub(c.ailingSince)/4, timing.ReviewGap), timing.HubKeepalive)
	if at := rival.pingAt.Add(gap); now.Before(at) {
		return at
	}
	rival.usedAt = now
	c.Check(now)
	rival.Check(now)
	return now.Add(gap + rand.N(timing.ReviewGap/2)) // out of step with a relay that stalls regularly
}

// BookReview reports whether a session's look at the leg would be the next, and if so expects it.
func (c *Conn) BookReview(now, at time.Time, session uint32) bool {
	if session != c.reviewer && now.Before(c.reviewAt) && !at.Before(c.reviewAt) {
		return false
	}
	c.reviewAt, c.reviewer = at, session
	return true
}

// noteTrip takes the time that the relay took to answer a ping.
func (c *Conn) noteTrip(now time.Time, trip time.Duration) {
	l := &c.leg
	// An unused leg is seldom timed, and would be long in showing that it has healed. It starts afresh once it is needed as a rival.
	needed := func(other *Conn) bool { return other != c && other.ailingSince.After(l.timedAt[fairSample-1]) }
	if !l.ailingSince.IsZero() && slices.ContainsFunc(c.set.tended, needed) {
		l.meter.At, l.meter.Variation = time.Time{}, 0
	}
	l.meter.Time(now.Round(0), trip) // the wall clock, by which an estimate ages in a sleep too
	copy(l.timedAt[:], l.timedAt[1:])
	l.timedAt[fairSample-1] = now

	wait := l.meter.Wait()
	if l.samples == 0 {
		l.usual = wait
	}
	// It takes more to begin ailing than to go on, so that a leg near the line doesn't keep crossing it.
	expected := c.expectedWait()
	switch {
	case !link.ClearlyLonger(wait, expected):
		l.ailingSince = time.Time{}
	case l.ailingSince.IsZero() && wait > expected*3/2:
		l.ailingSince = now
	}
	if !l.ailingSince.IsZero() {
		l.hurt(now, wait-expected)
	}
	// Once it has been learnt, a fault takes minutes to become usual, however bad or gradual it is, and longer if it
	// is known to be the relay's.
	l.samples = min(l.samples+1, usualSamples)
	gain := 1 / float64(l.samples)
	if wait > l.usual && (l.samples > fairSample || !l.ailingSince.IsZero()) {
		gain = min(now.Sub(l.timedAt[fairSample-2]).Minutes(), 1.0/2)
		if c.Outdone(now) {
			gain /= 5
		}
	}
	l.usual += time.Duration(gain * float64(min(wait, link.Tolerance(l.usual))-l.usual))
}

// expectedWait is the usual one, unless the relay has been slow for as long as it has been known. A long wait is
// expected only once another relay has shown that the device can do no better.
func (c *Conn) expectedWait() time.Duration {
	if c.usual <= timing.PingGap {
		return c.usual
	}
	for _, other := range c.set.conns {
		if other != c && other.usual > timing.PingGap {
			return c.usual
		}
	}
	return timing.PingGap
}

// isDueMeasuring reports whether the leg has carried enough to be worth a ping.
func (c *Conn) isDueMeasuring(now time.Time) bool {
	return c.unmeasured >= measureEvery && now.Sub(c.pingAt) >= timing.TryElsewhere
}

// wantsTally is false of a connection that is only being opened, or kept alive.
func (c *Conn) wantsTally() bool {
	if c.talliedAt.IsZero() {
		return c.confirmed
	}
	return !c.usedAt.Before(c.talliedAt) || c.losing.goesOn(c.pingAt)
}

// noteTally works out how many packets have been lost, in both directions, since the relay's last count.
func (c *Conn) noteTally(now time.Time, t hop.Tally) {
	total := balance{
		up: int32(t.Received), down: int32(c.received), lost: int32(t.Counter - t.Received + t.Sent - c.received),
		full: int32(t.FullReceived + c.fullReceived), fullLost: int32(c.fullSentByPing - t.FullReceived + t.FullSent - c.fullReceived),
	}
	change := total.since(c.balance)
	// A relay that had forgotten the connection has begun again from zero.
	continues := !c.talliedAt.IsZero() && change.up > 0
	c.balance, c.talliedAt = total, now
	if continues && c.stream == nil {
		c.meter.Count(now.Round(0), int(change.up)+int(change.down), max(int(change.lost), -int(change.up)))
		c.noteLoss(now, change)
		if !c.hasSounderRival(now) {
			c.unavoidable.Packets += uint32(change.up + change.down + change.lost)
			c.unavoidable.Lost += uint32(change.lost)
		}
	}
}

// hasSounderRival reports whether another leg is known to be better, or is carrying much and losing far less.
func (c *Conn) hasSounderRival(now time.Time) bool {
	const farLess = 5
	return c.Outdone(now) || slices.ContainsFunc(c.set.tended, func(rival *Conn) bool {
		inUse := now.Sub(rival.talliedAt) < 2*timing.TryElsewhere && rival.meter.Packets >= measureEvery
		return inUse && rival.meter.Loss*farLess < c.meter.Loss
	})
}
