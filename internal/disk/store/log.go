package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// TailBytes is how much of a log's end stays in memory until it rests.
	TailBytes = 1 << 20
	// nowhere is after every place in the node's log.
	nowhere LogMark = math.MaxUint64
)

// Log is one strand's entries, with Raft's durable variables. Its recent entries are in the node's log, and the older
// ones in the archive. It is safe for concurrent use.
//
// An entry that skips indexes is a leap. It is filed under the first index that it stands for, and to all but
// [Log.Scan] those indexes are as if trimmed.
type Log struct {
	node   *nodeLog
	strand ids.Strand
	state  atomic.Pointer[wire.LogState] // replaced under mu, and never changed
	waits  atomic.Pointer[func()]
	pins   atomic.Pointer[func(upTo uint64)]

	// mu is never held across a call to the disk.
	mu    sync.Mutex
	terms terms
	// recent ends with the log's last entry, unless it is empty. Its last inMemory slots have their entries, of tailBytes.
	recent              []logSlot
	inMemory, tailBytes int
	// mark follows the strand's last record, whose commit index was loggedCommit.
	mark         LogMark
	loggedCommit uint64
	// commitBefore is the commit index before the last write that the start found.
	commitBefore uint64
	// archived is the state that the archive has, and owed the first record that it can't do without.
	archived *wire.LogState
	owed     LogMark
	// passedOver says that the last record to be replayed did not fit.
	passedOver bool
}

// logSlot says where in the node's log an entry is.
type logSlot struct {
	filed      uint64
	at         LogMark
	span, size uint32 // of the frame, and by EntrySize
	entry      *raftpb.Entry
}

func (s logSlot) end() LogMark { return s.at + LogMark(s.span) }

// EntrySize is what an entry counts for in a log's bytes.
func EntrySize(e *raftpb.Entry) int {
	const overhead = 48
	return overhead + len(e.GetData())
}

// Log returns a strand's log, which is empty if the strand is new.
func (kv *keyValues) Log(strand ids.Strand) (l *Log, err error) {
	err = kv.reading(func(db *pebble.DB) error {
		l, err = kv.nodeLog.logOf(db, strand)
		return err
	})
	return l, err
}

func (n *nodeLog) logOf(db *pebble.DB, strand ids.Strand) (*Log, error) {
	n.mu.Lock()
	l := n.strands[strand]
	n.mu.Unlock()
	if l != nil {
		return l, nil
	}
	state, terms, err := readArchived(db, strand)
	if err != nil {
		return nil, err
	}
	return n.adopt(strand, state, terms), nil
}

// adopt returns a strand's log, which starts from what the archive has unless it is open already.
func (n *nodeLog) adopt(strand ids.Strand, archived *wire.LogState, t terms) *Log {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.strands[strand] == nil {
		l := &Log{node: n, strand: strand, terms: t, loggedCommit: archived.GetCommit(), archived: archived, owed: nowhere}
		l.commitBefore = l.loggedCommit
		l.state.Store(archived)
		n.strands[strand] = l
	}
	return n.strands[strand]
}

// State returns the log's bounds and Raft's durable variables. The caller must not change it.
func (l *Log) State() *wire.LogState { return l.state.Load() }

// BeforeWaiting has fn called whenever one of the log's methods is about to wait for the disk.
func (l *Log) BeforeWaiting(fn func()) { l.waits.Store(&fn) }

func (l *Log) waiting() {
	if fn := l.waits.Load(); fn != nil {
		(*fn)()
	}
}

// WhenPinning has fn called if the entries up to an index keep the node's log from shrinking, because the disk has no
// room to archive them. It should have them trimmed, and must not block.
func (l *Log) WhenPinning(fn func(upTo uint64)) { l.pins.Store(&fn) }

