package replica

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Log is a strand's entries on disk. A voter's is its Raft log; any other device's holds only committed entries.
type Log struct{ *store.Log }

func openLog(disk *store.Store, strand ids.Strand) (*Log, error) {
	l, err := disk.Log(strand)
	return &Log{l}, err
}

// AppendCommitted adds entries that are known to be committed, and records that they are. It keeps those that the log
// already has, and with them any later ones, which this device may have acknowledged as a voter.
func (l *Log) AppendCommitted(entries []*raftpb.Entry) error {
	return l.appendNew(entries, &raftpb.HardState{Commit: entries[len(entries)-1].Index})
}

func (l *Log) appendNew(entries []*raftpb.Entry, hard *raftpb.HardState) error {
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

// restartAt makes the log continue from a state of the pages. It keeps later entries if they follow from that state,
// since a voter may have acknowledged them.
func (l *Log) restartAt(index, term uint64) {
	if s := l.State(); index > s.GetBaseIndex() && index <= s.GetLeaptTo() {
		return // the pages were saved before the last leap, or at its end
	}
	if have, err := l.Term(index); err != nil || have != term {
		l.Change(func(s *wire.LogState) { empty(s, index, term) })
		return
	}
	l.AssumeCommitted(index) // the pages say as much
}

func empty(s *wire.LogState, index, term uint64) {
	s.BaseIndex, s.BaseTerm, s.LastIndex, s.LastTerm, s.Commit, s.Bytes = index, term, index, term, index, 0
	s.LeaptTo = 0
}

// startOver durably drops the entries of an abandoned history. A voter's term and vote still bind it, unless they are
// of a later epoch than the one that it has gone back to.
func (l *Log) startOver(index, term uint64) error {
	l.Change(func(s *wire.LogState) {
		empty(s, index, term)
		s.Divergence = wire.LogState_NONE
		if s.GetTerm()>>council.EpochShift > term>>council.EpochShift {
			s.Term, s.Vote = 0, 0
		}
	})
	return l.Sync()
}

func (l *Log) setDivergence(d wire.LogState_Divergence) error {
	l.Change(func(s *wire.LogState) { s.Divergence = d })
	return l.Sync()
}

// toApply returns some of the entries after an index and up to last, leaps among them.
func (l *Log) toApply(after, last uint64) (entries []*raftpb.Entry, err error) {
	size := 0
	err = l.Scan(after+1, last+1, func(e *raftpb.Entry) bool {
		entries, size = append(entries, e), size+store.EntrySize(e)
		return size < store.TailBytes
	})
	if err == nil && len(entries) == 0 {
		err = damage(fmt.Errorf("the log lacks entry %d", after+1))
	}
	return entries, err
}
