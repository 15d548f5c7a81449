package mesh

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
)

// startHub returns a server that stores enough strands to be a hub, one of them with the given peers.
func startHub(t *testing.T, name string, relays []string, peers ...string) *device {
	d := startDevice(t, name, relayedOnly).join(relays, true, peers...)
	for i := range hubStrands {
		d.SetCircle(ids.Strand{2, byte(i)}, link.Circle{Relays: relays, Storage: true})
	}
	return d.awaitHomes(t, len(relays))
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
		before := phone.metrics.relayDials.Load()
		phone.Resume()
		for _, name := range voters {
			phone.reach(t, idOf(name), hedge/2)
		}
		if dials := phone.metrics.relayDials.Load() - before; dials != 1 {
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
		phone.reach(t, hub.id, hedge/2)
	})
}

func TestStorageIsAHubOnlyWhileItHasACrowd(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 4)
		var names []string
		for i := range hubSessions {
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
		time.Sleep(idleLife + hubMemory + time.Minute)
		if homes := len(storage.homes()); homes != 2 {
			t.Errorf("%d reservations an hour after the crowd", homes)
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
			x.awake.Load().directory.noteHub(other.id, true)
			x.reach(t, other.id, hedge/2)
			used[x.Path(other.id).Via] = true
		}
		if len(used) == 1 {
			t.Errorf("all went by %v", used)
		}
	})
}
