package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// imagesOf restarts a device, and returns what a kill and a power cut would leave before each change that do makes
// to its disk, and after the last. The device is then switched off.
func (d *device) imagesOf(do func()) (images []*vfs.MemFS) {
	var mu sync.Mutex
	disk, adapt, recording := d.fs, d.adapt, false
	take := func(record bool) {
		mu.Lock()
		defer mu.Unlock()
		if recording = recording || record; recording {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		}
	}
	d.stop()
	d.adapt = func(c *node.Config) {
		c.FS = errorfs.Wrap(c.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				take(false)
			}
			return nil
		}))
	}
	d.start()
	time.Sleep(5 * time.Second)
	take(true)
	do()
	take(true)
	mu.Lock()
	recording, d.adapt = false, adapt
	mu.Unlock()
	d.crash()
	return images
}

func (d *device) pageFiles() []string {
	d.Helper()
	names, err := d.fs.List("/data/pages")
	d.must(err)
	return names
}

func (c *cluster) addHost() *device {
	c.Helper()
	host := c.newHost(node.HostQuota{})
	c.must(c.devices[0].enlist(host, 0))
	return host
}

func TestAHostKilledAtAnyStepOfAnEvictionHoldsAllOrNothing(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		holder, lagging, host := c.devices[0], c.devices[1], c.addHost()
		c.awaitVoters(3, c.devices...)
		lagging.killProcess()
		holder.mustExec(increment)
		holder.crash()
		behind, held := lagging.fs, 0
		hostMemory, laggingMemory := host.slate, lagging.slate
		images := host.imagesOf(func() {
			hostMemory = host.slate.Clone()
			_, err := host.node.Host().Evict(c.Context(), host.strand(), true)
			c.must(err)
		})
		for i, image := range images {
			host.killedAt(image, hostMemory)
			lagging.killedAt(behind.CrashClone(vfs.CrashCloneCfg{}), laggingMemory)
			host.start()
			lagging.start()
			time.Sleep(10 * time.Second)
			n, err := lagging.count(strand.Fresh)
			if _, gone := host.node.Strand("s"); gone == nil {
				if held++; n != 1 || err != nil {
					c.Fatalf("image %d: beside a host that has the strand, a read gave %d, %v", i, n, err)
				}
			} else if !errors.Is(err, failure.NoQuorum) || len(host.pageFiles()) > 0 {
				c.Fatalf("image %d: a read gave %d, %v, and the host has the files %q", i, n, err, host.pageFiles())
			}
			host.crash()
			lagging.crash()
		}
		if held == 0 || held == len(images) {
			c.Fatalf("%d of %d images had the strand", held, len(images))
		}
	})
}

func TestADeviceKilledAtAnyStepOfJoiningAgainKeepsItsOutbox(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		id := phone.queue(increment)
		phone.settled(id)
		admin.remove(phone)
		link := admin.invite("write")
		rejoin := func() {
			s, err := phone.node.Join(c.Context(), link, "again")
			c.must(err)
			c.must(s.WaitReady(c.Context()))
		}
		for i, image := range phone.imagesOf(func() { phone.awaitRemoval(); rejoin() }) {
			phone.fs = image
			phone.start()
			if w, err := phone.strand().Outbox().Get(id); err != nil || w.State != outbox.Committed {
				c.Fatalf("image %d: the write is %+v, %v", i, w, err)
			}
			rejoin()
			phone.awaitCount(1)
			phone.crash()
		}
	})
}

func (d *device) awaitRemoval() {
	d.Helper()
	d.eventually(d.name+" hears of its removal", func() bool { _, _ = d.count(strand.Fresh); return d.strand().Removed() })
}

func TestANodeKilledAtAnyStepOfAFoundingKeepsNoPagesWithoutAStrand(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		images := d.imagesOf(func() {
			_, err := d.node.Create(c.Context(), "second", node.CreateOptions{})
			c.must(err)
		})
		for i, image := range images {
			d.fs = image
			d.start()
			time.Sleep(time.Second)
			strands := d.node.Strands()
			if len(d.pageFiles()) != len(strands) || i == len(images)-1 && len(strands) != 2 {
				c.Fatalf("image %d: %d strands have the files %q", i, len(strands), d.pageFiles())
			}
			for _, s := range strands {
				c.must(s.WaitReady(c.Context()))
			}
			d.crash()
		}
	})
}

