package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALatecomerDoesNotAskAheadOfTheQueueThatItFinds(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.addOn(vfs.NewMem(), "data").commit(3000, 0)
		donor.uplink.rate = 2e6
		var waits []time.Duration
		stop := every(10*time.Millisecond, func() { waits = append(waits, donor.uplink.send(0)) })
		finished := w.fetchAll(12, donor, time.Hour, func(*device) {})
		stop()
		slices.Sort(waits)
		queue := waits[len(waits)*3/4]
		if t.Log(finished, queue); len(finished) != 12 || queue > askAhead*13/10 {
			t.Error("the link's queue was too long, or not all have finished")
		}
	})
}

func TestCreditHoldsOnAPathFarLongerThanTheOffers(t *testing.T) {
	const path = 3 * askAhead
	c := credit{size: firstCredit, opening: time.Millisecond}
	for _, roundTrip := range []time.Duration{path, path + askAhead/4, path + askAhead/2} {
		if c.answered(4, c.size, roundTrip); c.size < firstCredit {
			t.Errorf("after a round trip of %v the credit is %d", roundTrip, c.size)
		}
	}
}
