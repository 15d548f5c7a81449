package mesh

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/session"
)

// This file moves a circuit off a route that still answers, but badly. Silence is in search.go.
//
// A route is in doubt only on evidence that a slow peer can't cause: one of its legs is outdone, as either end has
// measured; it is forwarded; or it is direct, and clearly worse than the route before it was. Another is then timed from
// end to end, and taken if that bears the evidence out. Only a [homecoming] draws a circuit off a route that is in no
// doubt, so none goes back and forth. Each device tries relays in its own order, so a crowd doesn't gather at the best.
// All of it is set off by acknowledgements, so an idle circuit sends nothing. See journal/routes.md.

// directTrial is how many rounds a direct path must lose. It has no legs, so they are all the evidence against it.
const directTrial = 4

// explainingChecks is more than one, since a relay that stalls now and then is running just when its late packets come.
const explainingChecks = 4

// choice is a circuit's search for a better route.
type choice struct {
	// reviewAt, unless zero, is when a measurement that is under way will be worth a look.
	reviewAt time.Time
	// explained is the wait for which the relay is no longer suspected.
	explained time.Duration
	// checks is how often the relay is still to be timed for a longer one.
	checks int
	// detour says that the peer's leg of the route is outdone.
	detour bool
	// indirect is the wait of the route that the direct path replaced, or zero.
	indirect time.Duration

	// rounds counts those since a long spell without any. The latest left at sentAt, by other.
	rounds int
	sentAt time.Time
	other  route
	// ours and theirs time the probes by a direct path and by other, and wins counts the rounds in a row that other won.
	ours, theirs link.Meter
	wins         int
}

// tag tells the echoes of this round from late ones. It is never that of another kind of probe.
func (t *choice) tag() byte { return byte(t.rounds%254) + 1 }

// review looks for a better route if this one is in use and in doubt.
func (c *circuit) review(now time.Time) {
	t, e, at := &c.choice, c.Estimate(), c.route.relay
	if c != c.peer.current || !c.route.isProven() || now.Sub(e.At) > 2*timing.TryElsewhere {
		t.reviewAt = time.Time{}
		return
	}
	if at != nil {
		c.explain(now, at, e.Wait())
	}
	if now.Before(t.reviewAt) {
		return
	}
	t.reviewAt = time.Time{}
	if at != nil && at.Ails(now) {
		t.reviewAt = now.Add(timing.ReviewGap)
		if rivals := c.rivals(now); len(rivals) > 0 {
			t.reviewAt = task.Later(t.reviewAt, at.CompareWith(now, rivals[0]))
		}
	}
	// Only a voter is sure to be found at other relays. Any other peer moves itself, if this side's packets ask for a detour.
	if c.isInDoubt(now) && (c.peer.is().voter || c.route.isDirect()) {
		c.startRound(now)
	} else {
		c.seekHome(now)
	}
}

// reviewDue returns when to wake for a review, or the zero time. With a peer that is no voter, a review only has the leg measured.
// A host may have thousands of those at one relay, and the timer of one does for all.
func (c *circuit) reviewDue(now time.Time) time.Time {
	at, due := c.route.relay, c.choice.reviewAt
	if due.IsZero() || at == nil || c.peer.is().voter || at.BookReview(now, due, c.Index) {
		return due
	}
	return time.Time{}
}

// explain measures this side's leg when the route has got worse, in case that is to blame.
func (c *circuit) explain(now time.Time, at *relayconn.Conn, wait time.Duration) {
	t := &c.choice
	switch {
	case at.Ails(now):
		t.checks = 0
	case t.explained == 0 || wait < t.explained:
		t.explained = wait
	case t.checks == 0 && link.ClearlyLonger(wait, t.explained):
		t.explained, t.checks = (t.explained+wait)/2, explainingChecks
	}
	if t.checks > 0 && !now.Before(t.reviewAt) {
		t.checks--
		at.Check(now)
		t.reviewAt = now.Add(at.RoundTrip() + timing.ReviewGap + rand.N(timing.ReviewGap))
	}
}

