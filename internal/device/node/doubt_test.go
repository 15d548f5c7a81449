package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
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
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// relays keeps rendezvous records for each relay apart, so that one can be slow, down or forgetful.
type relays struct {
	addresses []string

	mu      sync.Mutex
	records map[filing][]byte
	down    map[string]bool
	// delay is added to the time of each answer.
	delay atomic.Int64
}

type filing struct {
	relay     string
	secret    [32]byte
	publisher ids.Device
}

type relayed struct {
	link.Network
	*relays
	self ids.Device
	// guards holds a func([]byte) bool for each secret. filed and refused are by filing, and say what this run last did there.
	guards, filed, refused *sync.Map
}

func (n relayed) Guard(secret [32]byte, mayReplace func([]byte) bool) {
	n.guards.LoadOrStore(secret, mayReplace)
}

func (n relayed) Publish(secret [32]byte, at []string, record []byte) {
	if rendezvous.Gated(secret) == secret { // which devices without these relays read too
		n.Network.Publish(secret, at, record)
	}
	for _, address := range at {
		f := filing{address, secret, n.self}
		n.mu.Lock()
		held, down := n.records[f], n.down[address]
		n.mu.Unlock()
		if unplugged := n.Path(n.self).Offline; unplugged || down || len(record) > rendezvous.MaxRecord {
			continue
		}
		last, _ := n.filed.Load(f)
		if guard, guarded := n.guards.Load(secret); guarded && held != nil && last != string(held) && !guard.(func([]byte) bool)(held) {
			n.refused.Store(f, true)
			continue
		}
		n.refused.Delete(f)
		n.filed.Store(f, string(record))
		n.mu.Lock()
		n.records[f] = record
		n.mu.Unlock()
	}
}

func (r *relays) answersInTime(ctx context.Context, trips int64) bool {
	delay := time.Duration(trips * r.delay.Load())
	return delay == 0 || task.Sleep(ctx, delay)
}

func (n relayed) Filed(ctx context.Context, secret [32]byte, at string) error {
	if time.Sleep(2 * oneWay); !n.answersInTime(ctx, 2) { // it may be behind another filing
		return ctx.Err()
	}
	n.mu.Lock()
	down := n.down[at] || n.Path(n.self).Offline
	n.mu.Unlock()
	if down {
		<-ctx.Done()
		return ctx.Err()
	}
	if _, refused := n.refused.Load(filing{at, secret, n.self}); refused {
		return rendezvous.ErrOvertaken
	}
	return nil
}

func (n relayed) Lookup(ctx context.Context, secret [32]byte, at []string, found func(ids.Device, []byte)) error {
	time.Sleep(10 * oneWay) // long enough for an election, if the voter didn't wait
	if !n.answersInTime(ctx, 1) {
		return ctx.Err()
	}
	n.mu.Lock()
	var answers [][]byte
	for _, address := range at {
		if !n.down[address] {
			answers = append(answers, n.records[filing{address, secret, n.self}])
		}
	}
	n.mu.Unlock()
	if answers == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	for _, record := range answers {
		if record != nil {
			found(n.self, record)
		}
	}
	return nil
}

// Relays gives each relay that is up the true time.
func (n relayed) Relays(ids.Strand) (states []link.RelayState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, address := range n.addresses {
		if !n.down[address] {
			states = append(states, link.RelayState{Address: address, Time: time.Now(), RoundTrip: time.Duration(n.delay.Load())})
		}
	}
	return states
}

// restart makes a relay lose its records, and leaves it up or down.
func (r *relays) restart(i int, down bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.down[r.addresses[i]] = down
	for f := range r.records {
		if f.relay == r.addresses[i] {
			delete(r.records, f)
		}
	}
}

// snapshot returns a function that takes every relay back to the records that it has now.
func (r *relays) snapshot() (restore func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	records := maps.Clone(r.records)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.records = records
	}
}

// setDown stops or starts a relay, which keeps its records.
func (r *relays) setDown(i int, down bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.down[r.addresses[i]] = down
}

