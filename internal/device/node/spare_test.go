package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (c *cluster) thirdVoterAsHost() *device {
	admin, host := c.devices[0], c.newHost(node.HostQuota{})
	c.must(admin.node.Enlist(c.Context(), host.node.HostAddress(), admin.hostLink(), 0))
	c.awaitVoters(3, host)
	return host
}

// addVoter returns a new device that votes beside this one, which must be the only voter of its history.
func (d *device) addVoter() *device {
	voter := d.newDevice()
	_, err := voter.node.Join(d.Context(), d.invite("write,storage"), voter.name)
	d.must(err)
	d.awaitVoters(2, d, voter)
	return voter
}

func TestAHostThatHasOnlyLostItsVoteKeepsItsCopy(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		host := c.thirdVoterAsHost()
		c.must(c.devices[0].op(roster.Unseat(host.id.String())))
		c.awaitVoters(2, c.devices[0])
		time.Sleep(time.Minute)
		host.awaitFresh(0)
	})
}

func TestAHostThatARecoveredStrandRemovesKeepsWhatThatLacks(t *testing.T) {
	for name, follows := range map[string]bool{"it follows the recovery": true, "it sleeps through it": false} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, 0, func(c *cluster) {
				host, admin := c.thirdVoterAsHost(), c.join("admin")
				admin.awaitFresh(0)
				admin.stop()
				c.devices[0].mustExec(increment)
				host.awaitFresh(1)
				for _, voter := range c.devices[:3] {
					voter.stop()
				}
				admin.start()
				admin.mustRecover(c.devices[:3]...)
				admin.addVoter()
				if follows {
					host.start()
					host.follow(admin)
					host.awaitFresh(0)
					host.stop()
				}
				admin.remove(host)
				host.start()
				host.returnTo(admin)
				host.awaitRemoval()
				time.Sleep(time.Minute)
				if !host.holdsStrand() || len(host.abandoned()) != 1 {
					c.Fatal("the host holds the strand:", host.holdsStrand(), "and has saved", host.abandoned())
				}
			})
		})
	}
}

func TestAHostThatOnlyTheLosingHistoryRemovedCanBeAddedAgain(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		voter, host, admin := c.devices[0], c.thirdVoterAsHost(), c.join("admin")
		admin.awaitFresh(0)
		c.isolate(c.devices[:2]...)
		admin.mustRecover(c.devices[:3]...)
		admin.addVoter()
		host.follow(admin)
		host.awaitFresh(0)
		admin.remove(host)
		c.eventually("the deletion", func() bool { return !host.holdsStrand() })
		voter.mustExec(increment)
		c.net.SetFate(healthy)
		voter.isFrozen(1)
		voter.chooseReadmitting(oldSide, host)
		voter.commitsSoon()
		time.Sleep(time.Minute)
		c.must(voter.node.Enlist(c.Context(), host.node.HostAddress(), voter.hostLink(), 0))
		host.awaitFresh(1)
		time.Sleep(time.Minute)
		c.devices[1].stop()
		voter.commitsSoon()
	})
}

func TestARemovedHostThatLosesPowerAtAnyStepStillDeletesItsCopy(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		admin, host := c.devices[0], c.thirdVoterAsHost()
		for i, image := range host.imagesOf(func() {
			admin.remove(host)
			time.Sleep(10 * time.Second)
		}) {
			host.crash()
			host.fs = image
			host.start()
			time.Sleep(time.Minute)
			if host.holdsStrand() || len(host.pageFiles()) > 0 {
				c.Fatalf("after step %d the host holds the strand: %v, and has %v", i, host.holdsStrand(), host.pageFiles())
			}
		}
	})
}
