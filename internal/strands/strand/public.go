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

// RefusalOf says why a file may not be restored on a reading, or is nil.
func (s *Strand) RefusalOf(r *localtxn.Reading, file engine.Origin) (refusal, _ error) {
	err := s.local.Device.Pool.System(r.Base, func(sys programs.System) (err error) {
		refusal, err = sequencer.Lineage{Position: r.Env.Position, Councils: r.Snapshot.Config.GetCouncils(), Roster: r.Snapshot.Roster}.Refusal(sys, file)
		return err
	})
	return refusal, err
}