func TestForgettingKeepsAWriteThatIsLeftInDoubt(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		phone.mustExec(increment)
		c.isolate(phone)
		var writing sync.WaitGroup
		var outcome error
		writing.Go(func() { _, outcome = phone.exec(increment) })
		time.Sleep(oneWay)
		err := phone.node.Forget(phone.strand())
		if writing.Wait(); !errors.Is(outcome, failure.UnknownOutcome) || !errors.Is(err, failure.Invalid) || phone.strand().Outbox().Waiting() != 1 {
			c.Fatalf("the write gave %v, and forgetting %v", outcome, err)
		}
	})
}

func TestAnOldHandleForgetsNothing(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		old := phone.strand()
		admin.remove(phone)
		_, err := phone.node.Join(c.Context(), admin.invite("write"), "again")
		c.must(err)
		if err := phone.node.Forget(old); err == nil {
			c.Error("it was accepted")
		}
		phone.awaitCount(0)
	})
}

func TestJoiningARecoveredStrandAgainFirstSavesTheCommitsThatItLacks(t *testing.T) {
	for _, asHost := range []bool{false, true} {
		t.Run(fmt.Sprint("as a host: ", asHost), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin := c.devices[0]
				backup := admin.image()
				var d *device
				if asHost {
					d = c.addHost()
				} else {
					d = c.join("write")
				}
				admin.mustExec(increment)
				d.awaitCount(1)
				admin.remove(d)
				d.awaitRemoval()
				admin.restoreAndRecover(backup)
				if asHost {
					c.must(admin.enlist(d, 0))
				} else {
					_, err := d.node.Join(c.Context(), admin.invite("write"), "again")
					c.must(err)
				}
				d.awaitCount(0)
				if len(d.abandoned()) != 1 || !d.warnsOf(d.abandoned()[0]) {
					c.Fatalf("it has saved %q, and warns of %q", d.abandoned(), d.strand().Status().Warnings)
				}
			})
		})
	}
}

func TestAFormerHostThatJoinsAsAMemberIsNoGuest(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, host := c.devices[0], c.addHost()
		c.awaitVoters(2, admin, host)
		admin.remove(host)
		s, err := host.node.Join(c.Context(), admin.invite("write"), "member")
		c.must(err)
		for range 2 { // before it has the roster, and after
			if _, err := host.node.Host().Evict(c.Context(), s, false); !errors.Is(err, failure.Invalid) || !host.node.Host().Creator(s).IsZero() {
				c.Fatal("the eviction gave", err)
			}
			c.must(s.WaitReady(c.Context()))
		}
	})
}

func TestAJoinThatFailedBarsNoTicket(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, emptied := c.devices[0], c.devices[2]
		link := admin.invite("write")
		emptied.empty()
		c.isolate(emptied)
		emptied.start()
		if _, err := emptied.node.Join(c.Context(), link, "again"); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("the join gave", err)
		}
		c.net.SetFate(healthy)
		c.eventually("the strand comes back", func() bool {
			_, _ = admin.exec(increment)
			return slices.ContainsFunc(emptied.node.Strands(), func(s *strand.Strand) bool { return s.Status().Ready })
		})
	})
}

func TestWritesQueuedDuringAJoinThatFailsGetAVerdictWhichStays(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, used := c.devices[0], c.devices[0].invite("write")
		_, err := c.newDevice().node.Join(c.Context(), used, "first")
		c.must(err)
		late := c.newDevice()
		var joining sync.WaitGroup
		joining.Go(func() { _, err = late.node.Join(c.Context(), used, "late") })
		time.Sleep(oneWay)
		id := late.queue(increment)
		for range 2 {
			if joining.Wait(); !errors.Is(err, failure.InviteUsed) {
				c.Fatal("the join gave", err)
			}
			ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
			w, awaitErr := late.strand().Outbox().Await(ctx, id)
			if cancel(); awaitErr != nil || w.State != outbox.Rejected {
				c.Fatalf("the write is %+v, %v", w, awaitErr)
			}
			_, err = late.node.Join(c.Context(), used, "late")
		}
		c.must(late.node.Forget(late.strand()))
		admin.wantCount(strand.Fresh, 0)
	})
}
