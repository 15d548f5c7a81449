package mesh

import (
	"time"

	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// visits finds the visit or reception that a packet is for. This file has what both sides do alike.
type visits struct {
	// byID has this device's visits. byIndex has those and its receptions, by the index of the session that each may become.
	byID    map[letter.ID]*peer
	byIndex map[uint32]*peer
	// guests are in order of time.
	guests []guest
	// reserveAt is when a device that has woken takes its reservation, or zero once it has.
	reserveAt time.Time
}

func newVisits() visits { return visits{byID: map[letter.ID]*peer{}, byIndex: map[uint32]*peer{}} }

func (vs *visits) unindex(p *peer, index uint32) {
	if vs.byIndex[index] == p {
		delete(vs.byIndex, index)
	}
}

// wakeVisits is called as the device wakes.
func (m *Mesh) wakeVisits(now time.Time) {
	if len(m.secrets.Hosts) > 0 {
		m.visits.reserveAt = now.Add(unreservedFor)
		m.rehome()
	}
}

// tendVisits does what is due, and returns when to come back.
func (m *Mesh) tendVisits(now time.Time) time.Time {
	vs := &m.visits
	m.forgetGuests(now)
	switch {
	case vs.reserveAt.IsZero() || now.Before(vs.reserveAt):
	case m.relays.InCrowd(now): // it is still awake only because it has been kept waiting
		vs.reserveAt = now.Add(unreservedFor)
	default:
		m.reserve()
	}
	return vs.reserveAt
}

// byLetter reports whether a message has gone as a letter, or as a reply.
func (p *peer) byLetter(now time.Time, message link.Message) bool {
	switch {
	case !message.Letter:
		return false
	case p.reception != nil:
		return p.writeReply(now, message)
	default:
		return p.writeLetter(now, message)
	}
}

// receiveLetter takes any packet of a visit.
func (m *Mesh) receiveLetter(now time.Time, from route, f hop.Frame) {
	switch kind, id, ok := letter.Classify(f.Body); {
	case !ok || from.relay == nil || m.standsAside(now):
	case kind >= letter.Reply:
		m.readReply(now, from, kind, id, f.Body)
	case f.Type == hop.TypeCalled && m.secrets.keeper != nil:
		m.readLetter(now, from, f.Device, kind, id, f.Body)
	}
}

// heardInVisit notes a packet that is no replay.
func (p *peer) heardInVisit(now time.Time) {
	p.heardAt, p.search, p.retries, p.otherVersion = now, search{}, 0, 0
	p.restraint.since = time.Time{}
	p.facts.heard.set(p.mesh.began, now)
}

// takeFromVisit queues a packet's message, if it has one, for the handler.
func (p *peer) takeFromVisit(now time.Time, greeting session.Greeting, message *link.Message) {
	m := p.mesh
	p.usedAt, p.flags = now, greeting.Flags
	p.facts.level.Store(uint32(greeting.Level))
	if message != nil {
		m.inbox = append(m.inbox, delivery{p.id, *message})
	}
}

func (p *peer) noteTrip(now time.Time, trip time.Duration) {
	if !p.stalls.Believes(now, trip, p.delay) {
		return
	}
	p.delay = max(trip, time.Microsecond)
	p.facts.delay.Store(int64(p.delay))
	p.facts.measured.set(p.mesh.began, now)
}

// resumed returns the circuit for a session's packet that has come before this side made a session of the visit, or nil.
func (m *Mesh) resumed(now time.Time, index uint32) *circuit {
	switch p := m.visits.byIndex[index]; {
	case p == nil || m.peers.byID[p.id] != p || m.standsAside(now):
		return nil
	case p.reception != nil && p.reception.Own.Index == index && !p.reception.Over(now):
		return p.adopt(now, p.reception.Resume(now, p.delay, false), p.reception.way, false)
	case p.visit != nil && p.visit.Own.Index == index && p.visit.Answered():
		return p.resumeVisit(now)
	default:
		return nil
	}
}

// adopt gives a circuit to the session that a visit has become. It returns nil if another has taken its index.
func (p *peer) adopt(now time.Time, s *session.Session, way route, visitor bool) *circuit {
	m := p.mesh
	if m.visits.unindex(p, s.Index); m.circuitAt(s.Index) != nil {
		return nil
	}
	c := &circuit{Session: s, caller: visitor, confirmed: visitor, resumed: true}
	p.add(c, now)
	c.setRoute(now, way, visitor)
	p.stamp, m.peers.byToken[c.Peer.Token] = max(p.stamp, c.Peer.Stamp), c
	return c
}
