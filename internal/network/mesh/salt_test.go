package mesh

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/hop"
)

func TestAConnectionIsSaltedFromItsFirstAnswer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var unsalted atomic.Int64
		r := startOwnRelay(t)
		worldOf(t).SetFilter(func(_, _ netip.AddrPort, packet []byte) bool {
			if packet[0] != hop.Salted && hop.Kind(packet[1]) != hop.KindHello {
				unsalted.Add(1)
			}
			return true
		})
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		a.reach(t, b.id, time.Second)
		a.Suspend()
		a.Resume()
		if a.reach(t, b.id, time.Second); unsalted.Load() > 0 {
			t.Errorf("%d packets had no salt", unsalted.Load())
		}
	})
}

func TestAConnectionStartsAfreshAtARelayThatHasGoneBackARelease(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		a.reach(t, b.id, time.Second)
		a.Suspend()
		var refused, hellos atomic.Int64
		worldOf(t).SetFilter(func(_, _ netip.AddrPort, packet []byte) bool {
			if kind := hop.Kind(packet[1]); kind == hop.KindTicket && packet[0] == hop.Salted {
				packet[0]++ // which the relay refuses, as an older one would the packet itself
				refused.Add(1)
			} else if kind == hop.KindHello && packet[0] == hop.Version {
				hellos.Add(1)
			}
			return true
		})
		a.Resume()
		if a.reach(t, b.id, time.Second); refused.Load() == 0 || hellos.Load() == 0 {
			t.Errorf("%d refusals led to %d hellos", refused.Load(), hellos.Load())
		}
	})
}
