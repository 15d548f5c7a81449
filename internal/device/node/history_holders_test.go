package node_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// beginHistory returns the position from which the strand keeps one, which has a commit in it.
func (d *device) beginHistory() (start uint64) {
	d.must(d.op(roster.KeepChangelog(24 * time.Hour)))
	start = d.mustExec(increment).Position - 1
	time.Sleep(10 * time.Second)
	return start
}

// loseMending loses the questions that storage devices ask each other about the history, unless spared says otherwise.
func (c *cluster) loseMending(spared func(*changelogpb.Query) bool) {
	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		e, q := new(wire.Envelope), new(changelogpb.Query)
		asks := wire.Unmarshal(message, e) == nil && wire.Unmarshal(e.GetCall().GetChangelog(), q) == nil && q.GetMending()
		return oneWay, asks && (spared == nil || !spared(q))
	})
}

func (d *device) listsItselfAsStorage() bool {
	return d.holdsStrand() && slices.Contains(d.strand().Status().Storage, d.id)
}

// mendUnlessListed lets the history through only if the devices turn out to wait for it.
func (c *cluster) mendUnlessListed(voters int, devices ...*device) {
	time.Sleep(time.Minute)
	if slices.ContainsFunc(devices, func(d *device) bool { return !d.listsItselfAsStorage() }) {
		c.net.SetFate(healthy)
	}
	c.awaitVoters(voters, devices...)
}

// wantHistoryWithout has a voter die and be removed, and goes back to a position.
func (d *device) wantHistoryWithout(dead *device, position uint64) {
	d.Helper()
	dead.crash()
	d.net.SetFate(healthy)
	d.commitsWithin(time.Minute)
	d.remove(dead)
	time.Sleep(time.Minute)
	d.must(d.strand().AtPosition(d.Context(), position, func(engine.Base, engine.Mark) error { return nil }))
}

func TestAHistoryOutlastsTheLossOfEachDiskInTurn(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.join("admin")
		start := admin.beginHistory()
		for _, d := range c.devices[1:3] {
			c.loseMending(nil)
			d.empty()
			d.start()
			c.eventually("a ticket", func() bool {
				_, _ = admin.exec(increment)
				return d.holdsStrand()
			})
			c.mendUnlessListed(3, d)
		}
		admin.wantHistoryWithout(c.devices[0], start)
	})
}

func TestNewVotersHoldWhatWasCommittedWhileTheyFetchedTheHistory(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, heirs := c.join("admin"), []*device{c.join("write"), c.join("write")}
		start := admin.beginHistory()
		var first atomic.Uint64
		c.loseMending(func(q *changelogpb.Query) bool { return q.GetBackFrom().GetPosition() <= first.Load() })
		for _, d := range heirs {
			admin.grant(d, "write,storage")
		}
		first.Store(admin.mustExec(increment).Position)
		c.mendUnlessListed(3, heirs...)
		admin.wantHistoryWithout(c.devices[0], start)
	})
}

func TestAVoterFetchesBackTheHistoryThatItOnceHadNoRoomFor(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts: ", restarts), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				const plenty = 1 << 40
				admin := c.join("admin")
				start := admin.beginHistory()
				for _, d := range c.devices[1:3] {
					free := d.startWithFree(plenty)
					c.awaitVoters(3, d)
					for _, bytes := range []uint64{80 * megabyte, plenty} { // the first is enough to commit, and not to grow
						if free.Store(bytes); bytes == plenty && restarts {
							d.stop()
							d.start()
						}
						time.Sleep(time.Minute)
						for range 10 {
							admin.commitsWithin(time.Minute)
						}
						time.Sleep(time.Second)
						d.node.Settle(c.Context())
						time.Sleep(time.Minute)
					}
				}
				admin.wantHistoryWithout(c.devices[0], start)
			})
		})
	}
}

func TestANewVoterThatRestartsStillWaitsForTheHistory(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, heirs := c.join("admin"), []*device{c.join("write"), c.join("write")}
		start := admin.beginHistory()
		var first atomic.Uint64
		c.loseMending(func(q *changelogpb.Query) bool { return q.GetBackFrom().GetPosition() <= first.Load() })
		for _, d := range heirs {
			admin.grant(d, "write,storage")
		}
		first.Store(admin.mustExec(increment).Position)
		time.Sleep(time.Minute)
		for _, d := range heirs {
			d.stop()
			d.start()
		}
		c.mendUnlessListed(3, heirs...)
		admin.wantHistoryWithout(c.devices[0], start)
	})
}

