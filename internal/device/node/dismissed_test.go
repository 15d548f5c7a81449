package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAGuestGrowsIntoTheRoomOfAStrandThatHasRemovedTheHost(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		gone, staying, host := c.newFounder(), c.newFounder(), c.newHost(node.HostQuota{Bytes: 6 << 20})
		c.must(gone.node.Enlist(c.Context(), host.node.HostAddress(), gone.hostLink(), 0))
		c.awaitVoters(2, gone)
		gone.mustExec(grow(4 << 20))
		c.must(staying.enlist(host, 0))
		c.awaitVoters(2, staying)
		gone.remove(host)
		time.Sleep(time.Minute)
		if held := len(host.node.Strands()); held != 2 {
			c.Fatalf("with room to spare, the host has %d strands", held)
		}
		c.eventually("room for a large write", func() bool { _, err := staying.exec(grow(4 << 20)); return err == nil })
		c.eventually("the deletion", func() bool { return len(host.node.Strands()) == 1 })
		staying.mustExec(grow(100))
	})
}

func TestAnEvictionOverASlowLinkLeavesTheStrandItsMajority(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder, host := c.devices[0], c.newHost(node.HostQuota{})
		c.must(founder.enlist(host, 0))
		c.awaitVoters(2, founder, host)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return 600 * time.Millisecond, false
		})
		for range 8 {
			c.eventually("a commit", func() bool { _, err := founder.exec(increment); return err == nil })
		}
		if told, err := host.node.Host().Evict(c.Context(), host.strand(), false); !told || err != nil {
			c.Error("evicting gave", told, err)
		}
		founder.mustExec(increment)
	})
}

// evictByForceAlone checks that no repeat of an eviction deletes the host's guest, and that force does.
func (d *device) evictByForceAlone(stillWorks func()) {
	d.Helper()
	for range 3 {
		if _, err := d.node.Host().Evict(d.Context(), d.strand(), false); !errors.Is(err, failure.Forbidden) {
			d.Fatal("evicting gave", err)
		}
		stillWorks()
	}
	if told, err := d.node.Host().Evict(d.Context(), d.strand(), true); told || err != nil || len(d.node.Strands()) > 0 {
		d.Error("evicting by force gave", told, err)
	}
}

func TestAnEvictionThatWouldEndAMajorityTakesForce(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(0)
		hosts[0].stop()
		c.eventually("a commit", func() bool { _, err := admin.exec(increment); return err == nil })
		time.Sleep(time.Minute)
		hosts[1].evictByForceAlone(func() { admin.mustExec(increment) })
	})
}

func TestEvictingAStrandsOnlyStorageTakesForce(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, host := c.devices[0], c.addHost()
		c.awaitVoters(2, admin, host)
		c.must(admin.op(roster.Grant(admin.id.String(), caps.MustParse("admin"))))
		c.awaitVoters(1, host)
		host.evictByForceAlone(func() { admin.mustExec(increment) })
	})
}

func TestAHostThatIsTooFullToLeaveEndsNoMajority(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, host := c.devices[0], c.addHost()
		c.awaitVoters(2, admin, host)
		free := host.startWithFree(900 * megabyte)
		c.eventually("a commit", func() bool { _, err := admin.exec(increment); return err == nil })
		free.Store(20 * megabyte)
		time.Sleep(time.Minute)
		host.evictByForceAlone(func() {})
	})
}

func TestARemovedHostDeletesItsCopyIfTwoVotersHoldIt(t *testing.T) {
	for _, test := range []struct {
		voters        int
		away, deletes bool
	}{{2, false, true}, {3, true, true}, {1, false, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			run(t, test.voters, 0, func(c *cluster) {
				admin, host := c.devices[0], c.newHost(node.HostQuota{})
				for range 2 {
					c.must(admin.node.Enlist(c.Context(), host.node.HostAddress(), admin.hostLink(), 0))
					c.awaitVoters(test.voters+1, host)
					if test.away {
						host.stop()
					}
					admin.remove(host)
					if test.away {
						host.start()
					}
					time.Sleep(10 * time.Second)
					if _, usage := host.node.Host().HostUsage(); host.holdsStrand() == test.deletes || (usage.Strands == 0) != test.deletes {
						c.Fatalf("the host holds the strand: %v, and counts %+v", host.holdsStrand(), usage)
					}
				}
			})
		})
	}
}

func TestAHostRestoredFromAfterItDeletedItsCopyVotesIfItWasAddedAgain(t *testing.T) {
	story := func(c *cluster, afterRestore func()) {
		admin, host := c.devices[0], c.newHost(node.HostQuota{})
		host.stop()
		host.adapt = admin.adapt // which gives it the relays, if there are any
		host.start()
		add := func() {
			c.must(admin.node.Enlist(c.Context(), host.node.HostAddress(), admin.hostLink(), 0))
			c.awaitVoters(3, host)
			time.Sleep(time.Minute)
		}
		add()
		admin.remove(host)
		c.eventually("the deletion", func() bool { return !host.holdsStrand() })
		backup := host.image()
		add()
		host.restore(backup)
		afterRestore()
		c.awaitVoters(3, host)
		time.Sleep(time.Minute)
		c.devices[1].crash()
		admin.commitsSoon()
	}
	t.Run("by its own ticket, though the strand is idle", func(t *testing.T) {
		runRelayed(t, 2, nil, func(c *cluster, _ *relays) { story(c, func() {}) })
	})
	t.Run("by a fellow's ticket", func(t *testing.T) {
		run(t, 2, 0, func(c *cluster) { story(c, c.devices[0].commitsSoon) })
	})
}
