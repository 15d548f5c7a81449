package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (c *cluster) newHost(q node.HostQuota) *device {
	host := c.newDevice()
	host.stop()
	host.quota = &q
	host.start()
	return host
}

// enlist asks a host to store a device's strand, and says how large it is.
func (d *device) enlist(host *device, bytes int64) error {
	return d.node.Enlist(d.Context(), host.node.HostAddress(), d.invite("storage"), bytes)
}

// newFounder starts a device with a strand of its own.
func (c *cluster) newFounder() *device {
	d := c.newDevice()
	_, err := d.node.Create(c.Context(), "s", node.CreateOptions{})
	c.must(err)
	d.mustExec("CREATE TABLE t(n, pad)")
	return d
}

func grow(bytes int) string { return fmt.Sprintf("INSERT INTO t VALUES (0, zeroblob(%d))", bytes) }

func TestAHostTakesNoMoreStrandsThanAllowedEvenAllAtOnce(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.newHost(node.HostQuota{Strands: 2})
		founders := []*device{c.newFounder(), c.newFounder(), c.newFounder(), c.newFounder(), c.newFounder()}
		var refused atomic.Int32
		var all sync.WaitGroup
		for _, d := range founders {
			all.Go(func() {
				if errors.Is(d.enlist(host, 0), failure.Overloaded) {
					refused.Add(1)
				}
			})
		}
		if all.Wait(); refused.Load() != 3 || len(host.node.Strands()) != 2 {
			c.Fatal(refused.Load(), "were refused, and the host stores", len(host.node.Strands()))
		}
		host.crash()
		host.start()
		if err := c.devices[0].enlist(host, 0); !errors.Is(err, failure.Overloaded) {
			c.Fatal("after a restart:", err)
		}
		c.must(host.node.Forget(host.node.Strands()[0]))
		c.must(c.devices[0].enlist(host, 0))
	})
}

func TestAHostCopiesNoStrandThatDoesNotFit(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 1 << 20})
		founder.mustExec(grow(2 << 20))
		if err := founder.enlist(host, founder.strand().Status().Bytes); err == nil || err.Error() != quota.ErrFull.Error() {
			c.Fatal("an honest size gave", err)
		}
		c.must(founder.enlist(host, 1))
		time.Sleep(time.Minute)
		if status := host.strand().Status(); status.Bytes != 0 || !strings.Contains(strings.Join(status.Warnings, " "), "the host is full") {
			c.Fatal("the host holds", status.Bytes, "and warns", status.Warnings)
		}
	})
}

func TestAStrandThatOutgrowsItsHostLosesItAndSparesTheOthers(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		const limit, step = 10 << 20, 300 << 10
		greedy, modest, host := c.devices[0], c.newFounder(), c.newHost(node.HostQuota{Bytes: limit})
		c.must(greedy.enlist(host, 0))
		c.awaitVoters(4, greedy, host)
		c.must(modest.enlist(host, 0))
		c.awaitVoters(2, modest)
		for range 2 * limit / step {
			greedy.mustExec(grow(step))
		}
		modest.mustExec(grow(step)) // which needs the host's vote
		time.Sleep(time.Minute)
		var stored int64
		for _, s := range host.node.Strands() {
			stored += s.Status().Bytes
		}
		warnings := strings.Join(host.strand().Status().Warnings, " ")
		if stored > limit || stored < limit*8/10 || !strings.Contains(warnings, "--host-bytes") {
			c.Fatal("the host stores", stored, "and warns:", warnings)
		}

		host.stop()
		host.quota.Bytes *= 3
		host.start()
		want := greedy.mustExec(increment).Position
		c.eventually("the host catches up", func() bool { return host.strand().Status().Position == want })
	})
}

// sizedDisk is a file system that says it has a size, all of it free.
type sizedDisk struct {
	vfs.FS
	size uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.size, AvailBytes: d.size}, nil
}

func TestAHostOffersHalfItsDiskUnlessTold(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.newDevice()
		host.stop()
		host.quota, host.size = &node.HostQuota{}, 100e6
		host.start()
		if err := c.devices[0].enlist(host, 60e6); !errors.Is(err, failure.Overloaded) {
			c.Fatal("a strand of more than half the disk gave", err)
		}
		c.must(c.devices[0].enlist(host, 40e6))
	})
}

