package node_test

import (
	"testing"
	"time"
)

// The tests in this file pin what the simulation, or a review of the protocol, once found.

func TestFollowerLeavesASourceThatNoLongerVotes(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1] // the phone can only be following the founder
		watcher := phone.strand().Watch()
		defer watcher.Close()
		heir := c.join("admin,storage")
		c.awaitVoters(2, heir)
		heir.remove(founder)
		time.Sleep(time.Minute)
		heir.mustExec(increment)
		c.converge(1, phone)
	})
}
