package node_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
	"github.com/strandline/strandline/internal/trust/witness"
)

// oneWay is the delay of every message, on a virtual clock.
const oneWay = 20 * time.Millisecond

// realFolders holds what devices write to the real disk. Some tests take TMPDIR away.
var realFolders string

func TestMain(m *testing.M) {
	// The shared codec's channels must be made outside any bubble.
	if _, err := pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1); err != nil {
		panic(err)
	}
	var err error
	if realFolders, err = os.MkdirTemp("", "node-test"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(realFolders)
	m.Run()
}

// cluster is real nodes on a simulated network and simulated disks.
type cluster struct {
	*testing.T
	net     *simnet.Net
	devices []*device
}

type device struct {
	*cluster
	name  string
	fs    *vfs.MemFS
	node  *node.Node
	id    ids.Device
	quota *node.HostQuota
	cores *sequencer.Cores
	// size, if set, is what the disk says that it holds.
	size uint64
	// tempDir, if set, is a real folder.
	tempDir string
	// copies is a real folder for abandoned histories.
	copies string
	// adapt, if set, changes the configuration of each start.
	adapt func(*node.Config)
	// slate is the machine's memory. A start on any other disk than slateFor is after a reboot.
	slate    *witness.HeapSlate
	slateFor *vfs.MemFS
	// clockError is added to the wall clock.
	clockError atomic.Int64
}

func healthy(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return oneWay, false }

// run gives a test a strand with a table of one counter, on the given numbers of voters and other devices.
func run(t *testing.T, voters, others int, test func(c *cluster)) {
	t.Helper()
	t.Parallel()
	runAlone(t, voters, others, test)
}

// runAlone is run for a test that changes the process's environment.
func runAlone(t *testing.T, voters, others int, test func(c *cluster)) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{T: t, net: simnet.New(healthy)}
		defer c.stop()
		founder := c.newDevice()
		_, err := founder.node.Create(t.Context(), "s", node.CreateOptions{})
		c.must(err)
		founder.mustExec("CREATE TABLE t(n INT CHECK(n >= 0), pad)", "INSERT INTO t VALUES(0, NULL)")
		for i := 1; i < voters+others; i++ {
			c.join(map[bool]string{true: "write,storage", false: "write"}[i < voters])
		}
		c.awaitVoters(voters, c.devices[:voters]...)
		test(c)
	})
}

func (c *cluster) stop() {
	for _, d := range c.devices {
		d.stop()
	}
	time.Sleep(time.Minute) // for what is still in the network
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("never happened:", what)
		}
	}
}

func (c *cluster) awaitVoters(n int, voters ...*device) {
	c.Helper()
	for _, d := range voters {
		c.eventually(d.name+" votes", func() bool {
			s, err := d.node.Strand("s")
			return err == nil && len(s.Status().Storage) == n && slices.Contains(s.Status().Storage, d.id)
		})
	}
}

func (c *cluster) newDevice() *device {
	d := &device{cluster: c, name: fmt.Sprint("d", len(c.devices)), fs: vfs.NewCrashableMem()}
	c.devices = append(c.devices, d)
	d.start()
	return d
}

func (c *cluster) join(can string) *device {
	c.Helper()
	d := c.newDevice()
	s, err := d.node.Join(c.Context(), c.devices[0].invite(can), d.name)
	c.must(err)
	c.must(s.WaitReady(c.Context()))
	return d
}

func (c *cluster) leader() (leader *device) {
	c.Helper()
	c.eventually("a leader", func() bool {
		for _, d := range c.devices {
			if d.node != nil && d.strand().Reach(c.Context()) == nil && d.strand().Status().Leader == d.id {
				leader = d
			}
		}
		return leader != nil
	})
	return leader
}

// isolate cuts the given devices off from all others.
func (c *cluster) isolate(devices ...*device) {
	inside := func(id ids.Device) bool {
		return slices.ContainsFunc(devices, func(d *device) bool { return d.id == id })
	}
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
		return oneWay, inside(from) != inside(to)
	})
}

