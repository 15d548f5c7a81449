package mesh

import (
	"net/netip"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/session"
)

// turnPackets is how many packets one peer may send before others have a turn. It is one train for the kernel.
const turnPackets = 52

// route is a way to a peer: direct, through a voter that forwards, or through a relay. There it leads to the peer's
// connection if that is known, and otherwise to its reservation. At most one of relay, direct and forwarder is set.
type route struct {
	relay     *relayconn.Conn
	conn      hop.ConnID
	direct    netip.AddrPort
	forwarder *peer
	// local, if valid, is the address of this machine that a direct peer calls. Its firewall takes answers from no other.
	local netip.Addr
}

func (r route) isDirect() bool { return r.direct.IsValid() }
func (r route) isSet() bool    { return r.relay != nil || r.isProven() }

// isProven reports whether a packet has come from the peer this way.
func (r route) isProven() bool { return r.conn != 0 || r.isDirect() || r.forwarder != nil }

// lag is the least that a round trip by this route takes now, as far as the relay's answers to pings show.
func (r route) lag(now time.Time) time.Duration {
	if r.relay == nil {
		return 0
	}
	return r.relay.Lag(now)
}

// circuit is a session, and the route that its packets take now.
type circuit struct {
	*session.Session
	peer *peer
	// began and activeAt are by the wall clock, which runs on while a device sleeps.
	began, activeAt time.Time
	// call is set until it has been answered. While an answer is being checked, the packets that follow it are kept.
	call      *session.Call
	finishing bool
	following [][]byte
	// caller says which side made the call, and confirmed that the peer is known to have the keys.
	caller, confirmed bool
	closed            bool
	// resumed says that the keys come from a visit, so that a stolen day key would open the session.
	resumed bool

	route route
	// failures is what the relay's count was when the route was chosen.
	failures int
	// probes counts the other routes that have been tried in this silence, the latest at probedAt.
	probes   int
	probedAt time.Time
	// judgeAt is when the relay will have answered or missed the ping that a timeout caused, or the silence will be long.
	judgeAt    time.Time
	choice     choice
	homecoming homecoming
	punch      punch
	// spreadAt is when [Mesh.Spread] last chose the route.
	spreadAt time.Time
}

func (c *circuit) idle(now time.Time) time.Duration { return now.Sub(c.activeAt).Abs() }

// needsRenewal leaves the caller a while to do it first, so that both sides don't.
func (c *circuit) needsRenewal(now time.Time) bool {
	age := now.Sub(c.began).Abs()
	if c.resumed {
		age += timing.Renewal - timing.BriefIdle
	}
	return c.Established() && (c.Worn() || age > timing.Renewal && c.caller || age > timing.Renewal+2*timing.BriefIdle)
}

// isReplaced is false of a session that began with the current one. Both sides called at once, and the peer may be
// using this one.
func (c *circuit) isReplaced() bool {
	current := c.peer.current
	return current != nil && current != c && (!c.confirmed || current.began.Sub(c.began) > timing.BriefIdle)
}

func (c *circuit) close() {
	p, table := c.peer, &c.peer.mesh.peers
	c.leaveRoute()
	c.closed = true
	delete(table.byIndex, c.Index)
	if table.byToken[c.Peer.Token] == c {
		delete(table.byToken, c.Peer.Token)
	}
	p.circuits = slices.DeleteFunc(p.circuits, func(other *circuit) bool { return other == c })
	if p.current == c {
		p.current = nil
	}
	p.recount()
}

// abandon drops what the session is sending. A stranger's route is kept, since nothing says where else it might be.
func (c *circuit) abandon() {
	c.Abandon()
	c.peer.recount()
	c.DropAcks()
	c.punch.tries = 0
	if !c.Established() {
		c.close()
	} else if c.peer.known() {
		c.leaveRoute()
	}
}

func (c *circuit) leaveRoute() {
	if byRoute := c.peer.mesh.peers.byRoute; byRoute[c.route] == c.peer {
		delete(byRoute, c.route)
	}
	c.route = route{}
}

// setRoute moves the circuit. If this side chose the route, it asks the peer to answer the same way.
func (c *circuit) setRoute(now time.Time, way route, chosen bool) {
	// Learning the peer's connection at the same relay is no move.
	moved := way.relay != c.route.relay || c.route.isProven() || way.relay == nil
	if moved {
		c.choice.moved(c.route, way, c.Estimate())
		c.homecoming.moved(now, c.route)
	}
	c.leaveRoute()
	c.route, c.activeAt = way, now.Round(0)
	if way.relay != nil {
		c.failures = way.relay.Failures()
	}
	if way.conn != 0 {
		c.peer.mesh.peers.byRoute[way] = c.peer
	}
	if moved {
		c.peer.mesh.counts.routes++
		c.punch.messages = 0
		c.Rerouted(now, chosen)
	}
}

// dropStaleRoute leaves a route that has gone unused for long, or whose relay has failed while another works.
// A short pause is enough if other circuits have meanwhile found the relay bad.
func (c *circuit) dropStaleRoute(now time.Time) {
	if c.idle(now) > timing.RouteIdle && c.peer.known() && c.route.forwarder == nil { // a forwarder's own route ages instead
		c.leaveRoute()
	}
	if at := c.route.relay; at != nil && at.Outdone(now) && c.idle(now) > 2*timing.TryElsewhere && c.peer.is().voter {
		c.leaveRoute()
	}
	if at := c.route.relay; at != nil && at.Failures() != c.failures {
		c.failures = at.Failures()
		// A phone that is in touch is at no other relay yet, so a search would only drop its messages. It will move by itself.
		inTouch := c.peer.isSleeper() && now.Sub(c.peer.heardAt) < timing.GiveUp && !at.Leaving()
		if relays, _ := c.peer.candidates(); c == c.peer.current && at.Down() && !inTouch && firstWorking(relays, at) != at {
			c.leaveRoute()
		}
	}
}

