package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// flushAfter bytes are written even if nobody asks for a sync. A larger buffer is not used again.
	flushAfter = 256 << 10
	// maxBacklog is how many bytes may wait for the disk before the node takes no more entries.
	maxBacklog = 32 << 20
)

// nodeLog is the one append-only log that takes every change to every strand's [Log]. Records are added in memory, and
// one goroutine writes and syncs all that have gathered. Its oldest segments are retired to the archive.
//
// retired <= durable <= writingFrom <= pendingFrom <= added.
type nodeLog struct {
	kv     *keyValues
	folder folder
	archiver

	added, durable atomic.Uint64 // marks
	// doubted is an earlier run's last write, for as long as that may be only in the kernel's cache. It counts as
	// durable for readers, who must be served on a disk that takes no writes, but no promise may rest on it.
	// See [Log.Showable] for the exception.
	doubted atomic.Pointer[foundWrite]
	// told is from [Options.Told].
	told LogMark
	// failure ends the log. A refused write is repeated, so that happens only as the store closes.
	failure atomic.Pointer[error]
	// took is the shortest of tooks, which say how long the last few writes and their syncs did. Only the writer uses those.
	took     atomic.Int64
	tooks    [3]time.Duration
	advanced task.Signal // of durable or failure
	listener atomic.Pointer[func()]

	wake, quit chan struct{}
	syncer     sync.WaitGroup

	// mu is never held across a call to the disk. A Log's lock is taken before it.
	mu                       sync.Mutex
	writing, pending, spare  []byte // frames
	writingFrom, pendingFrom LogMark
	flushTimer               *time.Timer
	flushAt                  time.Time // zero unless that is running
	segments                 []segment // oldest first
	// writer is that of the last segment, while it takes more. One from an earlier run never does, since it may end in
	// a torn write. Whoever sets it to nil closes it, once any write that is under way has ended.
	writer  *segmentWriter
	strands map[ids.Strand]*Log
}

func newNodeLog(kv *keyValues) *nodeLog {
	n := &nodeLog{kv: kv, folder: folder{kv.sectors, kv.folder.path(logFolder)}, wake: make(chan struct{}, 1), quit: make(chan struct{})}
	n.archiver = archiver{limits: defaultLogLimits, turn: task.NewLongLock(), worker: task.NewWorker(n.retireDue)}
	n.flushTimer, n.retry = time.AfterFunc(time.Hour, n.flush), time.AfterFunc(time.Hour, n.worker.Kick)
	n.flushTimer.Stop()
	n.retry.Stop()
	return n
}

// add returns the place of a record's frame, and the place after it.
func (n *nodeLog) add(r logRecord) (at, end LogMark) {
	n.mu.Lock()
	defer n.mu.Unlock()
	start := len(n.pending)
	n.pending = r.appendTo(append(n.pending, make([]byte, frameHeader)...))
	binary.LittleEndian.PutUint32(n.pending[start:], uint32(len(n.pending)-start-frameHeader))
	at, end = n.pendingFrom+LogMark(start), n.pendingFrom+LogMark(len(n.pending))
	n.added.Store(uint64(end))
	if len(n.pending) >= flushAfter {
		n.flush()
	}
	return at, end
}

func (n *nodeLog) flush() {
	if n.durable.Load() < n.added.Load() {
		task.Notify(n.wake)
	}
}

// FlushLog starts to make all that has been added to any [Log] durable. It doesn't wait.
func (kv *keyValues) FlushLog() { kv.nodeLog.flush() }

// FlushLogWithin is FlushLog for a caller that can wait a while, in the hope that someone else's sync will do.
// On a slow disk it waits less, since the sync itself takes part of that time.
func (kv *keyValues) FlushLogWithin(d time.Duration) {
	n := kv.nodeLog
	d -= kv.LogSyncTook()
	if d <= 0 {
		n.flush()
		return
	}
	due := time.Now().Add(d)
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.pending) > 0 && (n.flushAt.IsZero() || due.Before(n.flushAt)) {
		n.flushAt = due
		n.flushTimer.Reset(d)
	}
}

