package mesh

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// A signal's first byte says what it is.
const (
	// signalProbe asks for its token and tag to come back, in a signalEcho, by the way that it came.
	signalProbe = iota
	signalEcho
	// signalOffer lists addresses to punch towards, and asks for the peer's in a signalCounterOffer.
	signalOffer
	signalCounterOffer
	// signalGoodbye ends the session of a device that is going to sleep.
	signalGoodbye
)

const (
	tokenSize = 8
	// untimed is the tag of a probe that is no part of a [choice], and homeward that of one in a [homecoming].
	untimed      = 0
	homeward     = 255
	maxAddresses = 8
	punchTries   = 4
)

// punch is an attempt at a direct path. Both sides probe each other's addresses at once, so that each NAT takes the
// other's packets for answers.
type punch struct {
	// messages counts those exchanged on this route.
	messages  int
	tries     int
	nextAt    time.Time
	addresses []netip.AddrPort
	// proven is the latest direct route on which the peer has shown that it receives.
	proven route
	// offeredAt and answeredAt ration what a peer can make this device send to addresses of its choosing.
	offeredAt, answeredAt time.Time
	// No path is sought before shunnedUntil, since one has proved worse than a relay so many times.
	shunnedUntil time.Time
	shunned      int
}

func (p *punch) shun(now time.Time) {
	p.shunned++
	p.shunnedUntil = now.Add(task.Backoff(p.shunned, timing.ConnIdle, timing.MaxPunchGap))
}

func (c *circuit) signal(now time.Time, way route, body []byte) {
	m, class := c.peer.mesh, hop.Live
	if c.Quorum { // a probe must meet the queues that the session would
		class = hop.Quorum
	}
	m.send(now, c.peer, way, class, c.Signal(now, m.awake.scratch(), body, c.flagsFor(now, way)))
}

// token can be learned only by receiving at the address, so its echo proves that the peer is there (RFC 9000, section 8.2).
func (c *circuit) token(way route) []byte {
	m := c.peer.mesh
	return m.key.Derive("path", hop.AppendAddress(binary.BigEndian.AppendUint64(nil, m.run^uint64(c.Index)), way.direct))[:tokenSize]
}

func (c *circuit) probe(now time.Time, way route, tag byte) {
	c.signal(now, way, slices.Concat([]byte{signalProbe}, c.token(way), []byte{tag}))
}

func (c *circuit) mayGoDirect() bool { return !c.peer.mesh.options.RelayedOnly && c.peer.is().trusted }

func (c *circuit) mayPunch(now time.Time) bool {
	return c.mayGoDirect() && !now.Before(c.punch.shunnedUntil)
}

func (c *circuit) signalled(now time.Time, from route, a *session.Arrival) {
	if len(a.Signal) == 0 {
		return
	}
	switch kind, body := a.Signal[0], a.Signal[1:]; {
	case kind == signalGoodbye:
		c.close()
		c.peer.forgetIfGone()
	case kind == signalProbe && len(body) == tokenSize+1:
		if body[tokenSize] == homeward && !c.mayReturnTo(now, from.relay) {
			return
		}
		c.signal(now, from, append([]byte{signalEcho}, body...))
		c.probeBack(now, from)
	case kind == signalEcho && len(body) == tokenSize+1 && bytes.HasPrefix(body, c.token(from)):
		switch body[tokenSize] {
		case untimed:
			c.echoed(now, from)
		case homeward:
			c.heardFromHome(now, from)
		case c.choice.tag():
			c.endRound(now, from, a.Flags)
		}
	case (kind == signalOffer || kind == signalCounterOffer) && c.mayPunch(now) && now.Sub(c.punch.offeredAt) >= timing.PunchGap/2:
		c.punch.offeredAt = now
		if kind == signalOffer {
			c.offer(now, from, signalCounterOffer)
		}
		c.punch.addresses, c.punch.tries, c.punch.nextAt = c.readAddresses(body), punchTries, now
	}
}

// probeBack tests an address that the peer's packets come from. Behind some NATs, that is none that it could offer.
func (c *circuit) probeBack(now time.Time, from route) {
	if from.isDirect() && !c.route.isDirect() && now.Sub(c.punch.answeredAt) >= timing.PunchGap/2 {
		c.punch.answeredAt = now
		c.probe(now, from, untimed)
	}
}

func (c *circuit) echoed(now time.Time, from route) {
	stillSilent := c.probes > 0 && c.probedAt.After(now.Add(-c.Silence(now)))
	if from.isDirect() {
		c.punch.proven, c.punch.tries, c.peer.punches = from, 0, 0
	}
	punched := from.isDirect() && !c.route.isDirect() && c.mayPunch(now)
	if from != c.route && (punched || stillSilent) {
		c.setRoute(now, from, true)
	} else if stillSilent {
		// The route works, and only a resend is lacking. Probes could otherwise take each retry as soon as it is allowed.
		c.peer.mesh.relays.Retries.Refund()
	}
	if from == c.route {
		c.Reached(now)
	}
}

// tryPunch starts a punch or goes on with one, and returns when to come back.
func (c *circuit) tryPunch(now time.Time) time.Time {
	p, state := c.peer, &c.punch
	worthIt := state.messages >= link.DirectAfter && c.route.isProven() && !c.route.isDirect() && c.Silence(now) < timing.TryElsewhere
	if worthIt && now.Before(p.punchAfter) {
		p.mesh.readOwnAddresses(now) // new ones end the wait
	}
	if state.tries == 0 && worthIt && now.After(p.punchAfter) && c == p.current && c.mayPunch(now) {
		p.punches++
		p.punchAfter = now.Add(task.Backoff(p.punches, timing.MinRelayRest, timing.MaxPunchGap))
		state.messages, state.tries, state.nextAt, state.addresses = 0, punchTries, now, nil
	}
	if c.route.isDirect() {
		state.tries = 0
	}
	if state.tries == 0 {
		return time.Time{}
	}
	if !now.Before(state.nextAt) {
		state.tries--
		state.nextAt = now.Add(max(timing.PunchGap, p.delay))
		if len(state.addresses) == 0 {
			c.offer(now, c.route, signalOffer)
		}
		for _, address := range state.addresses {
			c.probe(now, route{direct: address}, untimed)
		}
	}
	return state.nextAt
}

// readAddresses takes a loopback address only if the relay is on this machine too.
func (c *circuit) readAddresses(body cryptobyte.String) (addresses []netip.AddrPort) {
	local := c.route.relay != nil && c.route.relay.Observed().Addr().IsLoopback()
	for a := (netip.AddrPort{}); len(addresses) < maxAddresses && hop.ReadAddress(&body, &a); {
		if a.Addr().IsGlobalUnicast() || a.Addr().IsLoopback() && local {
			addresses = append(addresses, a)
		}
	}
	return addresses
}
