package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/timing"
)

// This test is expected to fail: it shows an open fault, and passes only for as long as that is there.
// journal/spare-reservations.md says why a relay keeps half its places from spares.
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
		a.Send(x.id, link.Message{Lane: link.Early, Data: []byte("?")})
		if time.Sleep(time.Second); !a.Path(x.id).Offline {
			t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
		}
	})
}
