// These tests simulate minutes of traffic, which is slow under the race detector.

//go:build !race

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestABusyMemberBesideTheVotersOutlastsARelayOutage(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, leader, _ := w.onOneLAN(3)
		// Whether a till comes to have a path to a follower depends on its id, and about every other one doesn't.
		for range 30 {
			till := w.admit(voters[0], w.newNode(), "write")
			w.goDirect(till)
			till.commitsWithin(time.Minute)
			w.must(till.paysFor(25 * time.Second))
			if slices.ContainsFunc(w.followers(leader), func(d *device) bool { return till.node.Network().Path(d.id).Kind == link.Direct }) {
				till.stop()
				continue
			}
			w.relays[0].kill()
			w.must(till.paysFor(95 * time.Second))
			return
		}
		w.Fatal("every till has a direct path to a follower")
	})
}

// paysFor writes twice a second, until a write fails.
func (d *device) paysFor(while time.Duration) (err error) {
	for began := time.Now(); err == nil && time.Since(began) < while; time.Sleep(500 * time.Millisecond) {
		_, err = d.exec(increment)
	}
	return err
}