// Durable returns how far the node's log is durable. It stands still while the disk is full or has hung, which
// [Store.Stalled] shows. An error says that it will never advance again, because the store is closing.
func (kv *keyValues) Durable() (LogMark, error) {
	failure, mark := kv.nodeLog.failure.Load(), kv.nodeLog.certain()
	if failure != nil {
		return mark, *failure
	}
	return mark, nil
}

// certain returns how far the log is durable beyond doubt.
func (n *nodeLog) certain() LogMark {
	if last := n.doubted.Load(); last != nil {
		return last.at
	}
	return LogMark(n.durable.Load())
}

// OnDurable has fn called whenever Durable's answer has changed, in place of any earlier function. It must not block.
func (kv *keyValues) OnDurable(fn func()) { kv.nodeLog.listener.Store(&fn) }

// LogSyncTook returns how long a write of the log and its sync now take. It is the shortest of the last few, so one stall doesn't count.
func (kv *keyValues) LogSyncTook() time.Duration { return time.Duration(kv.nodeLog.took.Load()) }

// Backlogged reports that so much waits for the disk that no more entries should be added.
func (kv *keyValues) Backlogged() bool {
	durable := kv.nodeLog.durable.Load()
	return kv.nodeLog.added.Load()-durable > maxBacklog
}

// await returns once the log is durable up to a mark. It starts no sync.
func (n *nodeLog) await(mark LogMark) error {
	for LogMark(n.durable.Load()) < mark {
		advanced := n.advanced.Next()
		durable, err := n.kv.Durable()
		if durable >= mark {
			break
		} else if err != nil {
			return err
		}
		<-advanced
	}
	return nil
}

// sync makes all that has been added durable.
func (n *nodeLog) sync() error {
	mark := LogMark(n.added.Load())
	n.flush()
	return n.await(mark)
}

// run is the syncer.
func (n *nodeLog) run() {
	var err error
	for err == nil {
		select {
		case <-n.wake:
			err = n.writePending()
		case <-n.quit:
			err = cmp.Or(n.writePending(), ErrClosed)
		}
	}
	n.failure.Store(&err)
	n.announce()
}

func (n *nodeLog) announce() {
	n.advanced.Broadcast()
	if listener := n.listener.Load(); listener != nil {
		(*listener)()
	}
}

// writePending tells of a sync only once the pulse and the machine's memory have its mark. See package witness.
func (n *nodeLog) writePending() error {
	if n.durable.Load() == n.added.Load() {
		return nil
	}
	began := time.Now()
	var end LogMark
	err := n.kv.writing(func(*pebble.DB) error { // which first writes the nameplate of a folder that was opened on a full disk
		writer, frames, at := n.takePending()
		end = at + LogMark(len(frames))
		writer.stamp(frames, at)
		if err := n.kv.insist(func() error { return writer.writeDurably(frames, at) }); err != nil {
			return err
		}
		if err := n.kv.insist(func() error { return n.kv.nameplate.pulse.logSynced(end) }); err != nil {
			return err
		}
		return n.kv.insist(func() error { return n.kv.afterSync(Progress{Log: end}) })
	})
	if err != nil {
		return err
	}
	n.tooks = [...]time.Duration{time.Since(began), n.tooks[0], n.tooks[1]}
	observe.Wait("log_sync", n.tooks[0])
	n.took.Store(int64(min(n.tooks[0], n.tooks[1], n.tooks[2])))
	filled, due := n.finishWrite(end)
	filled.close()
	n.announce()
	if due {
		n.worker.Kick()
	}
	return nil
}