// serve sends what is due, and returns when to come back.
func (c *circuit) serve(now time.Time) time.Time {
	p := c.peer
	var queue *session.Queue
	if c == p.current {
		queue = &p.queue
	}
	if c.closed {
		return time.Time{}
	}
	c.review(now)
	if !c.Busy() && c.Deadline().IsZero() && !c.FlightDue() && c.punch.tries == 0 && (queue == nil || queue.Len(now) == 0) {
		return c.reviewDue(now)
	}
	if c.dropStaleRoute(now); !c.route.isSet() {
		if queue == nil {
			c.abandon()
			return time.Time{}
		}
		way, found := p.findRoute(now)
		if !found {
			return time.Time{}
		}
		c.setRoute(now, way, true)
	}
	judge := !c.judgeAt.IsZero() && !now.Before(c.judgeAt)
	if judge {
		c.judgeAt = time.Time{}
	}
	unread := p.mesh.relays.Unread(now)
	c.Patient = p.isSlow(now) && !c.Quorum || unread > timing.LineWait
	c.Jammed = c.route.relay != nil && c.route.relay.Jammed(now, timing.MaxResendGap)
	mayResend := func(age time.Duration) bool {
		if c.Patient { // only a resend brings fresh word that it is there, so the budget has no say
			return age >= max(c.route.lag(now), timing.SlowResend+2*unread)
		}
		return age >= c.route.lag(now) && p.mayRetry(now)
	}
	if (c.Expire(now, mayResend) || judge && c.Stalled()) && !c.timedOut(now, judge) {
		return time.Time{}
	}
	if c.transmit(now, queue) == turnPackets {
		p.mesh.schedule.now(p)
	}
	return timing.Earlier(timing.Earlier(c.Deadline(), c.judgeAt), timing.Earlier(c.reviewDue(now), c.tryPunch(now)))
}

func (c *circuit) transmit(now time.Time, queue *session.Queue) (packets int) {
	p, m := c.peer, c.peer.mesh
	c.Quorum = m.directory.storing > 0 && p.is().voter
	flags := c.flagsFor(now, c.route)
	for ; packets < turnPackets; packets++ {
		packet, channel := c.Next(now, m.awake.scratch(), queue, flags)
		if packet == nil {
			break
		}
		if channel == session.Echo && p.isSlow(now) {
			continue
		}
		way, class := c.route, hop.Live
		switch {
		case !c.Established():
			way.conn = 0 // a callee must be told who is calling
		case channel == session.Bulk || channel == session.Echo:
			class = hop.Bulk
		case c.Quorum && (channel != session.Steady || !p.entriesYield(now)):
			class = hop.Quorum
		case channel == session.Steady && p.is().served:
			class = hop.Feed
		}
		observe.Sent(class.String(), len(packet))
		m.send(now, p, way, class, packet)
		c.activeAt = now.Round(0)
	}
	m.counts.resentBytes += int64(c.TakeResent())
	return packets
}

// isAsking reports whether a packet is of the urgent channel, and that has a message to deliver.
func (p *peer) isAsking(packet []byte) bool {
	c := p.current
	return c != nil && !c.Quorum && session.Channel(packet[0]) == session.Urgent &&
		(c.Delivering(link.Early) || c.Delivering(link.Urgent) || c.Delivering(session.Forwarding))
}

// flagsFor is what a packet says of this device, and of its leg of the route.
func (c *circuit) flagsFor(now time.Time, way route) session.Flags {
	if way.relay != nil && c.shuns(now, way.relay) {
		return c.peer.mesh.flags() | session.Detour
	}
	return c.peer.mesh.flags()
}

// send adds a session's packet to the batch.
func (m *Mesh) send(now time.Time, to *peer, way route, class hop.Class, packet []byte) {
	switch {
	case packet == nil:
	case way.isDirect():
		if batch := m.relays.Batch(); len(batch.Packets) < 8*roundPackets {
			i := batch.Add(datagram.Endpoint{Addr: way.direct, Local: way.local})
			batch.Packets[i].Data = append(append(batch.Packets[i].Data, hop.Version, byte(hop.KindDirect)), packet...)
		}
	case way.forwarder != nil:
		m.peer(way.forwarder.id, now).forward(now, forwardTo, to.id, packet)
	case way.conn != 0:
		stores := to != nil && to.is().voter
		asks := stores && class != hop.Quorum && to.isAsking(packet)
		way.relay.Send(now, hop.Frame{Type: hop.TypeSend, Class: class, ToStorage: stores, Asks: asks, Conn: way.conn, Body: packet})
	default: // a full relay makes room only for storage, and a hinted device can't prove that before it is reached
		stores := to.is().voter || m.directory.unproven[to.id] > 0
		if class == hop.Live && to.yields(now) {
			class = hop.Feed
		}
		way.relay.Send(now, hop.Frame{Type: hop.TypeCall, Class: class, ToStorage: stores, Device: to.id, Body: packet})
	}
}
