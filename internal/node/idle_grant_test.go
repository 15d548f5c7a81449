package node_test

import (
	"testing"
	"time"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestAnIdleMemberVotesOnceItIsGivenStorageThoughItsFeedWasLost(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, server := c.devices[0], c.join("write")
		server.awaitFresh(0)
		time.Sleep(time.Minute)
		voter.crash()
		voter.start()
		voter.commitsWithin(time.Minute)
		voter.grant(server, "write,storage")
		time.Sleep(5 * time.Minute)
		if len(voter.strand().Status().Storage) > 1 {
			c.Fatal("it votes: make this an ordinary test, and take the fault out of the README")
		}
		server.awaitFresh(1)
		c.awaitVoters(2, voter, server)
	})
}
