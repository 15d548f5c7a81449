package courier

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/wire"
)

// route is a leader that a majority has vouched for.
type route struct {
	leader ids.Device
	term   uint64
}

func (c *Courier) setRoute(r route) {
	c.route = r
	c.changed.Broadcast()
}

// Fed says that a commit has just come by the feed. That shows a quorum as well as the leader's own word does,
// so a member of a busy strand who pays only now and then needs no probe first. While probes find no majority,
// it is likelier a message that was long on its way.
func (c *Courier) Fed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.searching.IsZero() || time.Since(c.searching) < promptAnswer {
		c.fed.Store(new(time.Now()))
	}
}

// Leader returns the device last known to lead, or zero.
func (c *Courier) Leader() ids.Device {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route.leader
}

// elect takes as leader the voter that claims to lead in the highest term that a majority reports.
func (c *Courier) elect() {
	if c.answering() < council.Majority(c.Council) {
		return
	}
	best, claim := c.bestClaim()
	if !claim.standing.GetLeading() {
		if best.term > c.route.term || c.answers[c.route.leader].at.After(c.heard) {
			c.setRoute(route{})
		}
		return
	}
	c.searching = time.Time{}
	c.vouched, c.quickest = time.Now(), c.majorityWith(best.leader)
	if claim.standing.GetBusy() {
		c.busy = claim.at
	}
	if claim.at.After(c.heard) || best != c.route {
		c.hear(claim.at, claim.standing.GetTimeMs())
	}
	c.setRoute(best)
}

// majorityWith returns the leader, and as many of the voters that answered first as make a majority with it.
func (c *Courier) majorityWith(leader ids.Device) []ids.Device {
	others := slices.DeleteFunc(council.Devices(c.Council), func(d ids.Device) bool { return d == leader || !c.answers[d].counts() })
	slices.SortStableFunc(others, func(a, b ids.Device) int { return c.answers[a].at.Compare(c.answers[b].at) })
	return append(others[:min(len(others), council.Majority(c.Council)-1)], leader)
}

// bestClaim returns the answer with the highest term, unless a majority has not gone past a leader's. A voter that is
// deaf or has a stuck disk can stay alone in a later term for as long as that lasts.
func (c *Courier) bestClaim() (best route, claim answer) {
	var terms []uint64
	var leader route
	for device, a := range c.answers {
		if time.Since(a.at) >= answerLife {
			continue
		}
		term := a.standing.GetTerm()
		if a.standing.GetVoting() {
			terms = append(terms, term)
		}
		if term > best.term {
			best = route{device, term}
		}
		if a.standing.GetLeading() && term > leader.term {
			leader = route{device, term}
		}
	}
	notPast := len(slices.DeleteFunc(terms, func(term uint64) bool { return term > leader.term }))
	if leader.term == best.term || notPast >= council.Majority(c.Council) {
		best = leader
	}
	return best, c.answers[best.leader]
}

func (c *Courier) hear(at time.Time, leaderTimeMs int64) {
	c.heard = at
	if leaderTimeMs != 0 {
		c.clock.Store(&reading{time.UnixMilli(leaderTimeMs), at})
	}
}

// usableRoute returns the route if its leader has been heard within d.
func (c *Courier) usableRoute(d time.Duration) (r route, usable bool) {
	c.mu.Lock()
	r, sinceVouched := c.route, time.Since(c.vouched)
	usable = !r.leader.IsZero() && time.Since(c.heard) < d && sinceVouched < trustedFor
	c.mu.Unlock()
	if !usable || sinceVouched > trustedFor/2 {
		c.Probe(wire.Probe_EXPECTANT)
	}
	return r, usable
}

// Warm starts looking for the leader while the application is still working on a transaction.
func (c *Courier) Warm() { c.usableRoute(freshFor) }

// findRoute waits for a leader that has been heard within d.
func (c *Courier) findRoute(ctx context.Context, d time.Duration, deadline time.Time) (route, error) {
	for {
		changed := c.changed.Next()
		if r, ok := c.usableRoute(d); ok {
			return r, nil
		}
		if time.Now().After(deadline) && !c.expects() && !c.waitsItsTurn(deadline) {
			return route{}, c.noQuorum()
		}
		select {
		case <-changed:
		case <-time.After(firstProbeGap / 2):
		case <-ctx.Done():
			return route{}, context.Cause(ctx)
		}
	}
}

// waitsItsTurn reports whether a search goes on past its deadline, because the voters can't have been asked yet.
// It still ends within the 5 s that are promised. The network goes on dialling, so the caller's next try loses nothing.
func (c *Courier) waitsItsTurn(deadline time.Time) bool {
	const crowdPatience = 600 * time.Millisecond
	return time.Since(deadline) < crowdPatience && c.isCrowded()
}

func (c *Courier) isCrowded() bool { return c.Crowded != nil && c.Crowded() }

// ExpectVoters keeps searches from giving up for a while, because a recovery is about to be believed or disproved.
func (c *Courier) ExpectVoters() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expecting = time.Now()
}

func (c *Courier) expects() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.expecting) < answerLife
}

// Find waits until a majority has vouched for a leader.
func (c *Courier) Find(ctx context.Context) error {
	_, err := c.findRoute(ctx, trustedFor, time.Now().Add(GiveUpAfter))
	return err
}

func (c *Courier) noQuorum() error {
	if c.isCrowded() {
		return failure.New(failure.NoQuorum, "a relay is letting in a crowd, and no majority has been reached yet; this device is still in line, so try again")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	answering, voters := c.answering(), len(c.Council.GetDevices())
	if answering >= council.Majority(c.Council) {
		return failure.New(failure.NoQuorum, "%d of %d storage members answered, but none of them can lead", answering, voters)
	}
	return failure.New(failure.NoQuorum, "%d of %d storage members answered, which is no majority", answering, voters)
}
