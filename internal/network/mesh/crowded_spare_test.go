package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/relay"
)

func TestAVoterIsFoundAtAThirdRelayThatIsOverHalfFull(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var addresses []string
		for range 3 {
			addresses = append(addresses, startRelay(t, relay.Config{MaxReservations: 8}).Address())
		}
		third := addresses[place("x", addresses, 2):][:1]
		x := startDevice(t, "x", relayedOnly).join(addresses, true, "a").awaitHomes(t, 2)
		a := startDevice(t, "a", relayedOnly).join(third, false, "x")
		a.reach(t, x.id, time.Second)
		for i := range 4 {
			startDevice(t, fmt.Sprint("phone", i), relayedOnly).join(third, false).awaitHomes(t, 1)
		}
		time.Sleep(4 * timing.Keepalive)
		a.reach(t, x.id, time.Second)
	})
}

func TestAHomeTakesASparesPlaceAtOnceAndTheSpareComesBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var relays []*testRelay
		var addresses []string
		for range 3 {
			r := startRelay(t, relay.Config{MaxReservations: 2})
			relays, addresses = append(relays, r), append(addresses, r.Address())
		}
		last := place("x", addresses, 2)
		third := addresses[last:][:1]
		x := startDevice(t, "x", relayedOnly).join(addresses, true, "a").awaitHomes(t, 2)
		a := startDevice(t, "a", relayedOnly).join(third, false, "x", "phone").awaitHomes(t, 1)
		time.Sleep(2 * timing.Keepalive)
		if got := relays[last].Load().Reservations; got != 2 {
			t.Fatal("the relay has", got, "reservations")
		}
		began := time.Now()
		phone := startDevice(t, "phone", relayedOnly).join(third, false, "a").awaitHomes(t, 1)
		if took := time.Since(began); took > time.Second {
			t.Error("the phone waited", took)
		}
		time.Sleep(4 * timing.Keepalive) // the spare is asked for again meanwhile
		a.reach(t, phone.id, time.Second)
		if got := relays[last].Load().Reservations; got != 2 {
			t.Fatal("the relay has", got, "reservations")
		}
		phone.Close()
		time.Sleep(timing.ConnIdle + 4*timing.Keepalive)
		a.reach(t, x.id, time.Second)
	})
}

func TestARestartedVoterGetsItsPlaceBackAtAFullRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		only := []string{startRelay(t, relay.Config{MaxReservations: 2}).Address()}
		x := startDevice(t, "x", relayedOnly).join(only, true, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(only, false, "x").awaitHomes(t, 1)
		a.reach(t, x.id, time.Second)
		x.Close()
		startDevice(t, "phone", relayedOnly).join(only, false).awaitHomes(t, 1)
		x = startDevice(t, "x", relayedOnly).join(only, true, "a")
		time.Sleep(time.Minute)
		a.reach(t, x.id, time.Second)
		x.awaitHomes(t, 1)
	})
}

func TestAVoterIsFoundAtAThirdRelayThatPhonesHaveFilled(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var addresses []string
		for range 3 {
			addresses = append(addresses, startRelay(t, relay.Config{MaxReservations: 4}).Address())
		}
		third := addresses[place("x", addresses, 2):][:1]
		x := startDevice(t, "x", relayedOnly).join(addresses, true, "a", "b").awaitHomes(t, 2)
		time.Sleep(2 * timing.Keepalive)
		for i := range 4 {
			startDevice(t, fmt.Sprint("phone", i), relayedOnly).join(third, false).awaitHomes(t, 1)
		}
		startDevice(t, "a", relayedOnly).join(third, false, "x").reach(t, x.id, time.Second)
		time.Sleep(timing.ConnIdle + 4*timing.Keepalive)
		startDevice(t, "b", relayedOnly).join(third, false, "x").reach(t, x.id, time.Second)
	})
}
