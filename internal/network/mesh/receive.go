package mesh

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/session"
)

type delivery struct {
	from ids.Device
	link.Message
}

// receive takes a batch of packets, hands over their messages, and has whatever they called for sent.
func (m *Mesh) receive(packets []datagram.Packet) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.awake == nil {
		return
	}
	fromRelay := func(at *relayconn.Conn, f hop.Frame) { m.receiveFrame(now, at, f) }
	if len(packets) > 0 {
		m.relays.NoteRead(now, &packets[0])
	}
	for i := range packets {
		p := &packets[i]
		m.counts.receivedBytes += int64(len(p.Data))
		prefix, ok := hop.ParsePrefix(p.Data)
		switch {
		case !ok:
		case prefix.Kind != hop.KindDirect:
			m.relays.Receive(now, prefix, p, fromRelay)
		case prefix.Version == hop.Version && p.Peer.Stream == nil:
			m.receiveDirect(now, route{direct: p.Peer.Addr, local: p.Peer.Local}, p.Data[2:])
		}
	}
	if m.noteRefusals(now); m.relays.Displaced {
		m.relays.Displaced = false
		m.handler.Displaced()
	}
	m.deliver()
	m.kick()
}

// receiveDirect takes only a session's data and resets, so a stranger who finds the port gets no answer.
func (m *Mesh) receiveDirect(now time.Time, from route, packet []byte) {
	switch kind, index, ok := session.Classify(packet); {
	case ok && kind == session.KindData:
		if c := m.circuitAt(index); c != nil && c.mayGoDirect() {
			if !c.Quorum && session.Channel(packet[0]) == session.Urgent {
				m.relays.Served()
			}
			c.receive(now, from, packet)
		}
	case ok && kind == session.KindReset:
		if c := m.circuitOf(session.TokenOf(packet)); c != nil && c.mayGoDirect() { // or a peer could test where this device is
			c.reset()
		}
	}
}

// deliver calls the handler, without the lock.
func (m *Mesh) deliver() {
	inbox := m.inbox
	if len(inbox) == 0 {
		return
	}
	m.inbox = nil
	m.mu.Unlock()
	for _, d := range inbox {
		m.handler.Receive(d.from, d.Lane, d.Data)
	}
	clear(inbox)
	m.mu.Lock()
	if m.inbox == nil {
		m.inbox = inbox[:0]
	}
}

func (m *Mesh) receiveFrame(now time.Time, at *relayconn.Conn, f hop.Frame) {
	switch f.Type {
	case hop.TypeAbsent:
		if m.absent(now, at, f); m.peers.byID[f.Device] != nil {
			m.peers.byID[f.Device].visitAbsent(now, at)
		}
	case hop.TypeMark:
		at.Marked(now, f.Body, !m.directory.knows(at.Sender))
	case hop.TypeGrant:
		at.Presumed(now)
	case hop.TypeSilent:
		m.toldOfSilence(at, f.Device)
	case hop.TypeWait:
		m.toldToWait(now, at, f)
	case hop.TypeReply:
		m.records.replied(at, f.Body)
	case hop.TypeSend, hop.TypeCalled:
		if at.Sender = f.Device; f.Class == hop.Live {
			m.relays.Served()
		}
		// No connection is 0, which in a route stands for one that has yet to be called.
		if len(f.Body) == 0 { // how a relay of the fifth release says that a host is slow
			m.toldToWait(now, at, f)
		} else if f.Conn != 0 {
			m.receivePacket(now, route{relay: at, conn: f.Conn}, f)
		}
	}
}

// receivePacket takes a session's packet that has come through a relay or a forwarder.
func (m *Mesh) receivePacket(now time.Time, from route, f hop.Frame) {
	kind, index, ok := session.Classify(f.Body)
	c, named := m.circuitAt(index), f.Type == hop.TypeCalled
	if c == nil && kind == session.KindData {
		c = m.resumed(now, index)
	}
	if c != nil && !named && from.relay != nil {
		from.relay.Sender = c.peer.id
	}
	switch {
	case f.IsLetter():
		m.receiveLetter(now, from, f)
	case !ok || m.standsAside(now):
	case kind == session.KindCall && named:
		m.called(now, from, f.Device, index, f.Body)
	case kind == session.KindReset:
		if lost := m.circuitOf(session.TokenOf(f.Body)); lost != nil {
			lost.reset()
		}
	case kind == session.KindData && named && (c == nil || c.peer.id != f.Device):
		// This device has restarted, or forgotten the session.
		m.reply(now, f.Device, from, session.TokenFor(m.key, f.Device, index).Reset())
	case c == nil:
	case kind == session.KindData && !c.Established():
		c.keepForKeys(f.Body)
	case kind == session.KindData:
		c.receive(now, from, f.Body)
	case kind == session.KindAnswer:
		c.answered(from, f.Body)
	case kind == session.KindOtherVersion && !c.Established():
		c.peer.noteVersion(now, f.Body)
	case kind == session.KindBusy && !c.Established():
		c.peer.noteBusy(now.Add(timing.Search))
	}
}

