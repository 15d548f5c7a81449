package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// tailBytes is how much of the log's end stays in memory while a strand is awake.
const tailBytes = 1 << 20

// Log is a strand's entries on disk. A voter's is its Raft log; any other device's holds only committed entries.
// A leap is filed under the first index that it stands for, and to all but [Log.toApply] its entries are as if trimmed.
type Log struct {
	disk   *store.Store
	strand ids.Strand

	// writing is held across a write to the disk, and mu never is, so that a slow disk delays no reader.
	writing sync.Mutex
	mu      sync.Mutex
	state   *wire.LogState // replaced, never changed
	tail    []*raftpb.Entry
	cached  int
	// storedCommit is the commit index as last written. Opening raises the state's without a write.
	storedCommit atomic.Uint64
}

func logStateKey(strand ids.Strand) []byte { return append([]byte{'h'}, strand[:]...) }

func entryKey(strand ids.Strand, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 25), 'l'), strand[:]...), index)
}

func openLog(disk *store.Store, strand ids.Strand) (*Log, error) {
	l := &Log{disk: disk, strand: strand, state: new(wire.LogState)}
	saved, err := disk.Get(logStateKey(strand))
	if err == nil && saved != nil {
		err = wire.Unmarshal(saved, l.state)
	}
	l.storedCommit.Store(l.state.GetCommit())
	return l, err
}

// State returns the log's bounds and Raft's durable variables. The caller must not change it.
func (l *Log) State() *wire.LogState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// update writes a change without syncing it, and then shows it, with any added entries, to readers.
func (l *Log) update(added []*raftpb.Entry, change func(*wire.LogState, *store.Batch)) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	next, batch := proto.CloneOf(l.State()), l.disk.NewBatch()
	change(next, batch)
	batch.Set(logStateKey(l.strand), wire.Marshal(next))
	if err := batch.Commit(false); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	l.storedCommit.Store(next.GetCommit())
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(added) > 0 && added[0].GetIndex() != l.state.GetLastIndex()+1 || len(added) == 0 && next.GetLastIndex() != l.state.GetLastIndex() {
		l.tail, l.cached = nil, 0
	}
	if next.GetLeaptTo() != l.state.GetLeaptTo() {
		l.tail, l.cached, added = nil, 0, nil
	}
	l.state, l.tail = next, append(l.tail, added...)
	for _, e := range added {
		l.cached += entrySize(e)
	}
	for len(l.tail) > 0 && (l.cached > tailBytes || l.tail[0].GetIndex() <= next.GetBaseIndex()) {
		l.cached -= entrySize(l.tail[0])
		l.tail[0], l.tail = nil, l.tail[1:]
	}
	return nil
}

func entrySize(e *raftpb.Entry) int {
	const overhead = 48
	return overhead + len(e.GetData())
}

// Append adds entries, replacing any from the first one's index on, and records Raft's state unless it is nil.
// Nothing is durable until [Log.Sync].
func (l *Log) Append(entries []*raftpb.Entry, hard *raftpb.HardState) error {
	return l.update(entries, func(s *wire.LogState, batch *store.Batch) {
		if len(entries) > 0 && entries[0].GetIndex() <= s.GetLastIndex() {
			batch.DeleteRange(entryKey(l.strand, entries[0].GetIndex()), entryKey(l.strand, s.GetLastIndex()+1))
		}
		for _, e := range entries {
			batch.Set(entryKey(l.strand, min(e.GetIndex(), s.GetLastIndex()+1)), wire.Marshal(e))
			if e.GetIndex() > s.GetLastIndex()+1 {
				s.LeaptTo = e.GetIndex()
			}
			s.LastIndex, s.LastTerm = e.GetIndex(), e.GetTerm()
			s.Bytes += uint64(entrySize(e))
		}
		if hard != nil {
			if hard.GetTerm() >= s.GetTerm() && hard.Vote != nil {
				s.Term, s.Vote = hard.GetTerm(), hard.GetVote()
			}
			s.Commit = max(s.GetCommit(), hard.GetCommit())
		}
	})
}