// Add adds entries, replacing any from the first one's index on, and records Raft's state unless it is nil.
// It never waits. They are durable once [Store.Durable] has reached the mark.
func (l *Log) Add(entries []*raftpb.Entry, hard *raftpb.HardState) LogMark {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := func() *wire.LogState {
		s := cloneState(l.State())
		if hard != nil && hard.Vote != nil && hard.GetTerm() >= s.GetTerm() {
			s.Term, s.Vote = hard.GetTerm(), hard.GetVote()
		}
		return s
	}
	for len(entries) > 0 && entries[0].GetIndex() <= l.State().GetBaseIndex() {
		entries = entries[1:] // it was committed, and has been trimmed
	}
	if len(entries) == 0 {
		s := next()
		s.Commit = max(s.GetCommit(), min(hard.GetCommit(), s.GetLastIndex()))
		l.write(logRecord{state: s})
	}
	// A crash may keep only the first few of these records, so each leaves a state that stands by itself.
	for _, e := range entries {
		s := next()
		prevIndex := min(e.GetIndex()-1, s.GetLastIndex())
		prevTerm, _ := l.termOf(prevIndex)
		if e.GetIndex() > prevIndex+1 {
			s.LeaptTo = e.GetIndex()
		}
		s.LastIndex, s.LastTerm = e.GetIndex(), e.GetTerm()
		for _, replaced := range l.recent[l.search(prevIndex+1):] {
			s.Bytes -= min(uint64(replaced.size), s.GetBytes())
		}
		s.Bytes += uint64(EntrySize(e))
		s.Commit = min(max(s.GetCommit(), hard.GetCommit()), s.GetLastIndex())
		l.write(logRecord{state: s, entry: e, prevIndex: prevIndex, prevTerm: prevTerm})
		l.keepInMemory(e)
	}
	return l.mark
}

// Change records a change of the state, without waiting. It may raise the base, or leave no entries at all.
func (l *Log) Change(change func(*wire.LogState)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := cloneState(l.State())
	change(s)
	l.write(logRecord{state: s})
}

// AssumeCommitted raises the commit index without a write, for a caller that will know as much after a restart.
func (l *Log) AssumeCommitted(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index > l.State().GetCommit() {
		s := cloneState(l.State())
		s.Commit = index
		l.state.Store(s)
	}
}

func (l *Log) write(r logRecord) {
	r.strand = l.strand
	at, end := l.node.add(r)
	l.take(r, at, end)
}

// take makes a record's change in memory, as it is added or replayed.
func (l *Log) take(r logRecord, at, end LogMark) {
	if r.entry != nil {
		l.dropFrom(l.search(r.prevIndex + 1))
		l.recent = append(l.recent, logSlot{filed: r.prevIndex + 1, at: at, span: uint32(end - at), size: uint32(EntrySize(r.entry))})
		l.node.live.Add(int64(end - at))
		l.terms = l.terms.with(r.prevIndex+1, r.entry.GetTerm())
	}
	if base := r.state.GetBaseIndex(); !hasEntries(r.state) {
		l.dropBefore(len(l.recent))
		l.terms = nil
	} else if base != l.State().GetBaseIndex() {
		l.dropBefore(l.search(base + 1))
		l.terms = l.terms.after(base)
	}
	l.state.Store(r.state)
	l.mark, l.loggedCommit, l.owed = end, r.state.GetCommit(), min(l.owed, at)
}

// search returns the place in recent of the first entry that is filed under an index or later.
func (l *Log) search(index uint64) int {
	if len(l.recent) == 0 || l.recent[len(l.recent)-1].filed < index {
		return len(l.recent)
	}
	i, _ := slices.BinarySearchFunc(l.recent, index, func(s logSlot, index uint64) int { return cmp.Compare(s.filed, index) })
	return i
}

func (l *Log) dropFrom(i int) {
	l.forget(l.recent[i:])
	l.recent = l.recent[:i]
}

func (l *Log) dropBefore(i int) {
	l.forget(l.recent[:i])
	l.recent = l.recent[i:]
	if len(l.recent) <= i {
		l.recent = append([]logSlot(nil), l.recent...) // or a strand that was once busy would keep a large array
	}
}

func (l *Log) forget(slots []logSlot) {
	for i := range slots {
		l.node.live.Add(-int64(slots[i].span))
		l.evict(&slots[i])
	}
}

func (l *Log) evict(s *logSlot) {
	if s.entry != nil {
		s.entry = nil
		l.inMemory--
		l.tailBytes -= int(s.size)
	}
}

