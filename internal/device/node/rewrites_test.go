package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// countedDisk is a file system of a size, which its files and some others take from.
type countedDisk struct {
	vfs.FS
	size, others uint64
}

func (d countedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.size, AvailBytes: d.size - min(d.others+d.used("/data"), d.size)}, nil
}

func (d countedDisk) used(path string) (bytes uint64) {
	info, err := d.Stat(path)
	if err != nil {
		return 0 // it has just been deleted
	} else if !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.List(path)
	for _, name := range names {
		bytes += d.used(d.PathJoin(path, name))
	}
	return bytes
}

func TestBusyStrandsLogsTogetherDoNotFillTheDisk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		d.stop()
		d.adapt = func(config *node.Config) { config.FS = countedDisk{config.FS, 96 * megabyte, 0} }
		d.start()
		var strands []*strand.Strand
		write := func(s *strand.Strand, sql ...string) {
			_, err := s.Submit(c.Context(), strand.Request{Program: d.program(sql...)})
			c.must(err)
		}
		for i := range 6 {
			s, err := d.node.Create(c.Context(), fmt.Sprint("busy", i), node.CreateOptions{})
			c.must(err)
			write(s, "CREATE TABLE t(pad)", "INSERT INTO t VALUES(randomblob(500000))")
			strands = append(strands, s)
		}
		for range 36 { // 108 MB in all, and well within each strand's own limit
			for _, s := range strands {
				write(s, "UPDATE t SET pad = randomblob(500000)")
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}

func TestACheckpointThatCannotFitLeavesTheDiskToTheStrands(t *testing.T) {
	run(t, 3, 0, func(c *cluster) { // the write would be refused if a majority lacked the disk
		d := c.devices[0]
		d.mustExec("CREATE TABLE wide AS SELECT 5 AS v, printf('%.950c', 'x') AS pad FROM generate_series(1, 40000)")
		d.wantCount(strand.Fresh, 0)
		d.stop()
		disk := countedDisk{d.fs, 64 * megabyte, 0}
		disk.others = disk.size - disk.used("/data") - 24*megabyte // all the reserves of such a disk come to 20
		d.adapt = func(config *node.Config) { config.FS = disk }
		d.start()
		d.mustExec("UPDATE wide SET v = 6")
		d.wantCount(strand.Fresh, 0)
		spare := c.devices[1]
		if spare == c.leader() {
			spare = c.devices[2]
		}
		spare.stop() // so that each commit needs the short disk
		for range 40 {
			time.Sleep(time.Second)
			d.mustExec(increment)
		}
		d.killProcess()
		d.adapt = nil
		d.start()
		d.awaitCount(40)
	})
}