// AppendCommitted adds entries that are known to be committed, and records that they are. It keeps those that the log
// already has, and with them any later ones, which this device may have acknowledged as a voter.
func (l *Log) AppendCommitted(entries []*raftpb.Entry) error {
	hard := &raftpb.HardState{Commit: entries[len(entries)-1].Index}
	for ; len(entries) > 0 && entries[0].GetIndex() <= l.State().GetLastIndex(); entries = entries[1:] {
		held, err := l.Entries(entries[0].GetIndex(), entries[0].GetIndex()+1, 0)
		if err != nil && !isAbsent(err) {
			return err
		}
		if err != nil || !sameEntry(held[0], entries[0]) {
			break
		}
	}
	return l.Append(entries, hard)
}

// isAbsent tells an entry that the log doesn't have from one that could not be read.
func isAbsent(err error) bool {
	return errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable)
}

// sameEntry compares a stored entry with one from a feed, which leaves the results out.
func sameEntry(stored, fed *raftpb.Entry) bool {
	data := stored.GetData()
	if stored.GetType() == raftpb.EntryNormal {
		data = wire.WithoutResults(data)
	}
	return stored.GetTerm() == fed.GetTerm() && bytes.Equal(data, fed.GetData())
}

// Sync makes every write so far durable.
func (l *Log) Sync() error { return l.disk.Sync() }

// SyncWithin is Sync for a caller that can wait a while to share another's.
func (l *Log) SyncWithin(d time.Duration) error { return l.disk.SyncWithin(d) }

// restartAt makes the log continue from a state of the pages. It keeps later entries if they follow from that state,
// since a voter may have acknowledged them.
func (l *Log) restartAt(index, term uint64) error {
	if s := l.State(); index > s.GetBaseIndex() && index <= s.GetLeaptTo() {
		return nil // the pages were saved before the last leap, or at its end
	}
	switch have, err := l.Term(index); {
	case err != nil && !isAbsent(err):
		return fmt.Errorf("read the log: %w", err)
	case err != nil || have != term:
		return l.update(nil, func(s *wire.LogState, batch *store.Batch) { l.empty(s, batch, index, term) })
	}
	// The pages say as much, so nothing is written, and the replica opens on a full disk too.
	l.writing.Lock()
	defer l.writing.Unlock()
	next := proto.CloneOf(l.State())
	next.Commit = max(next.GetCommit(), index)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state = next
	return nil
}

// secure makes sure that a restart will replay the log up to index.
func (l *Log) secure(index uint64) error {
	if l.storedCommit.Load() < index {
		if err := l.Append(nil, &raftpb.HardState{Commit: &index}); err != nil {
			return err
		}
	}
	return l.Sync()
}

func (l *Log) empty(s *wire.LogState, batch *store.Batch, index, term uint64) {
	batch.DeleteRange(entryKey(l.strand, 0), entryKey(l.strand, s.GetLastIndex()+1))
	s.BaseIndex, s.BaseTerm, s.LastIndex, s.LastTerm, s.Commit, s.Bytes = index, term, index, term, index, 0
	s.LeaptTo = 0
}

// startOver durably drops the entries of an abandoned history. A voter's term and vote still bind it, unless they are
// of a later epoch than the one that it has gone back to.
func (l *Log) startOver(index, term uint64) error {
	err := l.update(nil, func(s *wire.LogState, batch *store.Batch) {
		l.empty(s, batch, index, term)
		s.Divergence = wire.LogState_NONE
		if s.GetTerm()>>council.EpochShift > term>>council.EpochShift {
			s.Term, s.Vote = 0, 0
		}
	})
	l.rest()
	if err != nil {
		return err
	}
	return l.Sync()
}

