package sim

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/pagecache"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/witness"
)

// theRelays are never called, but a strand must list some for its voters to leave their marks and seals.
var theRelays = []string{
	relayaddr.Address{HostPort: "192.0.2.1:4001", Key: ids.Device{1}, Weight: 1}.String(),
	relayaddr.Address{HostPort: "192.0.2.2:4001", Key: ids.Device{2}, Weight: 1}.String(),
}

// machine is a device through all its restarts.
type machine struct {
	unrecorded check.Unrecorded

	world *world
	name  string
	id    ids.Device
	// syncTime is the longest that a healthy sync takes, and pause the longest between two of its clients' requests.
	syncTime, pause time.Duration
	clockError      atomic.Int64
	// workTime is how long each transaction takes to run on it.
	workTime atomic.Int64

	// What the machine is meant to be. Only changeMembers writes these.
	member, storage, removed, host atomic.Bool
	// toldToUpgrade is set once a leader has refused the machine for its level.
	toldToUpgrade atomic.Bool
	// upgraded is set once the machine has started the new program.
	upgraded atomic.Bool
	// A fault holds process while it may stop the node or slow its disk, and role while the node may not be whole.
	process, role claim
	fs            *vfs.MemFS         // belongs to the holder of process
	cache         *pagecache.Cache   // the same; of fs, for as long as that and the boot last
	slate         *witness.HeapSlate // the same
	backup        atomic.Pointer[vfs.MemFS]
	life          atomic.Pointer[life] // nil while down
	// endParted is set while the barriers keep the machine from a majority. The network's lock guards it.
	endParted func()
}

type claim struct{ held atomic.Bool }

func (c *claim) try() bool { return c.held.CompareAndSwap(false, true) }
func (c *claim) release()  { c.held.Store(false) }

func isMember(m *machine) bool  { return m.member.Load() }
func isStorage(m *machine) bool { return m.storage.Load() }

// life is one run of a node.
type life struct {
	*machine
	node   *node.Node
	ctx    context.Context //nolint:containedctx // the process's lifetime
	cancel context.CancelFunc
	// crashed says that nothing it answers reaches its clients any more.
	crashed  atomic.Bool
	requests sync.WaitGroup
	// urge has a client make a request now.
	urge chan func(client)
	// seen holds the tickets whose verdicts have been recorded.
	seen sync.Map

	diskFull, diskHung, diskSlow atomic.Bool
	diskChanged                  task.Signal
	// syncsFail lasts until the process ends.
	syncsFail atomic.Bool
	// One open or read in failOdds fails, unless that is zero.
	failOdds atomic.Int32
}

// newMachine starts a node whose process and role the caller holds.
func (w *world) newMachine() *machine {
	m := &machine{world: w, name: fmt.Sprint("d", len(w.all())), fs: vfs.NewCrashableMem(), slate: new(witness.HeapSlate)}
	m.pause = oneOf(w.dice, 150*time.Millisecond, time.Second, 3*time.Second)
	if slowDisks {
		m.syncTime = oneOf(w.dice, 100*time.Microsecond, 5*time.Millisecond, 40*time.Millisecond)
	}
	// The node's folder is named after it. It also exists on the real disk, where the node exports what a recovery abandons.
	if err := os.Mkdir(m.name, 0o700); err != nil {
		panic(err)
	}
	m.process.try()
	m.role.try()
	m.start()
	w.network.change(func() { w.network.machines[m.id] = m })
	w.note(m.name, "device", m.id.Short())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) start() {
	l := &life{machine: m, urge: make(chan func(client), 1)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	var quota *node.HostQuota
	if isHost(m) {
		quota = new(node.HostQuota)
	}
	if m.cache == nil || m.cache.MemFS != m.fs {
		m.cache = pagecache.New(m.fs)
	}
	var err error
	l.node, err = node.Open(node.Config{
		Host: quota, Dir: m.name, FS: errorfs.Wrap(m.cache, errorfs.InjectorFunc(l.diskOp)), Connect: m.world.network.Connect,
		Relays: theRelays, Cores: &sequencer.Cores{Work: m.work},
		Slate:  func(ed25519.PrivateKey, string) (witness.Slate, error) { return m.slate, nil },
		Logger: slog.New(logHandler{m.world.journal, m.name}),
		Now:    func() time.Time { return time.Now().Round(0).Add(time.Duration(m.clockError.Load())) },
	})
	if err != nil {
		panic(fmt.Sprintf("%s can't start: %v", m.name, err))
	}
	if m.id.IsZero() {
		m.id = l.node.Device()
	}
	m.world.note(m.name, "start")
	l.requests.Go(l.offerLoad)
	m.life.Store(l)
}

// diskOp runs before each operation on the disk.
func (l *life) diskOp(op errorfs.Op) error {
	switch op.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		if l.diskSlow.Load() {
			time.Sleep(l.world.between(50*time.Millisecond, time.Second))
		} else if l.syncTime > 0 {
			time.Sleep(l.world.between(l.syncTime/4, l.syncTime))
		}
		return l.diskChanged.Until(context.Background(), func() bool { return !l.diskHung.Load() })
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if l.diskFull.Load() {
			return syscall.ENOSPC
		}
	case errorfs.OpOpen, errorfs.OpOpenDir:
		return l.mayFail(syscall.EMFILE)
	case errorfs.OpFileRead, errorfs.OpFileReadAt:
		return l.mayFail(syscall.EIO)
	default:
	}
	return nil
}