func TestACallThatIsCutOffByAStopIsNoInternalError(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.newHost(node.HostQuota{})
		sent := c.overhear(func(e *wire.Envelope) bool { return e.GetProbe() != nil }, func() { // so that the host keeps trying to join
			time.AfterFunc(time.Second, func() { host.node.Close() })
			if c.devices[0].enlist(host, 0) == nil {
				c.Error("a host that stopped was enlisted")
			}
		})
		for _, e := range sent {
			if why := e.GetReply().GetFailure(); why != nil && !why.Is(failure.NoQuorum) {
				c.Error("the host answered", why)
			}
		}
	})
}

// hostedOnly leaves a strand with three hosts of one size as its only voters.
func (c *cluster) hostedOnly(maxBytes int64) (hosts []*device) {
	admin := c.devices[0]
	for range 3 {
		hosts = append(hosts, c.newHost(node.HostQuota{Bytes: maxBytes}))
		c.must(admin.enlist(hosts[len(hosts)-1], 0))
	}
	c.awaitVoters(4, hosts...)
	c.must(admin.op(roster.Grant(admin.id.String(), caps.MustParse("admin"))))
	c.awaitVoters(3, hosts...)
	return hosts
}

// fill adds rows until one is refused, which must be quickly and as disk_full.
func (d *device) fill(step int) {
	d.Helper()
	for range 1000 {
		began := time.Now()
		if _, err := d.exec(grow(step)); err != nil {
			if !errors.Is(err, failure.DiskFull) || time.Since(began) > time.Second {
				d.Fatal("a full strand gave", err, "after", time.Since(began))
			}
			return
		}
	}
	d.Fatal("the strand never filled")
}

func TestAStrandThatFillsItsHostsCanDigItselfOut(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		const limit = 6 << 20
		admin, member, hosts := c.devices[0], c.devices[1], c.hostedOnly(limit)
		member.fill(500 << 10)
		member.fill(20 << 10)
		member.mustExec(increment)
		member.wantCount(strand.Fresh, 1) // the warning goes by its own copy
		c.must(member.strand().Poll(c.Context()))
		if warnings := strings.Join(member.strand().Status().Warnings, " "); !strings.Contains(warnings, "nearly full") {
			c.Fatal("a member is warned only that", warnings)
		}
		admin.fill(100 << 10) // which takes every host past its room
		admin.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		member.mustExec(grow(2 << 20))
		member.fill(500 << 10)

		for _, full := range hosts[:2] {
			roomy := c.newHost(node.HostQuota{})
			c.must(admin.enlist(roomy, admin.strand().Status().Bytes))
			c.awaitVoters(4, roomy)
			admin.remove(full)
		}
		member.mustExec(grow(limit))
	})
}

func TestAWriteThatWaitsForRoomCommitsOnceThereIsSome(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		member, hosts := c.devices[1], c.hostedOnly(4<<20)
		member.fill(500 << 10)
		leader := c.leader()
		time.Sleep(time.Minute)
		for _, host := range hosts {
			if host != leader {
				host.stop()
				host.quota.Bytes *= 10
				host.start()
			}
		}
		member.mustExec(grow(500 << 10))
	})
}

func TestAnIdleStrandLearnsThatOthersHaveTakenItsRoom(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		idle, greedy, host := c.devices[0], c.newFounder(), c.newHost(node.HostQuota{Bytes: 20 << 20})
		for _, d := range []*device{idle, greedy} {
			c.must(d.enlist(host, 0))
			c.awaitVoters(2, d)
		}
		time.Sleep(time.Minute)
		greedy.fill(1 << 20)
		idle.fill(3 << 20)
		idle.mustExec("DELETE FROM t")
	})
}

func TestAnOutgrownHostIsNoPartOfAMajority(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		founder, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 2 << 20})
		c.must(founder.enlist(host, 0))
		c.awaitVoters(3, founder, host)
		for range 10 {
			founder.mustExec(grow(500 << 10))
		}
		c.devices[1].stop()
		time.Sleep(time.Minute)
		if _, err := founder.exec(increment); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("with one voter gone and one full, a write gave", err)
		}
	})
}
