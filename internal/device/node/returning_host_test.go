package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAHostThatWasAwayAsItsStrandFilledReturns(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(6<<20)
		hosts[0].stop()
		c.eventually("a commit", func() bool { _, err := admin.exec(increment); return err == nil })
		time.Sleep(time.Minute)
		admin.mustExec("INSERT INTO t VALUES (0, randomblob(4000000))") // more than the log keeps
		admin.fill(200_000)                                             // with an admin's overdraft
		admin.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		time.Sleep(3 * time.Minute) // so that the log no longer reaches back
		hosts[0].start()
		admin.mustExec(increment)
		c.converge(2, hosts[0])
		hosts[1].stop()
		c.eventually("a commit that needs it", func() bool { _, err := admin.exec(increment); return err == nil })
	})
}

func TestAnEvictionDoesNotCountOnAVoterWhoseDiskHangs(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(0)
		hung := hosts[0].hangable()
		defer hung.Store(false)
		c.eventually("a commit", func() bool { _, err := admin.exec(increment); return err == nil })
		time.Sleep(time.Minute)
		hung.Store(true) // in an idle strand, so that it finds out only during the eviction
		if _, err := hosts[1].node.Host().Evict(c.Context(), hosts[1].strand(), false); !errors.Is(err, failure.Forbidden) {
			c.Fatal("evicting gave", err)
		}
		admin.mustExec(increment)
	})
}

func TestAnOnlyStorageDeviceThatHasYetToVoteIsNotEvicted(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, host := c.devices[0], c.newHost(node.HostQuota{})
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, from == host.id && wire.Unmarshal(message, e) == nil && e.GetPeer() != nil // so that it stays a learner
		})
		c.must(admin.enlist(host, 0))
		c.eventually("the founder gives up storage", func() bool { return admin.op(roster.Grant(admin.id.String(), caps.MustParse("admin"))) == nil })
		admin.mustExec(increment)
		c.converge(1, host)
		if _, err := host.node.Host().Evict(c.Context(), host.strand(), false); !errors.Is(err, failure.Forbidden) {
			c.Fatal("evicting gave", err)
		}
	})
}

func TestAHostIsAddedAgainThoughItFirstWaitsForTheLostVoters(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(0)
		admin.mustExec(increment)
		c.converge(1, hosts...)
		admin.wantCount(strand.Fresh, 1)
		for _, host := range hosts {
			host.crash()
		}
		admin.mustRecover(hosts...)
		hosts[0].start()
		calls := 0
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			if from != admin.id || wire.Unmarshal(message, e) != nil || e.GetCall().GetEnlist() == nil {
				return oneWay, false
			}
			calls++
			return oneWay, calls != 2 // the first is lost with the host's old session, and a third would start the wait afresh
		})
		c.must(admin.enlist(hosts[0], 0))
		c.converge(1, hosts[0])
		hosts[0].wantCount(strand.Fresh, 1)
	})
}

func TestAnEvictionWithoutForceKeepsTheLastCopyOfACommit(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(0)
		hosts[2].stop()
		c.eventually("a commit", func() bool { _, err := admin.exec(increment); return err == nil })
		hosts[0].crash() // for good, though nothing tells that from the other's absence
		if told, err := hosts[1].node.Host().Evict(c.Context(), hosts[1].strand(), false); !errors.Is(err, failure.Forbidden) {
			c.Fatal("evicting gave", told, err)
		}
		hosts[2].start()
		c.converge(1, hosts[2])
	})
}

func TestAHostThatDoesNotVoteKeepsTheLastCopyOfAStrand(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, host := c.devices[0], c.addHost()
		c.awaitVoters(2, admin, host)
		admin.mustExec(increment)
		c.must(admin.op(roster.Unseat(host.id.String())))
		c.awaitVoters(1, admin)
		time.Sleep(time.Minute)
		admin.crash()
		host.evictByForceAlone(func() { host.wantCount(strand.Stale, 1) })
	})
}
