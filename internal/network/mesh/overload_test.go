package mesh

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

func numberedNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(i))
	}
	return names
}

// waits times an echo every 20 ms for so long, and returns the waits in order of size.
func (d *device) waits(t *testing.T, to *device, period time.Duration) (all []time.Duration) {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		all = append(all, d.reach(t, to.id, 5*time.Second))
	}
	slices.Sort(all)
	return all
}

func TestQueuedAnswerIsNotTakenForADeadPath(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 1)
		w := startWire(t, relays[0])
		b := startDevice(t, "b", relayedOnly).join([]string{w.address}, true, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		a.reach(t, b.id, time.Second)
		time.Sleep(time.Second)
		routes := a.counted().routes
		w.set(func(w *wire) { w.delay = 700 * time.Millisecond })
		a.reach(t, b.id, 2*time.Second)
		if dials, c := a.dials(), a.counted(); dials > 1 || c.handshakes > 1 || c.routes > routes {
			t.Errorf("%d dials, and %+v", dials, c)
		}
	})
}

func TestCrowdAtACappedRelayGetsInAndSparesThoseInside(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const uplink = 1_250_000
		r := startRelay(t, relay.Config{Dir: t.TempDir(), Listen: ownHost + ":0", Bandwidth: uplink * 9 / 10})
		dropped, addresses, names := capUplink(t, ownHost, uplink), []string{r.Address()}, numberedNames(200)
		storage := startDevice(t, "storage", relayedOnly).join(addresses, true, append(names, "busy")...).awaitHomes(t, 1)
		busy := startDevice(t, "busy", relayedOnly).join(addresses, false, "storage")
		busy.reach(t, storage.id, time.Second)
		var crowd []*device
		for _, name := range names {
			crowd = append(crowd, startDevice(t, name, relayedOnly))
		}
		var arriving sync.WaitGroup
		defer arriving.Wait()
		for _, d := range crowd {
			arriving.Go(func() { d.join(addresses, false, "storage").reach(t, storage.id, 6*time.Second) })
		}
		if waits := busy.waits(t, storage, 5*time.Second); waits[len(waits)*9/10] > 10*time.Millisecond || dropped() > 0 {
			t.Errorf("a tenth of echoes took over %v, and the link dropped %d packets", waits[len(waits)*9/10], dropped())
		}
	})
}

func TestBulkFillsAnUplinkOfUnknownRateButNotItsQueue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const uplink, piece, seconds = 1_250_000, 50_000, 10
		wires, addresses := startWires(t, 1)
		wires[0].set(func(w *wire) { w.delay = 10 * time.Millisecond })
		storage := startDevice(t, "storage", onOwnHost).join(addresses, true, "busy", "behind").awaitHomes(t, 1)
		busy := startDevice(t, "busy", relayedOnly).join(addresses, false, "storage")
		behind := startDevice(t, "behind", relayedOnly).join(addresses, false, "storage").awaitHomes(t, 1)
		capUplink(t, ownHost, uplink)
		calm := busy.waits(t, storage, time.Second)[0]
		for range 2 * seconds * uplink / piece {
			storage.Send(behind.id, link.Message{Lane: link.Bulk, Data: make([]byte, piece)})
		}
		waits := busy.waits(t, storage, seconds*time.Second)
		queued, used := waits[len(waits)*9/10]-calm, float64(len(behind.inbox))*piece/seconds/uplink
		if t.Logf("a tenth of echoes queued over %v, and bulk had %.2f of the link", queued, used); queued > 10*time.Millisecond || used < 0.7 {
			t.Fail()
		}
	})
}

