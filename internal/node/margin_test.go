package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/node"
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

// loggedDisk is a disk of 256 MB, of which the key-value space has what is left.
type loggedDisk struct {
	vfs.FS
	left *atomic.Int64
}

func (d loggedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free, kv := d.left.Load(), d.PathJoin(dir, "kv")
	names, _ := d.List(kv) // it may not be there yet
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(kv, name)); err == nil && strings.HasSuffix(name, ".sst") {
			free -= info.Size()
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