func (l *Log) keepInMemory(last *raftpb.Entry) {
	l.recent[len(l.recent)-1].entry = last
	l.inMemory++
	l.tailBytes += EntrySize(last)
	l.limitTail(max(TailBytes, EntrySize(last))) // however large, it is about to be sent and applied
}

func (l *Log) limitTail(bytes int) {
	for l.tailBytes > bytes {
		l.evict(&l.recent[len(l.recent)-l.inMemory])
	}
}

// Rest gives up the entries that are in memory.
func (l *Log) Rest() { l.Linger(0) }

// Linger is Rest for all but the last few, and returns their size.
func (l *Log) Linger(entries int) (bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.inMemory > entries {
		l.evict(&l.recent[len(l.recent)-l.inMemory])
	}
	return l.tailBytes
}

// Append is Add for a caller that may wait: while the disk refuses writes, or is far behind.
func (l *Log) Append(entries []*raftpb.Entry, hard *raftpb.HardState) error {
	kv := l.node.kv
	_, err := kv.Durable()
	if err == nil && kv.writable() != nil {
		err = kv.awaitWritable()
	}
	if err == nil && kv.Backlogged() {
		err = l.node.sync()
	}
	if err == nil {
		l.Add(entries, hard)
	}
	return err
}

// Sync makes every write to the store so far durable.
func (l *Log) Sync() error {
	l.waiting()
	return l.node.kv.Sync()
}

// Unsynced returns the mark after the strand's last record, or 0 if that is durable. A log outlives those who use it,
// so whoever starts to speak for it may find entries and a vote that are only in memory.
func (l *Log) Unsynced() LogMark {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.node.certain() >= l.mark {
		return 0
	}
	return l.mark
}

// Showable returns the last index that is sure while an earlier run's last write can't be made sure of, and otherwise the greatest.
// If that is below the commit index, nothing may be shown: the rest is not durable, yet an earlier start may have shown it.
func (l *Log) Showable() uint64 {
	if last := l.node.doubted.Load(); last != nil && last.untold {
		return l.commitBefore
	}
	return math.MaxUint64
}

// Secure makes sure that a restart will find an index committed.
func (l *Log) Secure(index uint64) error {
	if index > l.Showable() {
		l.waiting()
		if err := l.node.kv.awaitWritable(); err != nil {
			return err
		}
	}
	l.mu.Lock()
	mark, logged := l.mark, l.loggedCommit >= index
	l.mu.Unlock()
	if !logged {
		mark = l.Add(nil, &raftpb.HardState{Commit: &index})
	}
	if LogMark(l.node.durable.Load()) >= mark {
		return nil
	}
	l.waiting()
	l.node.flush()
	return l.node.await(mark)
}

// Term returns the term of an entry, with [raft.Storage]'s errors. It never reads the disk.
func (l *Log) Term(index uint64) (uint64, error) {
	if s := l.State(); index == s.GetLastIndex() {
		return s.GetLastTerm(), nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.State(); s.GetBaseIndex() < index && index < s.GetLastIndex() && index <= s.GetLeaptTo() {
		return 0, raft.ErrCompacted
	}
	return l.termOf(index)
}

// termOf gives all the indexes of a leap its term.
func (l *Log) termOf(index uint64) (uint64, error) {
	switch s := l.State(); {
	case index < s.GetBaseIndex():
		return 0, raft.ErrCompacted
	case index > s.GetLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.terms.at(index, s.GetBaseTerm()), nil
	}
}

// Entries returns entries from lo up to hi, at least one and otherwise at most maxBytes, with [raft.Storage]'s errors.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	var size uint64
	take := func(e *raftpb.Entry) bool {
		size += uint64(EntrySize(e))
		if (size > maxBytes && len(entries) > 0) || e.GetIndex() != lo+uint64(len(entries)) {
			return false
		}
		entries = append(entries, e)
		return size < maxBytes
	}
	done, err := l.fromMemory(lo, hi, take)
	if !done && err == nil {
		err = l.Scan(lo, hi, take)
	}
	if err != nil {
		return nil, err
	} else if len(entries) == 0 && lo < hi {
		return nil, raft.ErrCompacted // trimmed meanwhile, or leapt over
	}
	return slices.Clip(entries), nil
}

