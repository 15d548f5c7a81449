package localtxn

import (
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/state/local"
)

// OwnWrites is the [txn.OwnWrites] of a device that has a replica.
type OwnWrites struct {
	*local.OwnCommits
	strand  *local.Strand
	feed    *follow.Feed
	pending pending
}

// NewOwnWrites has a feed bring the device's commits.
func NewOwnWrites(strand *local.Strand, feed *follow.Feed) *OwnWrites {
	return &OwnWrites{OwnCommits: &strand.Own, strand: strand, feed: feed}
}

func (w *OwnWrites) Sending(program []byte) func(uint64) {
	write := w.pending.add(program)
	return func(index uint64) { w.pending.settle(write, index, w.strand.Replica.State().Index) }
}

func (w *OwnWrites) Judged(index uint64) { w.feed.Wrote(index) }

func (w *OwnWrites) MayHaveLost() bool {
	membership := w.strand.Membership()
	return !w.strand.Verified() || membership.GetRestoredMs() != 0 || membership.GetSalvagedMs() != 0
}
