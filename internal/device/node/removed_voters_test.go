package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// recoverAndRemove leaves the lost voters stopped, and a phone asleep that knows only them.
func (c *cluster) recoverAndRemove(lost []*device) (admin, sleeper *device) {
	admin, sleeper = c.join("admin"), c.join("write")
	admin.awaitFresh(0)
	sleeper.stop()
	for _, d := range lost {
		d.crash()
	}
	admin.mustRecover(lost...)
	for _, d := range lost {
		admin.remove(d)
	}
	time.Sleep(10 * time.Minute) // until the calls on them that had already left have lapsed
	return admin, sleeper
}

func TestVotersThatARecoveryHasRemovedStopWhenTheyReturn(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			run(t, voters, 0, func(c *cluster) {
				lost := c.devices[:voters]
				admin, sleeper := c.recoverAndRemove(lost)
				for _, d := range lost {
					d.start()
				}
				time.Sleep(2 * timing.OutageRetry)
				if _, err := lost[0].exec(increment); !errors.Is(err, failure.Removed) {
					c.Error("an old voter's write gave", err)
				}
				sleeper.start()
				sleeper.settled(sleeper.queue(increment))
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestRemovedVotersThatCrashAfterConfirmingARecoveryStillFollowIt(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		lost := c.devices[:3]
		admin, _ := c.recoverAndRemove(lost)
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, wire.Unmarshal(message, e) == nil && e.GetCall().GetClose() != nil && from != admin.id
		})
		for _, d := range lost {
			d.start()
		}
		c.eventually("the confirmation", func() bool { return len(admin.strand().Membership().GetNotices()) == 0 })
		for _, d := range lost {
			d.crash()
		}
		c.net.SetFate(healthy)
		for _, d := range lost {
			d.start()
		}
		time.Sleep(2 * timing.OutageRetry)
		if _, err := lost[0].exec(increment); !errors.Is(err, failure.Removed) {
			c.Error("an old voter's write gave", err)
		}
	})
}

func TestVotersThatJoinedAfterARecoveryTellTheOldOnesOfIt(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		lost := c.devices[:3]
		admin, sleeper := c.recoverAndRemove(lost)
		var hosts []*device
		for range 3 {
			hosts = append(hosts, c.newHost(node.HostQuota{}))
			c.must(admin.enlist(hosts[len(hosts)-1], 0))
		}
		time.Sleep(time.Minute)
		admin.stop()
		time.Sleep(10 * time.Minute)
		for _, d := range lost {
			d.start()
		}
		time.Sleep(2 * timing.OutageRetry)
		sleeper.start()
		sleeper.settled(sleeper.queue(increment))
		hosts[0].wantCount(strand.Fresh, 1)
	})
}

func TestVotersThatJoinedAfterTwoRecoveriesTellThoseThatTheFirstLost(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		lost := c.devices[:3]
		first, _ := c.recoverAndRemove(lost)
		second := c.newDevice()
		_, err := second.node.Join(c.Context(), first.invite("admin"), "second")
		c.must(err)
		second.awaitFresh(0)
		first.crash()
		second.mustRecover(first)
		for range 3 {
			c.must(second.enlist(c.newHost(node.HostQuota{}), 0))
		}
		time.Sleep(time.Minute)
		second.stop()
		time.Sleep(10 * time.Minute)
		for _, d := range lost {
			d.start()
		}
		time.Sleep(2 * timing.OutageRetry)
		if _, err := lost[0].exec(increment); err == nil {
			c.Error("the first recovery's lost voters acknowledged a write")
		}
	})
}

func TestADisputedRecoveryStaysDeadWhenItsFounderIsAnAdminAgain(t *testing.T) {
	for _, how := range []string{"demoted", "removed"} {
		t.Run(how, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				voters, admin := c.devices[:3], c.devices[0]
				dismiss, appoint := func(d *device) { admin.grant(d, "write") }, func(d *device) { admin.grant(d, "admin") }
				if how == "removed" {
					dismiss, appoint = admin.remove, func(d *device) {
						_, err := d.node.Join(c.Context(), admin.invite("admin"), "again")
						c.must(err)
					}
				}
				exAdmin, sleeper, _ := c.forkSleeper(dismiss)
				sleeper.stop()
				host := c.newHost(node.HostQuota{})
				c.isolate(exAdmin, host)
				c.must(exAdmin.enlist(host, 0))
				time.Sleep(time.Minute)
				c.net.SetFate(healthy)
				exAdmin.haltsAndReturnsTo(admin)
				c.eventually("the way back", func() bool { return len(exAdmin.abandoned()) == 1 })
				for _, d := range voters { // they keep no note of a rejection
					d.stop()
					d.start()
				}
				time.Sleep(time.Minute)

				appoint(exAdmin)
				time.Sleep(2 * timing.OutageRetry) // the host calls
				admin.wantCount(strand.Fresh, 1000)
				sleeper.start()
				sleeper.haltsAndReturnsTo(admin)
				c.converge(1001, admin, sleeper, exAdmin)
			})
		})
	}
}

func TestARecoveryDoesNotGoOnFromADisputedOneWhoseFounderIsAnAdminAgain(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.devices[0]
		exAdmin, sleeper, _ := c.forkSleeper(func(d *device) { admin.grant(d, "write") })
		sleeper.stop()
		c.net.SetFate(healthy)
		exAdmin.haltsAndReturnsTo(admin)
		c.converge(1000, admin, exAdmin)
		admin.grant(exAdmin, "admin")
		admin.awaitFresh(1000)
		for _, d := range []*device{exAdmin, c.devices[1], c.devices[2]} {
			d.stop()
		}
		sleeper.start()
		admin.mustRecover(c.devices[1:3]...)
		admin.wantCount(strand.Fresh, 1000)
	})
}

func TestOldVotersThatHaveOnlyHeldAnElectionAbandonNothing(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		lost, admin := c.devices[:3], c.join("admin")
		admin.awaitFresh(0)
		for _, d := range lost {
			d.crash()
		}
		admin.mustRecover(lost...)
		admin.mustExec(increment)
		c.isolate(admin)
		for _, d := range lost {
			d.start()
		}
		c.converge(0, lost...)
		c.net.SetFate(healthy)
		time.Sleep(2 * timing.OutageRetry)
		c.converge(1, c.devices...)
		for _, d := range lost {
			if len(d.abandoned()) > 0 || d.warnsOf("went on without") {
				c.Error(d.name, "kept", d.abandoned())
			}
		}
	})
}
