// Package node is one device: a key, a data folder and a network, shared by all its strands.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/uptime"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/trust/witness"
)

const (
	// sweepPause spaces out work on every strand, so that a server with thousands doesn't stampede itself or its peers.
	sweepPause = 2 * time.Millisecond
	// handOverTime is how long a node that stops gives its busy strands to find new leaders.
	handOverTime = 300 * time.Millisecond
)

// Config configures a Node.
type Config struct {
	Dir string
	// TempDir, if set, takes the temporary files that don't fit in TMPDIR.
	TempDir string
	// CopiesDir, if set, takes the copies of abandoned histories in place of Dir. SQLite writes them, to the real disk.
	CopiesDir string
	// PushOrigins are the push services through which it may wake devices.
	PushOrigins []string
	// FS is nil for the real disk.
	FS vfs.FS
	// Relays are given to the strands that this node creates, and tried by any strand whose own fail.
	Relays []string
	// RelayedOnly says that the network makes no direct paths, so that members are not to learn the node's address.
	RelayedOnly bool
	// Connect starts the network.
	Connect func(key ed25519.PrivateKey, h link.Handler) (link.Network, error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Host, if set, lets holders of the node's host address make it a storage member.
	Host *HostQuota
	// Now is the wall clock. Timers don't use it.
	Now func() time.Time
	// MayPause says that the process can be stopped, or its machine sleep, unasked. No simulation's can.
	MayPause bool
	// OutlivePanics has a panic in a strand's task stop only that strand. Tests leave it off, so that none goes unnoticed.
	OutlivePanics bool
	// Memory is how many bytes the process may have, or 0 if that is not known.
	Memory int64
	// Slate opens the device's place in the machine's memory. Without one, every start is as after a reboot.
	Slate func(key ed25519.PrivateKey, dir string) (witness.Slate, error)
	// TrustDisk is as in [witness.Options].
	TrustDisk bool
	// FoldsAll has even a node with few strands fold the idle ones. That saves it next to nothing, so it is for tests. See journal/dormant-strands.md.
	FoldsAll bool
	// Cores is nil except in a simulation, which gives the node some, and makes SQL take time on them.
	Cores *sequencer.Cores
}

// Node is safe for concurrent use.
type Node struct {
	config Config
	device *strand.Device
	ctx    context.Context //nolint:containedctx // the node's lifetime
	cancel context.CancelFunc
	ready  chan struct{}
	busy   sync.WaitGroup
	calls  calls
	host   *Host
	notes  *notes
	health lastHealth
	machineMemory
	door *door
	// inbox takes the messages for no strand that the node holds, and backlog is the weight of all that wait anywhere.
	inbox   inbox
	backlog atomic.Int64
	// rerouted says that the node's own tickets may be out of date, and hurried that filing them can't wait.
	rerouted, hurried chan struct{}
	// folder runs foldIdleStrands.
	folder *task.Worker
	// sweeps counts those that are under way.
	sweeps atomic.Int32
	// hungOpenings are those that their callers have given up.
	hungOpenings task.Abandoned
	// joins is broadcast as each call of join returns.
	joins     task.Signal
	joinLocks joinLocks
	// displacements counts the times that a copy of the node has come to its relays, while checkSeats runs.
	displacements atomic.Int64
	// recalled says that the node has tried to read its own tickets ahead of another's word. recalling guards it.
	recalled  bool
	recalling task.LongLock
	// relaysRead holds the addresses of those whose tickets this run has read, and relayRead is broadcast as it grows.
	relaysRead sync.Map
	relayRead  task.Signal
	// salvagedMs is when the records were last found damaged, or 0.
	salvagedMs int64
	// changing is held while a strand is added or dropped. naming is taken after it, from the choice of a name until
	// the strand has that, which keeps names unique. Nothing waits for a strand to close while it holds naming.
	changing, naming sync.Mutex

	mu       sync.RWMutex
	slots    map[ids.Strand]*slot
	names    map[string]*slot
	left     map[ids.Strand]bool
	ticketed map[ids.Device]time.Time
	// ticketsOwed holds the devices that are to be asked for theirs again.
	ticketsOwed map[ids.Device]bool
}

// Open starts a node. Its strands open in the background, or sooner when they are used.
func Open(c Config) (*Node, error) {
	if c.Now == nil {
		c.Now = time.Now
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	disk, memory, err := openDisk(c, store.Options{FS: c.FS, Logger: c.Logger, SalvageNote: salvagedKey, Salvage: func(key []byte) bool {
		return key[0] == member.MembershipPrefix || key[0] == outbox.KeyPrefix || key[0] == keyForAllKey || isHostKey(key)
	}})
	if err != nil {
		return nil, err
	}
	c.Relays = relayaddr.First(c.Relays, ids.DeviceOf(disk.Key()), relayaddr.PerNode)
	n := &Node{
		config: c, machineMemory: memory, ready: make(chan struct{}), calls: newCalls(), recalling: task.NewLongLock(), health: lastHealth{lock: task.NewLongLock(), votes: lastVotes{lock: task.NewLongLock()}},
		rerouted: make(chan struct{}, 1), hurried: make(chan struct{}, 1),
		slots: map[ids.Strand]*slot{}, names: map[string]*slot{}, left: map[ids.Strand]bool{}, ticketed: map[ids.Device]time.Time{},
		ticketsOwed: map[ids.Device]bool{},
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.folder = task.NewWorker(n.foldIdleStrands)
	metrics := local.NewMetrics(c.Metrics)
	n.device = &strand.Device{
		Device: local.Device{
			Device: member.Device{
				Key: disk.Key(), Self: ids.DeviceOf(disk.Key()), Records: disk.Records(), Now: c.Now, Logger: c.Logger, Counts: metrics,
				Hidden: c.RelayedOnly, CallSelf: n.callSelf,
			},
			Disk: disk, Pool: engine.NewPool(c.TempDir),
			Metrics: metrics, Memory: c.Memory, Quota: startQuota(c.Host, disk.Size()),
			Recalls: task.NewTurns[ids.Strand](local.MaxRecalls, 1),
		},
		Shared: voting.Shared{Cores: cmp.Or(c.Cores, new(sequencer.Cores)), Memory: c.Memory}, CopiesDir: cmp.Or(c.CopiesDir, c.Dir), Relays: c.Relays, Serving: localtxn.NewServing(),
	}
	n.device.Pool.FitMemory(c.Memory)
	if c.MayPause {
		n.device.Uptime = uptime.Now
	}
	if c.OutlivePanics {
		n.device.Panicked = n.panicked
	}
	n.device.Storing = sync.OnceFunc(func() {
		if c.MayPause {
			n.spawn(func() { n.device.Witness.WatchForPauses(n.ctx, n.device.Awake) })
		}
		n.spawn(func() { n.device.Witness.KeepTime(n.ctx, n.device.Awake) })
	})
	n.device.Rerouted = func() { task.Notify(n.rerouted) }
	n.device.Moved = n.fileTicketsNow
	n.device.DroppedCopy = func(s *strand.Strand) { n.spawn(func() { _ = n.Reopen(s) }) } // which has logged a failure
	n.device.Rename = n.rename
	n.host, n.notes = newHost(n), &notes{Node: n, settling: task.NewLongLock()}
	n.device.Deleted = n.notes.bury
	if err := n.start(); err != nil {
		n.cancel()
		return nil, errors.Join(err, n.closeDisk())
	}
	return n, nil
}

func (n *Node) start() (err error) {
	d := n.device
	if err := n.startPusher(); err != nil {
		return err
	}
	if err := n.host.loadSalts(); err != nil {
		return err
	}
	if err := n.openWitness(); err != nil {
		return err
	}
	if err := n.loadMemberships(); err != nil {
		return err
	}
	if err := n.doubtOwnCommits(); err != nil {
		return err
	}
	if err := errors.Join(n.host.loadGuests(), n.loadSalvaged(), n.loadKeyForAll(), n.notes.load()); err != nil {
		return err
	}
	unfinished, err := n.unfinishedErasures()
	if err != nil {
		return err
	}
	if d.Network, err = n.config.Connect(d.Key, n); err != nil {
		return err
	}
	d.Level = d.Network.Level(d.Self)
	d.Donor = catchup.NewDonor(d.Network.Loop())
	d.Donor.OnDamage = n.damaged
	d.Liveness = consensus.NewLiveness(d.Network)
	context.AfterFunc(n.ctx, d.MonitorVitals(&d.Device, func(work func()) { n.spawn(work) }))
	d.Pool.RunLiveQueriesIn(func(ctx context.Context) (func(), error) { return d.Network.Loop().Turn(ctx, loop.Queries) })
	d.Syncs = voting.NewSyncs(d.Network.Loop(), d.Disk)
	d.Waits = waits.NewRecorder(n.config.Metrics, d.Self, d.Disk.LogSyncTook)
	d.Frames = voting.NewFrames(d.Network, d.Witness)
	d.OldSeats = map[uint64]bool{}
	for id, s := range n.slots {
		d.OldSeats[s.membership.GetSeat()] = true
		if seat := s.membership.GetUnprovenSeat(); seat != 0 { // to which it may return
			d.OldSeats[seat] = true
		}
		d.Network.SetCircle(id, discovery.CircleOf(s.membership, d.Self))
		if s.membership.GetSeat() != 0 && !s.membership.GetRemoved() {
			d.Witness.UseRelays(id, s.membership.GetRelays())
		}
	}
	if d.Quota != nil && n.seatedOnAnotherDisk() {
		n.spawn(n.askFellows)
	}
	d.Witness.Start(d.Network, d.Awake)
	n.door = newDoor(n.device.Network.Loop(), func(s *slot, a arrival) { n.enqueue(s, a, false) }, n.sayBusy)
	close(n.ready)
	n.spawn(func() { n.resumeErasures(unfinished) })
	n.spawn(n.keepTickets)
	n.spawn(n.mendRelays)
	n.spawn(n.lookAfterFellows)
	n.host.start()
	n.notes.start()
	n.registerGauges(n.config.Metrics)
	n.sweep(func(*strand.Strand) {})
	return nil
}

func (n *Node) loadMemberships() error {
	return n.scanMemberships(func(id ids.Strand, m *wire.Membership) {
		if m.GetForgotten() {
			n.left[id] = true
		} else {
			n.insert(newSlot(id, m))
		}
	})
}

// scanMemberships visits them as the disk has them.
func (n *Node) scanMemberships(visit func(ids.Strand, *wire.Membership)) error {
	var damaged error
	err := n.device.Disk.Scan([]byte{member.MembershipPrefix}, []byte{member.MembershipPrefix + 1}, func(key, value []byte) bool {
		id, _ := ids.StrandFrom(key[1:])
		m := new(wire.Membership)
		if damaged = wire.Unmarshal(value, m); damaged == nil {
			visit(id, m)
		}
		return damaged == nil
	})
	if err = errors.Join(err, damaged); err != nil {
		return fmt.Errorf("read the list of strands: %w", err)
	}
	return nil
}

func (n *Node) insert(s *slot) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slots[s.id], n.names[s.membership.GetName()] = s, s
	delete(n.left, s.id)
	n.device.Quota.Count(s.id, 0)
}

// remove drops a strand's slot. One that the device has left is not taken back.
func (n *Node) remove(id ids.Strand, left bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.names, n.slots[id].membership.GetName())
	if delete(n.slots, id); left {
		n.left[id] = true
	}
}

func (n *Node) allSlots() []*slot {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.SortedFunc(maps.Values(n.slots), func(a, b *slot) int { return cmp.Compare(a.membership.GetName(), b.membership.GetName()) })
}

// spawn runs fn in the background, unless the node is closed.
func (n *Node) spawn(fn func()) {
	if n.enter() {
		go func() {
			defer n.busy.Done()
			fn()
		}()
	}
}

// enter reports whether the node is still open, and if so keeps it from closing its disk until n.busy.Done.
func (n *Node) enter() bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.busy.Add(1)
	return true
}