func (l *Log) setDivergence(d wire.LogState_Divergence) error {
	if err := l.update(nil, func(s *wire.LogState, _ *store.Batch) { s.Divergence = d }); err != nil {
		return err
	}
	return l.Sync()
}

// trim drops the oldest entries until keepBytes remain, but none after upTo.
func (l *Log) trim(upTo, keepBytes uint64) error {
	before := l.State()
	if before.GetBytes() <= keepBytes+keepBytes/4 {
		return nil
	}
	var last *raftpb.Entry
	var freed uint64
	err := l.scan(before.GetBaseIndex()+1, upTo+1, func(e *raftpb.Entry) bool {
		last, freed = e, freed+uint64(entrySize(e))
		return freed+keepBytes < before.GetBytes()
	})
	if err != nil || last == nil {
		return err
	}
	return l.update(nil, func(s *wire.LogState, batch *store.Batch) {
		if last.GetIndex() > s.GetBaseIndex() {
			batch.DeleteRange(entryKey(l.strand, s.GetBaseIndex()), entryKey(l.strand, last.GetIndex()+1))
			s.BaseIndex, s.BaseTerm, s.Bytes = last.GetIndex(), last.GetTerm(), s.GetBytes()-min(freed, s.GetBytes())
			s.Commit = max(s.GetCommit(), last.GetIndex())
		}
	})
}

func (l *Log) scan(lo, hi uint64, each func(*raftpb.Entry) bool) error {
	if lo >= hi {
		return nil
	}
	var damaged error
	err := l.disk.Scan(entryKey(l.strand, lo), entryKey(l.strand, hi), func(_, value []byte) bool {
		e := new(raftpb.Entry)
		damaged = wire.Unmarshal(value, e)
		return damaged == nil && each(e)
	})
	if err != nil {
		return err
	}
	return damage(damaged)
}

// Entries returns entries from lo up to hi, at least one and otherwise at most maxBytes, with [raft.Storage]'s errors.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	var size uint64
	take := func(e *raftpb.Entry) bool {
		if size += uint64(entrySize(e)); size > maxBytes && len(entries) > 0 || e.GetIndex() != lo+uint64(len(entries)) {
			return false
		}
		entries = append(entries, e)
		return true
	}
	if done, err := l.fromTail(lo, hi, take); done || err != nil {
		return slices.Clip(entries), err
	}
	if err := l.scan(lo, hi, take); err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, raft.ErrCompacted // trimmed meanwhile, or leapt over
	}
	return slices.Clip(entries), nil
}

// toApply returns some of the entries after an index and up to last, leaps among them.
func (l *Log) toApply(after, last uint64) (entries []*raftpb.Entry, err error) {
	size := 0
	err = l.scan(after+1, last+1, func(e *raftpb.Entry) bool {
		entries, size = append(entries, e), size+entrySize(e)
		return size < tailBytes
	})
	if err == nil && len(entries) == 0 {
		err = damage(fmt.Errorf("the log lacks entry %d", after+1))
	}
	return entries, err
}

func (l *Log) fromTail(lo, hi uint64, take func(*raftpb.Entry) bool) (done bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case lo <= l.state.GetBaseIndex():
		return false, raft.ErrCompacted
	case hi > l.state.GetLastIndex()+1 || lo > hi: // which a sum that wraps can give
		return false, raft.ErrUnavailable
	case len(l.tail) == 0 || lo < l.tail[0].GetIndex():
		return lo >= hi, nil
	}
	first := l.tail[0].GetIndex()
	for _, e := range l.tail[lo-first : hi-first] {
		if !take(e) {
			break
		}
	}
	return true, nil
}

// Term returns the term of an entry, with [raft.Storage]'s errors.
func (l *Log) Term(index uint64) (uint64, error) {
	switch s := l.State(); index {
	case s.GetBaseIndex():
		return s.GetBaseTerm(), nil
	case s.GetLastIndex():
		return s.GetLastTerm(), nil
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

func (l *Log) rest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail, l.cached = nil, 0
}
