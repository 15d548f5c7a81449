package mesh

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/session"
)

// Spread implements [link.Network]. Only a hub is sure to be at every relay. A session that has since left the relay,
// as after a stall, is given a while elsewhere before it goes back.
func (m *Mesh) Spread(device ids.Device, way int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, now := m.peers.byID[device], time.Now()
	if p == nil || p.flags&session.Hub == 0 || m.hub || m.awake == nil {
		return
	}
	c := p.current
	if c == nil || c.route.relay == nil || now.Sub(c.spreadAt) < timing.Answer {
		return
	}
	c.spreadAt = now
	// The hub's own order starts with the relays that all its other callers use.
	for i := range device {
		device[i] = ^device[i]
	}
	addresses := m.directory.whereabouts(p.likelyPools(), device)
	if relays := m.relays.Conns(addresses); len(relays) > 0 {
		if at := relays[way%len(relays)]; at != c.route.relay && !at.Suspect() && !at.Outdone(now) {
			c.setRoute(now, route{relay: at}, true)
			m.schedule.now(p)
			m.kick()
		}
	}
}
