package sequencer

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// recentBytes is the size of each of the two generations of results kept in memory.
	recentBytes = 4 << 20
	// backfillEntries is how far back a new leader looks for its predecessor's results.
	backfillEntries = 4096
)

// recentResults lets a transaction that is sent again get its rows as well as its position.
// Every write has results, which would swell the database and the feeds. So they ride in the voters' log, and are read back
// only when asked for.
type recentResults struct {
	log          *replica.Log
	newer, older map[uint64][]byte // by position
	bytes        int
	inherited    map[uint64][]byte
}

func (r *recentResults) remember(position uint64, results []byte) {
	const overhead = 64
	if len(results) == 0 {
		return
	}
	if r.newer == nil || r.bytes > recentBytes {
		r.newer, r.older, r.bytes = map[uint64][]byte{}, r.newer, 0
	}
	r.newer[position] = results
	r.bytes += overhead + len(results)
}

// findResults returns nil if neither the log nor the transaction's key has the results of its commit.
func (h *head) findResults(j *job, position uint64) ([]byte, error) {
	results, err := h.memory.results(position)
	if results != nil || err != nil || j.tx.GetKey() == "" {
		return results, err
	}
	first, err := h.memory.recallKey(h.roster.Devices[j.from].Member, j.tx)
	if first.GetPosition() != position {
		return nil, err
	}
	return first.GetResults(), err
}

// results returns nil if they are no longer kept.
func (m *memory) results(position uint64) ([]byte, error) {
	r := &m.recentResults
	for _, kept := range []map[uint64][]byte{r.newer, r.older} {
		if results := kept[position]; results != nil {
			return results, nil
		}
	}
	if results, err := m.storedResults(position); results != nil || err != nil {
		return results, err
	}
	if r.inherited == nil {
		r.inherited = map[uint64][]byte{}
		if err := r.backfill(); err != nil {
			r.inherited = nil
			return nil, err
		}
	}
	return r.inherited[position], nil
}

func (r *recentResults) backfill() error {
	bytes := 0
	for index, n := r.log.State().GetLastIndex(), 0; n < backfillEntries && bytes < 4*recentBytes; index, n = index-1, n+1 {
		entries, err := r.log.Entries(index, index+1, 0)
		if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
			return nil // the log starts here
		} else if err != nil {
			return err
		}
		if e := entries[0]; e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
			kept, err := wire.ResultsOf(e.GetData())
			if err != nil {
				return err
			}
			for i, results := range kept.GetResults() {
				r.inherited[kept.GetPositions()[i]] = results
				bytes += len(results)
			}
		}
	}
	return nil
}
