package feed

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
)

// Backlog carries the same entries as the feed, through package catchup, for gaps that are too long for the feed.
type Backlog struct {
	Replica *replica.Replica
	// From is the index after which the receiver may have entries.
	From uint64
}

var errBeforeJoining = errors.New("the device joined after those entries")

// Entries implements catchup.Log.
func (b Backlog) Entries(after, last uint64, maxBytes int) ([][]byte, error) {
	if after < b.From {
		return nil, errBeforeJoining
	}
	entries, err := readEntries(b.Replica, after, last, uint64(maxBytes))
	encoded := make([][]byte, len(entries))
	for i, e := range entries {
		encoded[i] = wire.Marshal(e)
	}
	return encoded, err
}

// SizeAfter implements catchup.Log. It takes the entries to be of one size.
func (b Backlog) SizeAfter(index uint64) (bytes uint64, ok bool) {
	log := b.Replica.Log().State()
	first, last := log.GetBaseIndex(), log.GetLastIndex()
	if ok := index >= max(first, b.From, log.GetLeaptTo()); !ok || index >= last {
		return 0, ok
	}
	return uint64(float64(log.GetBytes()) * float64(last-index) / float64(last-first)), true
}

// Apply takes the next entries, as Entries encoded them.
func (b Backlog) Apply(encoded [][]byte) error {
	entries, next := make([]*raftpb.Entry, len(encoded)), b.Replica.State().Index+1
	for i, data := range encoded {
		e := new(wire.Entry)
		if err := wire.Unmarshal(data, e); err != nil {
			return err
		}
		if entries[i] = raftEntry(e); e.GetIndex() != next+uint64(i) {
			return fmt.Errorf("entry %d came in place of entry %d", e.GetIndex(), next+uint64(i))
		}
	}
	return advance(b.Replica, entries)
}

// readEntries returns committed entries without their results, which only voters keep.
func readEntries(r *replica.Replica, after, last, maxBytes uint64) ([]*wire.Entry, error) {
	stored, err := r.Log().Entries(after+1, last+1, maxBytes)
	entries := make([]*wire.Entry, len(stored))
	for i, e := range stored {
		data := e.GetData()
		if e.GetType() == raftpb.EntryNormal {
			data = wire.WithoutResults(data)
		}
		entries[i] = &wire.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: int32(e.GetType()), Data: data}
	}
	return entries, err
}

func raftEntry(e *wire.Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: raftpb.EntryType(e.GetType()).Enum(), Data: e.GetData()}
}

// advance stores and applies the next committed entries.
func advance(r *replica.Replica, entries []*raftpb.Entry) error {
	if !r.Takes(entries) {
		if r.Disk.FullFor(r.UsedBytes()) || r.Quota.Over(r.Strand) {
			return store.ErrFull
		}
		return pages.ErrHeavy // only these entries don't fit, and the pages of a later state may
	}
	return r.Follow(entries)
}
