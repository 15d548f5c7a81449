package mesh

import (
	"time"

	"github.com/strandline/strandline/internal/session"
)

// longTransfer is how many bulk packets show that a device is doing more than fetch a few pages.
const longTransfer = 8

// spreadBulk moves a long transfer with a hub to this device's own home, once. A device that didn't know its peer for
// a hub has called it at the hub's first relay, as all the others have, and their transfers would share that one's link.
func (c *circuit) spreadBulk(now time.Time) {
	p := c.peer
	if c.bulkPackets < longTransfer || c.spread || p.flags&session.Hub == 0 || p.mesh.hub || c.route.relay == nil || c != p.current {
		return
	}
	c.spread = true
	if relays, _ := p.candidates(); len(relays) > 0 && relays[0] != c.route.relay && !relays[0].Down() && !relays[0].Suspect() {
		c.setRoute(now, route{relay: relays[0]}, true)
	}
}