func (l *Log) fromMemory(lo, hi uint64, take func(*raftpb.Entry) bool) (done bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch s := l.State(); {
	case lo <= s.GetBaseIndex():
		return false, raft.ErrCompacted
	case hi > s.GetLastIndex()+1 || lo > hi: // which a sum that wraps can give
		return false, raft.ErrUnavailable
	case l.inMemory == 0 || lo < l.recent[len(l.recent)-l.inMemory].filed:
		return false, nil
	}
	for _, slot := range l.recent[l.search(lo):] {
		if slot.filed >= hi || !take(slot.entry) {
			break
		}
	}
	return true, nil
}

var errReplaced = errors.New("the log's entries were replaced while they were read")

// Scan calls each for the entries that are filed from lo up to hi, leaps among them, until it returns false.
func (l *Log) Scan(lo, hi uint64, each func(*raftpb.Entry) (more bool)) error {
	reader := recordReader{log: l.node}
	defer reader.close()
	var last *raftpb.Entry
	more := true
	visit := func(e *raftpb.Entry) bool {
		last, lo, more = e, e.GetIndex()+1, each(e)
		return more
	}
	for more {
		from, archivedTo, slot, err := l.find(lo, last)
		switch {
		case err != nil:
			return err
		case from < min(archivedTo, hi):
			l.waiting()
			if err := l.scanArchive(from, min(archivedTo, hi), visit); err != nil {
				return err
			}
			lo = max(lo, archivedTo)
		case slot.filed == 0 || slot.filed >= hi:
			return nil
		case slot.entry != nil:
			visit(slot.entry)
		default:
			l.waiting()
			if record, err := reader.read(slot.at, slot.end()); err == nil {
				visit(record.entry)
			} else if !errors.Is(err, errRetired) {
				return err
			}
		}
	}
	return nil
}

// find says where a scan goes on after the last entry that it has read: in a range of the archive, and then at a slot,
// which is zero if there is none.
func (l *Log) find(index uint64, last *raftpb.Entry) (from, archivedTo uint64, next logSlot, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last != nil {
		if term, err := l.termOf(last.GetIndex()); err == nil && term != last.GetTerm() {
			return 0, 0, next, errReplaced
		}
	}
	from, archivedTo = max(index, l.State().GetBaseIndex()+1), l.State().GetLastIndex()+1
	if len(l.recent) > 0 {
		archivedTo = l.recent[0].filed
	}
	if i := l.search(from); i < len(l.recent) {
		next = l.recent[i]
	}
	return from, archivedTo, next, nil
}

// Trim drops the oldest entries until keepBytes remain, but none after upTo, which must be committed.
func (l *Log) Trim(upTo, keepBytes uint64) error {
	before := l.State()
	if before.GetBytes() <= keepBytes+keepBytes/4 {
		return l.pruneArchive()
	}
	last, freed, err := l.measure(before.GetBaseIndex(), upTo, before.GetBytes()-keepBytes)
	if err != nil {
		return err
	}
	l.mu.Lock()
	if term, err := l.termOf(last); err == nil && last > l.State().GetBaseIndex() {
		s := cloneState(l.State())
		s.BaseIndex, s.BaseTerm, s.Commit = last, term, max(s.GetCommit(), last)
		s.Bytes -= min(freed, s.GetBytes())
		l.write(logRecord{state: s})
	}
	l.mu.Unlock()
	l.node.retireSoon()
	return l.pruneArchive()
}

// measure returns the index of the entry with which those after base reach a size or upTo, and their size.
func (l *Log) measure(base, upTo, enough uint64) (last, size uint64, err error) {
	last = base
	from, archivedTo, _, _ := l.find(base+1, nil)
	err = l.scanArchive(from, min(archivedTo, upTo+1), func(e *raftpb.Entry) bool {
		last, size = e.GetIndex(), size+uint64(EntrySize(e))
		return size < enough
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := l.search(last + 1); i < len(l.recent) && l.recent[i].filed == last+1 && last < upTo && size < enough; i++ {
		last, size = l.State().GetLastIndex(), size+uint64(l.recent[i].size)
		if i+1 < len(l.recent) {
			last = l.recent[i+1].filed - 1
		}
	}
	return last, size, err
}
