package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// recoverWithFollower has the founder recover without the other voters, and commit a 1 that the follower holds too.
// It returns the founder's folder as it was before.
func (c *cluster) recoverWithFollower(founder, follower *device) (backup *vfs.MemFS) {
	backup = founder.image()
	c.must(backup.Remove("/data/seal"))
	founder.awaitFresh(0)
	var lost []*device
	for _, d := range c.devices[:3] {
		if d != founder {
			d.killProcess()
			lost = append(lost, d)
		}
	}
	founder.mustRecover(lost...)
	founder.mustExec(increment)
	follower.follow(founder)
	follower.awaitFresh(1)
	return backup
}

func (c *cluster) startVotersBut(except *device) {
	for _, d := range c.devices[:3] {
		if d != except {
			d.start()
		}
	}
}

func TestAStrandThatHasGoneOnIsNotAbandonedForADeadRecovery(t *testing.T) {
	for _, votes := range []bool{false, true} {
		t.Run(fmt.Sprint("the founder votes: ", votes), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				founder, follower, voter := c.devices[0], c.devices[3], c.devices[1]
				if !votes {
					founder = c.join("admin")
				}
				backup := c.recoverWithFollower(founder, follower)
				follower.stop()
				founder.stop()
				c.startVotersBut(founder)
				voter.awaitFresh(0)
				voter.mustExec("UPDATE t SET n = 1000")

				follower.start()
				time.Sleep(5 * timing.OutageRetry)
				voter.isFrozen(1000)

				founder.fs = backup
				founder.start()
				time.Sleep(2 * timing.OutageRetry)
				if dead := founder.histories()[recoveredSide]; dead.Problem == "" {
					c.Errorf("the dead recovery is shown as %+v", dead)
				}
				founder.chooseReadmitting(oldSide)
				follower.haltsAndReturnsTo(voter)
				c.converge(1000, voter, founder, follower)
				if len(voter.abandoned()) != 0 || len(follower.abandoned()) != 1 {
					c.Error("the voter kept", voter.abandoned(), "and the follower", follower.abandoned())
				}
			})
		})
	}
}

func TestAStrandThatHasGoneOnIsNotAbandonedForAFounderThatCannotVote(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		founder, follower, voter := c.join("admin"), c.devices[3], c.devices[1]
		c.recoverWithFollower(founder, follower)
		follower.stop()
		backup := founder.image()
		c.must(backup.Remove("/data/seal"))
		founder.awaitFresh(1)
		founder.mustExec(increment)
		founder.crash()
		c.startVotersBut(founder)
		voter.awaitFresh(0)
		voter.mustExec("UPDATE t SET n = 1000")

		founder.fs = backup
		founder.start()
		follower.start()
		time.Sleep(5 * timing.OutageRetry)
		if _, err := founder.count(strand.Fresh); err == nil {
			c.Fatal("the restored founder votes")
		}
		voter.wantCount(strand.Fresh, 1000)
	})
}

func TestOldVotersFollowASleepingFounderAtOnceOnlyIfThatLosesNothing(t *testing.T) {
	for _, commits := range []bool{false, true} {
		t.Run(fmt.Sprint("they commit: ", commits), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				founder, follower, voter := c.join("admin"), c.devices[3], c.devices[1]
				c.recoverWithFollower(founder, follower)
				follower.stop()
				founder.stop()
				c.startVotersBut(founder)
				voter.awaitFresh(0)
				if commits {
					voter.mustExec("UPDATE t SET n = 1000")
				}
				follower.start()
				time.Sleep(2 * timing.OutageRetry)
				if _, err := voter.count(strand.Fresh); (err == nil) != commits {
					c.Error("a fresh read on an old voter gave", err)
				}
				founder.start()
				time.Sleep(2 * timing.OutageRetry)
				if commits {
					voter.isFrozen(1000)
					founder.choose(recoveredSide)
				}
				c.converge(1, c.devices...)
			})
		})
	}
}

func TestARestoredFounderThatLeadsDoesNotUndoARecoveryThatRuns(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		founder, follower := c.devices[0], c.devices[3]
		backup := c.recoverWithFollower(founder, follower)
		var hosts []*device
		for range 3 {
			hosts = append(hosts, c.newHost(node.HostQuota{}))
			c.must(founder.enlist(hosts[len(hosts)-1], 0))
		}
		time.Sleep(time.Minute)
		follower.awaitFresh(1)
		founder.stop()
		c.isolate(c.devices[:3]...)
		founder.fs = backup
		c.startVotersBut(nil)
		founder.awaitFresh(0)
		time.Sleep(time.Minute)
		behind, other := c.devices[1], c.devices[2]
		for tries := 0; tries == 0 || other.strand().Status().Leader != founder.id; tries++ {
			if tries == 20 {
				c.Fatal("the founder never leads")
			}
			behind.killProcess() // it misses a commit, and so can't win the next election
			founder.awaitFresh(int64(tries * 1000))
			founder.mustExec("UPDATE t SET n = n + 1000")
			other.killProcess()
			behind.start()
			behind.awaitFresh(int64(tries*1000 + 1000))
			other.start()
			other.awaitFresh(int64(tries*1000 + 1000))
		}
		c.net.SetFate(healthy)
		time.Sleep(2 * timing.OutageRetry)
		follower.wantCount(strand.Fresh, 1)
		founder.choose(recoveredSide)
		c.converge(1, append(hosts, follower, c.devices[1])...)
	})
}

