package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAVoterCatchesUpThoughItReturnedWhileItsLeaderWasStopped(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		away := c.devices[(slices.Index(c.devices, leader)+1)%3]
		time.Sleep(time.Minute)
		c.isolate(away)
		receipt := leader.mustExec(increment)
		time.Sleep(5 * time.Second)
		leader.stop()
		c.isolate()
		leader.start()
		time.Sleep(2 * time.Minute)
		if c.isolate(away); away.strand().Status().Position < receipt.Position {
			c.Error("the voter lacks the commit")
		}
	})
}

func TestAVoterThatMissedTheLossOfItsStorageHeedsANewGrant(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, away := c.devices[0], c.devices[2]
		time.Sleep(time.Minute)
		c.isolate(away)
		c.must(admin.op(roster.Grant(away.id.String(), caps.MustParse("write"))))
		time.Sleep(18 * time.Second)
		c.isolate()
		time.Sleep(30 * time.Second)
		c.must(admin.op(roster.Grant(away.id.String(), caps.MustParse("write,storage"))))
		time.Sleep(2 * time.Minute)
		if voters := admin.strand().Voters(); len(voters) != 3 {
			c.Error("the voters are", voters)
		}
	})
}

func TestAnEmptiedDeviceDoesNotTakeItsOwnWritesForAFormerMembers(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		d := c.devices[2]
		made, err := d.queueWithin("made", increment)
		c.must(err)
		d.settled(made)
		c.isolate(d)
		lost, err := d.queueWithin("lost", increment)
		c.must(err)
		d.empty()
		c.isolate()
		d.start()
		c.devices[0].mustExec(increment)
		time.Sleep(time.Minute)
		d.wantOutcome(made, outbox.Committed)
		if w, err := d.strand().Outbox().Await(c.Context(), lost); err != nil || !errors.Is(w.Reason, failure.Rejected) {
			c.Error("the lost write:", w.Reason, err)
		}
	})
}
