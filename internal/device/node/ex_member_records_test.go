package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestNoSecretThatARemovedDeviceKnowsLeadsToALaterRelay(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		admin := w.foundWith(1)[0]
		former := w.admit(admin, w.newNode(), "write")
		earlier := w.link(admin, "write")
		admin.remove(former)
		later := w.link(admin, "write")
		w.list(admin, w.relays[1], w.relays[0])
		time.Sleep(time.Minute)

		r, err := admin.strand().Roster()
		w.must(err)
		for secret, isPrivate := range map[[32]byte]bool{r.DiscoveryKeys[0]: true, later.Secret(): true, r.DiscoveryKeys[1]: false, earlier.Secret(): false} {
			records := make(chan []byte, 8)
			w.must(admin.node.Network().Lookup(w.Context(), secret, r.Relays, func(_ ids.Device, record []byte) { records <- record }))
			if len(records) == 0 {
				w.Fatal("a secret leads to no voter")
			}
			where := new(wire.Whereabouts)
			w.must(wire.Unmarshal(<-records, where))
			if isPrivate != (len(where.GetRelays()) > 0) {
				w.Errorf("a record names %v, and its secret is private: %v", where.GetRelays(), isPrivate)
			}
		}
	})
}