// runRelayed is run for a strand with three relays. Each device is first given to prepare, unless that is nil.
func runRelayed(t *testing.T, voters int, prepare func(*device, *node.Config), test func(*cluster, *relays)) {
	t.Helper()
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		r := &relays{records: map[filing][]byte{}, down: map[string]bool{}}
		for i := range byte(3) {
			r.addresses = append(r.addresses, relayaddr.Address{HostPort: "relay.test:1", Key: ids.Device{i + 1}, Weight: 1}.String())
		}
		c := &cluster{T: t, net: simnet.New(healthy)}
		defer c.stop()
		for i := range voters {
			d := &device{cluster: c, name: fmt.Sprint("d", i), fs: vfs.NewCrashableMem()}
			d.adapt = func(config *node.Config) {
				config.Relays = r.addresses
				config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
					network, err := c.net.Connect(key, h)
					return relayed{network, r, ids.DeviceOf(key), new(sync.Map), new(sync.Map), new(sync.Map)}, err
				}
				if prepare != nil {
					prepare(d, config)
				}
			}
			c.devices = append(c.devices, d)
			d.start()
		}
		_, err := c.devices[0].node.Create(t.Context(), "s", node.CreateOptions{})
		c.must(err)
		c.devices[0].mustExec("CREATE TABLE t(n INT CHECK(n >= 0), pad)", "INSERT INTO t VALUES(0, NULL)")
		for _, d := range c.devices[1:] {
			_, err := d.node.Join(t.Context(), c.devices[0].invite("write,storage"), d.name)
			c.must(err)
		}
		c.awaitVoters(voters, c.devices...)
		time.Sleep(5 * time.Second)
		test(c, r)
	})
}

func (d *device) snapshot() *vfs.MemFS { return d.fs.CrashClone(vfs.CrashCloneCfg{}) }

// copyFolder makes a stopped device's folder look like a copy.
func (d *device) copyFolder() { d.must(d.fs.Remove("/data/seal")) }

func (d *device) wantNoQuorum() {
	d.Helper()
	for range 5 {
		if n, err := d.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
			d.Fatalf("%s read %d, %v", d.name, n, err)
		}
	}
}

func (d *device) awaitCount(want int64) {
	d.Helper()
	d.eventually(d.name+" reads", func() bool { _, err := d.count(strand.Fresh); return err == nil })
	d.wantCount(strand.Fresh, want)
}

// rollBackUnwitnessed commits on the first two of three voters, and rolls the second back while only the third is up.
func (c *cluster) rollBackUnwitnessed(meanwhile func()) {
	witness, victim, lagging := c.devices[0], c.devices[1], c.devices[2]
	lagging.killProcess() // so that it votes when it is back
	old := victim.snapshot()
	witness.mustExec(increment)
	witness.wantCount(strand.Fresh, 1)
	time.Sleep(2 * time.Second)
	witness.crash()
	victim.crash()
	victim.fs = old
	meanwhile()
	lagging.start()
	victim.start()
}

func TestOneRelayThatStayedUpStopsARolledBackVoter(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.rollBackUnwitnessed(func() { r.restart(0, false); r.restart(1, true) })
		c.devices[2].wantNoQuorum()
		c.devices[0].start()
		c.devices[2].awaitCount(1)
		c.awaitVoters(3, c.devices...)
	})
}

func TestARollbackThatNobodySawLeavesNoStrandStuck(t *testing.T) {
	for _, forgetsVote := range []bool{false, true} { // if it does, two leaders share a term
		t.Run(fmt.Sprint("it forgets a vote: ", forgetsVote), func(t *testing.T) {
			runRelayed(t, 3, nil, func(c *cluster, r *relays) {
				if !forgetsVote {
					c.devices[0].mustExec("UPDATE t SET pad = 1")
					time.Sleep(time.Second)
				}
				victim, memory, rollRelaysBack := c.devices[1], c.devices[1].slate.Clone(), r.snapshot()
				c.rollBackUnwitnessed(func() { // with the machine's memory, which is outside the fault model
					rollRelaysBack()
					victim.killedAt(victim.fs, memory)
				})
				c.devices[2].awaitCount(0)
				c.devices[2].mustExec("UPDATE t SET n = n + 10")
				c.devices[0].start()
				time.Sleep(time.Minute)
				c.devices[0].mustExec(increment)
				// Either history may win an election if their terms are the same. The other must be kept, and given up.
				want, loser := int64(11), c.devices[0]
				if n, _ := c.devices[0].count(strand.Fresh); n == 2 && forgetsVote {
					want, loser = n, c.devices[2]
				}
				c.converge(want, c.devices...)
				if len(loser.abandoned()) == 0 {
					c.Fatal("the lost commit was not kept")
				}
				c.awaitVoters(3, c.devices...)
			})
		})
	}
}