func TestARecoveryGoesOnFromOneByAnAdminWhoseAppointmentItSleptThrough(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, sleeper, appointed, member := c.devices[0], c.join("admin"), c.join("write"), c.join("write")
		sleeper.awaitFresh(0)
		sleeper.stop()
		voter.grant(appointed, "admin")
		member.mustExec(increment)
		c.converge(1, appointed, member)
		voter.crash()
		appointed.mustRecover(voter)
		member.follow(appointed)
		member.mustExec(increment)
		appointed.grant(member, "write,storage") // which is no reason to trust it
		c.awaitVoters(2, member)
		appointed.crash()

		sleeper.start()
		recovery, err := sleeper.strand().Recover(c.Context(), voter.id, appointed.id)
		c.must(err)
		sleeper.wantCount(strand.Fresh, 2)
		if recovery.Unvouched != member.name {
			c.Errorf("the recovery is %+v", recovery)
		}
	})
}

func TestARecoveryDoesNotGoOnFromOneByAnAdminThatAMemberKnowsToBeRemoved(t *testing.T) {
	for name, sleptThrough := range map[string]bool{"appointed in its sleep": true, "appointed before": false} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter, sleeper, former, follower, member := c.devices[0], c.join("admin"), c.join("write"), c.join("write"), c.join("write")
				if !sleptThrough {
					voter.grant(former, "admin")
				}
				sleeper.awaitFresh(0)
				sleeper.stop()
				voter.grant(former, "admin")
				former.awaitFresh(0)
				follower.awaitFresh(0)
				former.stop()
				follower.stop()
				voter.remove(former)
				member.mustExec(increment)
				member.wantCount(strand.Fresh, 1)
				voter.crash()
				member.stop()
				former.start()
				follower.start()
				former.mustRecover(voter)
				follower.follow(former)
				follower.mustExec("UPDATE t SET n = 100")
				follower.wantCount(strand.Fresh, 100)
				former.crash()

				member.start()
				sleeper.start()
				sleeper.mustRecover(voter, former)
				sleeper.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestARecoveryIsRefusedBesideOneThatRunsOnHostsThatTheAdminNeverKnew(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, founder, sleeper := c.devices[0], c.join("admin"), c.join("admin")
		sleeper.awaitFresh(0)
		sleeper.stop()
		voter.crash()
		founder.mustRecover(voter)
		for range 3 {
			c.must(founder.enlist(c.newHost(node.HostQuota{}), 0))
		}
		time.Sleep(time.Minute)
		founder.mustExec(increment)
		founder.stop()

		sleeper.start()
		if _, err := sleeper.strand().Recover(c.Context(), voter.id); !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "recovered already") {
			c.Error("recovering gave", err)
		}
	})
}

func TestARecoveryIsRefusedBesideOneThatRunsOnUnknownHostsByAnUnknownAdmin(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, founder, sleeper := c.devices[0], c.join("write"), c.join("admin")
		sleeper.awaitFresh(0)
		sleeper.stop()
		voter.grant(founder, "admin")
		founder.awaitFresh(0)
		voter.crash()
		founder.mustRecover(voter)
		var hosts []*device
		for range 3 {
			hosts = append(hosts, c.newHost(node.HostQuota{}))
			c.must(founder.enlist(hosts[len(hosts)-1], 0))
		}
		time.Sleep(time.Minute)
		founder.mustExec(increment)
		founder.stop()

		sleeper.start()
		if _, err := sleeper.strand().Recover(c.Context(), voter.id); !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "recovered already") {
			c.Fatal("recovering gave", err)
		}
		sleeper.mustRecover(append(hosts, voter)...)
		sleeper.wantCount(strand.Fresh, 0)
	})
}

func TestAMemberThatStayedBehindHidesNoSecondRecovery(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, sleeper, first, second := c.devices[0], c.join("admin"), c.join("admin"), c.join("write")
		follower, straggler := c.join("write"), c.join("write")
		for _, d := range []*device{sleeper, first, second, follower} {
			d.awaitFresh(0)
			d.stop()
		}
		straggler.mustExec("UPDATE t SET n = 1000")
		straggler.wantCount(strand.Fresh, 1000)
		straggler.stop()
		voter.crash()
		for _, d := range []*device{first, second, follower} {
			d.start()
		}
		first.mustRecover(voter)
		second.follow(first)
		follower.follow(first)
		first.grant(second, "admin")
		first.mustExec(increment)
		second.awaitFresh(1)
		follower.awaitFresh(1)
		first.crash()
		second.mustRecover(first)
		follower.follow(second)
		follower.mustExec(increment)
		follower.wantCount(strand.Fresh, 2)
		second.crash()

		straggler.start()
		sleeper.start()
		sleeper.mustRecover(voter, first, second)
		sleeper.wantCount(strand.Fresh, 2)
	})
}
