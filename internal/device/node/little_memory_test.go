// This test writes over 64 MiB several times, which takes minutes under the race detector.

//go:build !race

package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (d *device) startWithMemory(bytes int64) {
	d.stop()
	d.adapt = func(config *node.Config) { config.Memory = bytes }
	d.start()
}

func TestALeaderRefusesAWriteThatItsMemoryCannotHold(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member, voters := c.devices[3], c.devices[:3]
		for _, voter := range voters {
			voter.startWithMemory(310 * megabyte)
		}
		c.eventually("a commit", func() bool { _, err := member.exec("UPDATE t SET pad = NULL WHERE rowid = 1"); return err == nil })
		fill := func(megabytes int) string {
			return fmt.Sprintf("INSERT INTO t SELECT 0, printf('%%.1000000c', 'x') FROM generate_series(1, %d)", megabytes)
		}
		for _, megabytes := range []int{72, 600} { // of which the second is stopped on the way
			_, err := member.exec(fill(megabytes))
			if c.wantCode(err, failure.Overloaded); !strings.Contains(err.Error(), "memory") {
				c.Fatal("it says", err)
			}
			time.Sleep(5 * time.Second)
		}
		queued := member.queue(fill(72))
		time.Sleep(2 * time.Second)
		member.wantWaiting(1)
		voters[0].startWithMemory(0)
		voters[1].startWithMemory(0)
		member.wantOutcome(queued, outbox.Committed)
		c.converge(0, voters...)

		voters[0].startWithMemory(310 * megabyte)
		voters[1].startWithMemory(310 * megabyte)
		c.eventually("a commit", func() bool { _, err := member.exec("UPDATE t SET pad = NULL WHERE rowid = 1"); return err == nil })
		member.mustExec(increment, "DELETE FROM t WHERE pad IS NOT NULL") // which needs less
		voters[2].wantCount(strand.Fresh, 1)
	})
}

func TestTheLeadGoesToTheOneVoterWithMemoryForAWrite(t *testing.T) {
	run(t, 5, 1, func(c *cluster) {
		for _, voter := range c.devices[:4] {
			voter.startWithMemory(310 * megabyte)
		}
		member, large := c.devices[5], c.devices[4]
		large.stop()
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		large.start()
		c.converge(1, large)
		time.Sleep(time.Minute)
		began := time.Now()
		member.wantOutcome(member.queue(tooLargeToLead), outbox.Committed)
		if took := time.Since(began); took > 15*time.Second {
			c.Error("it took", took)
		}
	})
}

func TestARefusedWriteDoesNotKeepOfferingTheLeadToAVoterThatCannotTakeIt(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member, large := c.devices[3], c.devices[2]
		hung := large.hangable()
		defer hung.Store(false)
		large.stop()
		for _, voter := range c.devices[:2] {
			voter.startWithMemory(310 * megabyte)
		}
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		large.start()
		time.Sleep(5 * time.Second)
		member.mustExec(increment)
		hung.Store(true)
		member.mustExec(increment)
		var waits []time.Duration
		for range 5 {
			_, err := member.exec("INSERT INTO t SELECT 0, printf('%.1000000c', 'x') FROM generate_series(1, 72)")
			c.wantCode(err, failure.Overloaded)
			time.Sleep(10 * time.Millisecond)
			began := time.Now()
			if member.mustExec(increment); time.Since(began) > 200*time.Millisecond {
				waits = append(waits, time.Since(began))
			}
			time.Sleep(time.Second)
		}
		if len(waits) > 1 {
			c.Error("the payments that followed waited for", waits)
		}
	})
}

func TestTheStatusSaysWhyAQueuedWriteIsRefused(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member := c.devices[0], c.devices[1]
		voter.startWithMemory(310 * megabyte)
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		warns := func() bool {
			return strings.Contains(strings.Join(member.strand().Status().Warnings, " "), "lacks the memory")
		}
		queued := member.queue("INSERT INTO t SELECT 0, printf('%.1000000c', 'x') FROM generate_series(1, 72)")
		if time.Sleep(10 * time.Second); !warns() {
			c.Error("it warns only", member.strand().Status().Warnings)
		}
		voter.startWithMemory(0)
		if member.wantOutcome(queued, outbox.Committed); warns() {
			c.Error("the warning has outlasted the write")
		}
	})
}

func TestLargeWritesTakeTurnsAtALeadersMemory(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		const large = "INSERT INTO t SELECT 0, printf('%.1000000c', 'x') FROM generate_series(1, 8)"
		leader, member := c.devices[0], c.devices[1]
		leader.startWithMemory(128 * megabyte)
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		budget := leader.node.Pool().Memory()
		another := budget.Claim(ration.Write, ration.Owner{})
		c.must(another.Grow(c.Context(), 90*megabyte, 0))

		_, err := member.exec(large)
		c.wantCode(err, failure.Overloaded)
		queued := member.queue(large)
		time.Sleep(time.Minute)
		member.wantWaiting(1)
		leader.mustExec(increment)

		another.Release()
		member.wantOutcome(queued, outbox.Committed)
		_, err = member.exec(large, "SELECT require(0, 'no')")
		c.wantCode(err, failure.Rejected)
		c.eventually("all memory is given back", func() bool { return budget.Held() == 0 })
	})
}

