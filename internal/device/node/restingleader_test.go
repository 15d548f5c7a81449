package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A device that has just heard from the leader sends no probe, which would have woken the group.
func TestALeaderWhoseDiskFillsWhileItRestsHandsOverAtTheFirstRefusal(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		for _, voter := range c.devices[:3] {
			voter.leaveFree(500 * megabyte)
		}
		member, leader := c.devices[3], c.leader()
		member.mustExec(increment)
		time.Sleep(300 * time.Millisecond)
		leader.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1024 * megabyte})
		_, _ = member.exec(increment) // it may be refused
		time.Sleep(400 * time.Millisecond)
		member.mustExec(increment)
	})
}

func TestARestingLeaderThatWasRemovedStopsCallingItsLaggard(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		former := c.devices[0]
		heir, laggard := c.join("admin,storage"), c.join("write,storage")
		c.awaitVoters(3, heir, laggard)
		c.isolate(laggard)
		former.mustExec(increment)
		time.Sleep(time.Minute)
		c.isolate(former)
		heir.remove(former)
		c.awaitVoters(2, heir, laggard)
		time.Sleep(time.Minute)
		c.net.SetFate(healthy)
		time.Sleep(30 * time.Minute)
		if sent := c.overhear(nil, func() { time.Sleep(time.Hour) }); len(sent) > 0 {
			c.Fatalf("the idle strand sent %d messages in an hour, such as %v", len(sent), sent[0])
		}
	})
}
