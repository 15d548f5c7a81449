package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
)

// A device can judge the new copy only once the old one has answered too.
func TestAStrandFollowsItsRelayToANearerPlace(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		old := w.relays[0]
		w.packets.SetLink(old.host.String(), packetnet.Link{Delay: 2 * oneWay})
		admin := w.found(w.newNode(old))
		phone := w.admit(admin, w.newNode(), "write")
		w.list(admin, old.copy(), nil)
		time.Sleep(5 * time.Second)
		w.restartWith(phone)
		phone.commitsWithin(2 * time.Second)
	})
}
