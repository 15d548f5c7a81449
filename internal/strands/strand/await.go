package strand

import (
	"context"

	"github.com/strandline/strandline/internal/commit/outbox"
)

// Await returns a write once it has its verdict. See [outbox.Outbox.Await].
func (s *Strand) Await(ctx context.Context, id string) (outbox.Write, error) {
	return s.Outbox().Await(ctx, id)
}
