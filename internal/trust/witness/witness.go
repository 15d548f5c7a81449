// Package witness lets storage members watch one another's disks and clocks.
//
// Each keeps a counter on its disk, and raises it as it works. It stamps its messages with the count, and leaves it in a
// mark at its relays. A member that starts from a lower count than a peer or a relay has seen was rolled back, even if
// its disk looks untouched. Those can only accuse a disk. What shows one to be sound is the machine's memory, its [Slate],
// or the seal that a clean stop leaves at relays.
package witness

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
)

// countEvery is the least time between two raises of the counter, each of which needs a sync.
const countEvery = 100 * time.Millisecond

// freshFor is how long a reading of a peer's clock counts towards the median.
const freshFor = 2 * time.Second

// ownKey holds this node's own Stamp, whose disk field is the salt of the disk id.
var ownKey = []byte{'w'}

// lineageKey holds this node's Lineage.
var lineageKey = []byte{'w', 'l'}

// aheadKey holds a Lineage, with its salt, that another record has relied on before the counter's turn came.
var aheadKey = []byte{'w', 'a'}

func peerKey(d ids.Device, disk uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{'w'}, d[:]...), disk)
}

type peer struct {
	stamp *wire.Stamp // the highest seen from its present disk
	reading
}

// Witness is one node's record. It is safe for concurrent use.
type Witness struct {
	disk        *store.Store
	now         func() time.Time
	log         *slog.Logger
	changed     func()
	run         uint64
	startedFrom uint64
	generation  uint64
	// inherited says that the disk holds the generation, so that any copy made during this run starts with a higher one.
	inherited bool
	counter   *task.Worker
	start     start
	sealing   sealing
	raising   task.LongLock

	// count and saved are as the disk has them.
	count  atomic.Uint64
	saved  atomic.Pointer[identity]
	self   atomic.Pointer[identity]
	marks  *marks
	clock  *steadyClock
	pauses pauses
	// disownedAt is the highest count that has proved this run's disk old. The next count is above it.
	disownedAt atomic.Uint64
	// promised says that a vote or an entry has been synced in this run, since any such proof.
	promised atomic.Bool
	// displaced says that a copy of the node has come to one of its relays in this run.
	displaced atomic.Bool

	mu       sync.Mutex
	disowned bool // in this run
	// metStranger says that a relay has shown this run a mark that its disk doesn't descend from.
	metStranger bool
	peers       map[ids.Device]*peer
	sleeps      sleeps
	// unsaved are the stamps that the next raise of the counter takes to the disk.
	unsaved map[ids.Device]*wire.Stamp
}

// Options configure a Witness.
type Options struct {
	Disk   *store.Store
	Now    func() time.Time
	Logger *slog.Logger
	// Changed is called when [Witness.Checked], its kin or [Witness.Disk] may give another answer. It must not block.
	Changed func()
	// Slate is nil if the machine has none. It must stay open for as long as the disk does.
	Slate Slate
	// TrustDisk has a start resume the last incarnation, though no slate shows that it may, and an only voter do without relays.
	TrustDisk bool
}

// Open reads the node's counter.
func Open(o Options) (*Witness, error) {
	w := &Witness{
		disk: o.Disk, now: o.Now, log: o.Logger, changed: o.Changed, run: ids.Nonce(), raising: task.NewLongLock(),
		peers: map[ids.Device]*peer{}, unsaved: map[ids.Device]*wire.Stamp{},
	}
	// A backup that has no lineage yet must arrive at the same one as its folder did, though its restore changes the disk id.
	own, lineage := new(wire.Stamp), &wire.Lineage{Id: o.Disk.FirstID()}
	clock, ahead := new(wire.Stamp), new(wire.Lineage)
	if err := errors.Join(w.load(ownKey, own), w.load(lineageKey, lineage), w.load(clockKey, clock), w.load(aheadKey, ahead)); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(ahead.GetEndings(), func(e *wire.Ending) bool { return e.GetSalt() == own.GetDisk() }) {
		own.Disk, ahead.Salt, lineage = ahead.GetSalt(), 0, ahead
	}
	w.clock = &steadyClock{wall: o.Now, reached: task.Later(o.Now().Round(0), time.UnixMilli(clock.GetTimeMs())), at: time.Now(), timed: map[ids.Strand]struct{}{}}
	if err := w.begin(own, lineage); err != nil {
		return nil, err
	}
	w.marks, w.pauses.reading = newMarks(w), task.NewLongLock()
	w.counter = task.NewWorker(func() {
		w.save()
		time.Sleep(countEvery)
	})
	if err := w.announce(o.Slate, o.TrustDisk); err != nil {
		return nil, err
	}
	if saved, err := w.startBatch().CommitAtStart(true); !saved {
		w.inherited = false
		return w, err // the counter's first turn settles it
	}
	return w, w.settle()
}

// HasRun reports whether a disk has the counter of an earlier start.
func HasRun(disk *store.Store) (bool, error) {
	saved, err := disk.Get(ownKey)
	return saved != nil, err
}

// Close stops the counter, and tells the relays that the node has stopped. The network must still be open.
// It makes the deposits for [Witness.Seal] at some of sealAt, which are given best first.
func (w *Witness) Close(sealAt []string) {
	w.counter.Close()
	if !w.disk.Full() {
		w.mu.Lock()
		w.amend(func(l *wire.Lineage) { l.Stopped = true })
		w.mu.Unlock()
		w.save() // what happened since the counter's last turn
	}
	w.marks.close(sealAt)
}

