package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/sql/engine"
)

// saveHeavy applies an entry of very many pages by writing them straight to the disk. A voter can't refuse a committed
// entry, so one that its memory didn't hold would kill it at each start. s is empty, and next has the entry's index.
// If this fails, nothing has changed, and applying the entry in memory either works or finds the cause.
func (r *Replica) saveHeavy(s *step, next effect, e *raftpb.Entry) bool {
	batch, _ := batchOf(e) // it has just been read
	delta, err := pages.Open(s, batch.GetDelta())
	if err != nil || !r.Disk.Holds(delta.MostBytes()) {
		return false
	}
	r.countBatch(&next, batch)
	var free uint32
	var divergence error
	build := func(ahead *store.Ahead) error {
		sum, err := delta.Stream(s.state.Checksum, ahead.Scratch(), ahead.Write)
		if err = judgeDecoding(batch, sum, err); err != nil {
			return err
		}
		if free = engine.FreePages(ahead); batch.GetRosterChanged() {
			return r.loadRoster(&next.state, ahead, batch.GetRosterIds())
		}
		return nil
	}
	err = r.pages.AdvanceSaved(next.state.Mark, delta.Count, build, func(advance func()) {
		r.freePages.Store(free)
		r.Quota.Grew(r.Strand, int64(delta.Count)*pages.Size)
		s.add(next)
		s.saved = delta.Numbers
		divergence = r.publish(s, advance)
	})
	if err != nil {
		r.Logger.Warn("a large write could not go straight to the disk, so it is applied in memory", "error", err)
		return false
	}
	r.heavy.Store(true) // so that the upkeep trims the log, and gives the scratch space back
	if r.announceDivergence(divergence); batch.GetRosterChanged() {
		r.Changed()
	}
	return true
}
