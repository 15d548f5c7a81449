package strandline

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Withdraw settles a [Key] whose answer was lost, without sending its transaction again. If a transaction has committed
// under the key, it returns that position. If one was rejected, it returns that error. Otherwise it returns
// [ErrRejected], and nothing can commit under the key from then on. It is safe to repeat, which is how to settle
// its own [ErrUnknownOutcome]. A key that is past its life gives [ErrSpent].
func (s *Strand) Withdraw(ctx context.Context, key string) (Position, error) {
	if key == "" {
		return 0, failure.New(ErrInvalid, "name the key to withdraw")
	}
	return positionOf(s.strand().Submit(ctx, strand.Request{Key: key, Harmless: true}))
}

// KeyLifetime returns how long a [Key] that is used now will give its outcome again. It is fresh unless given [Stale].
func (s *Strand) KeyLifetime(ctx context.Context, opts ...Option) (time.Duration, error) {
	r, err := s.settings(ctx, opts)
	if err != nil {
		return 0, err
	}
	return r.KeyLifetime(), nil
}

// SetKeyLifetime has later keys last from an hour to 30 days, which is the default. It takes an admin.
// After its life a key is spent: a write under it gets [ErrSpent], until an admin has the strand forget it.
func (s *Strand) SetKeyLifetime(ctx context.Context, life time.Duration) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.SetKeyLifetime(life)))
}

// ForgetKeys makes every spent [Key] free, and gives back the 27 bytes or so that each takes. It takes an admin.
// A keyed write that is waiting in any outbox, or is queued on a device that has yet to hear of this, is then not run but [Spent],
// unless its key is still live. [Strand.KeepForgettingKeys] spares those.
func (s *Strand) ForgetKeys(ctx context.Context) (Position, error) {
	return s.changeForgetting(ctx, roster.ForgetKeys())
}

// KeepForgettingKeys gives or ends the standing order to forget each key soon after it is spent. It takes an admin.
// Under it, a direct repeat that comes after its key's life runs as a new write. A keyed write is [Spent] if it comes from
// a device that has been out of touch for longer than a key's life.
func (s *Strand) KeepForgettingKeys(ctx context.Context, on bool) (Position, error) {
	return s.changeForgetting(ctx, roster.KeepForgettingKeys(on))
}

// ForgetsKeys reports whether the strand has that order. It is fresh unless given [Stale].
func (s *Strand) ForgetsKeys(ctx context.Context, opts ...Option) (bool, error) {
	r, err := s.settings(ctx, opts)
	if err != nil {
		return false, err
	}
	return r.ForgetsKeys, nil
}

func (s *Strand) changeForgetting(ctx context.Context, op []byte) (Position, error) {
	r, err := s.roster(ctx, nil)
	if err != nil {
		return 0, err
	}
	if r.Level < level.Ledger {
		return 0, failure.New(ErrUpgradeRequired, "until all its storage devices have been upgraded to level %d, the strand forgets keys by itself", level.Ledger)
	}
	return positionOf(s.held.Change(ctx, op))
}
