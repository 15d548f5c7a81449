package mesh

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// These are ways in which other relayed networks have failed their users.

// place returns the index in addresses of a device's nth choice.
func place(name string, addresses []string, n int) int {
	var all []relayaddr.Address
	for _, text := range addresses {
		a, _ := relayaddr.ParseAddress(text)
		all = append(all, a)
	}
	return slices.Index(all, relayaddr.Rank(idOf(name), all)[n])
}

func (d *device) isAt(address string) bool {
	return slices.ContainsFunc(d.homes(), func(public string) bool { return strings.HasPrefix(address, public) })
}

func TestIdleDeviceOutlivesEveryRelayRestartingInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 3)
		a, b := pair(t, addresses, relayedOnly)
		for range 2 {
			for i, r := range relays {
				r.Close()
				relays[i] = startRelay(t, r.config)
				a.reach(t, b.id, 5*time.Second)
			}
		}
		b.Suspend()
		b.Resume()
		a.reach(t, b.id, 2*time.Second)
	})
}

func TestOnlyRelayComesBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		relays[0].Close()
		time.Sleep(3 * time.Second)
		if state := b.Relays(testStrand)[0]; state.Reserved || state.Problem == "" {
			t.Errorf("with the relay down: %+v", state)
		}
		startRelay(t, relays[0].config)
		a.reach(t, b.id, 6*time.Second)
	})
}

func TestRestartsUseUpNoAllowance(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRelay(t, relay.Config{MaxReservations: 1})
		for range 100 {
			startDevice(t, "a", relayedOnly).join([]string{r.Address()}, false).awaitHomes(t, 1).Close()
		}
		eventually(t, 5*time.Second, "nothing is left at the relay", func() bool { return r.Load() == relay.Load{} })
	})
}

func TestManyDevicesShareOneAddress(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const devices = 500
		r := startRelay(t, relay.Config{})
		for i := range devices {
			startDevice(t, fmt.Sprint(i), relayedOnly).join([]string{r.Address()}, false)
		}
		eventually(t, 20*time.Second, "all have reservations", func() bool { return r.Load().Reservations == devices })
	})
}

// crash ends a device without a word to anyone.
func (d *device) crash() {
	d.socket().Close()
	d.Close()
}

func TestRestartedPeerIsReachableAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 2)
		a, b := pair(t, addresses, relayedOnly)
		for range 5 {
			a.reach(t, b.id, time.Second)
			b.crash()
			b = startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		}
	})
}

func TestBusyPathLeavesASilentRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 3)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		b := startDevice(t, "b", relayedOnly).join(addresses, true, "a").awaitHomes(t, 2)
		a.reach(t, b.id, time.Second)
		wires[place("b", addresses, 0)].silence(true)
		t.Log("resumed after", a.reach(t, b.id, 2*time.Second))
		eventually(t, timing.Keepalive+6*time.Second, "storage has a new standby", func() bool {
			return b.isAt(addresses[place("b", addresses, 2)])
		})
	})
}

// startStaller returns a relay that answers nothing after its first packet to each device.
func startStaller(t *testing.T) string {
	r := startRelay(t, relay.Config{})
	at, answered := netip.MustParseAddrPort(r.address.HostPort), map[netip.AddrPort]bool{}
	worldOf(t).SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
		if from != at {
			return true
		}
		first := !answered[to]
		answered[to] = true
		return first
	})
	return r.Address()
}

func TestIdleDeviceGetsPastASilentRelayAndAStallingOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 2)
		addresses = append(addresses, startStaller(t))
		name := "b"
		for place(name, addresses, 1) != 2 {
			name += "b"
		}
		a := startDevice(t, "a", relayedOnly).join(addresses, false, name)
		b := startDevice(t, name, relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		wires[place(name, addresses, 0)].silence(true)
		t.Log("reached after", a.reach(t, b.id, timing.Keepalive+7*time.Second))
	})
}

func TestDeadHintIsSkippedQuickly(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 3)
		wires[place("b", addresses, 0)].silence(true)
		b := startDevice(t, "b", relayedOnly).join(addresses, true).awaitHomes(t, 1)
		startDevice(t, "a", relayedOnly).join(addresses, false, "b").reach(t, b.id, time.Second)
	})
}

func TestFullRelaysPassDevicesOn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var addresses []string
		for range 6 {
			addresses = append(addresses, startRelay(t, relay.Config{MaxReservations: 1}).Address())
		}
		for n := range 5 {
			startDevice(t, fmt.Sprint(n), relayedOnly).join(addresses[place("b", addresses, n):][:1], false).awaitHomes(t, 1)
		}
		b := startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		if first := b.Relays(testStrand)[0]; first.Problem != "the relay is full" {
			t.Errorf("first choice: %+v", first)
		}
		// This caller has no reservation anywhere, and needs none.
		startDevice(t, "a", relayedOnly).join(addresses, false, "b").reach(t, b.id, time.Second)
		if dials := b.dials(); dials != 6 {
			t.Errorf("%d dials to 6 relays", dials)
		}
	})
}