func TestAnOrdinaryRestartNeedsOnlyAMajorityAndTheRelaysWord(t *testing.T) {
	for name, test := range map[string]struct {
		voters    int
		meanwhile func(*relays)
	}{
		"an only voter needs no relay": {1, func(r *relays) { r.restart(0, true); r.restart(1, true); r.restart(2, true) }},
		"one relay has the marks":      {3, func(r *relays) { r.restart(0, true); r.restart(1, true) }},
		"two relays have lost them":    {3, func(r *relays) { r.restart(0, false); r.restart(1, false) }},
		"an only voter needs no mark":  {1, func(r *relays) { r.restart(0, false); r.restart(1, false); r.restart(2, false) }},
	} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, test.voters, nil, func(c *cluster, r *relays) {
				c.devices[0].mustExec(increment)
				for _, d := range c.devices {
					d.killProcess()
				}
				if test.voters == 1 {
					c.devices[0].slateFor = nil // it needs no memory either
				}
				test.meanwhile(r)
				for _, d := range c.devices[:test.voters/2+1] {
					d.start()
				}
				c.devices[0].wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestChangingModesOnEveryVoterStopsNothing(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows keeps no change time")
	}
	for voters := 1; voters <= 3; voters++ {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			home := t.TempDir()
			onDisk := func(d *device, config *node.Config) { config.FS, config.Dir = nil, filepath.Join(home, d.name) }
			runRelayed(t, voters, onDisk, func(c *cluster, _ *relays) {
				for round := range int64(3) {
					c.devices[0].mustExec(increment)
					for _, d := range c.devices {
						d.stop()
						c.must(os.Chmod(filepath.Join(home, d.name, "seal"), 0o640))
					}
					for _, d := range c.devices {
						d.start()
					}
					c.devices[0].wantCount(strand.Fresh, round+1)
					c.awaitVoters(voters, c.devices...)
				}
			})
		})
	}
}

func TestVotersInDoubtWaitForAllAndKeepTheBestLog(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied ", emptied), func(t *testing.T) {
			runRelayed(t, 3, nil, func(c *cluster, r *relays) {
				best, victim, lagging := c.devices[0], c.devices[1], c.devices[2]
				lagging.crash()
				old := victim.snapshot()
				best.mustExec(increment)
				best.crash()
				victim.crash()
				victim.fs = old
				for i, d := range c.devices {
					d.copyFolder()
					r.restart(i, false)
				}
				if emptied {
					victim.empty()
				}
				victim.start()
				lagging.start()
				lagging.wantNoQuorum()

				// The best log answers the roll call, but is kept out of the election.
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					_, isPeer := wire.Skim(message)
					return oneWay, isPeer && (from == best.id || to == best.id)
				})
				best.start()
				lagging.wantNoQuorum()
				c.net.SetFate(healthy)
				lagging.awaitCount(1)
				c.awaitVoters(3, c.devices...)
			})
		})
	}
}

func TestVotersDoNotVouchForOneAnotherOnceMostAreKnownToBeOld(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			runRelayed(t, voters, nil, func(c *cluster, _ *relays) {
				var backups []*vfs.MemFS
				for _, d := range c.devices {
					backups = append(backups, d.snapshot())
				}
				c.devices[0].mustExec(increment)
				time.Sleep(2 * time.Second)
				for i, d := range c.devices {
					d.crash()
					d.fs = backups[i]
					d.copyFolder()
				}
				for _, d := range c.devices {
					d.start()
				}
				c.devices[0].wantNoQuorum()
			})
		})
	}
}

func TestTheOnlyVoterCanBeMovedButNotCloned(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		c.join("write")
		d.stop()
		d.copyFolder()
		d.start()
		d.mustExec(increment)
		time.Sleep(2 * time.Second)

		original := d.snapshot()
		d.crash() // to the relays, it runs on
		d.copyFolder()
		for range 2 {
			d.start()
			d.wantNoQuorum()
			d.stop()
		}
		d.fs = original
		d.start()
		d.wantCount(strand.Fresh, 1)

		d.stop()
		d.copyFolder()
		for i := range r.addresses {
			r.restart(i, false)
		}
		for range 2 { // nothing shows that this is no old backup
			d.start()
			d.wantNoQuorum()
			d.stop()
		}
	})
}

func TestLateNewsOfARollbackSparesTheSeatThatARecoveryMade(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		admin := c.newDevice()
		admin.adapt = c.devices[0].adapt
		_, err := admin.node.Join(c.Context(), c.devices[0].invite("admin"), admin.name)
		c.must(err)
		admin.awaitCount(0)
		backup := admin.image()
		c.devices[0].crash()
		for range 2 {
			admin.restoreAndRecover(backup)
			time.Sleep(5 * time.Second)
			admin.mustExec(increment)
			admin.wantCount(strand.Fresh, 1)
			time.Sleep(5 * time.Second)
		}
	})
}

type panicky struct {
	link.Network
	armed *atomic.Bool
}

// Unsent is what a voter asks as it posts its first message of a turn.
func (n panicky) Unsent(to ids.Device, lane link.Lane) int {
	if n.armed.CompareAndSwap(true, false) {
		panic("a bug")
	}
	return n.Network.Unsent(to, lane)
}

