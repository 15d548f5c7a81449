package sequencer

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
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
// Results are too large for the database, so they ride in the voters' log and are read back only when asked for.
type recentResults struct {
	log          *replica.Log
	newer, older map[uint64][]byte // by position
	bytes        int
	inherited    map[uint64][]byte
}

func (r *recentResults) remember(position uint64, results []byte) {
	const overhead = 64
	if r.newer == nil || r.bytes > recentBytes {
		r.newer, r.older, r.bytes = map[uint64][]byte{}, r.newer, 0
	}
	r.newer[position] = results
	r.bytes += overhead + len(results)
}

// results returns nil if they are no longer kept.
func (r *recentResults) results(position uint64) ([]byte, error) {
	for _, kept := range []map[uint64][]byte{r.newer, r.older} {
		if results := kept[position]; results != nil {
			return results, nil
		}
	}
	if r.inherited == nil {
		r.inherited = map[uint64][]byte{}
		if err := r.backfill(); err != nil {
			return nil, err
		}
	}
	return r.inherited[position], nil
}

func (r *recentResults) backfill() error {
	bytes := 0
	for index, n := r.log.State().GetLastIndex(), 0; n < backfillEntries && bytes < 4*recentBytes; index, n = index-1, n+1 {
		entries, err := r.log.Entries(index, index+1, 0)
		if err != nil {
			return nil //nolint:nilerr // the log starts here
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

// recallKey returns the verdict that a member's idempotency key already has, or nil.
func (m *memory) recallKey(member string, tx *wire.Transaction) (*wire.Verdict, error) {
	row, err := m.row(`SELECT digest, verdict FROM strand_private_keys WHERE name = ?`, shortName([]byte(member), []byte(tx.GetKey())))
	if row == nil || err != nil {
		return nil, err
	}
	first := new(wire.Verdict)
	if err := wire.Unmarshal(column[[]byte](row, 1), first); err != nil || column[int64](row, 0) == int64(digest(tx)) {
		return first, err
	}
	outcome := fmt.Sprintf("committed at position %d", first.GetPosition())
	if first.GetFailure() != nil {
		outcome = "was rejected"
	}
	return rejection(failure.Invalid, "this idempotency key was already used for a different transaction, or for one that read other answers, which "+outcome), nil
}

// recordKey stores a verdict under its key, and drops the oldest keys faster than they are added.
func (m *memory) recordKey(member string, tx *wire.Transaction, v *wire.Verdict) error {
	kept := &wire.Verdict{Position: v.GetPosition(), Failure: brief(v.GetFailure()), Results: v.GetResults()}
	if len(kept.GetResults()) > maxKeptResults {
		kept.Results, kept.ResultsLost = nil, true
	}
	return m.writer.System(func(s engine.System) error {
		err := s.Exec(`DELETE FROM strand_private_keys WHERE id IN (SELECT id FROM strand_private_keys ORDER BY id LIMIT 2) AND at < ?`,
			m.clock.Add(-KeyLifetime).Unix())
		if err != nil {
			return err
		}
		return s.Exec(`INSERT INTO strand_private_keys(name, digest, at, verdict) VALUES(?, ?, ?, ?)`,
			shortName([]byte(member), []byte(tx.GetKey())), int64(digest(tx)), m.clock.Unix(), wire.Marshal(kept))
	})
}
