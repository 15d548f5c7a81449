package replica

import (
	"errors"

	"go.etcd.io/raft/v3"

	"github.com/strandline/strandline/internal/network/wire"
)

// PastResults visits the results in each applied entry, newest first, until the log starts or visit returns false.
// It gives the position before that entry too.
func (r *Replica) PastResults(visit func(before uint64, kept *wire.Results) bool) error {
	state := r.State()
	position := state.Position
	return r.PastEntries(state, func(_ uint64, batch *wire.Batch, kept *wire.Results) bool {
		position -= batch.GetCommits()
		return visit(position, kept)
	})
}

// PastEntries visits the batches that led to a state, in the same way.
func (r *Replica) PastEntries(state *State, visit func(index uint64, batch *wire.Batch, kept *wire.Results) bool) error {
	sum := uint64(state.Checksum)
	for index := state.Index; index > 0; index-- {
		entries, err := r.log.Entries(index, index+1, 0)
		if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
			return nil
		} else if err != nil {
			return err
		}
		batch, err := batchOf(entries[0])
		if err != nil {
			return err
		}
		// A batch that was built on other pages was skipped, and its positions went to other transactions.
		if batch == nil || batch.GetAfter() != sum {
			continue
		}
		sum = batch.GetBefore()
		if kept, err := wire.ResultsOf(entries[0].GetData()); err != nil || !visit(index, batch, kept) {
			return err
		}
	}
	return nil
}
