package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Withdraw settles a [Key] whose answer was lost, without sending its transaction again. If a transaction has committed
// under the key, it returns that position. If one was rejected, it returns that error. Otherwise it returns
// [ErrRejected], and nothing can commit under the key from then on. It is safe to repeat.
func (s *Strand) Withdraw(ctx context.Context, key string) (Position, error) {
	if key == "" {
		return 0, failure.New(ErrInvalid, "name the key to withdraw")
	}
	return positionOf(s.strand().Submit(ctx, strand.Request{Key: key, Harmless: true}))
}
