package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestWritesLeaveTheVotersTheDiskToCommitADeletion(t *testing.T) {
	const step = 200_000
	for name, write := range map[string]func(admin, member *device, i int) error{
		"an admin's growth": func(admin, _ *device, _ int) error { _, err := admin.exec(grow(step)); return err },
		"refilling":         func(_, member *device, _ int) error { _, err := member.exec(grow(step)); return err },
		"keys' results": func(_, member *device, i int) error {
			_, err := member.execKeyed(fmt.Sprint(i), addsNothing, fmt.Sprintf("SELECT zeroblob(%d)", step))
			return err
		},
	} {
		for _, voters := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " on ", voters), func(t *testing.T) {
				run(t, voters, 1, func(c *cluster) {
					admin, member := c.devices[0], c.devices[voters]
					if member.mustExec(grow(step)); name != "an admin's growth" {
						member.mustExec(grow(3 * megabyte))
						member.mustExec("DELETE FROM t WHERE length(pad) > 1000000")
					}
					var disks []*atomic.Uint64
					for _, voter := range c.devices[:voters] {
						disks = append(disks, voter.startWithFree(86*megabyte))
					}
					c.leader()
					var err error
					for i := 0; err == nil; i++ {
						if err = write(admin, member, i); err == nil {
							for _, free := range disks {
								free.Store(free.Load() - 2*megabyte) // far more than it takes, to keep the test short
							}
							time.Sleep(time.Second)
						} else if i == 0 {
							c.Fatal("the first write gave", err)
						}
					}
					c.wantCode(err, failure.DiskFull)
					member.mustExec(addsNothing)
					admin.invite("write")
					member.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
				})
			})
		}
	}
}

// loggedDisk is a disk of 256 MB, of which the log and its archive have what is left.
type loggedDisk struct {
	vfs.FS
	left *atomic.Int64
}

func (d loggedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := d.left.Load()
	for folder, suffix := range map[string]string{"kv": ".sst", "log": ".seg"} {
		names, _ := d.List(d.PathJoin(dir, folder)) // it may not be there yet
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(dir, folder, name)); err == nil && strings.HasSuffix(name, suffix) {
				free -= info.Size()
			}
		}
	}
	return vfs.DiskUsage{TotalBytes: 256 * megabyte, AvailBytes: uint64(max(free, 0))}, nil
}

func TestALogThatHasFilledTheDiskIsGivenBack(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, left := c.devices[0], new(atomic.Int64)
		left.Store(200 * megabyte)
		voter.stop()
		voter.adapt = func(config *node.Config) { config.FS = loggedDisk{config.FS, left} }
		voter.start()
		voter.mustExec("CREATE TABLE files(b)", "INSERT INTO files VALUES (zeroblob(1)), (zeroblob(12000000))")
		left.Store(37 * megabyte) // 5 MB above the reserve, and the log may keep 6
		var err error
		for i := 0; i < 60 && err == nil; i++ {
			_, err = voter.exec("UPDATE files SET b = randomblob(200000) WHERE rowid = 1")
			time.Sleep(time.Second)
		}
		if err != nil && !errors.Is(err, failure.DiskFull) {
			c.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		voter.mustExec("DELETE FROM files")
	})
}

func TestAStagedWriteStopsOnceOthersHaveTakenTheDisk(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		disks := []*atomic.Uint64{c.devices[0].startWithFree(900 * megabyte), c.devices[1].startWithFree(900 * megabyte)}
		c.devices[0].mustExec(grow(4 * megabyte))
		c.devices[0].mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		var sent atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if sent.Add(int64(len(message))) > 100_000 {
				disks[0].Store(70 * megabyte)
				disks[1].Store(70 * megabyte)
			}
			return 50 * time.Millisecond, false
		})
		_, err := c.devices[0].exec("INSERT INTO t VALUES (0, randomblob(3000000))")
		if c.wantCode(err, failure.DiskFull); sent.Load() > 2_000_000 {
			c.Fatal("it staged", sent.Load(), "bytes")
		}
	})
}

func TestPagesThatOtherStrandsHaveYetToSaveCountAgainstTheDisk(t *testing.T) {
	for name, late := range map[string]bool{"they are saved at once": false, "their checkpoints are put off": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) { c.fillWithUnsavedPages(late) })
		})
	}
}