func (d *device) start() {
	d.Helper()
	logger := slog.New(slog.NewTextHandler(d.Output(), nil)).With("device", d.name)
	var err error
	if d.copies == "" {
		d.copies, err = os.MkdirTemp(realFolders, "")
		d.must(err)
	}
	var fs vfs.FS = d.fs
	if d.size != 0 {
		fs = sizedDisk{fs, d.size}
	}
	config := node.Config{
		Dir: "/data", CopiesDir: d.copies, TempDir: d.tempDir, FS: fs, Connect: d.net.Connect, Logger: logger, Host: d.quota, Cores: d.cores, Slate: d.openSlate,
		Now: func() time.Time { return time.Now().Add(time.Duration(d.clockError.Load())) },
	}
	if d.adapt != nil {
		d.adapt(&config)
	}
	d.node, err = node.Open(config)
	d.must(err)
	if id := d.node.Device(); id != d.id { // at a restart the node may be sending already, and the network reads this
		d.id = id
	}
}

func (d *device) stop() {
	if d.node != nil {
		d.must(d.node.Close())
		d.node = nil
	}
}

// crash cuts the power: nothing more is sent, and what was not synced is lost, as is the machine's memory.
func (d *device) crash() {
	d.net.Unplug(d.id)
	survived := d.fs.CrashClone(vfs.CrashCloneCfg{})
	d.stop()
	d.fs = survived
}

// killProcess is a crash that the machine's memory outlasts.
func (d *device) killProcess() {
	d.net.Unplug(d.id)
	memory := d.slate.Clone()
	d.crash()
	d.slate, d.slateFor = memory, d.fs
}

// killedAt leaves a stopped device as if it had been killed when an image of its disk was made.
// The memory is from no later than that, in the same run.
func (d *device) killedAt(image *vfs.MemFS, memory *witness.HeapSlate) {
	d.fs, d.slateFor, d.slate = image, image, memory.Clone()
}

func (d *device) openSlate(ed25519.PrivateKey, string) (witness.Slate, error) {
	if d.slateFor != d.fs {
		d.slate, d.slateFor = new(witness.HeapSlate), d.fs
	}
	return d.slate, nil
}

func (d *device) strand() *strand.Strand {
	d.Helper()
	s, err := d.node.Strand("s")
	d.must(err)
	return s
}

func (d *device) op(op []byte) error {
	_, err := d.strand().Submit(d.Context(), strand.Request{Op: op})
	return err
}

func (d *device) invite(can string) invite.Link {
	d.Helper()
	public, key, err := ed25519.GenerateKey(nil)
	d.must(err)
	d.must(d.op(roster.Invite(roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(can), Lifetime: 24 * time.Hour})))
	return invite.Link{Strand: d.strand().ID(), Name: "s", Key: key, View: d.strand().View()}
}

func (d *device) remove(target *device) {
	d.Helper()
	d.must(d.op(roster.Unseat(target.id.String())))
	d.eventually("the removal", func() bool { return d.op(roster.Remove(target.id.String())) == nil })
}

func (d *device) program(sql ...string) []byte {
	d.Helper()
	statements := make([]programs.Statement, len(sql))
	for i := range sql {
		statements[i].SQL = sql[i]
	}
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	d.must(err)
	return program
}

func (d *device) exec(sql ...string) (strand.Receipt, error) {
	return d.strand().Submit(d.Context(), strand.Request{Program: d.program(sql...)})
}

func (d *device) mustExec(sql ...string) strand.Receipt {
	d.Helper()
	receipt, err := d.exec(sql...)
	d.must(err)
	return receipt
}

const increment = "UPDATE t SET n = n + 1"

// count reads the counter.
func (d *device) count(level txn.Freshness) (n int64, err error) {
	reading, err := d.strand().Read(d.Context(), level)
	if err != nil {
		return 0, err
	}
	defer reading.Release()
	err = d.node.Pool().System(reading.Base, func(s programs.System) error {
		rows, err := s.Query("SELECT n FROM t")
		if err == nil {
			n, _ = rows[0][0].(int64)
		}
		return err
	})
	return n, err
}

func (d *device) wantCount(level txn.Freshness, want int64) {
	d.Helper()
	if got, err := d.count(level); got != want || err != nil {
		d.Fatalf("%s counts %d (%v), want %d", d.name, got, err, want)
	}
}

// converge waits until the devices, without being asked, hold the given count.
func (c *cluster) converge(want int64, devices ...*device) {
	c.Helper()
	for _, d := range devices {
		c.eventually(d.name+" converges", func() bool { n, err := d.count(strand.Stale); return n == want && err == nil })
	}
}
