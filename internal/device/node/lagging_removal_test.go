package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestALaggingVoterDecidesNoRemoval(t *testing.T) {
	anyone := func(ids.Device) bool { return true }
	t.Run("it has missed the return", func(t *testing.T) {
		run(t, 3, 1, func(c *cluster) {
			admin, laggard, phone := c.devices[0], c.devices[2], c.devices[3]
			backup := phone.backUp()
			phone.start()
			admin.remove(phone)
			phone.awaitRemoval()
			laggard.awaitFresh(0)
			c.leaveBehind(laggard, phone, anyone)
			_, err := phone.node.Join(c.Context(), admin.invite("write"), "")
			c.must(err)
			phone.mustExec(increment)
			phone.restore(backup)
			for range 100 {
				if time.Sleep(oneWay); phone.strand().Membership().GetRemoved() {
					c.Fatal("it takes itself for removed")
				}
			}
			phone.awaitFresh(1)
			phone.wantCount(strand.Stale, 1)
		})
	})
	t.Run("it has missed the removal", func(t *testing.T) {
		run(t, 3, 1, func(c *cluster) {
			admin, laggard, phone := c.devices[0], c.devices[2], c.devices[3]
			laggard.awaitFresh(0)
			phone.stop()
			c.leaveBehind(laggard, phone, anyone)
			admin.remove(phone)
			phone.start()
			phone.awaitRemoval()
		})
	})
}