func TestStorageRationsItsSearchesForDevicesThatHaveGone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const seconds = 10
		relays, direct := startRelays(t, 1)
		w, names := startWire(t, relays[0]), numberedNames(300)
		storage := startDevice(t, "storage", relayedOnly).join([]string{w.address}, true, names...).awaitHomes(t, 1)
		for _, name := range names {
			d := startDevice(t, name, relayedOnly).join(direct, false, "storage")
			d.reach(t, storage.id, time.Second)
			d.Close()
		}
		w.set(func(w *wire) { w.bytes = 0 })
		for range seconds {
			for _, name := range names {
				storage.Send(idOf(name), link.Message{Lane: link.Steady, Data: []byte("entry")})
			}
			time.Sleep(time.Second)
		}
		const bytesPerCall, callsBackBurst, callsBackPerSecond = 1000, 100, 50
		w.set(func(w *wire) {
			if t.Log(w.bytes); w.bytes > (callsBackBurst+seconds*callsBackPerSecond)*bytesPerCall {
				t.Errorf("the searches took %d bytes", w.bytes)
			}
		})
	})
}

// startHoarder returns three relays, of which the device's first choice answers everything and forwards next to nothing.
func startHoarder(t *testing.T, name string) (addresses []string) {
	relays, addresses := startRelays(t, 3)
	first := relays[place(name, addresses, 0)]
	first.Close()
	first.config.Bandwidth = 1
	startRelay(t, first.config)
	return addresses
}

func (d *device) hasLeftItsFirstChoice() bool {
	first := d.Relays(testStrand)[0]
	return !first.Reserved && first.Problem != "" && len(d.homes()) == 1
}

func TestRelayThatForwardsNothingIsLeftWithinSeconds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		addresses := startHoarder(t, "phone")
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false, "x").awaitHomes(t, 1)
		hub := startDevice(t, "x", relayedOnly).becomeHub(addresses, "phone").awaitHomes(t, 2)
		phone.knowsHub(hub)
		phone.reach(t, hub.id, time.Second)
		eventually(t, 4*time.Second, "the phone has a home that works", phone.hasLeftItsFirstChoice)
	})
}

func TestIdleDeviceLeavesARelayThatForwardsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		phone := startDevice(t, "phone", relayedOnly).join(startHoarder(t, "phone"), false)
		time.Sleep(5*time.Minute - timing.Keepalive)
		eventually(t, timing.Keepalive+5*time.Second, "the phone has a home that works", phone.hasLeftItsFirstChoice)
	})
}

func TestSlowRelayIsNotTakenForOneThatForwardsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 1)
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false).awaitHomes(t, 1)
		wires[0].set(func(w *wire) { w.delay = 900 * time.Millisecond })
		time.Sleep(15 * time.Minute)
		if dials := phone.dials(); dials != 1 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestSlowNetworkDoesNotSendADeviceToEveryRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 12)
		var far []string
		var wires []*wire
		for _, r := range relays {
			w := startWire(t, r)
			wires, far = append(wires, w), append(far, w.address)
		}
		voters := []string{"x", "y", "z"}
		phone := startDevice(t, "phone", relayedOnly).join(far, false, voters...)
		for _, name := range voters {
			phone.reach(t, startHub(t, name, addresses, "phone").id, time.Second)
		}
		time.Sleep(time.Minute)
		before := phone.dials()
		for second := range 60 {
			for _, w := range wires {
				w.set(func(w *wire) { w.delay = min(time.Duration(second)*300*time.Millisecond, 3*time.Second) })
			}
			for _, name := range voters {
				phone.Send(idOf(name), link.Message{Lane: link.Early, Data: []byte("?")})
			}
			time.Sleep(time.Second)
		}
		phone.reach(t, idOf("x"), 7*time.Second)
		if dials := phone.dials() - before; dials > 2 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestRelayThatAloneIsSilentIsLeftInPeace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 2)
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false, "asleep").awaitHomes(t, 1)
		wires[place("phone", addresses, 0)].silence(true)
		eventually(t, timing.Keepalive+5*time.Second, "it has a new home", func() bool { return phone.isAt(addresses[place("phone", addresses, 1)]) })
		for range 12 {
			phone.Send(idOf("asleep"), link.Message{Lane: link.Early, Data: nil})
			time.Sleep(time.Second)
		}
		if dials := phone.dials(); dials != 2 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestAnOutageMakesNoNewConnection(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		a.reach(t, b.id, time.Second)
		wires[0].silence(true)
		for range 8 {
			a.Send(b.id, link.Message{Lane: link.Urgent, Data: nil})
			time.Sleep(time.Second)
		}
		if dials := a.dials(); dials != 1 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestAllSessionsLeaveASilentRelayWithTheFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 2)
		wires := []*wire{startWire(t, relays[0]), startWire(t, relays[1])}
		far := []string{wires[0].address, wires[1].address}
		phone := startDevice(t, "phone", relayedOnly).join(far, false, "x", "y").awaitHomes(t, 1)
		for _, name := range []string{"x", "y"} {
			hub := startHub(t, name, addresses, "phone")
			phone.knowsHub(hub)
			phone.reach(t, hub.id, time.Second)
		}
		time.Sleep(time.Second)
		wires[place("phone", far, 0)].silence(true)
		phone.reach(t, idOf("x"), time.Second)
		phone.reach(t, idOf("y"), 250*time.Millisecond)
	})
}