func (c *circuit) isInDoubt(now time.Time) bool {
	switch t := &c.choice; {
	case c.route.relay != nil:
		return t.detour || c.shuns(now, c.route.relay)
	case c.route.isDirect():
		return t.indirect > 0 && link.ClearlyLonger(c.Estimate().Wait(), t.indirect)
	default:
		return true
	}
}

// shuns reports whether this end would have the circuit go by another relay than one.
func (c *circuit) shuns(now time.Time, at *relayconn.Conn) bool {
	return at.Outdone(now) || c.Quorum && at.Jammed(now, 4*timing.Jam)
}

// rivals returns the peer's other relays that may be better, in the order to try them. Those that need no dial come
// first, even if they ail: then the fault is probably the device's own, and a third would show nothing new.
func (c *circuit) rivals(now time.Time) []*relayconn.Conn {
	relays, _ := c.peer.candidates()
	relays = slices.DeleteFunc(relays, func(other *relayconn.Conn) bool {
		other.Retry(now, false) // nothing else may ever find that it is back
		return other == c.route.relay || other.Down() || other.Outdone(now) || c.Quorum && other.Jammed(now, timing.TryElsewhere)
	})
	cost := func(other *relayconn.Conn) int {
		switch {
		case !other.Active():
			return 2
		case other.Ails(now):
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(relays, func(a, b *relayconn.Conn) int { return cost(a) - cost(b) })
	return relays[:min(len(relays), likelyRelays)]
}

// startRound times another route, unless it is too soon. It keeps to one for as long as that wins.
func (c *circuit) startRound(now time.Time) {
	t := &c.choice
	since := now.Sub(t.sentAt)
	if since > timing.ConnIdle {
		t.rounds = 0
	}
	if since < task.Backoff(t.rounds-t.wins, timing.ReviewGap, timing.MaxSearchGap/2) {
		return
	}
	if t.wins == 0 || since > timing.MaxSearchGap || t.theirs.At.Before(t.sentAt) {
		rivals := c.rivals(now)
		if len(rivals) == 0 {
			t.rounds, t.sentAt = t.rounds+1, now
			return
		}
		t.other, t.ours, t.theirs, t.wins = route{relay: rivals[t.rounds%len(rivals)]}, link.Meter{}, link.Meter{}, 0
	}
	t.rounds++
	t.sentAt = now
	if c.route.isDirect() {
		c.probe(now, c.route, t.tag())
	}
	c.probe(now, t.other, t.tag())
}

// endRound takes the echo of a timed probe, and moves the circuit if the other route is the better.
func (c *circuit) endRound(now time.Time, from route, flags session.Flags) {
	t := &c.choice
	trip := now.Sub(t.sentAt)
	if from == c.route {
		t.ours.Time(now, trip)
		return
	}
	if from.relay == nil || from.relay != t.other.relay || flags&session.Detour != 0 || !c.isInDoubt(now) {
		return
	}
	t.theirs.Time(now, trip)
	ours, theirs := c.Estimate(), t.theirs.Estimate
	theirs.Loss = from.relay.Estimate().Loss
	if !c.route.isDirect() {
		if !link.ClearlyLonger(theirs.Delay, ours.Wait()) {
			c.setRoute(now, from, true)
		}
		return
	}
	// Probes that left together have waited alike for a busy peer, which the session's own packets may not have.
	if !t.ours.At.Before(t.sentAt) {
		ours.Delay, ours.Variation = t.ours.Delay, t.ours.Variation
	}
	t.wins++
	switch {
	case !link.ClearlyLonger(ours.Wait(), theirs.Wait()):
		t.wins = 0
	case t.wins == directTrial:
		c.punch.shun(now)
		c.setRoute(now, from, true)
	}
}

// moved forgets what was known of the route that a circuit is leaving, whose estimate is given.
func (t *choice) moved(from, to route, e link.Estimate) {
	if to.isDirect() && !from.isDirect() && !e.At.IsZero() {
		t.indirect = e.Wait()
	}
	t.detour, t.other, t.wins = false, route{}, 0
}
