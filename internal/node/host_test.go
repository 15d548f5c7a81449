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

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/wire"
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
		host := c.newHost(node.HostQuota{MaxStrands: 2})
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
		founder, host := c.devices[0], c.newHost(node.HostQuota{MaxBytes: 1 << 20})
		founder.mustExec(grow(2 << 20))
		if err := founder.enlist(host, founder.strand().Status().Bytes); err == nil || err.Error() != quota.ErrFull.Error() {
			c.Fatal("an honest size gave", err)
		}
		c.must(founder.enlist(host, 1))
		time.Sleep(time.Minute)
		if status := host.strand().Status(); status.Bytes != 0 {
			c.Fatal("the host holds", status.Bytes)
		}
	})
}

func TestAStrandThatOutgrowsItsHostLosesItAndSparesTheOthers(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		const limit, step = 10 << 20, 300 << 10
		greedy, modest, host := c.devices[0], c.newFounder(), c.newHost(node.HostQuota{MaxBytes: limit})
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
		host.quota.MaxBytes *= 3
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