// circuitOf returns the circuit whose peer has a reset token, or nil.
func (m *Mesh) circuitOf(token session.Token) *circuit {
	return cmp.Or(m.peers.byToken[token], m.peers.byToken[letter.ShortToken(token)])
}

// reset ends a session that one side has lost. Messages that may have arrived are lost with it, but for Early ones.
func (c *circuit) reset() {
	c.Salvage(&c.peer.queue)
	c.close()
	c.peer.search = search{}
	c.peer.mesh.schedule.now(c.peer)
}

func (c *circuit) receive(now time.Time, from route, packet []byte) {
	p, a := c.peer, &c.peer.mesh.arrival
	if a.Limits = p.limits(); !c.Open(now, packet, a) {
		return
	}
	if a.Broken {
		p.mesh.reply(now, p.id, from, session.TokenFor(p.mesh.key, p.id, c.Index).Reset())
		c.reset()
		return
	}
	// Answers go to the copy of the peer that asked. But sessions with one copy don't take turns, which would mix up order.
	otherCopy := p.current != nil && p.current.Peer.Run != c.Peer.Run && len(a.Messages) > 0
	if p.current == nil || otherCopy || len(a.Messages) > 0 && c.winsCrossing() || !c.confirmed && !p.isNewer(p.current, c) {
		p.use(c)
	}
	c.confirmed = true
	if session.Channel(packet[0]) == session.Bulk {
		p.bulkBytes += int64(len(packet))
	}
	if a.Acknowledged {
		p.mesh.relays.Retries.Earn()
		p.mesh.relays.LateRetries.Earn()
	}
	if c.idle(now) > timing.RouteIdle {
		c.leaveRoute()
	}
	c.follow(now, from, a)
	if from == c.route {
		c.choice.detour = a.Flags&session.Detour != 0
	}
	forwarded := takeForwarded(a)
	c.heard(now, a)
	p.mesh.charge(p)
	c.signalled(now, from, a)
	for _, message := range forwarded {
		p.receiveForwarded(now, from, message)
	}
}

// follow takes the way by which a packet came, if the peer asks for that or this side has no better.
func (c *circuit) follow(now time.Time, from route, a *session.Arrival) {
	// If both sides have just moved, the caller's choice stands. But one that sends by another session would never see this one stall.
	asked := a.Flags&session.Follow != 0 && (!c.caller || !c.Leading() || c.Stalled() || c != c.peer.current)
	switch {
	case from == c.route || c.route.isSet() && !a.Newest:
	case from.isDirect() && from.direct != c.punch.proven.direct:
		if a.Signal == nil {
			c.probeBack(now, from)
		}
	case asked || !c.route.isProven() || from.relay != nil && from.relay == c.route.relay && a.Signal == nil:
		c.setRoute(now, from, false)
	}
}

// heard notes an authentic packet, and queues its messages for the handler.
func (c *circuit) heard(now time.Time, a *session.Arrival) {
	p, m := c.peer, c.peer.mesh
	c.activeAt, p.heardAt, p.usedAt, p.flags, p.search = now.Round(0), now, now, a.Flags, search{}
	if p.retries, p.otherVersion = 0, 0; a.Acknowledged || c.Silence(now) == 0 {
		p.restraint.since = time.Time{}
	}
	c.noteFellow(now)
	p.publish(now, c)
	c.punch.messages += len(a.Messages)
	m.counts.refused += int64(a.TooLarge)
	for _, message := range a.Messages {
		if p.mayDeliver(now) {
			m.inbox = append(m.inbox, delivery{p.id, message})
		} else {
			m.counts.refused++
		}
	}
	clear(a.Messages)
	m.schedule.now(p)
}
