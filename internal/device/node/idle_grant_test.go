package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAnIdleMemberVotesOnceItIsGivenStorageThoughItsFeedWasLost(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, server := c.devices[0], c.join("write")
		server.awaitFresh(0)
		time.Sleep(time.Minute)
		voter.crash()
		voter.start()
		voter.commitsWithin(time.Minute)
		voter.grant(server, "write,storage")
		c.awaitVoters(2, voter, server)
		server.awaitFresh(1)
	})
}

func TestAnIdleMemberCanReplaceTheDeadVoterThatFedIt(t *testing.T) {
	for dead := range 3 { // one of them is its source
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				server, left := c.devices[3], slices.Delete(slices.Clone(c.devices[:3]), dead, dead+1)
				admin := c.join("admin")
				server.awaitFresh(0)
				time.Sleep(time.Minute)
				c.devices[dead].crash()
				admin.remove(c.devices[dead])
				admin.grant(server, "write,storage")
				c.awaitVoters(3, left[0], left[1], server)
			})
		})
	}
}

func TestAnIdleMemberThatMissesTheFirstCallsToItsSeatIsCalledAgain(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, server := c.devices[0], c.devices[1]
		server.awaitFresh(0)
		time.Sleep(time.Minute)
		c.isolate(server)
		voter.grant(server, "write,storage")
		voter.crash()
		voter.start()
		time.Sleep(30 * time.Second)
		c.isolate()
		c.awaitVoters(2, voter, server)
	})
}
