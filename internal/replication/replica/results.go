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
	position, sum := state.Position, uint64(state.Checksum)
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
		position, sum = position-batch.GetCommits(), batch.GetBefore()
		if kept, err := wire.ResultsOf(entries[0].GetData()); err != nil || !visit(position, kept) {
			return err
		}
	}
	return nil
}
