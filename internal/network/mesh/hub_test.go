package mesh

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// startHub returns a server that stores enough strands to be a hub, one of them with the given peers.
func startHub(t *testing.T, name string, relays []string, peers ...string) *device {
	return startDevice(t, name, relayedOnly).becomeHub(relays, peers...).awaitHomes(t, len(relays))
}

func (d *device) becomeHub(relays []string, peers ...string) *device {
	d.join(relays, true, peers...)
	for i := range hubStrands {
		d.SetCircle(ids.Strand{2, byte(i)}, link.Circle{Relays: relays, Storage: true})
	}
	return d
}

func TestWakingDeviceReachesEveryHubOverOneConnection(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 12)
		voters := []string{"x", "y", "z"}
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false, voters...)
		for _, name := range voters {
			phone.reach(t, startHub(t, name, addresses, "phone").id, time.Second)
		}
		phone.Suspend()
		before := phone.dials()
		phone.Resume()
		for _, name := range voters {
			phone.reach(t, idOf(name), 125*time.Millisecond)
		}
		if dials := phone.dials() - before; dials != 1 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestFormerHubIsStillFoundAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 12)
		hub := startHub(t, "x", addresses, "phone")
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false, "x")
		phone.reach(t, hub.id, time.Second)
		phone.Suspend()
		hub.Close()
		startDevice(t, "x", relayedOnly).join(addresses, true, "phone").awaitHomes(t, 2)
		phone.Resume()
		phone.reach(t, hub.id, 125*time.Millisecond)
	})
}

func TestStorageIsAHubOnlyWhileItHasACrowd(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 4)
		var names []string
		for i := range hubPeers {
			names = append(names, fmt.Sprint(i))
		}
		storage := startDevice(t, "storage", relayedOnly).join(addresses, true, names...).awaitHomes(t, 2)
		for _, name := range names {
			if homes := len(storage.homes()); homes != 2 {
				t.Fatalf("%d reservations before caller %s", homes, name)
			}
			startDevice(t, name, relayedOnly).join(addresses, false, "storage").reach(t, storage.id, time.Second)
		}
		storage.awaitHomes(t, len(addresses))
		time.Sleep(timing.SessionIdle + 2*timing.BriefIdle)
		if homes := len(storage.homes()); homes != 2 {
			t.Errorf("%d reservations hours after the crowd", homes)
		}
	})
}

func TestHubsLeaveASilentRelayBeforeAnElection(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const electionTimeout = 400 * time.Millisecond
		wires, addresses := startWires(t, 3)
		for _, w := range wires {
			w.set(func(w *wire) { w.delay = 10 * time.Millisecond })
		}
		x, y := startHub(t, "x", addresses, "y"), startHub(t, "y", addresses, "x")
		x.waits(t, y, time.Second)
		for i, address := range addresses {
			wires[i].silence(strings.HasPrefix(address, x.Path(y.id).Via))
		}
		x.reach(t, y.id, electionTimeout)
	})
}

func TestHubReachesOtherHubsThroughManyRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 4)
		names := numberedNames(20)
		x, used := startHub(t, "x", addresses, names...), map[string]bool{}
		for _, name := range names {
			other := startHub(t, name, addresses, "x")
			x.knowsHub(other)
			x.reach(t, other.id, 125*time.Millisecond)
			used[x.Path(other.id).Via] = true
		}
		if len(used) == 1 {
			t.Errorf("all went by %v", used)
		}
	})
}

func TestJoinersCountTowardsAHubAsSoonAsTheyAreMembers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		names := numberedNames(hubPeers)
		storage := startDevice(t, "storage", relayedOnly).join(addresses, true).awaitHomes(t, 1)
		for _, name := range names {
			startDevice(t, name, relayedOnly).join(addresses, false, "storage").reach(t, storage.id, time.Second)
		}
		if storage.join(addresses, true, names...); !locked(storage, func() bool { return storage.hub }) {
			t.Error("it is no hub")
		}
	})
}
