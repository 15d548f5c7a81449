package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

func TestOtherStrandsDeadRelaysDoNotHideAPeer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 7)
		a, x := startDevice(t, "a", relayedOnly), startDevice(t, "x", relayedOnly)
		for i, w := range wires {
			w.silence(i > 0)
			a.SetCircle(ids.Strand{1, byte(i)}, link.Circle{Relays: addresses[i : i+1], Peers: []ids.Device{x.id}})
			x.SetCircle(ids.Strand{1, byte(i)}, link.Circle{Relays: addresses[i : i+1], Peers: []ids.Device{a.id}})
		}
		time.Sleep(time.Minute)
		a.reach(t, x.id, time.Second)
	})
}

// The voter can reach only the last of its relays, and the others tell callers that it is absent.
func TestAVoterIsSoughtAtEveryRelayOnlyByThoseWhoCannotDoWithoutIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 6)
		last := place("x", addresses, len(addresses)-1)
		x := startDevice(t, "x", relayedOnly).join(addresses[last:][:1], true, "a", "y").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "x").awaitHomes(t, 1)
		for range 20 {
			a.Send(x.id, link.Message{Lane: link.Early, Data: []byte("?")})
			time.Sleep(time.Second)
		}
		if a.dials() > 1+likelyRelays {
			t.Errorf("a member of a strand that works dialled %d relays", a.dials())
		}
		a.SetCircle(testStrand, link.Circle{Relays: addresses, Peers: []ids.Device{x.id}, Stores: []ids.Device{x.id}, Lost: true})
		a.reach(t, x.id, 2*time.Second)
		startDevice(t, "y", relayedOnly).join(addresses, true, "x").reach(t, x.id, 2*time.Second)
	})
}

// What is left of the budget depends on the moment, so this tries several.
func TestSilentPeersLeaveRetriesForLeavingASilentRelay(t *testing.T) {
	for tenths := 60; tenths < 72; tenths++ {
		t.Run(fmt.Sprint(tenths), func(t *testing.T) { silenceRelayAfterPeers(t, tenths) })
	}
}

func silenceRelayAfterPeers(t *testing.T, tenthsOfASecond int) {
	simulate(t, func(t *testing.T) {
		wires, addresses := startWires(t, 2)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "x", "y", "z").awaitHomes(t, 1)
		var voters []*device
		for _, name := range []string{"x", "y", "z"} {
			voters = append(voters, startDevice(t, name, relayedOnly).join(addresses, true, "a").awaitHomes(t, 2))
			a.reach(t, idOf(name), time.Second)
		}
		x, silent := voters[0], voters[1:]
		for _, d := range silent {
			d.crash()
		}
		for range tenthsOfASecond {
			for _, d := range silent {
				a.Send(d.id, link.Message{Lane: link.Urgent, Data: []byte("?")})
			}
			time.Sleep(100 * time.Millisecond)
		}
		a.reach(t, x.id, time.Second)
		used := locked(a, func() string { return a.peers.byID[x.id].current.route.relay.Address().String() })
		wires[slices.Index(addresses, used)].silence(true)
		a.reach(t, x.id, time.Second)
	})
}
