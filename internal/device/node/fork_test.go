package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Two admins have chosen at once, and an old voter has kept the signature of the one that came second.
func TestAChoiceThatLostClosesNoHistory(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		bearer, key := c.devices[1], c.devices[0].recoveryKey()
		founder, _ := c.freeze()
		recovered := council.History(founder.strand().Membership().GetCouncil())
		losing := council.NewChoice(key, founder.strand().ID(), 0, recovered, true)
		call := &wire.Call{Request: &wire.Call_Close{Close: wire.Marshal(&wire.Close{History: recovered, Choice: losing})}}
		founder.choose(recoveredSide)
		c.converge(1, c.devices...)
		time.Sleep(time.Minute)
		for _, d := range c.devices {
			_, err := d.strand().Router().Serve(c.Context(), bearer.id, call, nil)
			c.must(err)
		}
		founder.mustExec(increment)
		bearer.awaitFresh(2)
	})
}

// The restored voter uses the admin's terms and indexes again, for another commit.
func TestAnOnlyVoterThatWasRolledBackFreezesForItsLaterCommit(t *testing.T) {
	for _, lost := range []int64{0, 2} {
		t.Run(fmt.Sprint(lost, " commits lost"), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter, admin := c.devices[0], c.join("admin")
				image := voter.image()
				for range 3 { // each election takes an index
					voter.crash()
					voter.start()
					admin.awaitFresh(0)
				}
				for range lost {
					admin.mustExec(increment)
				}
				admin.awaitFresh(lost)
				voter.crash()
				admin.mustRecover(voter)
				admin.stop()
				time.Sleep(10 * time.Minute) // until the calls that had already left have lapsed

				voter.fs = image
				voter.start()
				voter.mustExec("UPDATE t SET n = 1000")
				admin.start()
				voter.isFrozen(1000)
				admin.choose(oldSide)
				c.converge(1000, voter, admin)
			})
		})
	}
}
