package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// recoverAround has the device recover, and runs meanwhile once its survey is over and it has begun to copy.
// The copy gets no pages until then.
func (d *device) recoverAround(meanwhile func(), lost ...*device) (recovery strand.Recovery, err error) {
	var goOn atomic.Bool
	copying, done := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(copying) })
	d.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		held := from == d.id && !goOn.Load() && wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil
		if held {
			begin()
		}
		return oneWay, held
	})
	go func() {
		defer close(done)
		recovery, err = d.strand().Recover(d.Context(), idsOf(lost...)...)
	}()
	select {
	case <-copying:
	case <-done:
		d.Fatal("the recovery copied nothing, and gave", err)
	}
	meanwhile()
	goOn.Store(true)
	<-done
	return recovery, err
}

func TestARecoveryStopsIfAnotherEndsWhileItCopies(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, donor, slow, rival := c.devices[0], c.devices[1], c.join("admin"), c.join("admin")
		slow.awaitFresh(0)
		slow.stop()
		voter.mustExec(increment)
		c.converge(1, rival, donor)
		voter.crash()
		rival.stop()
		slow.start()
		_, err := slow.recoverAround(func() {
			rival.start()
			rival.mustRecover(voter)
			rival.mustExec(increment)
		}, voter)
		if !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "recovered already") {
			c.Error("the slower recovery gave", err)
		}
		time.Sleep(5 * time.Minute)
		rival.wantCount(strand.Fresh, 2)
		slow.follow(rival)
		slow.awaitFresh(2)
	})
}

func TestARecoveryStopsIfTheMajorityReturnsWhileItCopies(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		voters, member, admin := c.devices[:3], c.devices[3], c.join("admin")
		admin.awaitFresh(0)
		admin.stop()
		member.mustExec(increment)
		member.wantCount(strand.Fresh, 1)
		for _, d := range voters {
			d.crash()
		}
		admin.start()
		_, err := admin.recoverAround(func() {
			c.startVotersBut(nil)
			voters[0].commitsWithin(time.Minute)
		})
		if !errors.Is(err, failure.Invalid) {
			c.Error("the recovery gave", err)
		}
		admin.awaitFresh(2)
	})
}

func TestARecoveryKeepsTheCommitsOfADeviceThatReturnsWhileItCopies(t *testing.T) {
	for name, returns := range map[string]int{"a voter": 0, "a member": 4} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 2, func(c *cluster) {
				donor, holder, admin := c.devices[3], c.devices[returns], c.join("admin")
				admin.awaitFresh(0)
				admin.stop()
				donor.mustExec(increment)
				donor.wantCount(strand.Fresh, 1)
				donor.stop()
				holder.mustExec(increment)
				holder.wantCount(strand.Fresh, 2)
				for _, d := range c.devices {
					d.stop()
				}
				donor.start()
				admin.start()
				_, err := admin.recoverAround(holder.start)
				c.must(err)
				admin.wantCount(strand.Fresh, 2)
			})
		})
	}
}

func TestARecoveryThatBeginsAgainStillSaysWhoseReplicaItCopied(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		laggard, donor, admin := c.devices[2], c.devices[3], c.join("admin")
		admin.awaitFresh(0)
		admin.stop()
		laggard.stop()
		donor.commitsWithin(time.Minute)
		donor.wantCount(strand.Fresh, 1)
		c.devices[0].crash()
		c.devices[1].crash()
		admin.start()
		recovery, err := admin.recoverAround(laggard.start)
		if err != nil || recovery.Unvouched != donor.name || len(recovery.Unheard) != 2 {
			c.Errorf("recovered as %+v, %v", recovery, err)
		}
	})
}

func TestARecoveryNamesTheMembersThatItMissed(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, absent, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.awaitFresh(0)
		voter.crash()
		absent.crash()
		recovery, err := admin.strand().Recover(c.Context())
		if want := []string{absent.id.Short() + " (d1)"}; err != nil || !slices.Equal(recovery.Missed, want) {
			c.Errorf("recovered as %+v, %v; want it to have missed %s", recovery, err, want)
		}
	})
}

func TestARecoveryIsRefusedWhileAMemberKeepsGainingCommits(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.awaitFresh(0)
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay, from != member.id && to != member.id && from != to
		})
		ctx, stop := context.WithCancel(c.Context())
		var paying sync.WaitGroup
		defer paying.Wait()
		defer stop()
		paying.Go(func() {
			for task.Sleep(ctx, time.Second) {
				_, _ = member.exec(increment)
			}
		})
		_, err := admin.strand().Recover(c.Context(), voter.id)
		if !errors.Is(err, failure.Overloaded) || !strings.Contains(err.Error(), "--lost "+member.id.String()) {
			c.Fatal("the recovery gave", err)
		}
		admin.mustRecover(voter, member)
	})
}
