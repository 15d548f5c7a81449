// Package witness lets storage members watch one another's disks and clocks.
//
// Each keeps a counter on its disk, raises it as it works, and stamps its messages with it. A member that starts from a
// lower count than a peer has seen was rolled back, even if its disk looks untouched, and is told so.
package witness

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// countEvery is the least time between two raises of the counter, each of which costs a sync.
const countEvery = 100 * time.Millisecond

// freshFor is how long a reading of a peer's clock counts towards the median.
const freshFor = 2 * time.Second

// ownKey holds this node's own Stamp, whose disk field is the salt that Disown changes.
var ownKey = []byte{'w'}

func peerKey(d ids.Device, disk uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{'w'}, d[:]...), disk)
}

type peer struct {
	stamp *wire.Stamp // the highest seen from its present disk
	clock time.Time   // what its clock said
	at    time.Time   // when, by this node's monotonic clock
	queue queue
}

// Witness is one node's record. It is safe for concurrent use.
type Witness struct {
	disk        *store.Store
	now         func() time.Time
	log         *slog.Logger
	run         uint64
	startedFrom uint64
	counter     *task.Worker

	saving      sync.Mutex
	salt, count atomic.Uint64

	mu    sync.Mutex
	peers map[ids.Device]*peer
}

// Open reads the node's counter.
func Open(disk *store.Store, now func() time.Time, log *slog.Logger) (*Witness, error) {
	w := &Witness{disk: disk, now: now, log: log, run: ids.Nonce(), peers: map[ids.Device]*peer{}}
	own, err := w.load(ownKey)
	if err != nil {
		return nil, err
	}
	w.startedFrom = own.GetCounter()
	w.salt.Store(own.GetDisk())
	w.count.Store(own.GetCounter())
	w.counter = task.NewWorker(func() {
		if err := w.raise(false); err != nil {
			log.Warn("the disk's counter was not saved", "error", err)
		}
		time.Sleep(countEvery)
	})
	return w, nil
}

// Close stops the counter.
func (w *Witness) Close() { w.counter.Close() }

func (w *Witness) load(key []byte) (*wire.Stamp, error) {
	stamp := new(wire.Stamp)
	saved, err := w.disk.Get(key)
	if err == nil && saved != nil {
		err = wire.Unmarshal(saved, stamp)
	}
	return stamp, err
}

func (w *Witness) save(key []byte, stamp *wire.Stamp, sync bool) error {
	batch := w.disk.NewBatch()
	batch.Set(key, wire.Marshal(stamp))
	return batch.Commit(sync)
}

// raise announces a count only once it is durable, so that no crash looks like a rollback.
func (w *Witness) raise(disown bool) error {
	w.saving.Lock()
	defer w.saving.Unlock()
	if disown {
		w.salt.Store(ids.Nonce())
	}
	next := w.count.Load() + 1
	if err := w.save(ownKey, &wire.Stamp{Disk: w.salt.Load(), Counter: next}, true); err != nil {
		return err
	}
	w.count.Store(next)
	return nil
}

// Disk identifies this node's history. It changes whenever the node may have forgotten something.
func (w *Witness) Disk() uint64 { return w.disk.DiskID() ^ w.salt.Load() }

// Worked notes that the node has made a promise worth witnessing.
func (w *Witness) Worked() { w.counter.Kick() }

// Disown changes Disk if a peer's accusation names this run, and reports whether it did.
func (w *Witness) Disown(accusation *wire.StaleDisk) (bool, error) {
	if accusation.GetRun() != w.run^w.salt.Load() {
		return false, nil
	}
	return true, w.raise(true)
}

// Stamp returns what goes on a message to a storage member.
func (w *Witness) Stamp() *wire.Stamp {
	salt := w.salt.Load()
	return &wire.Stamp{
		Disk: w.disk.DiskID() ^ salt, Run: w.run ^ salt, StartedFrom: w.startedFrom, Counter: w.count.Load(), TimeMs: w.now().UnixMilli(),
	}
}

// Finding is what a stamp says of its sender.
type Finding int

// The findings.
const (
	Unchanged  Finding = iota
	Restarted          // it has started again, or is heard for the first time
	RolledBack         // its disk is older than it was; nothing that it says may count
)

// Check records a storage member's stamp.
func (w *Witness) Check(from ids.Device, stamp *wire.Stamp) Finding {
	finding, news := w.note(from, stamp)
	// A write to a full disk waits for space, and the network must not wait with it.
	if news && !w.disk.Full() {
		if err := w.save(peerKey(from, stamp.GetDisk()), stamp, false); err != nil {
			w.log.Warn("a peer's counter was not saved", "error", err)
		}
	}
	return finding
}

func (w *Witness) note(from ids.Device, stamp *wire.Stamp) (finding Finding, news bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.peers[from]
	if p == nil || p.stamp.GetDisk() != stamp.GetDisk() {
		seen, err := w.load(peerKey(from, stamp.GetDisk()))
		if err != nil {
			w.log.Warn("a peer's counter was not read", "error", err)
		}
		seen.Disk = stamp.GetDisk()
		p = &peer{stamp: seen}
		w.peers[from] = p
	}
	if stamp.GetRun() != p.stamp.GetRun() {
		if stamp.GetStartedFrom() < p.stamp.GetCounter() {
			return RolledBack, false
		}
		finding = Restarted
	}
	if news = finding == Restarted || stamp.GetCounter() > p.stamp.GetCounter(); news {
		p.stamp = stamp
	}
	p.clock = time.UnixMilli(stamp.GetTimeMs())
	if behind := w.now().Sub(p.clock); p.at.IsZero() {
		p.queue.least = behind
	} else {
		p.queue.note(behind, time.Since(p.at))
	}
	p.at = time.Now()
	return finding, news
}

// Heard returns when a peer's latest stamp came, or zero. While its stamps come late that is put off by a round trip
// through such queues, since no shorter silence says anything.
func (w *Witness) Heard(d ids.Device) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.peers[d]; p != nil {
		return p.at.Add(2 * p.queue.wait)
	}
	return time.Time{}
}

// Time returns bounds on the time that no single wrong clock can move. Both are the median of this node's clock and the
// other voters' if there is one. Between two clocks nobody can say, and without a majority of fresh readings all count.
func (w *Witness) Time(others []ids.Device) (earliest, latest time.Time) {
	earliest = w.now().Round(0)
	latest = earliest
	fresh := append(make([]time.Time, 0, 8), earliest)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range others {
		p := w.peers[d]
		if p == nil || p.at.IsZero() {
			continue
		}
		age := time.Since(p.at)
		clock := p.clock.Add(age)
		if age < freshFor {
			fresh = append(fresh, clock)
		}
		if clock.Before(earliest) {
			earliest = clock
		} else if clock.After(latest) {
			latest = clock
		}
	}
	if len(fresh) <= (len(others)+1)/2 {
		return earliest, latest
	}
	slices.SortFunc(fresh, time.Time.Compare)
	return fresh[(len(fresh)-1)/2], fresh[len(fresh)/2]
}
