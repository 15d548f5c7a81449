package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The log outlives a strand that is closed and opened again, and still has in memory what the disk has yet to take.
func TestAReopenedVoterAcknowledgesNothingThatItHasNotSynced(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		var hung [2]atomic.Bool
		for i, d := range c.devices {
			d.inject(func(op errorfs.Op) error {
				for hung[i].Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
					time.Sleep(10 * time.Millisecond)
				}
				return nil
			})
		}
		c.devices[0].commitsWithin(time.Minute)
		time.Sleep(10 * time.Minute) // so that closing has no pages to save, and needs no sync
		leader := c.leader()
		follower := 1 - slices.Index(c.devices, leader)

		hung[follower].Store(true)
		answered := make(chan error, 1)
		go func() {
			_, err := leader.exec(`CREATE TABLE late(n)`)
			answered <- err
		}()
		time.Sleep(4 * oneWay)
		c.must(c.devices[follower].node.Reopen(c.devices[follower].strand()))
		time.Sleep(3 * time.Second)
		early := len(answered) > 0
		hung[follower].Store(false)
		if err := <-answered; err == nil && early {
			c.Error("a commit was acknowledged that one disk of two had")
		}
		leader.commitsWithin(time.Minute)
	})
}
