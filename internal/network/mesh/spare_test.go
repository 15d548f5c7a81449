package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

func TestASpareReservationGivesWayToHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var relays []*testRelay
		var addresses []string
		for range 3 {
			r := startRelay(t, relay.Config{MaxReservations: 4})
			relays, addresses = append(relays, r), append(addresses, r.Address())
		}
		last := place("x", addresses, 2)
		x := startDevice(t, "x", relayedOnly).join(addresses, true, "a").awaitHomes(t, 2)
		startDevice(t, "a", relayedOnly).join(addresses[last:][:1], false, "x").reach(t, x.id, time.Second)
		for i := range 3 {
			time.Sleep(2 * timing.Keepalive)
			startDevice(t, fmt.Sprint("phone", i), relayedOnly).join(addresses[last:][:1], false).awaitHomes(t, 1)
		}
		if got := relays[last].Load().Reservations; got != 4 {
			t.Error("the relay has", got, "reservations")
		}
	})
}

// Anyone who has had a link can claim to store the strand.
func TestAnUnprovenPeerIsSoughtEverywhereButGetsNoDirectPath(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 6)
		last := place("b", addresses, len(addresses)-1)
		b := startDevice(t, "b", Options{}).join(addresses[last:][:1], false, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", Options{})
		circle := link.Circle{Relays: addresses, Peers: []ids.Device{b.id}, Unproven: []ids.Device{b.id}, Lost: true}
		for _, want := range []string{link.Relayed, link.Direct} {
			a.SetCircle(testStrand, circle)
			for range 100 {
				a.reach(t, b.id, 2*time.Second)
				time.Sleep(time.Second)
			}
			if got := a.Path(b.id).Kind; got != want {
				t.Fatalf("the path is %s, want %s", got, want)
			}
			circle.Unproven = nil
			a.Changed()
			b.Changed()
		}
	})
}
