package strand

import (
	"context"

	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/localtxn"
)

// PublicPages returns a reading's pages with the private tables empty. They last as long as the reading.
func (s *Strand) PublicPages(ctx context.Context, r *localtxn.Reading) (pages.Source, error) {
	return s.local.Device.Pool.Public(ctx, r.Base)
}

// MarkOf returns the mark that an export of a reading bears.
func (s *Strand) MarkOf(r *localtxn.Reading) (engine.Mark, error) { return s.markAt(r, r.Env.Position) }

func (s *Strand) markAt(r *localtxn.Reading, position uint64) (mark engine.Mark, _ error) {
	err := s.local.Device.Pool.System(r.Base, func(sys programs.System) (err error) {
		mark, err = sequencer.MarkAt(sys, position)
		return err
	})
	return mark, err
}

// KinshipOf compares the mark that a file claims with a reading. It also returns what [sequencer.QueuesBeyond] does.
func (s *Strand) KinshipOf(r *localtxn.Reading, claimed engine.Mark) (kinship engine.Kinship, queues string, _ error) {
	err := s.local.Device.Pool.System(r.Base, func(sys programs.System) (err error) {
		if kinship, err = sequencer.KinshipOf(sys, r.Env.Position, claimed); err == nil {
			queues, err = sequencer.QueuesBeyond(sys, claimed.Queues)
		}
		return err
	})
	return kinship, queues, err
}
