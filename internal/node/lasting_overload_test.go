package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
)

// These tests are expected to fail: each shows an open fault, and passes only for as long as that is there.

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

func TestABusyDeviceStillTakesALongerPathForAnOverload(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		var running sync.WaitGroup
		c.offer(c.devices[1:], 50, 3*time.Second, &running)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay + 350*time.Millisecond, false
		})
		c.offer(c.devices[1:], 50, 4*time.Second, &running)
		late := c.offer(c.devices[1:], 50, 4*time.Second, &running)
		if running.Wait(); late.committed > late.offered*9/10 {
			c.Error("its payments commit, so this can become an ordinary test")
		}
		c.Log(late.committed, "of", late.offered, "committed")
	})
}