// load leaves record as it is if the key has no value.
func (w *Witness) load(key []byte, record proto.Message) error {
	saved, err := w.disk.Get(key)
	if err == nil && saved != nil {
		err = wire.Unmarshal(saved, record)
	}
	return err
}

func (w *Witness) save() {
	if err := w.raise(); err != nil {
		w.log.Warn("the disk's counter was not saved", "error", err)
	}
}

// raise announces a count only once it is durable, so that no crash looks like a rollback.
func (w *Witness) raise() error {
	w.raising.Lock()
	defer w.raising.Unlock()
	if !w.Settled() {
		if err := w.startBatch().Commit(true); err != nil {
			return err
		}
		if err := w.settle(); err != nil {
			return err
		}
		w.changed()
	}
	batch := w.disk.NewBatch()
	answered := w.marks.answered()
	mayMark := w.lineage().GetMarker() != w.run && (w.seemsLatest() || w.promised.Load()) && answered != nil
	w.mu.Lock()
	if mayMark {
		w.amend(func(l *wire.Lineage) { l.Marker, l.Unused = w.run, false })
	}
	w.listMarked(answered)
	next := max(w.count.Load(), w.disownedAt.Load()) + 1
	for d, stamp := range w.unsaved {
		batch.Set(peerKey(d, stamp.GetDisk()), wire.Marshal(stamp))
	}
	clear(w.unsaved)
	w.mu.Unlock()
	self := w.self.Load()
	batch.Set(ownKey, wire.Marshal(&wire.Stamp{Disk: self.salt, Counter: next}))
	batch.Set(lineageKey, wire.Marshal(self.lineage))
	w.clock.save(batch)
	if err := batch.Commit(false); err != nil {
		return err
	}
	if err := w.disk.SyncRecords(); err != nil {
		return err
	}
	w.count.Store(next)
	w.saved.Store(self)
	w.marks.publisher.Kick()
	return nil
}

// Stamp returns what goes on a message to a storage member. Until the start has been synced it names no disk: the count
// that was read may be in the kernel's cache alone, and a peer that had seen it would take a power cut for a rollback.
func (w *Witness) Stamp() *wire.Stamp {
	if !w.Settled() {
		return &wire.Stamp{TimeMs: w.now().UnixMilli()}
	}
	return w.StampToCompare()
}

// StampToCompare is Stamp for a peer's [Witness.SeenFurther], which keeps nothing.
func (w *Witness) StampToCompare() *wire.Stamp {
	return &wire.Stamp{Disk: w.Disk(), Run: w.run, StartedFrom: w.startedFrom, Counter: w.count.Load(), TimeMs: w.now().UnixMilli(), Generation: w.generation}
}

// Finding is what a stamp says of its sender.
type Finding int

// The findings.
const (
	Unchanged  Finding = iota
	Restarted          // it has started again, or is heard for the first time
	Disputed           // its clock has begun to disagree with this node's
	RolledBack         // its disk is older than it was; nothing that it says may count
	Unchecked          // what was seen of it can't be read just now, so nothing that it says may count either
)

// Check records a storage member's stamp. It reads the disk only for the first stamp of a disk, and never writes.
func (w *Witness) Check(from ids.Device, stamp *wire.Stamp) (finding Finding) {
	w.Online()
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.peer(from, stamp.GetDisk())
	if p == nil {
		return Unchecked
	}
	if stamp.RolledBackFrom(p.stamp) {
		return RolledBack
	}
	if stamp.GetRun() != p.stamp.GetRun() {
		finding = Restarted
	}
	if finding == Restarted || stamp.GetCounter() > p.stamp.GetCounter() {
		p.stamp, w.unsaved[from] = stamp, stamp
		w.counter.Kick()
	}
	if p.read(time.UnixMilli(stamp.GetTimeMs()), w.now()); p.disputed {
		finding = Disputed
	}
	w.sleeps.lastEnded(w.now())
	return finding
}

// Accusation tells the sender of a stamp what [Witness.Check] has against it.
func (w *Witness) Accusation(from ids.Device, stamp *wire.Stamp) *wire.StaleDisk {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &wire.StaleDisk{Run: stamp.GetRun(), Seen: w.peers[from].stamp}
}

// SeenFurther returns an earlier stamp that shows the sender of this one to have been rolled back, or nil. It records nothing.
func (w *Witness) SeenFurther(from ids.Device, stamp *wire.Stamp) *wire.Stamp {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.peer(from, stamp.GetDisk()); p != nil && stamp.RolledBackFrom(p.stamp) {
		return p.stamp
	}
	return nil
}

// Seen returns the highest counts that some storage members have shown this run, for another device to check them by.
func (w *Witness) Seen(devices []ids.Device) (seen []*wire.Stamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range devices {
		if p := w.peers[d]; p != nil {
			seen = append(seen, &wire.Stamp{Disk: p.stamp.GetDisk(), Run: p.stamp.GetRun(), Counter: p.stamp.GetCounter()})
		}
	}
	return seen
}

// peer returns the record of a device's disk, or nil if it can't be read. The caller holds w.mu, which is released while the record is read.
func (w *Witness) peer(d ids.Device, disk uint64) *peer {
	if p := w.peers[d]; p != nil && p.stamp.GetDisk() == disk {
		return p
	}
	w.mu.Unlock()
	seen := new(wire.Stamp)
	err := w.load(peerKey(d, disk), seen)
	seen.Disk = disk
	w.mu.Lock()
	if err != nil {
		w.log.Warn("a peer's counter was not read", "error", err)
		return nil
	}
	if p := w.peers[d]; p == nil || p.stamp.GetDisk() != disk {
		w.peers[d] = &peer{stamp: seen}
	}
	return w.peers[d]
}
