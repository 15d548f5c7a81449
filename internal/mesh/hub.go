package mesh

import (
	"crypto/subtle"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/relay"
)

// A hub is storage with so many callers that it holds a reservation at every relay of its strands. They then call it
// through their own homes, so a waking device makes one connection rather than one for each voter, and any relay is
// a standby. Only a device that is already busier than a dozen pings would make it becomes one.
const (
	hubStrands  = 16
	hubSessions = 24
	// maxShortcuts is how many of its own relays a caller tries before those where the hub would otherwise be.
	maxShortcuts = 2
	// hubMemory is how long a device stays a hub after its callers have gone, since they remember that it was.
	hubMemory = time.Hour
)

// decideHub works out whether this device is a hub.
func (up *uplink) decideHub(now time.Time) bool {
	if up.metrics.relayed.Load()-int64(up.strangerSessions.Load()) >= hubSessions {
		up.crowdedAt = now
	}
	stored := up.directory.stored()
	hub := stored >= hubStrands || (stored > 0 && now.Sub(up.crowdedAt) < hubMemory)
	up.hub.Store(hub)
	return hub
}

func (d *directory) noteHub(device ids.Device, hub bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if hub && len(d.ties[device]) > 0 {
		d.hubs[device] = struct{}{}
	} else {
		delete(d.hubs, device)
	}
}

// shortcuts returns this device's own order of the relays that it shares with a hub, or nil for any other device.
// Two hubs have an order of their own, or all of a server's Raft traffic would cross its home.
func (d *directory) shortcuts(device ids.Device, selfIsHub bool) []relay.Address {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if _, hub := d.hubs[device]; !hub {
		return nil
	}
	ties := d.ties[device]
	latest := ties[len(ties)-1]
	if !selfIsHub || latest.storing == 0 {
		return latest.pool.homes
	}
	var pair ids.Device
	subtle.XORBytes(pair[:], d.self[:], device[:])
	return latest.pool.rank(pair)
}

// usable returns the first few of these relays that work, which is where this device has its home or soon will.
// The uplink is locked.
func (up *uplink) usable(homes []relay.Address) (usable []relay.Address) {
	for _, a := range homes {
		if !up.station(a).isTroubled() {
			if usable = append(usable, a); len(usable) == maxShortcuts {
				break
			}
		}
	}
	return usable
}
