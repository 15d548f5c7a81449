package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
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

// A learner is in no roll call, so it may still hold a claim that its maker has since replaced.
func TestALearnersOutdatedClaimStopsNoLeader(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		leader, learner := c.devices[0], c.join("write")
		leader.grant(learner, "write,storage")
		for deadline := time.Now().Add(time.Minute); learner.strand().Membership().GetSeat() == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatal("it took no seat")
			}
		}
		seat := leader.strand().Membership()
		for d, claim := range map[*device]*wire.Claim{
			learner: {Seat: seat.GetSeat(), Disk: 1, Number: 1},
			leader:  {Seat: seat.GetSeat(), Disk: seat.GetSeatDisk(), Number: 2},
		} {
			c.must(d.strand().Admission().Remember(func(m *wire.Membership) { m.Claims = []*wire.Claim{claim} }))
		}
		c.awaitVoters(2, leader, learner)
		time.Sleep(time.Minute)
		leader.mustExec(increment)
		learner.wantCount(strand.Fresh, 1)
	})
}