func TestClonesDoNotEvictEachOtherInALoop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		first := startDevice(t, "twin", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		second := startDevice(t, "twin", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "twin").awaitHomes(t, 1)
		for range 20 {
			first.reach(t, a.id, 2*time.Second)
			second.reach(t, a.id, 2*time.Second)
			time.Sleep(100 * time.Millisecond)
		}
		if dials := first.dials() + second.dials(); dials > 3 {
			t.Errorf("%d dials", dials)
		}
		if state := first.Relays(testStrand)[0]; !strings.Contains(state.Problem, "another copy") {
			t.Errorf("the clash is not reported: %+v", state)
		}
	})
}

func TestABusyDeviceTakesItsPlaceBackOnceItsCloneHasGone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		first := startDevice(t, "twin", relayedOnly).join(addresses, false, "a", "b").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "twin").awaitHomes(t, 1)
		startDevice(t, "twin", relayedOnly).join(addresses, false).awaitHomes(t, 1).crash()
		for end := time.Now().Add(timing.RouteIdle + timing.Keepalive + time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			first.reach(t, a.id, 2*time.Second)
		}
		b := startDevice(t, "b", relayedOnly).join(addresses, false, "twin").awaitHomes(t, 1)
		b.reach(t, first.id, time.Second)
	})
}

func TestExpiredMappings(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 1)
		a, b := pair(t, addresses, relayedOnly)
		a.reach(t, b.id, time.Second)
		time.Sleep(300 * time.Millisecond)
		wires[0].forgetMappings()
		b.Changed()
		t.Log("told of the change:", a.reach(t, b.id, 3*time.Second))
		time.Sleep(300 * time.Millisecond)
		wires[0].forgetMappings()
		t.Log("not told:", a.reach(t, b.id, timing.Keepalive+5*time.Second))
	})
}

func TestIdlePhoneCostsTheSameInManyStrands(t *testing.T) {
	for _, strands := range []int{1, 10, 50} {
		t.Run(fmt.Sprint(strands), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				wires, addresses := startWires(t, 3)
				phone := startDevice(t, "phone", Options{})
				for i := range strands {
					// The strands have three lists of relays between them.
					phone.SetCircle(ids.Strand{2, byte(i)}, link.Circle{Relays: addresses[i%3:], Peers: []ids.Device{{byte(i)}}})
				}
				time.Sleep(2 * time.Second) // for the handshake's last acknowledgements
				for _, w := range wires {
					w.set(func(w *wire) { w.packets, w.bytes = nil, 0 })
				}
				time.Sleep(time.Hour)
				var packets []time.Time
				bytes := 0
				for _, w := range wires {
					w.set(func(w *wire) { packets, bytes = append(packets, w.packets...), bytes+w.bytes })
				}
				slices.SortFunc(packets, time.Time.Compare)
				bursts := len(slices.CompactFunc(packets, func(a, b time.Time) bool { return a.Sub(b).Abs() < time.Second }))
				if bursts == 0 || bursts > int(time.Hour/timing.Keepalive)+1 || bytes*24 > 5e6 {
					t.Errorf("%d bursts an hour, and %d bytes a day", bursts, bytes*24)
				}
			})
		})
	}
}

func TestSilentRelaysIdleDevicesRehomeWithoutAStampede(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const devices = 300
		wires, addresses := startWires(t, 4)
		addresses[0] += "/1000"
		var displaced []*device
		for i := range devices {
			if place(fmt.Sprint(i), addresses, 0) == 0 {
				displaced = append(displaced, startDevice(t, fmt.Sprint(i), relayedOnly).join(addresses, false).awaitHomes(t, 1))
			}
		}
		wires[0].silence(true)
		for second := 0; len(displaced) > 0; second++ {
			time.Sleep(time.Second)
			before := len(displaced)
			displaced = slices.DeleteFunc(displaced, func(d *device) bool { return !d.isAt(addresses[0]) && len(d.homes()) == 1 })
			if moved := before - len(displaced); moved > devices/5 || second > 20 {
				t.Fatalf("in second %d, %d devices moved and %d were left", second, moved, len(displaced))
			}
		}
	})
}

func TestDeviceReturnsToItsRelayAfterALongOutage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 2)
		a, b := pair(t, addresses, relayedOnly)
		home := place("b", addresses, 0)
		wires[home].silence(true)
		time.Sleep(3 * time.Hour)
		a.reach(t, b.id, time.Second)
		if dials := b.dials(); dials > 50 {
			t.Errorf("%d dials in three hours", dials)
		}
		wires[home].silence(false)
		eventually(t, 16*time.Minute, "it is at its first choice alone", func() bool { return b.isAt(addresses[home]) && len(b.homes()) == 1 })
	})
}