// sweep visits every strand in the background, at a steady pace.
func (n *Node) sweep(visit func(*strand.Strand)) {
	n.spawn(func() {
		n.sweeps.Add(1)
		defer n.sweeps.Add(-1)
		for _, slot := range n.allSlots() {
			if s, err := n.open(slot); err == nil {
				visit(s)
			}
			if !task.Sleep(n.ctx, sweepPause) {
				return
			}
		}
	})
}

// Close hands over the strands that this node leads, and stops it.
// If the disk hangs it gives up waiting, and the folder stays locked until the disk has answered.
func (n *Node) Close() error {
	var err error
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		err = n.close()
	}()
	if n.device.Disk.AwaitClosing(closed) {
		return err
	}
	n.device.Network.Suspend()
	return errStillClosing
}

var errStillClosing = failure.New(failure.Overloaded, "this device's disk is not answering. The node has stopped, and lets go of its folder once the disk answers")

func (n *Node) close() error {
	d := n.device
	d.Disk.StopWaiting()
	n.handOver()
	n.mu.Lock()
	closed := n.ctx.Err() != nil
	n.cancel()
	n.mu.Unlock()
	if closed {
		return nil
	}
	n.folder.Close()
	var open []*strand.Strand
	n.changing.Lock() // a strand that is being added must be among them
	slots := n.allSlots()
	n.changing.Unlock()
	for _, slot := range slots {
		if s := slot.shut(); s != nil {
			open = append(open, s)
		}
	}
	var closing errgroup.Group
	closing.SetLimit(16)
	for _, s := range open {
		closing.Go(s.Close)
	}
	err := closing.Wait()
	n.closeWitness()
	err = errors.Join(err, d.Network.Close())
	n.busy.Wait()
	d.Donor.Close()
	d.Pool.Close()
	n.seal()
	return errors.Join(err, n.closeDisk())
}

