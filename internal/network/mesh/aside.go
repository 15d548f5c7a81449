package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// A peer sends to the copy of a device that last spoke to it. So a copy that is to leave its peers to the other must
// say nothing at all. They then find it silent, and call the one that has the reservation, as after a crash.

// StandAside implements [link.Network].
func (m *Mesh) StandAside(strand ids.Strand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collect()
	now := time.Now()
	if m.asideFor = strand; !m.standsAside(now) {
		return
	}
	m.dropSleepers()
	for _, p := range m.peers.byID {
		p.dropQueue()
		for _, c := range slices.Clone(p.circuits) {
			c.close()
		}
	}
}

// TakeBack implements [link.Network].
func (m *Mesh) TakeBack(strand ids.Strand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range m.directory.relaysOf(strand) {
		m.relays.Conn(a).TakeBack(time.Now())
	}
	m.kick()
}

// standsAside reports whether that still lasts.
func (m *Mesh) standsAside(now time.Time) bool {
	displaced := func(a relayaddr.Address) bool { return m.relays.Conn(a).State(now, a).Displaced }
	if m.asideFor != (ids.Strand{}) && !slices.ContainsFunc(m.directory.relaysOf(m.asideFor), displaced) {
		m.asideFor = ids.Strand{}
	}
	return m.asideFor != ids.Strand{}
}