func TestDrainMovesDevicesWithoutLosingAMessage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 2)
		a, b := pair(t, addresses, relayedOnly)
		a.reach(t, b.id, time.Second)
		home := relays[place("b", addresses, 0)]
		drained := make(chan relay.Load)
		go func() {
			_ = home.Drain(t.Context())
			load := home.Load()
			home.Close()
			drained <- load
		}()
		sent := 0
		for after := -1; after != 0; after-- {
			a.Send(b.id, link.Message{Lane: link.Urgent, Data: []byte{1}})
			sent++
			select {
			case load := <-drained:
				if after = 50; load.Connections > 0 {
					t.Errorf("left after the drain: %+v", load)
				}
			case <-time.After(2 * time.Millisecond):
			}
		}
		for range sent {
			b.next(t)
		}
	})
}

func TestNewRelayTakesItsShare(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 2)
		var devices []*device
		movers := 0
		for i := range 60 {
			devices = append(devices, startDevice(t, fmt.Sprint(i), relayedOnly).join(addresses[:1], false).awaitHomes(t, 1))
			movers += place(fmt.Sprint(i), addresses, 0)
		}
		for _, d := range devices {
			d.join(addresses, false)
		}
		eventually(t, 15*time.Second, "the new relay has its share", func() bool { return relays[1].Load().Reservations == movers })
		eventually(t, timing.Keepalive+5*time.Second, "the old one is rid of them", func() bool { return relays[0].Load().Reservations == len(devices)-movers })
	})
}

func TestSlowStorageDoesNotSendCallersToEveryRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 12)
		var slow []string
		var wires []*wire
		for _, r := range relays {
			w := startWire(t, r)
			wires, slow = append(wires, w), append(slow, w.address)
		}
		storage := startDevice(t, "storage", relayedOnly).join(slow, true, "phone").awaitHomes(t, 2)
		phone := startDevice(t, "phone", relayedOnly).join(addresses, false, "storage").awaitHomes(t, 1)
		secret := [32]byte{1}
		storage.Publish(secret, slow[place("storage", slow, 0):][:1], []byte("here"))
		eventually(t, 5*time.Second, "the record is filed", func() bool { return storage.publisher.Due(time.Now()) == nil })
		phone.reach(t, storage.id, time.Second)
		for _, w := range wires {
			w.silence(true)
		}
		for range 50 {
			phone.Send(storage.id, link.Message{Lane: link.Early, Data: []byte("?")})
			time.Sleep(100 * time.Millisecond)
		}
		if len(phone.lookup(t, secret, addresses)) != 1 {
			t.Error("the record was not found")
		}
		// Its home, three for the search, and for the lookup one at random and one if the answer is slow.
		if dials := phone.dials(); dials > 1+likelyRelays+2 {
			t.Errorf("%d dials", dials)
		}
	})
}

func TestDeviceOnADeadLinkDialsFewRelaysAtOnceAndRecovers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 12)
		var wires []*wire
		var far []string
		for _, r := range relays {
			w := startWire(t, r)
			wires, far = append(wires, w), append(far, w.address)
		}
		storage := startDevice(t, "storage", relayedOnly).join(addresses, true, "phone").awaitHomes(t, 2)
		phone := startDevice(t, "phone", relayedOnly).join(far, false, "storage").awaitHomes(t, 1)
		phone.reach(t, storage.id, time.Second)
		for _, w := range wires {
			w.silence(true)
		}
		for range 600 {
			phone.Send(storage.id, link.Message{Lane: link.Early, Data: []byte("?")})
			time.Sleep(100 * time.Millisecond)
		}
		// Each relay once, and then two at a time, for 5 s each.
		if dials := phone.dials(); dials > 12+2+2*60/5 {
			t.Errorf("%d dials in a minute", dials)
		}
		for _, w := range wires {
			w.silence(false)
		}
		phone.reach(t, storage.id, 10*time.Second)
	})
}

func TestSlowPeerIsNotCalledAgainAndAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 1)
		w := startWire(t, relays[0])
		b := startDevice(t, "b", relayedOnly).join([]string{w.address}, true, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		a.reach(t, b.id, time.Second)
		// It is slow every other time, so that a new session's handshake says nothing of the next delay.
		for i := range 12 {
			w.set(func(w *wire) { w.delay = time.Duration(i%2) * 500 * time.Millisecond })
			a.Send(b.id, link.Message{Lane: link.Urgent, Data: []byte("?")})
			time.Sleep(1500 * time.Millisecond)
		}
		if stalls := a.counted().stalls; stalls > 1 {
			t.Errorf("%d stalls", stalls)
		}
	})
}
