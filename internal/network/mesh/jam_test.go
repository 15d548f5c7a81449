package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// Pings wait in another class than voters' frames, so no leg shows that those queue.
func TestVotersLeaveARelayAtWhichTheirFramesQueue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		relays, addresses := startRelays(t, 2)
		x, y := startHub(t, "x", addresses, "y"), startHub(t, "y", addresses, "x")
		x.reach(t, y.id, time.Second)
		thin := relays[0]
		if thin.address.Public() != x.Path(y.id).Via {
			thin = relays[1]
		}
		// The same keys choose the same relay again, which is now too thin for them.
		_, _, _ = x.Close(), y.Close(), thin.Close()
		startRelay(t, relay.Config{Dir: thin.config.Dir, Listen: thin.config.Listen, Bandwidth: 100_000})
		x, y = startHub(t, "x", addresses, "y"), startHub(t, "y", addresses, "x")
		x.reach(t, y.id, time.Second)
		if y.reach(t, x.id, time.Second); x.Path(y.id).Via != thin.address.Public() {
			t.Fatal("they began at the other relay")
		}
		const messages = 300
		for range messages {
			x.Send(y.id, link.Message{Lane: link.Steady, Data: make([]byte, 1000)})
			time.Sleep(7 * time.Millisecond)
		}
		if time.Sleep(50 * time.Millisecond); len(y.inbox) != messages {
			t.Errorf("%d have come, by %+v", len(y.inbox), x.Path(y.id))
		}
	})
}

func TestAHostThatIsSaidToBeSilentIsCalledOnlyOnceTheVisitIsSpent(t *testing.T) {
	inParish(t, func(p *parish) {
		p.SetLink(hubHost, packetnet.Link{Loss: 1})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Early, Letter: true, Data: []byte("?probe")})
		time.Sleep(time.Millisecond)
		p.phone.fromRelay(p.home(), hop.Frame{Type: hop.TypeSilent, Device: p.hub.id})
		for repeats := 1; repeats <= 6; repeats++ {
			time.Sleep(link.RepeatAfter(0))
			p.phone.Repeat(p.hub.id)
			calls := locked(p.phone.device, func() bool { return p.phone.peers.byID[p.hub.id].mustCall })
			if busy := p.phone.BusyUntil(p.hub.id).After(time.Now()); calls != (repeats == 6) || busy {
				p.Errorf("after %d repeats, calling = %v and busy = %v", repeats, calls, busy)
			}
		}
	})
}