// handOver runs while the node still reads messages, since a leader must hear that its heir has caught up.
func (n *Node) handOver() {
	resigned := false
	for _, slot := range n.allSlots() {
		if s := slot.live(); s != nil && n.ctx.Err() == nil {
			resigned = s.Resign() || resigned
		}
	}
	if resigned {
		time.Sleep(handOverTime)
	}
}

// Device returns the node's identity.
func (n *Node) Device() ids.Device { return n.device.Self }

// Damaged is closed when the node must be closed and opened again to mend its disk.
func (n *Node) Damaged() <-chan struct{} { return n.device.Disk.Damaged() }

// Network returns the node's network.
func (n *Node) Network() link.Network { return n.device.Network }

// Pool returns the node's SQLite connections.
func (n *Node) Pool() *engine.Pool { return n.device.Pool }

// Strands returns the strands that can be opened, by name. It wakes the dormant ones, so it doesn't suit work that recurs.
func (n *Node) Strands() (strands []*strand.Strand) {
	for _, slot := range n.allSlots() {
		if s, err := n.open(slot); err == nil {
			strands = append(strands, s)
		}
	}
	return strands
}

// Strand finds a strand by its name on this device, or by its id.
func (n *Node) Strand(name string) (*strand.Strand, error) {
	slot, err := n.slotCalled(name)
	if err != nil {
		return nil, err
	}
	return n.open(slot)
}

