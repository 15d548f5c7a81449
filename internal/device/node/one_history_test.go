package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

// chooseOldWithoutClosing demands that the choice commits, and says that the recovered history is still open.
func (d *device) chooseOldWithoutClosing(key ed25519.PrivateKey, name string) {
	d.Helper()
	err := d.strand().Choose(d.Context(), key, name)
	if asksForReadmit(err) { // what can't be closed can seldom be read
		err = d.strand().ChooseWith(d.Context(), arbiter.Chooser{RecoveryKey: key, Readmit: true}, name)
	}
	if !errors.Is(err, failure.UnknownOutcome) || !strings.Contains(err.Error(), "not closed yet") {
		d.Fatal("the choice gave", err)
	}
}

func (d *device) joinBy(l invite.Link, name string) *device {
	d.Helper()
	s, err := d.node.Join(d.Context(), l, name)
	d.must(err)
	d.must(s.WaitReady(d.Context()))
	return d
}

func (d *device) linkWith(key ed25519.PrivateKey) invite.Link {
	return invite.Link{Strand: d.strand().ID(), Name: "s", Key: key, View: d.strand().View()}
}

func (d *device) handToThreeHosts() {
	for range 3 {
		d.must(d.enlist(d.newHost(node.HostQuota{}), 0))
	}
	time.Sleep(time.Minute)
}

func TestAKeyThatItsAdminHasJoinedWithClosesTheRecovery(t *testing.T) {
	for _, onHerDevice := range []bool{true, false} {
		t.Run(fmt.Sprint("on her device: ", onHerDevice), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, member, key := c.devices[0], c.devices[1], c.devices[0].recoveryKey()
				member.awaitFresh(0)
				c.isolate(voter)
				_, err := member.recoverWith(key, voter.id)
				c.must(err)
				admin := c.newDevice().joinBy(member.linkWith(key), "")
				admin.handToThreeHosts()
				newcomer := c.newDevice().joinBy(admin.invite("write"), "newcomer")
				voter.mustExec("UPDATE t SET n = 1000")
				c.net.SetFate(healthy)
				voter.isFrozen(1000)

				name := admin.histories()[oldSide].Name
				if !onHerDevice { // a used key alone must not do, since a thief may have it
					member.chooseOldWithoutClosing(key, name)
					newcomer.mustExec(increment)
				}
				c.must(admin.strand().Choose(c.Context(), key, name))
				_, err = newcomer.exec(increment)
				c.wantCode(err, failure.Frozen)
				time.Sleep(2 * timing.OutageRetry)
				member.awaitFresh(1000)
			})
		})
	}
}

func TestAChoiceClosesARecoveryWhoseStorageWasAway(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, _ := c.freeze()
		founder.stop()
		name := c.devices[0].histories()[oldSide].Name
		c.devices[0].chooseOldWithoutClosing(nil, name)
		c.devices[0].chooseOldWithoutClosing(nil, name)
		founder.start()
		c.eventually("the choice", func() bool { return c.devices[0].strand().Choose(c.Context(), nil, name) == nil })
	})
}

func TestAStaleCopyIsNotShownAsAHistory(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, follower := c.freeze()
		follower.stop()
		founder.mustExec(increment)
		founder.stop()
		follower.start()
		if sides := follower.histories(); sides[oldSide].File == "" || sides[recoveredSide].File != "" || sides[recoveredSide].Problem == "" {
			c.Errorf("the histories are %+v", sides)
		}
	})
}

func TestRebootedVotersFreezeThoughTheThirdHasRecovered(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, others := c.devices[0], c.devices[1:3]
		founder.stop()
		others[0].awaitFresh(0)
		others[0].mustExec("UPDATE t SET n = 1000")
		for _, d := range others {
			d.crash()
		}
		founder.start()
		founder.mustRecover(others...)
		c.startVotersBut(founder)
		others[0].isFrozen(1000)
		founder.choose(oldSide)
		c.converge(1000, c.devices...)
	})
}

func TestAJoinThatARecoveryRefusesChangesNothing(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, admin := c.devices[0], c.join("admin")
		admin.stop()
		member := c.join("write")
		voter.crash()
		admin.start()
		admin.mustRecover(voter)
		queued, used := member.queue(increment), admin.invite("write")
		c.newDevice().joinBy(used, "another")
		for _, l := range []invite.Link{admin.linkWith(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), used} {
			_, err := member.node.Join(c.Context(), l, member.name)
			c.wantCode(err, failure.InviteInvalid)
			time.Sleep(time.Minute)
			member.wantCount(strand.Stale, 0)
			if w, err := member.strand().Outbox().Get(queued); err != nil || w.State != outbox.Queued {
				c.Fatalf("the write is %+v (%v)", w, err)
			}
		}
		member.joinBy(admin.invite("write"), member.name).mustExec(increment)
	})
}