func TestAPanicCostsNoSeat(t *testing.T) {
	armed := map[string]*atomic.Bool{"d0": {}, "d1": {}, "d2": {}}
	prepare := func(d *device, config *node.Config) {
		connect := config.Connect
		config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := connect(key, h)
			return panicky{network, armed[d.name]}, err
		}
	}
	runRelayed(t, 3, prepare, func(c *cluster, _ *relays) {
		armed["d1"].Store(true)
		armed["d2"].Store(true)
		c.devices[0].mustExec(increment)
		for _, d := range c.devices[1:] {
			if !slices.ContainsFunc(d.strand().Status().Warnings, func(w string) bool { return strings.Contains(w, "a bug") }) {
				c.Fatal(d.name, "keeps quiet about its panic")
			}
		}
		c.devices[0].crash()
		c.devices[1].awaitCount(1)
	})
}

func TestAShortageOfDescriptorsPasses(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			short := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpCreate) && strings.Contains(op.Path, "pages") {
					return syscall.EMFILE
				}
				return nil
			})}
			prepare := func(_ *device, config *node.Config) { config.FS = errorfs.Wrap(config.FS, short) }
			runRelayed(t, voters, prepare, func(c *cluster, _ *relays) {
				d := c.devices[0]
				d.mustExec("UPDATE t SET pad = randomblob(100000)")
				time.Sleep(time.Minute) // the replicas close their files
				short.On()
				if _, err := d.exec("UPDATE t SET pad = pad || 'x'"); err == nil {
					c.Fatal("the shortage had no effect")
				}
				short.Off()
				time.Sleep(10 * time.Second)
				d.mustExec(increment)

				for _, d := range c.devices {
					d.crash()
					d.start()
					short.On() // before the strand has opened
					_, _ = d.node.Strand("s")
					time.Sleep(3 * time.Second)
					short.Off()
					time.Sleep(3 * time.Second)
				}
				d.mustExec(increment)
				c.converge(2, c.devices...)
			})
		})
	}
}

// failingReads makes reads of page files give EIO where it says so.
func failingReads(fails func(device string, offset int64) bool) func(*device, *node.Config) {
	return func(d *device, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/pages/") && fails(d.name, op.Offset) {
				return syscall.EIO
			}
			return nil
		}))
	}
}

func TestADiskThatDropsOutForAWhileLosesNothing(t *testing.T) {
	var out atomic.Bool
	runRelayed(t, 1, failingReads(func(string, int64) bool { return out.Load() }), func(c *cluster, _ *relays) {
		d := c.devices[0]
		for _, restart := range []bool{false, true} {
			time.Sleep(time.Minute) // the replica forgets its pages
			out.Store(true)
			if restart {
				d.crash()
				d.start()
			}
			for range 30 {
				if s, err := d.node.Strand("s"); err == nil {
					if _, err := s.Submit(c.Context(), strand.Request{Program: d.program("UPDATE t SET pad = 1")}); err == nil {
						c.Fatal("the disk's absence had no effect")
					}
				}
				time.Sleep(2 * time.Second)
			}
			out.Store(false)
			time.Sleep(5 * time.Second)
			d.mustExec(increment)
		}
		d.wantCount(strand.Fresh, 2)
	})
}

func TestABadSectorIsRepairedFromAPeer(t *testing.T) {
	var bad atomic.Int64 // the next place past the roots that is read, once this is -1
	fails := func(device string, offset int64) bool {
		return device == "d1" && offset >= 2*pages.Size && (bad.CompareAndSwap(-1, offset) || bad.Load() == offset)
	}
	runRelayed(t, 3, failingReads(fails), func(c *cluster, _ *relays) {
		victim := c.devices[1]
		time.Sleep(time.Minute)
		bad.Store(-1)
		if _, err := victim.count(strand.Stale); err == nil {
			c.Fatal("the bad sector had no effect")
		}
		c.devices[0].mustExec(increment)
		c.converge(1, victim)
	})
}

func TestAStrandThatWaitsForTheDiskHoldsUpNoMessage(t *testing.T) {
	var hung atomic.Bool
	var handler link.Handler
	prepare := func(_ *device, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for hung.Load() && strings.HasPrefix(op.Path, "/data/pages/") {
				time.Sleep(time.Second)
			}
			return nil
		}))
		connect := config.Connect
		config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			handler = h
			return connect(key, h)
		}
	}
	runRelayed(t, 1, prepare, func(c *cluster, _ *relays) {
		d := c.devices[0]
		id := d.strand().ID()
		d.stop()
		hung.Store(true)
		time.AfterFunc(time.Minute, func() { hung.Store(false) })
		d.start()
		began := time.Now()
		probe := wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Probe{Probe: new(wire.Probe)}})
		const flood = 100_000
		for range flood {
			handler.Receive(ids.Device{1}, link.Urgent, probe)
		}
		if waited := time.Since(began); waited > 0 {
			c.Fatal("the network's reader waited", waited)
		}
		before := c.net.Sent()
		time.Sleep(2 * time.Minute)
		if answered := c.net.Sent() - before; answered == 0 || answered > flood/2 {
			c.Fatalf("%d of %d probes waited for the strand to open", answered, flood)
		}
	})
}
