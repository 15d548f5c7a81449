package mesh

import (
	"crypto/subtle"
	"time"

	"github.com/strandline/strandline/internal/session"
)

// longTransfer is how many bulk packets show that a device is doing more than fetch a few pages.
const longTransfer = 16

// spreadBulk moves a long transfer with a hub, once, to a relay that follows from both ids and the relays' weights.
// A device that didn't know its peer for a hub has called it at the hub's first relay, as all the others have, and their
// transfers would share that one's link. Its own home won't do: those whose home that is arrive first, and get the seats.
func (c *circuit) spreadBulk(now time.Time) {
	p, m := c.peer, c.peer.mesh
	if c.bulkPackets < longTransfer || c.spread || p.flags&session.Hub == 0 || m.hub || c.route.relay == nil || c != p.current {
		return
	}
	c.spread = true
	pair := m.key.Device
	subtle.XORBytes(pair[:], pair[:], p.id[:])
	addresses, _ := m.directory.whereabouts(p.id, pair)
	if relays := m.relays.Conns(addresses); len(relays) > 0 && relays[0] != c.route.relay && !relays[0].Down() && !relays[0].Suspect() {
		c.setRoute(now, route{relay: relays[0]}, true)
	}
}
