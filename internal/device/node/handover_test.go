package node_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestALeaderThatStopsUnderLoadHandsOver(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		leader, phone := c.leader(), c.devices[3]
		ctx, stop := context.WithCancel(c.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		for range 6 {
			writers.Go(func() {
				for ctx.Err() == nil {
					_, _ = phone.exec(increment)
				}
			})
			time.Sleep(2 * oneWay / 3)
		}
		time.Sleep(time.Second)
		leader.stop()
		if !slices.ContainsFunc(c.followers(leader), func(d *device) bool { return d.strand().Status().Leader == d.id }) {
			c.Error("nobody leads once it has stopped")
		}
	})
}
