package mesh

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// A voter forwards packets between a fellow voter and another member of their strand, who may have no relay in common.
// The packets stay sealed, so the forwarder is trusted as a relay is: it can lose or repeat them, and its word on who
// sent one only says which key to check. Each travels as a message in the sessions that the two ends have with it.
//
// A device that is joining is no member yet, and must reach the leader too. So anyone gets a stranger's ration of packets,
// to and from the forwarder's fellow voters, who treat it as they would if it had come through a relay.
//
// There is one hop at most. Nothing is given to a peer that is itself reached through a forwarder, and nothing that
// came through one is forwarded or unwrapped again. So no packet can go round in a loop.

// A forwarded message is one of these bytes, a device, and a session's packet.
const (
	forwardTo = iota
	forwardedFrom
	forwardHeader = 1 + len(ids.Device{})
)

// A voter forwards at most so many bytes a second for one member, and for all. That is about a thousand payments a
// second for one, and in all no more than a volunteer's relay carries.
const (
	forwardRateEach = 512 << 10
	forwardRateAll  = 2 << 20
	// Keys cost nothing, so all strangers together get at most so many packets a second.
	forwardStrangers = 100
	// joinPackets is more than a join needs.
	joinPackets = 32
)

func newForwardCap(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond/4)
}

// isForwarded reports whether the peer is reached through a voter.
func (p *peer) isForwarded() bool { return p.current != nil && p.current.route.forwarder != nil }

// forward queues a packet that is for another device, or from one.
func (p *peer) forward(now time.Time, direction byte, other ids.Device, packet []byte) {
	message := link.Message{
		Lane: session.Forwarding, Data: slices.Concat([]byte{direction}, other[:], packet),
		Deadline: now.Add(timing.TryElsewhere + p.delay), // by then its own session has sent it again
	}
	if p.isForwarded() || !p.enqueue(now, message) {
		p.mesh.counts.dropped++
	}
}

// takeForwarded moves the forwarded messages out of an arrival, whose memory their own packets will need.
func takeForwarded(a *session.Arrival) (forwarded [][]byte) {
	a.Messages = slices.DeleteFunc(a.Messages, func(m link.Message) bool {
		if m.Lane == session.Forwarding {
			forwarded = append(forwarded, m.Data)
		}
		return m.Lane == session.Forwarding
	})
	return forwarded
}

// receiveForwarded passes a peer's message on, or takes the packet in it.
func (p *peer) receiveForwarded(now time.Time, way route, message []byte) {
	m := p.mesh
	if way.forwarder != nil || len(message) < forwardHeader || len(message) > forwardHeader+session.MaxPacket {
		m.counts.refused++
		return
	}
	other, packet := ids.Device(message[1:]), message[forwardHeader:]
	switch {
	case other == p.id || other == m.key.Device:
		m.counts.refused++
	case message[0] == forwardTo && m.agreesToForward(now, p, other, len(message)):
		m.counts.forwardedBytes += int64(len(packet))
		m.peer(other, now).forward(now, forwardedFrom, p.id, packet)
	case message[0] == forwardedFrom && (p.isFellowVoter() || m.directory.mayForward(p.id, other, m.key.Device)):
		m.receivePacket(now, route{forwarder: p}, hop.Frame{Type: hop.TypeCalled, Device: other, Body: packet})
	default:
		m.counts.refused++
	}
}

// agreesToForward reports whether a packet may be passed on, and charges for it if so.
func (m *Mesh) agreesToForward(now time.Time, from *peer, receiver ids.Device, bytes int) bool {
	if m.directory.mayForward(m.key.Device, from.id, receiver) {
		return m.withinForwardCaps(now, from, m.peer(receiver, now), bytes)
	}
	switch to := m.peers.byID[receiver]; {
	case to == nil || to.current == nil: // no session is opened for a stranger's sake
		return false
	case to.isFellowVoter():
		return m.withinStrangersRation(now, from)
	default:
		return from.isFellowVoter() && m.withinStrangersRation(now, to)
	}
}

// isFellowVoter reports whether the peer and this device vote in one strand.
func (p *peer) isFellowVoter() bool {
	d := p.mesh.directory
	bothVote := func(c *circle) bool { return c.isVoter(d.self) && c.isVoter(p.id) }
	return p.is().voter && slices.ContainsFunc(d.ties[p.id], func(t tie) bool { return t.storing > 0 && slices.ContainsFunc(t.circles, bothVote) })
}

// withinStrangersRation charges for a packet to or from one. Strangers get only what members leave of the cap for all.
// The more one has had, the more it must leave, so those that flood keep nothing from a joiner, who needs few packets.
func (m *Mesh) withinStrangersRation(now time.Time, stranger *peer) bool {
	had := float64(stranger.rationed) / float64(stranger.rationed+joinPackets)
	spare := m.forwardCap.TokensAt(now) > float64(m.forwardCap.Burst())*(1.0/2+had/3)
	if !spare || !stranger.spendAllowance(now) || !m.forwardCap.AllowN(now, forwardRateAll/forwardStrangers) {
		return false
	}
	stranger.rationed++
	return true
}

// reply answers a packet from a device that may have no peer here.
func (m *Mesh) reply(now time.Time, to ids.Device, way route, packet []byte) {
	if way.forwarder != nil {
		way.forwarder.forward(now, forwardTo, to, packet)
	} else {
		m.send(now, m.peers.byID[to], way, hop.Live, packet)
	}
}

// withinForwardCaps charges both directions to the end that isn't a voter, so that one member can't use up a leader's share.
func (m *Mesh) withinForwardCaps(now time.Time, from, to *peer, bytes int) bool {
	member := from
	if !to.is().voter {
		member = to
	}
	if member.forwardCap == nil {
		member.forwardCap = newForwardCap(forwardRateEach)
	}
	return member.forwardCap.AllowN(now, bytes) && m.forwardCap.AllowN(now, bytes)
}

// probeThroughVoter seeks the peer through one of its fellow voters, by number. Only those are asked that are answering
// this device already, so a crowd that has lost a voter opens nothing new for it.
func (c *circuit) probeThroughVoter(now time.Time, turn int) {
	if !c.peer.wanted { // or two voters would ask each other for ever, each to deliver the other's last probe
		return
	}
	// A forwarded packet crosses the relays twice, the second time ahead of others and on the voters' own link. A crowd that
	// took that way round a full relay would keep it full. See journal/bugs/thin-relays-stay-full.md.
	m := c.peer.mesh
	if m.relays.InCrowd(now) {
		return
	}
	var voters []*peer
	for _, device := range m.directory.fellowVoters(c.peer.id) {
		if v := m.peers.byID[device]; v != nil && v.isAnswering(now) && !v.isForwarded() {
			voters = append(voters, v)
		}
	}
	if len(voters) > 0 {
		c.probeOrCall(now, route{forwarder: voters[turn%len(voters)]})
	}
}

func (p *peer) isAnswering(now time.Time) bool {
	c := p.current
	return c != nil && c.confirmed && p.search.problem == "" && c.Silence(now) <= timing.TryElsewhere+2*p.delay
}
