package node_test

import (
	"context"
	"sync"
	"testing"
	"time"
)

// Half the devices' callers state no deadline, and none of those has hung up yet.
func TestWordOfAFloodReachesDevicesWhoseCallersStateNoDeadline(t *testing.T) {
	const capacity, onset = 200, 2 * time.Second
	run(t, 1, 6, func(c *cluster) {
		c.devices[0].slowTo(capacity)
		var running, offering sync.WaitGroup
		c.offer(c.devices[1:], capacity/2, 2*time.Second, &running)
		offering.Go(func() { c.offerWith(context.WithTimeout, c.devices[1:4], 3*capacity/2, onset, &running) })
		flood := c.offerWith(hangUpAfter, c.devices[4:], 3*capacity/2+1, onset, &running)
		offering.Wait()
		running.Wait()
		t.Logf("%d payments were good; of the other %d, %d were refused promptly", flood.good, flood.offered-flood.good, flood.shed)
		if flood.shed < (flood.offered-flood.good)/2 {
			t.Fail()
		}
	})
}
