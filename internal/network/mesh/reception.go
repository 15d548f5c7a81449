package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
)

// This is the host's side of a visit.

// reception is a [letter.Reception], and the way by which its latest letter came.
type reception struct {
	*letter.Reception
	way route
	// answering says that the queue holds an answer that was too large for a reply.
	answering bool
}

// readLetter takes a packet of kind [letter.First] or [letter.Later]. The relay says who it is from, and only that
// device's secret opens it.
func (m *Mesh) readLetter(now time.Time, from route, device ids.Device, kind letter.Kind, id letter.ID, packet []byte) {
	p := m.peers.byID[device]
	if p == nil || p.reception == nil || p.reception.ID() != id || p.reception.Over(now) {
		if p = nil; kind == letter.First {
			p = m.receiveVisit(now, device, packet)
		}
		if p == nil {
			m.counts.refused++
			m.send(now, nil, from, hop.Live, letter.Disown(id))
			return
		}
		p.reception.way = from
	}
	r := p.reception
	message, replies := r.Read(now, packet)
	if message == nil && replies == nil {
		return
	}
	// Answers go to the copy of the device that asked, unless that has since made a call.
	if c := p.current; c != nil && c.Peer.Stamp < r.Peer.Stamp {
		c.Salvage(&p.queue)
		p.current = nil // a call that is out stays so, since the device may have taken it up
	}
	// A first letter may be a replay, so it shows nobody to be there, and doesn't take the verdict from a later letter's way.
	if kind == letter.Later {
		p.heardInVisit(now)
	}
	if kind == letter.Later || !r.Proved() {
		r.way = from
	}
	p.takeFromVisit(now, r.Peer, message)
	for _, reply := range replies {
		m.counts.resentBytes += int64(len(reply))
		m.send(now, p, from, hop.Live, reply)
	}
}

// receiveVisit returns the peer, unless the letter can't be opened, is a stranger's, or is older than what that has been heard to say.
func (m *Mesh) receiveVisit(now time.Time, device ids.Device, packet []byte) *peer {
	if !m.takesLetters(now) {
		return nil
	}
	// The seal comes first, so that a relay which makes letters up can't tell members by the time that they take.
	r := m.secrets.Keys.Receive(now, device, packet)
	if r == nil || !m.directory.knows(device) {
		return nil
	}
	p := m.peer(device, now)
	if r.Peer.Stamp <= p.stamp {
		return nil
	}
	if p.stamp == 0 && len(p.circuits) == 0 {
		m.noteCaller(p)
	}
	for _, c := range slices.Clone(p.circuits) { // a run writes letters only once it has no session
		if c.Peer.Run == r.Peer.Run {
			c.close()
		}
	}
	if old := p.reception; old != nil {
		m.visits.unindex(p, old.Own.Index)
	} else {
		m.visits.guests = append(m.visits.guests, guest{p, now.Add(letter.Life)})
	}
	r.Own = m.greeting(device, now)
	p.reception, p.stamp, m.visits.byIndex[r.Own.Index] = &reception{Reception: r}, r.Peer.Stamp, p
	return p
}

// writeReply reports whether a message has gone as a reply.
func (p *peer) writeReply(now time.Time, message link.Message) bool {
	m, r := p.mesh, p.reception
	if p.current != nil || r.Over(now) {
		return false
	}
	packet := r.Reply(now, message)
	if packet == nil {
		r.answering = true
		return false
	}
	m.counts.letters++
	r.way.relay.Send(now, hop.Frame{Type: hop.TypeSend, Class: hop.Live, Echo: r.WantsEcho() && !message.Spare, Conn: r.way.conn, Body: packet})
	return true
}

// stayAsHost is [peer.stay] for a host. The visit may be a replay, which must not swallow what the device is sent unasked.
func (p *peer) stayAsHost(now time.Time) bool {
	r := p.reception
	if r.Over(now) || r.Resumed() || !r.Proved() && !r.answering {
		return false
	}
	p.current = p.adopt(now, r.Resume(now, p.delay, true), r.way, false)
	return p.current != nil
}

// guest is a peer that has a reception, which is looked at again at a time.
type guest struct {
	*peer
	until time.Time
}

// forgetGuests ends the receptions that are over. It needs no timer of its own, since keepalives wake the host.
func (m *Mesh) forgetGuests(now time.Time) {
	for guests := &m.visits.guests; len(*guests) > 0 && !now.Before((*guests)[0].until); {
		p := (*guests)[0].peer
		(*guests)[0], *guests = guest{}, (*guests)[1:]
		if !p.reception.Over(now) {
			*guests = append(*guests, guest{p, now.Add(letter.Life)})
			continue
		}
		m.visits.unindex(p, p.reception.Own.Index)
		p.reception = nil
		p.forgetIfGone()
	}
}

// forgetIfGone keeps nothing for a visitor that has no session in use.
func (p *peer) forgetIfGone() {
	if p.reception == nil && p.current == nil && !p.is().voter {
		p.mesh.forget(p)
	}
}
