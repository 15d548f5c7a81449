package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestARecoveryWaitsForAMemberThatIsBrieflyOutOfReach(t *testing.T) {
	for name, away := range map[string]func(*cluster, *device) (back func()){
		"silent": func(c *cluster, d *device) func() {
			c.isolate(d)
			return func() { c.net.SetFate(healthy) }
		},
		"at no relay": func(_ *cluster, d *device) func() {
			d.stop()
			return func() { d.start() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, member, admin := c.devices[0], c.devices[1], c.join("admin")
				admin.awaitFresh(0)
				admin.stop()
				member.mustExec(increment)
				member.wantCount(strand.Fresh, 1)
				voter.crash()
				back, returned := away(c, member), make(chan struct{})
				admin.start()
				time.AfterFunc(19*time.Second, func() { back(); close(returned) })
				admin.mustRecover(voter)
				<-returned
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestARecoveryWaitsForAVoterThatIsAboutToReturnToItsRelays(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, survivor := c.join("admin"), c.devices[2]
		admin.awaitFresh(0)
		admin.stop()
		survivor.mustExec(increment)
		survivor.wantCount(strand.Fresh, 1)
		for _, d := range c.devices[:3] {
			d.crash()
		}
		admin.start()
		returned := make(chan struct{})
		time.AfterFunc(19*time.Second, func() { survivor.start(); close(returned) })
		admin.mustRecover()
		<-returned
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestARecoveryStopsIfVotersThatWereCalledLostReturnWhileItWaitsForAMember(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		voters, admin := c.devices[:3], c.join("admin")
		admin.awaitFresh(0)
		for _, d := range c.devices[:4] {
			d.crash()
		}
		returned := make(chan struct{})
		time.AfterFunc(12*time.Second, func() { c.startVotersBut(nil); close(returned) })
		_, err := admin.strand().Recover(c.Context(), idsOf(voters...)...)
		if <-returned; !errors.Is(err, failure.Invalid) {
			c.Error("the recovery gave", err)
		}
	})
}

func TestARecoveryStopsIfAnotherEndsWhileItWaitsForAMember(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, absent, first, second := c.devices[0], c.devices[1], c.join("admin"), c.join("admin")
		first.awaitFresh(0)
		second.awaitFresh(0)
		voter.crash()
		absent.crash()
		later := make(chan error, 1)
		time.AfterFunc(15*time.Second, func() {
			_, err := second.strand().Recover(c.Context(), voter.id)
			later <- err
		})
		first.mustRecover(voter)
		first.mustExec(increment)
		if err := <-later; !errors.Is(err, failure.Invalid) {
			c.Error("the second recovery gave", err)
		}
		time.Sleep(5 * time.Minute)
		first.wantCount(strand.Fresh, 1)
	})
}
