package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/replication/quota"
)

func TestOneCreatorCannotTakeEveryPlace(t *testing.T) {
	for limits, want := range map[quota.Limits]int{{Strands: 12}: 11, {Strands: 100}: 90, {Strands: 100, StrandsEach: 3}: 3, {Strands: 2}: 2} {
		q, greedy, taken := quota.New(limits), ids.Device{1}, 0
		for q.Admit(ids.NewStrand(), greedy, 0) == nil {
			taken++
		}
		if err := q.Admit(ids.NewStrand(), ids.Device{2}, 0); taken != want || (err == nil) != (taken < limits.Strands) {
			t.Errorf("%+v: one creator took %d places, and then another got %v", limits, taken, err)
		}
	}
}

func TestACreatorsBytesAreBoundedAcrossARestart(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		greedy, modest, host := c.devices[0], c.newFounder(), c.newHost(node.HostQuota{BytesEach: 3 * megabyte})
		c.must(greedy.enlist(host, 0))
		c.awaitVoters(2, greedy, host)
		host.crash()
		host.start()
		greedy.fill(500 << 10)
		if _, usage := host.node.Host().HostUsage(); usage.MostBytes < 2*megabyte || usage.MostBytes > 4*megabyte {
			c.Fatalf("the host counts %+v", usage)
		}
		if err := modest.enlist(host, 4*megabyte); fmt.Sprint(err) != quota.ErrShare.Error() {
			c.Fatal("a strand above a creator's share gave", err)
		}
		c.must(modest.enlist(host, 2*megabyte))
	})
}

func TestAHostEvictsAStrandWithOrWithoutItsMajority(t *testing.T) {
	for _, online := range []bool{true, false} {
		t.Run(fmt.Sprint("online=", online), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				founder, host := c.devices[0], c.newHost(node.HostQuota{})
				c.must(founder.enlist(host, 0))
				c.awaitVoters(2, founder, host)
				spare := founder.invite("storage")
				if !online {
					founder.stop()
					time.Sleep(time.Minute)
				}
				if err := host.strand().Poll(c.Context()); (err == nil) != online || host.strand().Leaderless() == online {
					c.Fatal("polling gave", err)
				}
				told, err := host.node.Host().Evict(c.Context(), host.strand(), !online)
				if _, usage := host.node.Host().HostUsage(); err != nil || told != online || usage.Strands != 0 {
					c.Fatal("evicting gave", told, err, usage)
				}
				host.crash()
				host.start()
				if online {
					founder.mustExec(increment) // which no longer needs the host
				} else {
					founder.start()
					_, _ = founder.exec(increment) // which sends the host a ticket
				}
				err = founder.node.Enlist(c.Context(), host.node.HostAddress(), spare, 0)
				if !errors.Is(err, failure.Forbidden) || len(host.node.Strands()) > 0 {
					c.Fatal("coming back gave", err)
				}
			})
		})
	}
}

func TestAHostsOwnStrandIsNoGuest(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		if _, err := c.devices[0].node.Host().Evict(c.Context(), c.devices[0].strand(), false); !errors.Is(err, failure.Invalid) {
			c.Fatal("evicting gave", err)
		}
	})
}

func TestARenewedHostAddressReplacesTheOldOneForGood(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder, host := c.devices[0], c.newHost(node.HostQuota{})
		old := host.node.HostAddress()
		c.must(host.node.Host().RenewHostAddress())
		renewed := host.node.HostAddress()
		host.crash()
		host.start()
		if err := founder.node.Enlist(c.Context(), old, founder.invite("storage"), 0); !errors.Is(err, failure.Forbidden) {
			c.Fatal("the old address gave", err)
		}
		c.must(founder.node.Enlist(c.Context(), renewed, founder.invite("storage"), 0))
	})
}
