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
