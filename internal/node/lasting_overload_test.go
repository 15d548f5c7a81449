package node_test

import (
	"sync"
	"testing"
	"time"
)

// This test is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestASlowServerDoesNotYetGiveUpTheLead(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		slow, payers := c.devices[0], c.devices[3:]
		slow.slowTo(5)
		for tries := 0; c.leader() != slow; tries++ {
			if tries == 20 {
				c.Fatal("the slow server never led")
			}
			other := c.leader()
			other.stop()
			other.start()
		}
		var running sync.WaitGroup
		c.offer(payers, 15, time.Minute, &running)
		late := c.offer(payers, 15, 10*time.Second, &running)
		if running.Wait(); late.good > late.offered*9/10 {
			c.Error("an idle voter has taken over, so this can become an ordinary test")
		}
	})
}
