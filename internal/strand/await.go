package strand

import (
	"context"

	"github.com/strandline/strandline/internal/outbox"
)

// Await returns a write once it has its verdict. See [txn.Manager.Await].
func (s *Strand) Await(ctx context.Context, id string) (outbox.Write, error) {
	return s.transactions.Await(ctx, id)
}
