package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
)

// A payment gives up within 5 s, and relies on this for its next try.
func TestADeviceStaysInLineAfterItsCallerHasGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRelay(t, relay.Config{Bandwidth: 100_000}) // which lets in ten a second
		addresses, names := []string{r.Address()}, numberedNames(80)
		storage := startDevice(t, "storage", relayedOnly).join(addresses, true, names...).awaitHomes(t, 1)
		var crowd []*device
		for _, name := range names {
			d := startDevice(t, name, relayedOnly).join(addresses, false, "storage")
			d.Send(storage.id, link.Message{Lane: link.Early, Data: []byte("once")})
			crowd = append(crowd, d)
		}
		outside := func() (waiting []*device) {
			for _, d := range crowd {
				if len(d.homes()) == 0 {
					waiting = append(waiting, d)
				}
			}
			return waiting
		}
		time.Sleep(5 * time.Second)
		late := outside()
		if len(late) == 0 {
			t.Fatal("the relay made nobody wait")
		}
		eventually(t, 30*time.Second, "all get in with nothing more to send", func() bool { return len(outside()) == 0 })
		for _, d := range late {
			d.reach(t, storage.id, time.Second)
		}
	})
}