func TestTheLeadDoesNotGoBackToAVoterThatLacksTheMemoryForAWrite(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member, large := c.devices[3], c.devices[2]
		large.stop()
		for _, voter := range c.devices[:2] {
			voter.startWithMemory(310 * megabyte)
		}
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		large.start()
		large.startWithFree(300 * megabyte)
		c.converge(1, large)
		time.Sleep(time.Minute)
		first := large.term()
		for range 3 {
			if _, err := member.exec("INSERT INTO t SELECT 0, printf('%.1000000c', 'x') FROM generate_series(1, 72)"); !failure.IsShortage(err) {
				c.Fatal("a write that no voter can lead got", err)
			}
			time.Sleep(5 * time.Second)
			member.mustExec(increment)
		}
		if moves := large.term() - first; moves != 1 {
			c.Error("the lead moved", moves, "times")
		}
	})
}

const tooLargeToLead = "INSERT INTO t SELECT 0, printf('%.1000000c', 'x') FROM generate_series(1, 72)"

var tooLargeAndTravelsAlone = tooLargeToLead + " WHERE length('" + strings.Repeat("x", 600<<10) + "') > 0"

func TestAQueuedWriteThatNobodyCanLeadHoldsUpNoLaterOne(t *testing.T) {
	for voters, write := range map[int]string{1: tooLargeToLead, 3: tooLargeAndTravelsAlone} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			run(t, voters, 1, func(c *cluster) {
				member := c.devices[voters]
				for _, voter := range c.devices[:voters] {
					voter.startWithMemory(310 * megabyte)
				}
				c.eventually("a commit", func() bool { _, err := member.exec("UPDATE t SET pad = NULL"); return err == nil })
				first := member.queue(write)
				member.wantOutcome(member.queue(increment), outbox.Committed)
				member.wantOutcome(first, outbox.Rejected)
				for _, voter := range c.devices[:voters] {
					voter.startWithMemory(0)
				}
				c.eventually("a commit", func() bool {
					_, err := member.exec("SELECT require(count(pad) = 0, 'it ran') FROM t")
					return err == nil
				})
			})
		})
	}
}

func TestAQueuedWriteWaitsForAnAbsentVoterThatCanLeadIt(t *testing.T) {
	// After the longer absence, the outbox's tries are so far apart that the leader forgets who answered at the last.
	for _, absence := range []time.Duration{3 * time.Second, 20 * time.Second} {
		t.Run(absence.String(), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				member, large := c.devices[3], c.devices[2]
				large.stop()
				for _, voter := range c.devices[:2] {
					voter.startWithMemory(310 * megabyte)
				}
				c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
				first := member.queue("INSERT INTO t SELECT 0, printf('%.1000000c', 'x') FROM generate_series(1, 72)")
				member.queue(increment)
				time.Sleep(absence)
				member.wantWaiting(2)
				large.start()
				member.wantOutcome(first, outbox.Committed)
			})
		})
	}
}

func TestAReplyToASlowPhoneHoldsUpNoOtherMembersRead(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, slow, other := c.devices[0], c.devices[1], c.devices[2]
		voter.startWithMemory(128 * megabyte)
		read := func(d *device, megabytes int) error {
			_, err := d.strand().Remote(c.Context(), d.program(fmt.Sprintf("SELECT zeroblob(1000000) FROM generate_series(1, %d)", megabytes)))
			return err
		}
		c.eventually("a read", func() bool { return read(other, 8) == nil })
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if len(message) > 30*megabyte {
				return 50 * time.Second, false
			}
			return oneWay, false
		})
		var reading sync.WaitGroup
		reading.Go(func() { _ = read(slow, 40) }) // only its reply's weight matters
		time.Sleep(5 * time.Second)
		c.must(read(other, 8))
		reading.Wait()
		time.Sleep(10 * time.Second)
		c.must(read(other, 8))
	})
}

func TestAQueuedWriteWaitsForStorageThatHasYetToVote(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, member, large := c.devices[0], c.devices[1], c.devices[2]
		large.stop()
		voter.startWithMemory(310 * megabyte)
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		_, err := voter.strand().Submit(c.Context(), strand.Request{Op: roster.Grant(large.id.String(), caps.Of(caps.Storage))})
		c.must(err)
		first := member.queue(tooLargeToLead)
		member.queue(increment)
		time.Sleep(3 * time.Second)
		member.wantWaiting(2)
		large.start()
		member.wantOutcome(first, outbox.Committed)
	})
}

func TestAQueuedWriteIsNotRejectedForOneThatWasCancelled(t *testing.T) {
	for name, write := range map[string]string{"together": tooLargeToLead, "alone": tooLargeAndTravelsAlone} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, member := c.devices[0], c.devices[1]
				voter.stop()
				first := member.queue(write)
				c.must(member.strand().Outbox().Cancel(c.Context(), member.queue(increment)))
				voter.startWithMemory(310 * megabyte)
				c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
				time.Sleep(3 * time.Second)
				voter.startWithMemory(0)
				member.wantOutcome(first, outbox.Committed)
			})
		})
	}
}