// mayFail takes its time over a failure. Pebble tries again at once, which would otherwise stop the virtual clock.
func (l *life) mayFail(err error) error {
	if !l.world.oneIn(int(l.failOdds.Load())) {
		return nil
	}
	time.Sleep(10 * time.Millisecond)
	return err
}

func (l *life) mendDisk() {
	l.diskFull.Store(false)
	l.diskHung.Store(false)
	l.diskSlow.Store(false)
	l.failOdds.Store(0)
	l.diskChanged.Broadcast()
}

// stop shuts the node down in good order, with requests still under way.
func (m *machine) stop() {
	if l := m.life.Swap(nil); l != nil {
		m.world.note(m.name, "stop")
		if err := l.node.Close(); err != nil && !l.syncsFail.Load() {
			m.world.report(check.Answered, "%s didn't close cleanly: %v", m.name, err)
		}
		l.cancel()
		l.requests.Wait()
	}
}

// crash cuts the power. That clears the memory, and keeps none, some or all of what the disk had not synced.
func (m *machine) crash() { m.die("crash", new(witness.HeapSlate), oneOf(m.world.dice, 0, 0, 50, 100)) }

// kill ends the process alone. What it had not synced may still have been in its own buffers.
func (m *machine) kill() { m.die("kill", m.slate.Clone(), oneOf(m.world.dice, 0, 100, 100)) }

// reboot stops the node in good order, and clears the memory.
func (m *machine) reboot() {
	m.stop()
	m.slate, m.cache = new(witness.HeapSlate), nil
}

// die ends the process at once, and leaves the given memory and percentage of unsynced writes.
func (m *machine) die(how string, memory *witness.HeapSlate, kept int) {
	l := m.life.Swap(nil)
	m.world.note(m.name, how, "kept", kept)
	l.crashed.Store(true)
	m.world.network.Unplug(m.id)
	m.slate, m.fs = memory, m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: m.world.Rand})
	l.cancel()
	l.mendDisk()
	m.world.leftovers.Go(func() {
		l.requests.Wait()
		_ = l.node.Close() // it only tidies a disk that nobody will read
	})
}

// takeDown ends the node in the given way, and starts it again after meanwhile. The caller holds the process.
func (m *machine) takeDown(end func(*machine), meanwhile func()) {
	defer m.world.suffer(m, check.Down)()
	end(m)
	meanwhile()
	m.start()
}

// strand returns nil unless the node is running and holds the strand.
func (m *machine) strand() *strand.Strand {
	l := m.life.Load()
	if l == nil {
		return nil
	}
	s, _ := l.node.Strand(strandName)
	return s
}

func (m *machine) client() client { return client{m.life.Load(), m.strand()} }

// whole reports whether the machine is current, and sees the voters that there are meant to be.
func (m *machine) whole() bool {
	l, s := m.life.Load(), m.strand()
	if l == nil || s == nil {
		return false
	}
	reading, err := s.Read(l.ctx, strand.Fresh)
	if err != nil {
		return false
	}
	reading.Release()
	return m.seesVoters(s.Status())
}

func (m *machine) seesVoters(status strand.Status) bool {
	voters := m.world.all(isStorage)
	return status.Ready && len(status.Storage) == len(voters) &&
		!slices.ContainsFunc(voters, func(v *machine) bool { return !slices.Contains(status.Storage, v.id) })
}
