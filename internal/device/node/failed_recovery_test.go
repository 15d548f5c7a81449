package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// failToRecover restarts the device, and has it recover while its pages can't be written.
func (d *device) failToRecover(lost []*device) {
	d.Helper()
	var full atomic.Bool
	d.stop()
	d.adapt = func(config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "pages") {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	d.start()
	full.Store(true)
	defer full.Store(false)
	if _, err := d.strand().Recover(d.Context(), lost[0].id, lost[1].id); !errors.Is(err, failure.DiskFull) {
		d.Fatal("recovering on a full disk gave", err)
	}
}

func TestARecoveryThatFailsCostsNoVote(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, lost := c.devices[0], c.devices[1:3]
		for _, d := range lost {
			d.stop()
		}
		admin.failToRecover(lost)
		lost[0].start()
		time.Sleep(time.Minute)
		lost[0].mustExec(increment)
	})
}

func TestARecoveryThatFailsDoesNotVouchForARestoredFolder(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.devices[0]
		backup := admin.image()
		admin.awaitFresh(0)
		admin.mustExec(increment)
		admin.wantCount(strand.Fresh, 1)
		for _, d := range c.devices {
			d.stop()
		}
		admin.fs = backup
		c.must(backup.Remove("/data/seal"))
		admin.failToRecover(c.devices[1:3])
		time.Sleep(time.Minute)
		if n, err := admin.count(strand.Stale); err == nil {
			c.Error("it had shown 1, and now shows", n)
		}
	})
}

func TestARecoveryWritesNoSecondCopyOfTheStrand(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, admin := c.devices[0], c.join("admin")
		voter.mustExec("UPDATE t SET pad = randomblob(4000000)")
		admin.awaitFresh(0)
		voter.stop()
		admin.stop()
		admin.start()
		before := admin.pageFileBytes()
		admin.mustRecover(voter)
		if grown := admin.pageFileBytes() - before; grown > before/4 {
			c.Errorf("%d bytes of pages grew by %d", before, grown)
		}
		admin.mustExec(increment)
	})
}

func (d *device) pageFileBytes() (total int64) {
	names, err := d.fs.List("/data/pages")
	d.must(err)
	for _, name := range names {
		info, err := d.fs.Stat("/data/pages/" + name)
		d.must(err)
		total += info.Size()
	}
	return total
}

func TestARecoveryEndsThoughItsDonorFallsSilent(t *testing.T) {
	for _, holders := range []int{1, 2} {
		t.Run(fmt.Sprint(holders, " hold it"), func(t *testing.T) {
			run(t, 1, holders, func(c *cluster) {
				voter, members, admin := c.devices[0], c.devices[1:1+holders], c.join("admin")
				admin.awaitFresh(0)
				admin.stop()
				voter.mustExec(increment)
				c.converge(1, members...)
				voter.crash()
				var donor atomic.Pointer[ids.Device]
				c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if e := new(wire.Envelope); wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil {
						donor.CompareAndSwap(nil, &to)
					}
					return oneWay, donor.Load() != nil && *donor.Load() == to
				})
				admin.start()
				ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
				defer cancel()
				_, err := admin.strand().Recover(ctx, voter.id)
				if holders == 1 { // going on without it would lose the commit
					c.wantCode(err, failure.NoQuorum)
					c.net.SetFate(healthy)
					_, err = admin.strand().Recover(ctx, voter.id)
				}
				c.must(err)
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestTwoRecoveriesAtOnceOnOneDeviceMakeOneHistory(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, admin := c.devices[0], c.join("admin")
		admin.awaitFresh(0)
		voter.crash()
		errs := make(chan error)
		for range 2 {
			go func() {
				_, err := admin.strand().Recover(c.Context())
				errs <- err
			}()
		}
		if first, second := <-errs, <-errs; (first == nil) == (second == nil) || !errors.Is(errors.Join(first, second), failure.Invalid) {
			c.Error("they gave", first, "and", second)
		}
	})
}
