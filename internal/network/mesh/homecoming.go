package mesh

import (
	"math/rand/v2"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayconn"
)

// A circuit that falls idle starts again from its first choice of relay. A busy one never does, so each spell of trouble
// would leave the relays' loads wherever chance had put them, and a voter's messages in more packets than before.
// So a circuit to a voter goes back once neither end holds anything against that relay. See journal/full-relays.md.

// homecoming is a circuit's way back to its first choice of relay.
type homecoming struct {
	// dueAt is when to look next. The circuit last moved at movedAt.
	dueAt, movedAt time.Time
	// returns counts the recent homecomings. Each makes the next wait twice as long.
	returns int
	// asked, unless nil, is the relay by which a probe left at sentAt.
	asked  *relayconn.Conn
	sentAt time.Time
}

func (h *homecoming) moved(now time.Time, from route) {
	if now.Sub(h.movedAt) > timing.Rarely {
		h.returns = 0
	}
	rest := task.Backoff(1+h.returns, timing.MinRelayRest, timing.MaxRelayRest)
	if !from.isProven() && h.returns == 0 {
		rest = timing.TryElsewhere // the peer may only have been arriving at that relay
	}
	*h = homecoming{dueAt: now.Add(rest), movedAt: now, returns: h.returns}
}

// choosesHome is true at one end at most, since two voters may differ on the first choice. A copy has its own: see [Mesh.Spread].
func (c *circuit) choosesHome(now time.Time) bool {
	return c.route.relay != nil && c.peer.is().voter && (c.caller || !c.Quorum) && now.Sub(c.spreadAt) > timing.RouteIdle
}

// seekHome tries the first choice, less often the longer the circuit has been away. Only the circuit's own traffic calls it.
func (c *circuit) seekHome(now time.Time) {
	h := &c.homecoming
	if now.Before(h.dueAt) || !c.choosesHome(now) || c.peer.isSlow(now) {
		return
	}
	relays, _ := c.peer.candidates()
	if len(relays) == 0 || relays[0] == c.route.relay {
		h.dueAt = now.Add(timing.Sweep) // the first choice changes with the relays, and when an end becomes a hub
		return
	}
	gap := min(max(now.Sub(h.movedAt)/8, timing.TryElsewhere), timing.MaxRelayRest)
	h.dueAt = now.Add(gap/2 + rand.N(gap))
	if home := firstWorking(relays, nil); c.mayReturnTo(now, home) {
		h.asked, h.sentAt = home, now
		c.probe(now, route{relay: home}, homeward)
	}
}

// mayReturnTo judges by this end's legs, and has the relay's timed afresh. The other end answers a probe only if it agrees.
func (c *circuit) mayReturnTo(now time.Time, home *relayconn.Conn) bool {
	if home == nil || c.route.relay == nil || home == c.route.relay || home.Suspect() {
		return false
	}
	home.Check(now)
	return home.HasFaredAsWell(now, c.route.relay)
}

// heardFromHome takes the echo of a probe. A relay may be somewhat farther or busier than another, and still be the first choice.
func (c *circuit) heardFromHome(now time.Time, from route) {
	h := &c.homecoming
	if from.relay != nil && from.relay == h.asked && !link.ClearlyLonger(now.Sub(h.sentAt), c.Estimate().Wait()*3/2) {
		h.returns++
		c.setRoute(now, from, true)
	}
}