// takePending returns the frames of the next write, their place, and the writer of their segment.
func (n *nodeLog) takePending() (*segmentWriter, []byte, LogMark) {
	n.mu.Lock()
	defer n.mu.Unlock()
	frames, at := n.pending, n.pendingFrom
	n.writing, n.writingFrom = frames, at
	n.pending, n.pendingFrom, n.spare = n.spare, at+LogMark(len(frames)), nil
	if !n.flushAt.IsZero() {
		n.flushAt = time.Time{}
		n.flushTimer.Stop()
	}
	if n.writer == nil {
		next := segment{start: at, end: at, salt: newSalt()}
		n.segments, n.writer = append(n.segments, next), &segmentWriter{segment: next, folder: n.folder}
	}
	return n.writer, frames, at
}

// finishWrite returns the writer if its segment is now full, and reports whether a segment is due to be retired.
func (n *nodeLog) finishWrite(end LogMark) (filled *segmentWriter, due bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if cap(n.writing) <= flushAfter {
		n.spare = n.writing[:0]
	}
	n.writing, n.writingFrom = nil, end
	last := &n.segments[len(n.segments)-1]
	last.end = end
	if int64(last.end-last.start) >= n.limits.segment {
		filled, n.writer = n.writer, nil
	}
	n.durable.Store(uint64(end))
	return filled, n.isDue()
}

// endSegment has the next write begin a new segment, and returns the writer of the last, if any.
func (n *nodeLog) endSegment() (last *segmentWriter) {
	n.mu.Lock()
	defer n.mu.Unlock()
	last, n.writer = n.writer, nil
	return last
}

// close stops the syncer, which first tries to write what is pending. Nobody has been told that this is durable.
func (n *nodeLog) close() {
	n.closing.Store(true)
	n.worker.Close()
	close(n.quit)
	n.syncer.Wait()
	n.endSegment().close()
	n.flushTimer.Stop()
	n.retry.Stop()
}

// errRetired says that a record's segment has gone since its place was looked up.
var errRetired = errors.New("the record has moved to the archive")

// recordReader reads records back from the node's log. Close it.
type recordReader struct {
	log  *nodeLog
	last *segmentReader
}

func (r *recordReader) read(at, end LogMark) (logRecord, error) {
	payload, s, err := r.log.locate(at, end)
	if err != nil {
		return logRecord{}, err
	} else if payload != nil {
		return decodeRecord(payload)
	}
	if r.last == nil || r.last.salt != s.salt {
		r.last.close()
		r.last, err = s.open(r.log.folder)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if _, _, err := r.log.locate(at, end); err != nil {
			return logRecord{}, err
		}
		return r.log.check(s, nil, at)
	} else if err != nil {
		return logRecord{}, err
	}
	frame, err := r.last.read(at, end)
	if err != nil {
		return logRecord{}, err
	}
	return r.log.check(s, frame, at)
}

func (r *recordReader) close() { r.last.close() }

// locate returns a copy of a frame's payload if that has yet to be written, and otherwise its segment.
func (n *nodeLog) locate(at, end LogMark) ([]byte, segment, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case at >= n.pendingFrom:
		return slices.Clone(n.pending[at-n.pendingFrom+frameHeader : end-n.pendingFrom]), segment{}, nil
	case at >= n.writingFrom: // the syncer changes only the headers
		return slices.Clone(n.writing[at-n.writingFrom+frameHeader : end-n.writingFrom]), segment{}, nil
	}
	for _, s := range n.segments {
		if s.start <= at && at < s.end {
			return nil, s, nil
		}
	}
	return nil, segment{}, errRetired
}

// check decodes a frame that was once read or written whole. If it no longer is, the next start will salvage the log.
func (n *nodeLog) check(s segment, frame []byte, at LogMark) (logRecord, error) {
	payload, _ := s.unframe(frame, at)
	record, err := decodeRecord(payload)
	if err != nil {
		n.kv.reportDamage("the log", err)
	}
	return record, err
}