func TestAnOlderDeviceIsToldToUpgradeToGoBackOverALeap(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		before := voter.beginHistory()
		voter.crash()
		voter.start()
		voter.commitsWithin(time.Minute)
		after := voter.mustExec(increment).Position - 1
		goBack := func(to uint64) error {
			phone.awaitFresh(3)
			return phone.strand().AtPosition(c.Context(), to, func(engine.Base, engine.Mark) error { return nil })
		}
		c.must(goBack(before))
		phone.install(level.Strict - 1)
		c.must(goBack(after))
		c.wantCode(goBack(before), failure.UpgradeRequired)
	})
}

func TestOldVotersThatReturnFromARebootCloseWithoutALeap(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, voters := c.join("admin"), c.devices[:3]
		admin.beginHistory()
		admin.awaitFresh(1)
		for _, d := range voters {
			d.crash()
		}
		admin.mustRecover(voters...)
		for _, d := range voters {
			d.start()
		}
		admin.mustExec(increment)
		time.Sleep(10 * time.Minute)
		for _, d := range voters {
			if d.wantCount(strand.Stale, 2); len(d.abandoned()) > 0 {
				c.Error(d.name, "has abandoned", d.abandoned())
			}
		}
	})
}

func TestPositionsDoNotLeapBesideAnOlderVoter(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		start := c.devices[0].beginHistory()
		c.devices[2].install(level.Strict - 1)
		for _, d := range c.devices[:2] {
			d.crash()
		}
		for _, d := range c.devices[:2] {
			d.start()
		}
		c.devices[0].commitsWithin(time.Minute)
		if position := c.devices[0].mustExec(increment).Position; position > start+100 {
			c.Error("the strand has leapt to", position)
		}
	})
}

// outrun stops the third voter, and has the others' logs move on beyond its own.
func (c *cluster) outrun(writer, third *device) {
	third.stop()
	for range 40 {
		writer.mustExec("UPDATE t SET pad = randomblob(500000)")
	}
	time.Sleep(time.Hour)
	for _, d := range c.devices[:2] {
		d.node.Settle(c.Context())
	}
}

// returnWithGap has the third voter come back by a copy, and vote with none of the history that it has missed.
func (c *cluster) returnWithGap() (admin, returning *device, start uint64) {
	admin, returning = c.join("admin"), c.devices[2]
	start = admin.beginHistory()
	c.outrun(admin, returning)
	c.loseMending(nil)
	returning.start()
	c.awaitVoters(3, returning)
	return admin, returning, start
}

func TestTheLastHolderOfAStretchOfHistoryKeepsItsStorage(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, returning, start := c.returnWithGap()
		admin.remove(c.devices[1])
		last := c.devices[0].id.String()
		for _, op := range [][]byte{roster.Unseat(last), roster.Grant(last, caps.Of(caps.Admin))} {
			if err := admin.op(op); !errors.Is(err, failure.Overloaded) {
				c.Fatal("taking its storage gave", err)
			}
		}
		c.net.SetFate(healthy)
		c.eventually("the handover", func() bool { return admin.op(roster.Unseat(last)) == nil })
		c.awaitVoters(1, returning)
		admin.wantHistoryWithout(c.devices[0], start)
	})
}

func TestTwoRemovalsAtOnceLeaveAHolderOfAllTheHistory(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, _, start := c.returnWithGap()
		var removing sync.WaitGroup
		var errs [2]error
		for i, d := range c.devices[:2] {
			removing.Go(func() { errs[i] = admin.op(roster.Unseat(d.id.String())) })
		}
		removing.Wait()
		gone := slices.Index(errs[:], nil)
		if gone < 0 || !errors.Is(errs[1-gone], failure.Overloaded) {
			c.Fatal("the removals gave", errs)
		}
		time.Sleep(time.Minute)
		admin.wantHistoryWithout(c.devices[gone], start)
	})
}
