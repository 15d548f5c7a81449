package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestARecoveryGoesOnFromAMemberThatNeverFollowedADeadOne(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member, founder, admin := c.devices[0], c.devices[1], c.join("admin"), c.join("admin")
		admin.awaitFresh(0)
		admin.stop()
		member.mustExec(increment)
		c.converge(1, member, founder)
		voter.crash()
		founder.mustRecover(voter, admin)
		c.loseRequestsForPages()
		admin.start()
		admin.follow(founder)
		founder.crash()
		c.net.SetFate(healthy)
		admin.wantCount(strand.Stale, 0)

		admin.mustRecover(voter, founder)
		admin.wantCount(strand.Fresh, 1)
		member.follow(admin)
		if member.awaitFresh(1); len(member.abandoned()) > 0 {
			c.Error("the member has saved", member.abandoned())
		}
	})
}

// sleepThroughAChoice leaves a sleeping admin on a recovery at 1, and a member at 1000 on the old history, which was chosen.
// The voters of both are lost.
func (c *cluster) sleepThroughAChoice(choose func(voter, founder, sleeper *device)) (sleeper, member *device, lost []*device) {
	voter, founder, sleeper, member := c.devices[0], c.join("admin"), c.join("admin"), c.join("write")
	founder.awaitFresh(0)
	c.isolate(founder, sleeper)
	founder.mustRecover(voter)
	sleeper.follow(founder)
	sleeper.mustExec(increment)
	voter.mustExec("UPDATE t SET n = 1000")
	choose(voter, founder, sleeper)
	member.awaitFresh(1000)
	voter.crash()
	founder.crash()
	sleeper.start()
	return sleeper, member, []*device{voter, founder}
}

func (c *cluster) freezeWithout(voter, sleeper *device) {
	sleeper.awaitFresh(1)
	sleeper.stop()
	c.net.SetFate(healthy)
	voter.isFrozen(1000)
}

func TestARecoveryGoesOnFromTheChosenHistory(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		sleeper, member, lost := c.sleepThroughAChoice(func(voter, founder, sleeper *device) {
			c.freezeWithout(voter, sleeper)
			founder.choose(oldSide)
		})
		sleeper.mustRecover(lost...)
		member.follow(sleeper)
		if c.converge(1000, sleeper, member); len(sleeper.abandoned()) != 1 {
			c.Error("the sleeper has saved", sleeper.abandoned())
		}
	})
}

func TestARecoveryLeavesAThiefsChoiceToAPerson(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		sleeper, member, lost := c.sleepThroughAChoice(func(voter, founder, sleeper *device) {
			founder.remove(voter)
			c.freezeWithout(voter, sleeper)
			voter.chooseOldWithoutClosing(nil, voter.histories()[oldSide].Name)
		})
		if _, err := sleeper.strand().Recover(c.Context(), idsOf(lost...)...); !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), member.id.String()) {
			c.Fatal("recovering gave", err)
		}
		recovery, err := sleeper.strand().Recover(c.Context(), idsOf(append(lost, member)...)...)
		if c.must(err); len(recovery.PassedOver) != 1 {
			c.Errorf("the recovery is %+v", recovery)
		}
		sleeper.wantCount(strand.Fresh, 1)
	})
}

func TestARecoveryNamesOnlyTheStragglersThatHoldMore(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, ahead, behind, first, second := c.devices[0], c.devices[1], c.devices[2], c.join("admin"), c.join("admin")
		for _, d := range []*device{behind, first, second} {
			d.awaitFresh(0)
		}
		c.isolate(voter, ahead)
		ahead.mustExec(increment)
		ahead.awaitFresh(1)
		voter.crash()
		first.mustRecover(voter)
		second.follow(first)
		second.awaitFresh(0)
		first.crash()
		c.net.SetFate(healthy)
		recovery, err := second.strand().Recover(c.Context(), first.id, voter.id)
		if c.must(err); len(recovery.PassedOver) != 1 || !strings.Contains(recovery.PassedOver[0], ahead.id.Short()) {
			c.Errorf("the recovery is %+v", recovery)
		}
	})
}

// The first release can't connect to a later relay, which then calls it gone.
func TestAStrandWithNoLevelIsNotRecoveredOnItsRelaysWord(t *testing.T) {
	run(t, 0, 0, func(c *cluster) {
		c.isolateAll()
		c.startFolders("testdata/format-1.zip", fixtureRoles[:3])
		voters := c.devices[len(c.devices)-3:]
		admin := voters[slices.IndexFunc(voters, func(d *device) bool {
			r, err := d.strand().Roster()
			return err == nil && r.MayRecover(d.id)
		})]
		others := slices.DeleteFunc(slices.Clone(voters), func(d *device) bool { return d == admin })
		for _, d := range others {
			d.stop()
		}
		admin.isRefusedARecovery(failure.NoQuorum, others[0])
		admin.mustRecover(others...)
	})
}

func (c *cluster) isolateAll() {
	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return oneWay, true })
}

func (c *cluster) loseRequestsForPages() {
	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, data []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		return oneWay, wire.Unmarshal(data, e) == nil && e.GetCall().GetPages() != nil
	})
}

func TestARecoveryDoesNotGoBackToAMemberThatHoldsLess(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, admin, second := c.devices[0], c.join("admin"), c.join("admin")
		c.converge(0, c.devices...)
		voter.crash()
		admin.mustRecover(voter)
		admin.mustExec(increment)
		second.follow(admin)
		second.awaitFresh(1)
		admin.stop()
		second.mustRecover(admin)
		c.loseRequestsForPages()
		admin.start()
		admin.follow(second)
		second.crash()
		c.net.SetFate(healthy)
		admin.mustRecover(second)
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestARecoveryNamesTheMemberWhoseCopyARefusedOneAdopted(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, behind, donor := c.devices[0], c.devices[1], c.devices[2]
		replaced, key := voter.recoveryKey(), voter.recoveryKey()
		behind.awaitFresh(0)
		behind.stop()
		donor.mustExec(increment)
		donor.awaitFresh(1)
		voter.crash()
		time.Sleep(10 * time.Minute) // until what was sent to the sleeper has lapsed
		behind.start()
		behind.mayNotRecoverWith(replaced)
		recovery, err := behind.recoverWith(key, voter.id)
		if c.must(err); recovery.Unvouched != donor.name {
			c.Errorf("the recovery is %+v", recovery)
		}
	})
}
