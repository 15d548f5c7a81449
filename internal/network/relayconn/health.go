package relayconn

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

const (
	// pingsToFail is how many pings in a row a relay may leave unanswered.
	pingsToFail = 4
	// busyToFail is how often in a row a relay may say that it is busy.
	busyToFail = 8
	// maxLeap bounds a counter's random steps. Its range has room for millions of them.
	maxLeap = 1 << 24
)

// health is whether a relay answers in time. Being down only makes it the last choice: it can still be used.
type health struct {
	// pings counts those that are unanswered, of which the first left at checkAt and the latest at pingAt.
	pings                       int
	checkAt, pingAt, answeredAt time.Time
	trip                        time.Duration
	// askedFrom is the counter of the last packet before those pings.
	askedFrom uint64
	// paid says that the first of them came from the budget.
	paid bool
	// standIns are the relays, with this one, of the strand that could least do without it. They are nil if none lists it.
	standIns []*Conn

	down, leaving bool
	// failures counts every failure, so that a route can tell that one has happened since it was chosen.
	failures               int
	failedAt, troubleSince time.Time
	// jitter spreads the devices that come back to a relay.
	jitter  float64
	problem string
	// Storage visits a relay during its rest, to hold a place for the members who can use no other. visiting says that the
	// pings are such a visit's. Whatever comes of that, the rest ends at restEnd.
	visiting bool
	restEnd  time.Time

	// The relay has had no room so many times in a row. refusalAt, unless zero, is when its silence will mean that again.
	busy                 int
	busyUntil, refusalAt time.Time
	// silentlyBusy says that it has not said so, and may only be far away.
	silentlyBusy bool
}

// Down reports whether the relay has failed, and has not answered in time since.
func (c *Conn) Down() bool { return c.down }

// Leaving reports whether the relay is down only because it has asked devices to move. It still forwards.
func (c *Conn) Leaving() bool { return c.leaving }

// Suspect reports whether the relay is down, or late with an answer.
func (c *Conn) Suspect() bool { return c.down || c.pings > 1 }

// Failures changes whenever the relay fails.
func (c *Conn) Failures() int { return c.failures }

// RoundTrip is the latest time that the relay took to answer, or zero.
func (c *Conn) RoundTrip() time.Duration { return c.trip }

// Lag is how long a packet should be given before it is sent again this way. While the relay itself is late, more
// packets would only join the queue, so that is longer than anything sent since has been waiting.
func (c *Conn) Lag(now time.Time) time.Duration {
	if c.pings > 1 {
		return max(3*c.trip/2, 2*now.Sub(c.checkAt))
	}
	return 3 * c.trip / 2
}

// State describes the connection, under one of its addresses.
func (c *Conn) State(now time.Time, listed relayaddr.Address) link.RelayState {
	s := link.RelayState{
		Address: listed.Public(), Reserved: c.wanted && c.standing == hop.Reserved && (!c.down || c.leaving),
		Crowded: now.Before(c.busyUntil), Problem: c.problem, Displaced: c.standing == hop.Displaced, Total: c.unavoidable,
	}
	if s.TimeLapsed = c.hasLeapt(now); !c.relayTimeAt.IsZero() && !s.TimeLapsed {
		s.Time = c.relayTime.Add(now.Sub(c.relayTimeAt))
	}
	if c.active {
		s.RoundTrip, s.TimedAt = c.trip, c.timedAt[fairSample-1]
	}
	used := c.Address()
	if c.worksAt(used) {
		s.Working = used.String()
	}
	if c.successor != nil {
		s.Replacement = c.heir()
	} else if c.passWorks && used.HostPort == listed.HostPort && used.Pass != listed.Pass {
		s.Replacement = used.String() // a relay has only one pass
	}
	switch {
	case s.Problem != "":
	case c.standing == hop.Full:
		s.Problem = "the relay is full"
	case c.standing == hop.Displaced:
		s.Problem = "another copy of this device has taken its place at the relay; stop one of them"
	}
	return s
}