func TestCallThatIsAdvancingMakesNoSecondConnection(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 3)
		var far []string
		for _, r := range relays {
			far = append(far, startWire(t, r).set(func(w *wire) { w.delay = 250 * time.Millisecond / 3 }).address)
		}
		callee := startDevice(t, "callee", relayedOnly).join(addresses, false, "caller").awaitHomes(t, 1)
		caller := startDevice(t, "caller", relayedOnly).join(far, false, "callee")
		caller.reach(t, callee.id, time.Second)
		needed := int64(2)
		if place("caller", far, 0) == place("callee", far, 0) {
			needed = 1
		}
		if dials := caller.dials(); dials != needed {
			t.Errorf("%d dials where %d were needed", dials, needed)
		}
	})
}

func TestRelayThatPausesKeepsItsCircuits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 2)
		a, b := pair(t, addresses, relayedOnly)
		a.reach(t, b.id, time.Second)
		for _, d := range []*device{a, b} {
			d.join(addresses, true, "a", "b").awaitHomes(t, 2)
		}
		paused, before := wires[place("b", addresses, 0)], a.dials()
		paused.silence(true)
		a.reach(t, b.id, 2*time.Second)
		time.Sleep(6 * time.Second)
		paused.silence(false)
		a.awaitHomes(t, 2)
		if dials := a.dials() - before; dials != 0 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestHubsOvertakeACrowdOnASlowLeg(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRelay(t, relay.Config{Dir: t.TempDir(), Listen: ownHost + ":0"})
		addresses, names := []string{r.Address()}, numberedNames(64)
		x, y := startHub(t, "x", addresses, append(names, "y")...), startHub(t, "y", addresses, append(names, "x")...)
		var crowd []*device
		for _, name := range names {
			d := startDevice(t, name, relayedOnly).join(addresses, false, "x", "y")
			d.reach(t, x.id, time.Second)
			d.reach(t, y.id, time.Second)
			crowd = append(crowd, d)
		}
		x.reach(t, y.id, time.Second)
		capUplink(t, ownHost, 250_000)
		for _, d := range crowd {
			d.Send(y.id, link.Message{Lane: link.Urgent, Data: make([]byte, 30_000)})
		}
		time.Sleep(time.Second)
		began := time.Now()
		x.Send(y.id, link.Message{Lane: link.Urgent, Data: make([]byte, 20_000)})
		for y.next(t).from != x.id {
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestCallersThatGiveUpDoNotCloseTheDoor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const roundTrip, callers = 100 * time.Millisecond, 600
		wires, addresses := startWires(t, 1)
		wires[0].set(func(w *wire) { w.delay = roundTrip / 2 })
		var quitting sync.WaitGroup
		for i := range callers {
			quitter := startDevice(t, fmt.Sprint("quitter", i), Options{Relays: addresses})
			patience := roundTrip / 2
			if i > callers/2 {
				patience += roundTrip // for proving its address
			}
			quitting.Go(func() {
				time.Sleep(patience)
				quitter.crash()
			})
			time.Sleep(2500 * time.Microsecond)
		}
		quitting.Wait()
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false)
		eventually(t, 3*time.Second, "the phone has a home", func() bool { return len(phone.homes()) == 1 })
	})
}
