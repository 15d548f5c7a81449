package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/session"
)

const (
	// Storage that keeps hubStrands strands, or has sessions with hubPeers devices, is a hub: it reserves at every relay.
	// A waking phone can then reach all the voters through its own home.
	hubStrands = 16
	hubPeers   = 24
	// These bound the devices in no circle that are remembered. Only storage expects a crowd, when many join at once.
	strangersAtStorage = 4000
	strangersElsewhere = 64
	// strangersHold bounds the memory of all their unfinished messages.
	strangersHold = 16 << 20
)

// peerTable finds the peer or circuit that a packet is for.
type peerTable struct {
	byID    map[ids.Device]*peer
	byIndex map[uint32]*circuit
	// byToken goes by the peer's reset token, and byRoute by the peer's connection at a relay.
	byToken map[session.Token]*circuit
	byRoute map[route]*peer
	// strangers were in no circle when they first called, oldest first.
	strangers []*peer
	// held is the sum of what each holds.
	held int
	// members counts the peers in circles that have sessions, as of the last sweep and since.
	members         int
	sweepAt, foldAt time.Time
}

func newPeerTable() peerTable {
	return peerTable{
		byID: map[ids.Device]*peer{}, byIndex: map[uint32]*circuit{},
		byToken: map[session.Token]*circuit{}, byRoute: map[route]*peer{},
	}
}

// peer finds or makes a device's peer.
func (m *Mesh) peer(device ids.Device, now time.Time) *peer {
	p := m.peers.byID[device]
	if p == nil {
		p = &peer{mesh: m, id: device, usedAt: now}
		p.queue.Budget = &m.budget
		m.peers.byID[device] = p
		m.unfold(p)
	}
	return p
}

// noteCaller counts a peer that has just got its first session. A stranger takes the place of the oldest.
func (m *Mesh) noteCaller(p *peer) {
	t := &m.peers
	if p.known() {
		if t.members++; !m.hub && m.deservesHub() {
			m.rehome()
		}
		return
	}
	limit := strangersElsewhere
	if m.directory.storing > 0 {
		limit = strangersAtStorage
	}
	for t.strangers = append(t.strangers, p); len(t.strangers) > limit; t.strangers = t.strangers[1:] {
		if oldest := t.strangers[0]; oldest != p && !oldest.known() {
			m.forget(oldest)
		}
	}
}

// countJoiners counts the strangers that have become members.
func (t *peerTable) countJoiners() {
	t.strangers = slices.DeleteFunc(t.strangers, func(p *peer) bool {
		joined := t.byID[p.id] == p && p.known()
		if joined {
			t.members++
		}
		return joined
	})
}

// charge counts a stranger's unfinished messages. When all have too many, those that have waited longest are forgotten.
func (m *Mesh) charge(p *peer) {
	t, held := &m.peers, 0
	for _, c := range p.circuits {
		held += c.Held()
	}
	if held > 0 && p.known() {
		held = 0
	}
	t.held, p.held = t.held+held-p.held, held
	for i := 0; t.held > strangersHold && i < len(t.strangers); i++ {
		if other := t.strangers[i]; other != p && other.held > 0 && !other.known() {
			m.forget(other)
		}
	}
}

func (m *Mesh) forget(p *peer) {
	m.peers.held, p.held = m.peers.held-p.held, 0
	p.queue.Clear()
	p.endVisit()
	for len(p.circuits) > 0 {
		p.circuits[0].close()
	}
	m.schedule.at(p, time.Time{})
	if m.peers.byID[p.id] == p {
		delete(m.peers.byID, p.id)
		m.facts.Delete(p.id)
	}
}

func (m *Mesh) deservesHub() bool {
	return m.directory.storing >= hubStrands || m.directory.storing > 0 && m.peers.members >= hubPeers
}

func (m *Mesh) rehome() {
	m.hub = m.deservesHub()
	needs := m.directory.needs(m.hub)
	for i := 0; i < len(needs) && m.isUnreserved(); i++ {
		needs[i].Count = 0
	}
	m.relays.SetNeeds(needs, m.directory.storing > 0, m.hub)
	m.relays.AllowLapse(m.metered && !m.directory.expectsCalls())
	m.kick()
}

// showCallersTheWay is for a relay that had forgotten this device. A voter that has failed to find it there would not
// look again for some seconds, unless it heard from it.
func (m *Mesh) showCallersTheWay(now time.Time, at *relayconn.Conn) {
	for device := range m.directory.stores {
		p := m.peers.byID[device]
		if p == nil || p.current == nil || !p.current.Established() || !m.directory.awaitsCallsFrom(device) {
			continue
		}
		if relays, _ := p.candidates(); slices.Contains(relays, at) {
			p.current.probe(now, route{relay: at}, untimed)
		}
	}
}

// flags is what every packet says of this device.
func (m *Mesh) flags() (flags session.Flags) {
	if m.directory.storing > 0 {
		flags |= session.Storage
	}
	if m.hub {
		flags |= session.Hub
	}
	return flags
}
