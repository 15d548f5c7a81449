package node_test

import (
	"archive/zip"
	"errors"
	"flag"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/strands/strand"
)

var newFixture = flag.String("fixture", "", "write this release's data folders to testdata/NAME.zip")

// fixtureRoles names the folders in a fixture.
var fixtureRoles = []string{"leader", "follower-1", "follower-2", "device"}

// TestFoldersOfEveryReleaseOpenWhole starts the folders that each release left after a power cut.
// Add a fixture whenever a format changes, and never rewrite one.
func TestFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	testFixtures(t, "testdata", 3, 1, (*cluster).writeFixture, (*cluster).checkFixture)
}

// testFixtures checks every fixture in a folder, or with the flag writes a new one from a strand of so many devices.
func testFixtures(t *testing.T, dir string, voters, others int, write, check func(c *cluster, file string)) {
	if *newFixture != "" {
		run(t, voters, others, func(c *cluster) { write(c, filepath.Join(dir, *newFixture+".zip")) })
		return
	}
	fixtures, err := filepath.Glob(dir + "/*.zip")
	if len(fixtures) == 0 {
		t.Fatal("no fixtures:", err)
	}
	for _, file := range fixtures {
		bubble.Test(t, func(t *testing.T) {
			c := &cluster{T: t, net: simnet.New(healthy)}
			defer c.stop()
			check(c, file)
		})
	}
}

// writeFixture leaves a checkpoint, a log beyond it, and an outbox with a write in each state.
func (c *cluster) writeFixture(file string) {
	phone := c.devices[3]
	phone.mustExec(increment + ", pad = randomblob(20000)")
	time.Sleep(time.Minute)
	phone.queue(increment)
	phone.settled(phone.queue("UPDATE t SET n = -1"))
	for _, d := range c.devices {
		d.wantCount(strand.Fresh, 2)
	}
	c.isolate(phone)
	phone.queue(increment)

	out := c.createFixture(file)
	archive := zip.NewWriter(out)
	for i, d := range c.devices {
		d.crash()
		c.pack(archive, d.fs, "/data", fixtureRoles[i])
	}
	c.must(errors.Join(archive.Close(), out.Close()))
}

func (c *cluster) pack(archive *zip.Writer, disk vfs.FS, from, to string) {
	info, err := disk.Stat(from)
	c.must(err)
	if info.IsDir() {
		names, err := disk.List(from)
		c.must(err)
		for _, name := range names {
			c.pack(archive, disk, path.Join(from, name), path.Join(to, name))
		}
		return
	}
	in, err := disk.Open(from)
	c.must(err)
	out, err := archive.Create(to)
	c.must(err)
	_, err = io.Copy(out, in)
	c.must(errors.Join(err, in.Close()))
}

func (c *cluster) unpack(folder fs.FS) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	c.must(fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, disk.MkdirAll(path.Join("/data", name), 0o700))
		}
		contents, err := fs.ReadFile(folder, name)
		c.must(err)
		out, err := disk.Create(path.Join("/data", name), vfs.WriteCategoryUnspecified)
		c.must(err)
		_, err = out.Write(contents)
		return errors.Join(err, out.Close())
	}))
	return disk
}

// startFolders starts a device on each of some folders of a fixture.
func (c *cluster) startFolders(file string, roles []string) {
	archive, err := zip.OpenReader(file)
	c.must(err)
	defer archive.Close()
	for _, role := range roles {
		folder, err := fs.Sub(archive, role)
		c.must(err)
		d := &device{cluster: c, name: role, fs: c.unpack(folder)}
		c.devices = append(c.devices, d)
		d.start()
		d.wantCount(strand.Stale, 2)
	}
}

func (c *cluster) checkFixture(file string) {
	c.startFolders(file, fixtureRoles)
	phone := c.devices[3]
	c.must(phone.strand().Outbox().Drain(c.Context()))
	writes, err := phone.strand().Outbox().List()
	c.must(err)
	if len(writes) != 3 || writes[0].State != outbox.Committed || !errors.Is(writes[1].Reason, failure.Rejected) || writes[2].State != outbox.Committed {
		c.Fatalf("%s: the outbox holds %+v", file, writes)
	}
	c.join("write").mustExec(increment)
	c.converge(4, c.devices...)
	c.changeVotersAndDelete()
}

// changeVotersAndDelete shows that today's voters sign for a chain of councils which an earlier release began.
func (c *cluster) changeVotersAndDelete() {
	admin, voter := c.devices[0], c.join("write,storage")
	c.eventually("a new voter", func() bool { return slices.Contains(voter.strand().Voters(), voter.id) })
	c.must(admin.strand().Delete(c.Context()))
	c.eventually("a majority signs the deletion", voter.strand().Deleted)
}

// Unpacking moves a folder. Without the third voter there is no roll call, so only their operator can speak for the others.
func TestMovedFoldersOfTheFirstReleaseGoOnAtTheirOperatorsWord(t *testing.T) {
	for _, file := range []string{"testdata/format-1.zip", "testdata/format-1-later.zip"} {
		bubble.Test(t, func(t *testing.T) {
			c := &cluster{T: t, net: simnet.New(healthy)}
			defer c.stop()
			c.startFolders(file, fixtureRoles[:2])
			time.Sleep(time.Minute)
			for _, d := range c.devices {
				d.wantNoQuorum()
				if !d.warnsOf("`strandline vouch`") {
					c.Fatal(file, d.name, "warns:", d.strand().Status().Warnings)
				}
				d.mustVouch()
			}
			c.devices[0].awaitFresh(2)
			c.devices[0].mustExec(increment)
			for _, d := range c.devices {
				d.killProcess()
				d.start()
				d.awaitFresh(3)
			}
		})
	}
}
