package mesh

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/session"
)

// worlds holds the network of each simulated test.
var worlds sync.Map

// simulate runs real devices and relays over UDP in memory, on a clock that moves only when they all wait. So time
// limits hold however busy the machine is, and a goroutine left behind fails the test.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		worlds.Store(t, packetnet.New(1))
		defer worlds.Delete(t)
		test(t)
	})
}

func worldOf(t testing.TB) *packetnet.Net {
	found, _ := worlds.Load(t)
	world, _ := found.(*packetnet.Net)
	return world
}

// socketsOf returns nil outside a simulation.
func socketsOf(t testing.TB) datagram.Listener {
	if world := worldOf(t); world != nil {
		return world.Listen
	}
	return nil
}

// locked reads a device's state.
func locked[T any](d *device, read func() T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	return read()
}

func (d *device) counted() counts { return locked(d, func() counts { return d.counts }) }

func (d *device) dials() int64 { return locked(d, func() int64 { return d.relays.Counts.Opened }) }

func (d *device) socket() datagram.Socket {
	return locked(d, func() datagram.Socket { return d.awake.socket })
}

// capUplink limits what a host sends, and returns a count of the packets dropped.
func capUplink(t *testing.T, ip string, rate int) (dropped func() int) {
	worldOf(t).SetLink(ip, packetnet.Link{Up: rate})
	return func() int { return worldOf(t).Traffic(ip).Overflows }
}

// ownHost is for a device or relay whose link differs from the others'.
const ownHost = "127.0.0.2"

var onOwnHost = Options{Listen: ownHost + ":0", RelayedOnly: true}

// knowsHub spares a device the first call, from which it would learn that a peer is a hub.
func (d *device) knowsHub(hub *device) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.peer(hub.id, time.Now()).flags = session.Hub
}
