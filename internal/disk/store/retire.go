package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// retiredKey holds the place at which the node's log starts. The archive has all that matters of what came before.
var retiredKey = []byte("!retired")

// logLimits bound the node's log, and with it the time that a start takes and the memory that locates its entries.
type logLimits struct {
	// A segment takes no more once it has segment bytes, and the oldest is retired once all have total.
	segment, total int64
	// slack is how many more bytes than its entries take may be dead. It is about all that a phone's log keeps.
	slack int64
	// files bounds the number of segments, since each run begins a new one.
	files int
}

var defaultLogLimits = logLimits{segment: 4 << 20, total: 64 << 20, slack: 1 << 20, files: 32}

// archiver retires the oldest segment of the node's log: it puts the entries that are still wanted in the archive,
// and deletes the file. A busy strand has trimmed its own by then, and an idle one holds nothing back.
type archiver struct {
	limits logLimits
	worker *task.Worker
	retry  *time.Timer // kicks the worker after a failure
	// turn is held from planning a deposit until it is finished.
	turn task.LongLock
	// leftovers names the files that are no longer part of the log. The turn guards it.
	leftovers []string
	// live counts the bytes of the frames whose entries are still in some strand's log.
	live    atomic.Int64
	closing atomic.Bool

	// These are guarded by the node log's mu. All before purgeTo is to go, since it may hold an erased strand.
	purgeTo  LogMark
	failedAt time.Time
}

// size returns the bytes of all frames. The caller holds n.mu, as for isWasteful and isDue.
func (n *nodeLog) size() int64 {
	if len(n.segments) == 0 {
		return 0
	}
	return int64(LogMark(n.added.Load()) - n.segments[0].start)
}

func (n *nodeLog) isWasteful() bool { return n.size()-n.live.Load() > n.limits.slack }

func (n *nodeLog) isDue() bool {
	if len(n.segments) == 0 {
		return false
	}
	tooLong := n.size() > min(n.limits.total, 2*n.live.Load()+n.limits.slack) || len(n.segments) > n.limits.files
	return (tooLong || n.segments[0].start < n.purgeTo) && time.Since(n.failedAt) >= 10*recheck
}

func (n *nodeLog) retireSoon() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isDue() {
		n.worker.Kick()
	}
}

// retireDue tries again after a failure: at a later sync or trim, or by a timer on a node that has gone quiet.
func (n *nodeLog) retireDue() {
	if err := n.retireWhile(n.isDue); err != nil {
		n.mu.Lock()
		n.failedAt = time.Now()
		n.mu.Unlock()
		n.retry.Reset(timing.OutageRetry)
		n.kv.complaints.Do(func() { n.kv.log.Warn("old entries could not be archived, and stay in the log", "error", err) })
	}
}

// retireWhile retires segments for as long as wanted, which is called under n.mu, says so.
func (n *nodeLog) retireWhile(wanted func() bool) error {
	for !n.closing.Load() {
		if retired, err := n.retireIf(wanted); !retired || err != nil {
			return err
		}
	}
	return nil
}

// retireIf takes the turn for one segment only, since checkpoints and erasures wait for it too.
func (n *nodeLog) retireIf(wanted func() bool) (retired bool, err error) {
	if err := n.kv.writable(); err != nil {
		return false, err
	}
	n.turn.Lock()
	defer n.turn.Unlock()
	n.mu.Lock()
	due, only := len(n.segments) > 0 && wanted(), len(n.segments) == 1
	n.mu.Unlock()
	if !due {
		return false, n.removeLeftovers()
	}
	var writer *segmentWriter
	if only {
		writer = n.endSegment()
	}
	err = n.sync() // a write to that segment may be under way
	writer.close() // or deleting the file would free no space, and on Windows would fail
	if err != nil {
		return false, err
	}
	return true, n.retireOldest(func(b *Batch) error { return b.Commit(true) })
}

// retireOldest moves the start of the log in the same batch as the deposits, so a crash leaves both or neither.
// commit must make the batch durable, and before it the log.
func (n *nodeLog) retireOldest(commit func(*Batch) error) error {
	n.mu.Lock()
	oldest, cut := n.segments[0], n.segments[0].end
	if len(n.segments) > 1 {
		cut = n.segments[1].start // which is later only in a damaged log
	}
	logs := slices.Collect(maps.Values(n.strands))
	n.mu.Unlock()

	var deposits []deposit
	for _, l := range logs {
		l.mu.Lock()
		owes := l.owed < cut
		l.mu.Unlock()
		if owes {
			deposits = append(deposits, l.plan(cut))
		}
	}
	slices.SortFunc(deposits, func(a, b deposit) int { return bytes.Compare(a.log.strand[:], b.log.strand[:]) })
	batch := n.kv.NewBatch()
	if err := n.fill(&batch.changes, oldest, deposits); err != nil {
		return err
	}
	if err := batch.changes.Set(retiredKey, binary.AppendUvarint(nil, uint64(cut)), nil); err != nil {
		return err
	}
	if err := commit(batch); err != nil {
		return err
	}
	for _, d := range deposits {
		d.finish(cut)
	}
	n.mu.Lock()
	n.segments = slices.Delete(n.segments, 0, 1)
	n.mu.Unlock()
	n.leftovers = append(n.leftovers, oldest.name())
	defer n.kv.measureAgain()
	return n.removeLeftovers()
}

// fill adds deposits to a batch, in the order of their keys, which Pebble takes most quickly.
func (n *nodeLog) fill(batch *pebble.Batch, s segment, deposits []deposit) error {
	from, to, size := nowhere, LogMark(0), int64(0)
	for _, d := range deposits {
		if err := d.putState(batch); err != nil {
			return err
		}
		for _, slot := range d.slots {
			from, to, size = min(from, slot.at), max(to, slot.end()), size+int64(slot.span)
		}
	}
	if size == 0 {
		return nil
	} else if size > flushAfter && !n.kv.Holds((writeCost-1)*size) { // a small one may be what frees the disk
		n.askToTrim(deposits)
		return ErrFull
	}
	frames, err := n.readSpan(s, from, to)
	if err != nil {
		return err
	}
	for _, d := range deposits {
		for _, slot := range d.slots {
			record, err := n.check(s, frames[slot.at-from:], slot.at)
			if err == nil {
				err = batch.Set(entryKey(d.log.strand, slot.filed), wire.Marshal(record.entry), nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// askToTrim is for deposits that don't fit. Segments go oldest first, so these would let the log fill the disk.
func (n *nodeLog) askToTrim(deposits []deposit) {
	n.mu.Lock()
	worthwhile := n.isWasteful()
	n.mu.Unlock()
	for _, d := range deposits {
		if ask := d.log.pins.Load(); worthwhile && ask != nil && len(d.slots) > 0 {
			(*ask)(d.after.GetLastIndex())
		}
	}
}

func (n *nodeLog) readSpan(s segment, from, to LogMark) ([]byte, error) {
	file, err := s.open(n.folder)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = n.check(s, nil, from)
	}
	if err != nil {
		return nil, err
	}
	defer file.close()
	return file.read(from, to)
}

func (n *nodeLog) removeLeftovers() error {
	for len(n.leftovers) > 0 {
		if err := n.folder.remove(n.leftovers[0]); err != nil {
			return err
		}
		n.leftovers = n.leftovers[1:]
	}
	return nil
}