// hasLeapt reports whether the wall clock has run ahead of the monotonic one since the relay told the time. The latter
// stands still in a sleep, so a reading from before one would pass for that of a slow relay.
func (c *Conn) hasLeapt(now time.Time) bool {
	return !c.relayTimeAt.IsZero() && now.Round(0).Sub(c.relayTimeAt)-now.Sub(c.relayTimeAt) >= time.Second
}

// RenewTime asks for the relay's time if the last reading has been spoilt, and reports whether it did.
func (c *Conn) RenewTime(now time.Time) bool {
	if !c.active || c.down || c.pings > 0 || !c.hasLeapt(now) {
		return false
	}
	c.Check(now)
	return c.pings > 0
}

func (c *Conn) worksAt(a relayaddr.Address) bool {
	a.Weight = 1
	return c.Address() == a && c.passWorks && c.confirmed && !c.down
}

// HeardAt is when the relay last sent anything.
func (c *Conn) HeardAt() time.Time { return c.heardAt }

// ReachedAt is when it last answered a ping, and so last showed that it hears the device.
func (c *Conn) ReachedAt() time.Time { return c.reachedAt }

// Check makes sure that the relay still answers, unless it just has or is being asked already.
func (c *Conn) Check(now time.Time) {
	due := c.pings == 0 && !now.Before(c.busyUntil) && !c.awaitsRoom(now) && (!c.confirmed || now.Sub(c.answeredAt) > timing.PingGap/2)
	if due && (!c.active || c.set.Retries.Spend(now)) {
		c.paid, c.visiting = c.active, false
		c.ping(now)
	}
}

// AnswerDue is when the relay becomes suspect unless it answers, or the zero time if it isn't being asked.
func (c *Conn) AnswerDue() time.Time {
	if c.pings != 1 {
		return time.Time{}
	}
	return c.pingAt.Add(c.pingGap())
}

// Retry checks a relay that is down if it has had its rest, and reports whether it did. The rest is short if the
// device can't do without the relay.
func (c *Conn) Retry(now time.Time, needed bool) bool {
	due := c.down && c.pings == 0 && !now.Before(c.retryAt(needed))
	if due {
		c.Check(now)
	}
	return due && c.pings > 0
}

// retryAt lets a relay rest for longer the longer it has been in trouble, so that one that flaps is left alone.
func (c *Conn) retryAt(needed bool) time.Time {
	if !needed && !c.failedAt.IsZero() && c.checkAt.Before(c.restEnd) {
		return c.restEnd
	}
	trouble := c.failedAt.Sub(c.troubleSince)
	rest := min(max(trouble, timing.MinRelayRest), timing.MaxRelayRest)
	if needed {
		rest = min(max(trouble/8, timing.PingGap), timing.Keepalive)
	}
	return c.failedAt.Add(time.Duration(float64(rest) * c.jitter))
}

// visitAt is when storage next calls at a relay that is resting, or the zero time.
func (c *Conn) visitAt() time.Time {
	switch {
	case !c.stores || c.needed || c.leaving:
		return time.Time{}
	case c.confirmed:
		return c.pingAt.Add(timing.Keepalive)
	default:
		return c.pingAt.Add(time.Duration(float64(2*timing.Keepalive) * c.jitter))
	}
}

func (c *Conn) ping(now time.Time) {
	if c.pings++; c.pings == 1 {
		c.checkAt, c.askedFrom = now, c.counter
	}
	c.pingAt, c.unmeasured, c.isQuiet = now, 0, false
	f := hop.Ping{Reserve: c.wanted, Spare: c.spare, Storage: c.set.storage, Stamp: c.set.stamp(now), Challenge: c.challenge}.Frame()
	if c.busy > 0 && c.mayBeBarred(now) {
		f.Class = hop.Feed // it yields
	}
	c.write(now, &f)
	c.considerStream(now)
	if c.wantsTally() {
		c.write(now, &hop.Frame{Type: hop.TypePing})
		c.fullSentByPing = c.fullSent
	}
	c.set.wakeAt(now.Add(c.pingGap()))
}

