package node_test

import (
	"slices"
	"testing"
	"time"
)

func TestADeviceWithNoCopyGivesTheRelaysThatItHasHeardOf(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		admin := w.foundWith(1)[0]
		phone := w.admitWithoutCopy(admin)
		w.list(admin, w.relays[1], w.relays[0])
		time.Sleep(30 * time.Second)
		l, err := phone.strand().Link(nil)
		w.must(err)
		if want := addressesOf(w.relays[1]); !slices.Equal(l.Relays, want) || !slices.Equal(phone.strand().Relays(), want) {
			w.Errorf("its address has %v, and it lists %v, for %v", l.Relays, phone.strand().Relays(), want)
		}
	})
}