func (c *cluster) fillWithUnsavedPages(late bool) {
	voter := c.devices[0]
	var putOff atomic.Bool
	voter.stop()
	disk := countedDisk{voter.fs, 256 * megabyte, 205 * megabyte} // 19 MB above the reserve
	voter.adapt = func(config *node.Config) {
		config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if putOff.Load() && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "/pages/") {
				return syscall.EIO
			}
			return nil
		}))
	}
	voter.start()
	var err error
	strands := make([]*strand.Strand, 15)
	for i := range strands {
		strands[i], err = voter.node.Create(c.Context(), fmt.Sprint("s", i), node.CreateOptions{})
		c.must(err)
	}
	putOff.Store(late)
	for i := 0; i < len(strands) && err == nil; i++ {
		// These pages take little log. Pages of zeros would take no disk either.
		_, err = strands[i].Submit(c.Context(), strand.Request{Program: voter.program("CREATE TABLE t AS SELECT printf('%.1500000c', 'x')")})
		if i == 0 {
			c.must(err)
		}
	}
	c.wantCode(err, failure.DiskFull)
	putOff.Store(false)
	time.Sleep(2 * time.Minute) // every strand saves its pages
	if usage, _ := disk.GetDiskUsage(""); usage.AvailBytes < 32*megabyte {
		c.Fatal("they have left only", usage.AvailBytes)
	}
}

// guestsOf makes strands that vote on their founders and on a host.
func (c *cluster) guestsOf(host *device, count int) (founders []*device) {
	for range count {
		founder := c.newFounder()
		c.must(founder.enlist(host, 0))
		c.awaitVoters(2, founder)
		founders = append(founders, founder)
	}
	time.Sleep(time.Minute)
	return founders
}

// growAtOnce returns how many of the writes commit. The others must be refused for room.
func (c *cluster) growAtOnce(founders []*device, bytes int) int {
	var writes sync.WaitGroup
	var committed atomic.Int32
	for _, founder := range founders {
		writes.Go(func() {
			if _, err := founder.exec(grow(bytes)); err == nil {
				committed.Add(1)
			} else if !errors.Is(err, failure.DiskFull) {
				c.Error("a write gave", err)
			}
		})
	}
	writes.Wait()
	return int(committed.Load())
}

func TestStrandsThatGrowAtOnceShareAHostsRoom(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const limit = 2 * megabyte
		host := c.newHost(node.HostQuota{Bytes: limit})
		committed := c.growAtOnce(c.guestsOf(host, 3), 1_500_000)
		time.Sleep(time.Minute)
		if _, usage := host.node.Host().HostUsage(); usage.Bytes >= 2*limit || committed == 0 {
			c.Fatal(committed, "writes committed, and the host has", usage.Bytes)
		}
	})
}

func TestBusyStrandsThatGrowAtOnceShareAHostsRoom(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.newHost(node.HostQuota{Bytes: 12 * megabyte})
		founders := c.guestsOf(host, 4)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return 50 * time.Millisecond, false
		})
		var others sync.WaitGroup
		for _, founder := range founders {
			for i := range 20 { // so that the host's word on its room is on the way as the leader asks for it
				others.Go(func() {
					time.Sleep(time.Duration(i) * 10 * time.Millisecond)
					_, _ = founder.exec(increment)
				})
			}
		}
		time.Sleep(120 * time.Millisecond)
		if committed := c.growAtOnce(founders, 8*megabyte); committed != 1 {
			c.Error(committed, "writes committed, where one has room")
		}
		others.Wait()
	})
}

func TestStrandsThatGrowAtOnceShareAVotersDisk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.newHost(node.HostQuota{Bytes: 1 << 30})
		free := host.startWithFree(900 * megabyte)
		founders := c.guestsOf(host, 4)
		free.Store(115 * megabyte) // a third of what is above 96 MB may be added
		time.Sleep(time.Minute)
		if committed := c.growAtOnce(founders, 5*megabyte); committed != 1 {
			c.Error(committed, "writes committed, where one has room")
		}
	})
}

func TestRoomThatWasKeptForAWriteIsFreeOnceThatHasEnded(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.newHost(node.HostQuota{Bytes: 20 * megabyte})
		founders := c.guestsOf(host, 3)
		founders[0].startWithFree(100 * megabyte)
		c.eventually("a commit", func() bool { _, err := founders[0].exec(increment); return err == nil })
		_, err := founders[0].exec(grow(15 * megabyte)) // for which the host has room, and the founder has none
		c.wantCode(err, failure.DiskFull)
		time.Sleep(time.Second)
		for range 2 {
			founders[1].mustExec(grow(4 * megabyte))
			founders[2].mustExec(grow(4 * megabyte))
		}
	})
}
