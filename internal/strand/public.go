package strand

import (
	"context"

	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/txn"
)

// PublicPages returns a reading's pages with the private tables empty. They last as long as the reading.
func (s *Strand) PublicPages(ctx context.Context, r *txn.Reading) (pages.Source, error) {
	return s.local.Device.Pool.Public(ctx, r.Base)
}