// rivals leaves the old history at 1000, an earlier recovery at 1 and a later one at 2, which has been given up for the old one.
// The earlier is frozen by it, and freezes the old one.
func (c *cluster) rivals() (voter, earlier *device) {
	voter, earlier, later := c.devices[0], c.join("admin"), c.join("admin")
	earlier.awaitFresh(0)
	c.isolateAll()
	for i, d := range []*device{earlier, later} {
		d.mustRecover(voter)
		d.mustExec(fmt.Sprint("UPDATE t SET n = ", i+1))
	}
	voter.mustExec("UPDATE t SET n = 1000")
	c.isolate(voter)
	earlier.isFrozen(1)
	c.isolate(earlier)
	voter.isFrozen(1000)
	voter.choose(oldSide)
	c.net.SetFate(healthy)
	voter.isFrozen(1000)
	return voter, earlier
}

func TestChoicesFormNoRing(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, earlier := c.rivals()
		voter.choose(recoveredSide)
		givenUp := earlier.histories()[recoveredSide]
		if err := earlier.strand().Choose(c.Context(), nil, givenUp.Name); !errors.Is(err, failure.Rejected) || !strings.Contains(givenUp.Problem, "given up") {
			c.Fatalf("choosing %+v gave %v", givenUp, err)
		}
		earlier.mustExec(increment)
		time.Sleep(2 * timing.OutageRetry)
		c.converge(2, c.devices...)
	})
}

func TestAFrozenRecoveryCanBeGivenUp(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, _ := c.rivals()
		voter.choose(oldSide)
		time.Sleep(2 * timing.OutageRetry)
		c.converge(1000, c.devices...)
	})
}

func TestAFounderThatGoesBackDoesNotSpeakForItsHosts(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, _ := c.freeze()
		founder.handToThreeHosts()
		name := c.devices[0].histories()[oldSide].Name
		for _, host := range c.devices[len(c.devices)-3:] {
			host.stop()
		}
		c.devices[0].chooseOldWithoutClosing(nil, name)
		founder.returnTo(c.devices[0])
		c.devices[0].chooseOldWithoutClosing(nil, name)
	})
}

func TestARecoveryFromBetweenTwoAdmissionsLeavesTheDeviceAsItWas(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member, admin := c.devices[0], c.devices[1], c.join("admin")
		voter.remove(member)
		admin.awaitFresh(0)
		admin.stop()
		member.joinBy(voter.invite("write"), "again")
		voter.crash()
		member.stop()
		admin.start()
		admin.mustRecover(voter)
		member.start()
		queued := member.queue(increment)
		_, err := member.node.Join(c.Context(), admin.linkWith(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), "")
		c.wantCode(err, failure.InviteInvalid)
		time.Sleep(time.Minute)
		if w, err := member.strand().Outbox().Get(queued); err != nil || w.State != outbox.Queued {
			c.Fatalf("the write is %+v (%v)", w, err)
		}
		member.wantCount(strand.Stale, 0)
		member.joinBy(admin.invite("write"), "anew").mustExec(increment)
	})
}

func TestTheRemovalsThatAChoiceWouldGiveUpAreShown(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, follower := c.freeze()
		founder.remove(follower)
		sides := founder.histories()
		if removed := sides[recoveredSide].Removed; len(removed) != 1 || !strings.Contains(removed[0], follower.name) || sides[oldSide].Removed != nil {
			c.Errorf("the histories are %+v", sides)
		}
	})
}

func TestADeviceThatIsInvitedBackAfterALosslessRecoveryAbandonsNothing(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member, admin := c.devices[0], c.devices[1], c.join("admin")
		voter.remove(member)
		c.eventually("it knows", func() bool { _, _ = member.count(strand.Fresh); return member.strand().Removed() })
		voter.mustExec(increment)
		admin.awaitFresh(1)
		voter.crash()
		admin.mustRecover(voter)
		if member.joinBy(admin.invite("write"), "again").awaitFresh(1); len(member.abandoned()) > 0 {
			c.Error("it has abandoned", member.abandoned())
		}
	})
}

func TestAFollowerComesOverThoughTheRecoveryWasTooFullToClose(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, follower := c.freeze()
		free := founder.startWithFree(1 << 40)
		time.Sleep(time.Minute)
		name := founder.histories()[oldSide].Name
		free.Store(20 * megabyte)
		time.Sleep(time.Minute)
		c.must(founder.strand().Choose(c.Context(), nil, name))
		free.Store(1 << 40)
		time.Sleep(2 * timing.OutageRetry)
		follower.awaitFresh(1000)
	})
}
