package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

// Voters use the urgent lane only when in trouble, so its round trip alone would keep the trouble's delay for ever.
func TestAPeersDelayFollowsWhicheverLaneIsInUse(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, relays := startRelays(t, 1)
		a := startDevice(t, "a", onOwnHost).join(relays, false, "b")
		b := startDevice(t, "b", relayedOnly).join(relays, false, "a").awaitHomes(t, 1)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 50 * time.Millisecond})
		a.reach(t, b.id, time.Second)
		a.reach(t, b.id, time.Second)
		slow := a.Delay(b.id)
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: time.Millisecond})
		for range 50 {
			a.Send(b.id, link.Message{Lane: link.Steady, Data: []byte("entry")})
			time.Sleep(50 * time.Millisecond)
		}
		// The lock is held, to show that it isn't needed.
		e := locked(a, func() link.Estimate { return a.Estimate(b.id) })
		if slow < 90*time.Millisecond || e.Delay > 5*time.Millisecond || time.Since(e.At) > 50*time.Millisecond {
			t.Errorf("the delay went from %v to %v, measured %v ago", slow, e.Delay, time.Since(e.At))
		}
	})
}