// StrandByID is [Node.Strand] for an id. It never goes by names, which other devices choose.
func (n *Node) StrandByID(id ids.Strand) (*strand.Strand, error) {
	slot := n.slotOf(id)
	if slot == nil {
		return nil, failure.New(failure.NotFound, "this device is in no strand with the id %s", id)
	}
	return n.open(slot)
}

// Find returns the id of the strand that [Node.Strand] would open.
func (n *Node) Find(name string) (ids.Strand, error) {
	slot, err := n.slotCalled(name)
	if err != nil {
		return ids.Strand{}, err
	}
	return slot.id, nil
}

func (n *Node) slotCalled(name string) (*slot, error) {
	id, _ := ids.ParseStrand(name) // the zero id names no strand
	n.mu.RLock()
	slot := cmp.Or(n.slots[id], n.names[name]) // an inviter chooses the name, which could be another strand's id
	n.mu.RUnlock()
	if slot == nil {
		return nil, failure.New(failure.NotFound, "this device is in no strand called %q", name)
	}
	return slot, nil
}

func (n *Node) damaged(id ids.Strand) {
	if s, err := n.StrandByID(id); err == nil {
		s.Repair()
	}
}

func (n *Node) slotOf(id ids.Strand) *slot {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.slots[id]
}

// Suspended reports whether the node is between Suspend and Resume.
func (n *Node) Suspended() bool { return n.device.Suspended.Load() }

// Suspend closes every socket. Stale reads and queued writes still work.
func (n *Node) Suspend() {
	n.device.Suspended.Store(true)
	n.rouse()
	n.device.Network.Suspend()
}

// Resume reverses Suspend.
func (n *Node) Resume() {
	n.device.Network.Resume()
	n.device.Suspended.Store(false)
	n.device.Witness.Resumed()
	n.rouse()
}

// NetworkChanged says that the device has moved to another network. A metered one holds large copies back.
func (n *Node) NetworkChanged(metered bool) {
	n.device.Metered.Store(metered)
	n.device.Network.SetMetered(metered)
	n.device.Network.Changed()
	n.rouse()
}

func (n *Node) rouse() {
	n.device.NetworkChanged.Broadcast()
	for _, s := range n.Strands() {
		s.Rouse()
	}
}

// Now reads the device's wall clock.
func (n *Node) Now() time.Time { return n.device.Now() }
