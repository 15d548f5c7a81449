package node_test

import (
	"testing"
	"time"
)

func TestAVoterCanBeMovedWhileAnotherTakesANewSeat(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		first, second := c.followers(leader)[0], c.followers(leader)[1]
		leader.mustExec(increment)
		old := first.strand().Membership().GetSeat()
		first.stop()
		first.restore(first.snapshot())
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			seat := first.strand().Membership().GetSeat()
			if seat != old && leader.strand().Admission().Replica.State().Seat(seat) != nil {
				break
			} else if time.Now().After(deadline) {
				c.Fatal("it took no new seat")
			}
		}
		second.crash()
		time.Sleep(time.Minute)
		second.restore(second.snapshot())
		for _, d := range c.devices {
			d.awaitCount(1)
		}
		c.awaitVoters(3, c.devices...)
	})
}
