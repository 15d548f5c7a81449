package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// loseMajorityDuring leaves one voter, which has stored the commit that do makes, but has not heard that it is committed.
func (c *cluster) loseMajorityDuring(do func(leader *device)) {
	leader := c.leader()
	c.devices[slices.IndexFunc(c.devices, func(d *device) bool { return d != leader })].crash()
	leader.mustExec("UPDATE t SET pad = 0")
	// The entry goes out, and the news of its commit a round trip later doesn't.
	cut := time.Now().Add(oneWay)
	c.net.SetFate(func(from, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
		return oneWay, from == leader.id && time.Now().After(cut)
	})
	do(leader)
	leader.crash()
	c.net.SetFate(healthy)
	time.Sleep(time.Minute)
}

func TestRecoveryKeepsACommitThatASurvivorHasOnlyStored(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.join("admin")
		var last strand.Receipt
		c.loseMajorityDuring(func(leader *device) { last = leader.mustExec(increment) })
		recovery, err := admin.strand().Recover(c.Context())
		if err != nil || recovery.Adopted < last.Position {
			c.Fatalf("recovered as %+v, %v; the surviving voter holds the commit at %d", recovery, err, last.Position)
		}
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestRecoveryTakesAStoredCommitFromWhicheverSurvivorCanReadIt(t *testing.T) {
	for broken := range 2 {
		t.Run(fmt.Sprint(broken), func(t *testing.T) {
			var unreadable atomic.Value
			runRelayed(t, 5, failingReads(func(device string, _ int64) bool { return unreadable.Load() == device }), func(c *cluster, _ *relays) {
				admin, leader := c.join("admin"), c.leader()
				others := slices.DeleteFunc(slices.Clone(c.devices[:5]), func(d *device) bool { return d == leader })
				others[2].crash()
				others[3].crash()
				leader.mustExec("UPDATE t SET pad = 0")
				admin.wantCount(strand.Fresh, 0)
				cut := time.Now().Add(oneWay)
				c.net.SetFate(func(from, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, from == leader.id && time.Now().After(cut)
				})
				leader.mustExec(increment)
				leader.crash()
				c.net.SetFate(healthy)
				time.Sleep(2 * time.Minute) // the replicas forget their pages
				unreadable.Store(others[broken].name)
				_, err := admin.strand().Recover(c.Context(), leader.id, others[2].id, others[3].id)
				c.must(err)
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestRecoveryIsRefusedToAnAdminWhoseRemovalIsOnlyStored(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.join("admin")
		c.loseMajorityDuring(func(leader *device) { c.must(leader.op(roster.Remove(admin.id.String()))) })
		if recovery, err := admin.strand().Recover(c.Context()); !errors.Is(err, failure.Forbidden) {
			c.Fatalf("recovered as %+v, %v", recovery, err)
		}
	})
}

// outrunLeader cuts the founder off with a long log that never commits, while the others commit n = 1.
func (c *cluster) outrunLeader() {
	admin, phone := c.devices[0], c.devices[3]
	if c.leader() != admin {
		c.Fatal("the founder doesn't lead")
	}
	admin.mustExec("UPDATE t SET pad = 0")
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
		return oneWay, (from == admin.id) != (to == admin.id)
	})
	for range 20 {
		go func() {
			ctx, cancel := context.WithTimeout(c.Context(), time.Second)
			defer cancel()
			_, _ = admin.strand().Submit(ctx, strand.Request{Program: admin.program("UPDATE t SET pad = pad + 1")})
		}()
		time.Sleep(10 * time.Millisecond)
	}
	c.eventually("a commit under a new leader", func() bool { _, err := phone.exec("UPDATE t SET n = 1"); return err == nil })
	phone.wantCount(strand.Fresh, 1)
	c.devices[1].crash()
	c.devices[2].crash()
}

// A deposed leader's log may be longer than any other, and yet lack what was committed after it.
func TestRecoveryPrefersCommitsToADeposedLeadersLog(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		c.outrunLeader()
		c.net.SetFate(healthy)
		_, err := c.devices[0].strand().Recover(c.Context())
		c.must(err)
		c.devices[0].wantCount(strand.Fresh, 1)
	})
}

func TestRecoveryFromADeposedLeadersLogLeavesACopyOfWhatItLacks(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		c.outrunLeader()
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		c.net.SetFate(healthy)
		phone.follow(admin)
		c.eventually("a copy of the lost commit", func() bool { return len(phone.abandoned()) == 1 })
		c.converge(0, admin, phone)
	})
}

func TestRecoveryAsksAVoterThatJoinedWhileTheAdminSlept(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		leader, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.stop()
		newcomer := c.join("write,storage")
		c.awaitVoters(2, leader, newcomer)
		if c.leader() != leader {
			c.Fatal("the founder doesn't lead")
		}
		leader.mustExec("UPDATE t SET pad = 0")
		phone.wantCount(strand.Fresh, 0)
		cut := time.Now().Add(oneWay)
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay, from == leader.id && time.Now().After(cut)
		})
		leader.mustExec(increment)
		leader.crash()
		c.net.SetFate(healthy)
		admin.start()
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestARequestAcrossARecoveryIsAnsweredInTime(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		c.devices[1].crash()
		c.devices[2].crash()
		c.isolate(phone)
		time.Sleep(time.Minute)
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		var began time.Time
		c.overhear(func(e *wire.Envelope) bool { return e.GetCall().GetPages() != nil }, func() {
			phone.follow(admin)
			began = time.Now()
			_, err = phone.count(strand.Fresh)
		})
		if took := time.Since(began); !errors.Is(err, failure.CatchingUp) || took > 21*time.Second {
			c.Fatalf("the read gave %v after %v", err, took)
		}
	})
}

func TestARecoveryGoesOnWithoutADeadDiskOnceItIsSaidToBeLost(t *testing.T) {
	var unreadable atomic.Value
	runRelayed(t, 3, failingReads(func(device string, _ int64) bool { return unreadable.Load() == device }), func(c *cluster, _ *relays) {
		admin := c.join("admin")
		c.loseMajorityDuring(func(leader *device) { leader.mustExec(increment) })
		survivor := c.devices[slices.IndexFunc(c.devices, func(d *device) bool { return d.node != nil })]
		time.Sleep(2 * time.Minute) // the replicas forget their pages
		unreadable.Store(survivor.name)
		admin.isRefusedARecovery(failure.NoQuorum, survivor)
		if recovery, err := admin.strand().Recover(c.Context(), survivor.id); err != nil || !slices.Contains(recovery.Unheard, survivor.id) {
			c.Fatalf("recovered as %+v, %v", recovery, err)
		}
		admin.mustExec(increment)
	})
}

func TestAnAdminWhoWasAppointedWhileOffRecovers(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, witness, heir := c.devices[0], c.devices[1], c.devices[2]
		heir.stop()
		voter.grant(heir, "admin")
		voter.mustExec(increment)
		witness.awaitFresh(1)
		voter.crash()
		heir.start()
		if _, err := witness.strand().Recover(c.Context()); !errors.Is(err, failure.Forbidden) {
			c.Fatal("a member's recovery gave", err)
		}
		heir.mustRecover()
		heir.wantCount(strand.Fresh, 1)
	})
}