// pingGap goes by the best relay that could take this one's place. If they are all slow, the fault is with the
// device's own link, or there is nothing to be gained by leaving.
func (c *Conn) pingGap() time.Duration {
	best := shortestTrip(c.trip, c.set.tended)
	if c.standIns != nil {
		best = max(best, shortestTrip(c.trip, c.standIns))
	}
	if best == 0 {
		return 2 * timing.PingGap
	}
	return max(timing.PingGap, best*3/2)
}

// shortestTrip returns the least of a round trip and those of the relays that work and are in use. Zero stands for none.
func shortestTrip(best time.Duration, conns []*Conn) time.Duration {
	for _, c := range conns {
		if (c.active || c.kept()) && !c.down && c.trip > 0 && (best == 0 || c.trip < best) {
			best = c.trip
		}
	}
	return best
}

// missed is called when the latest ping is overdue.
func (c *Conn) missed(now time.Time) {
	c.hurt(now, timing.AckDelay) // circuits may leave a lossy leg before its losses have been counted
	if c.pings >= pingsToFail {
		if c.giveUp(now, c.silence()); !c.streamIsUntried(now) {
			c.dropStream()
		}
		return
	}
	c.confirmed = false
	if c.hello != nil && !c.hello.Salted && c.ticket == nil { // a hello has no salt, and may be repeated for hours
		c.counter += uint64(hop.Salt(now) % maxLeap)
	}
	if c.down || c.answeredAt.IsZero() {
		c.nextEndpoint()
	}
	c.ping(now)
}

func (c *Conn) answered(now time.Time, s hop.Status) {
	c.busy = 0
	if s.Leaving && !c.leaving {
		c.markDown(now, "it is stopping, or has retired")
	}
	c.leaving = s.Leaving
	if s.Stamp == 0 || s.Stamp > c.set.stamp(now) {
		return
	}
	c.trip = max(time.Duration(c.set.stamp(now)-s.Stamp), time.Microsecond)
	c.noteTrip(now, c.trip)
	if c.trip > pingsToFail*c.pingGap() {
		c.problem = "it answers far more slowly than another relay"
		return
	}
	if c.paid && c.pings == 1 {
		c.set.Retries.Refund() // the relay was not at fault, and a silent peer behind it must not use up its pings
	}
	c.paid = false
	c.pings, c.answeredAt, c.answeredTo = 0, now, max(c.answeredTo, c.askedFrom)
	switch {
	case c.leaving:
		c.failedAt = now // which starts its next rest
	case c.down && c.visiting && !c.needed:
	case c.down:
		c.down, c.problem, c.restEnd, c.set.rehome = false, "", time.Time{}, true
		c.set.recovered(c)
	default:
		c.problem = ""
	}
}

func (c *Conn) refused(now time.Time, version uint8, r hop.Refusal) {
	switch r.Reason {
	case hop.Unknown:
		if c.confirmed {
			c.confirmed, c.standing, c.pings = false, hop.Unreserved, 0
			c.ping(now)
		}
	case hop.BadTicket:
		if c.ticket != nil || c.pings < pingsToFail {
			c.forgetKey()
			c.ping(now)
		}
	case hop.Busy:
		c.set.barredAt, c.silentlyBusy = now, false
		c.wait(now, min(time.Duration(r.RetrySeconds)*time.Second, timing.RelayWord))
	case hop.WrongPass:
		c.passWorks = false
		c.failAddress(now, "the relay refused the pass; get its current address from its operator")
	case hop.WrongKey:
		c.failAddress(now, "a different relay answers there; get the current address from its operator")
	case hop.Banned:
		c.fail(now, "the relay's operator has banned this device")
	case hop.OverQuota:
		c.fail(now, "the relay has carried all that it may this month")
		c.nextAddress() // which may be why it was moved
	case hop.OtherVersion:
		if version == hop.Version && c.hello.Salted { // the relay has gone back a release, and no key goes back with it
			c.forgetKey()
			c.ping(now)
			return
		}
		fallthrough
	default:
		c.failAddress(now, fmt.Sprintf("the relay speaks version %d of the protocol and this device %d; upgrade the older", version, hop.Salted))
	}
}

// InCrowd reports whether a relay has lately told the device to wait.
func (s *Set) InCrowd(now time.Time) bool { return now.Sub(s.crowdedAt) < timing.GiveUp }

