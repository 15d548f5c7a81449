package strandline

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Withdraw settles a [Key] whose answer was lost, without sending its transaction again. If a transaction has committed
// under the key, it returns that position. If one was rejected, it returns that error. Otherwise it returns
// [ErrRejected], and nothing can commit under the key from then on. It is safe to repeat, which is how to settle
// its own [ErrUnknownOutcome].
func (s *Strand) Withdraw(ctx context.Context, key string) (Position, error) {
	if key == "" {
		return 0, failure.New(ErrInvalid, "name the key to withdraw")
	}
	return positionOf(s.strand().Submit(ctx, strand.Request{Key: key, Harmless: true}))
}

// KeyLifetime returns how long the strand will remember a [Key] that is used now. It is fresh unless given [Stale].
func (s *Strand) KeyLifetime(ctx context.Context, opts ...Option) (time.Duration, error) {
	r, err := s.roster(ctx, opts)
	if err != nil {
		return 0, err
	}
	return r.KeyLifetime(), nil
}

// SetKeyLifetime has later keys last from an hour to 30 days, which is the default. It takes an admin.
// Each key takes about 27 bytes on every device, for twice that time. A write that is made after its key's time is a new one.
func (s *Strand) SetKeyLifetime(ctx context.Context, life time.Duration) (Position, error) {
	return positionOf(s.change(ctx, roster.SetKeyLifetime(life)))
}