// NoteCrowd says that one has done so for a host's sake.
func (s *Set) NoteCrowd(now time.Time) { s.crowdedAt = now }

// TakeRefused reports whether some relay has had no room, since it was last called.
func (s *Set) TakeRefused() (refused bool) {
	refused, s.refused = s.refused, false
	return refused
}

// BusyUntil is when a relay that has had no room may be used again.
func (c *Conn) BusyUntil() time.Time { return c.busyUntil }

// mayBeBarred reports whether the device is outside this relay, and has lately found one full.
// If it learnt that by TCP, silence by UDP is likelier to be a firewall's.
func (c *Conn) mayBeBarred(now time.Time) bool {
	s := c.set
	return !c.confirmed && !s.storage && now.Sub(s.barredAt) < timing.GiveUp && (c.stream != nil || !s.udpAt.Before(s.barredAt))
}

// awaitsRoom reports whether a ping would only take a payer's turn.
func (c *Conn) awaitsRoom(now time.Time) bool {
	return c.active && !c.kept() && c.held == nil && c.mayBeBarred(now)
}

// expectRefusal follows a frame. A full relay tells only fresh newcomers that it is, and ignores those that come back.
func (c *Conn) expectRefusal(now time.Time, f *hop.Frame) {
	if f.Yields() && c.mayBeBarred(now) && c.refusalAt.IsZero() {
		c.refusalAt = now.Add(timing.PingGap)
		c.set.wakeAt(c.refusalAt)
	}
}

// presumeRefusal takes the silence for one if it has lasted, and returns when it will have.
func (c *Conn) presumeRefusal(now time.Time) time.Time {
	if !c.refusalAt.IsZero() && !now.Before(c.refusalAt) {
		c.refusalAt, c.silentlyBusy = time.Time{}, c.silentlyBusy || !now.Before(c.busyUntil)
		c.wait(now, timing.RelayWord/2)
	}
	return c.refusalAt
}

// noteRoom follows any packet from the relay that is no refusal.
func (c *Conn) noteRoom() {
	if c.busy, c.refusalAt = 0, (time.Time{}); c.silentlyBusy {
		c.busyUntil, c.silentlyBusy = time.Time{}, false
	}
}

// wait keeps the device's place in a crowd. Trying other relays would only spread the crowd to them.
func (c *Conn) wait(now time.Time, about time.Duration) {
	if now.Before(c.busyUntil) {
		return
	}
	if !c.down { // one that never has room is no sign of a crowd
		c.set.crowdedAt = now
	}
	if c.busy++; c.busy >= busyToFail {
		c.fail(now, "it has had no room for another connection for some time")
	}
	c.pings, c.busyUntil, c.set.refused = 0, now.Add(about/2+rand.N(about+1)), true
	c.set.wakeAt(c.busyUntil)
}

func (c *Conn) failAddress(now time.Time, problem string) {
	if c.pings == 0 {
		return // this is about an earlier packet
	}
	if c.leaveRefuser() && c.pings < pingsToFail {
		c.ping(now)
		return
	}
	c.fail(now, problem)
}

func (c *Conn) fail(now time.Time, problem string) {
	c.giveUp(now, problem)
	c.dropStream()
}

func (c *Conn) giveUp(now time.Time, problem string) {
	c.markDown(now, problem)
	c.pings, c.busy, c.confirmed, c.leaving, c.standing, c.held = 0, 0, false, false, hop.Unreserved, nil
	c.stale, c.talliedAt = true, time.Time{} // an outage is no rate of loss
}

func (c *Conn) markDown(now time.Time, problem string) {
	if !c.down {
		c.set.Counts.Failed++
		c.set.Log.Debug("a relay has failed", "relay", c.Address().HostPort, "problem", problem)
		if now.Sub(c.failedAt) > timing.ConnIdle+c.failedAt.Sub(c.troubleSince) || c.failedAt.IsZero() {
			c.troubleSince = now
		}
	}
	c.down, c.failedAt, c.problem, c.jitter = true, now, problem, 0.75+rand.Float64()/2
	c.failures++
	c.set.rehome = true
}
