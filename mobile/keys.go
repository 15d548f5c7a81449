package mobile

import "context"

// KeyLifetimeMillis returns how long the strand remembers an idempotency key.
func (s *Strand) KeyLifetimeMillis(level string) (int64, error) {
	opts, err := readOptions(level)
	if err != nil {
		return 0, err
	}
	return call(s, func(ctx context.Context) (int64, error) {
		life, err := s.strand.KeyLifetime(ctx, opts...)
		return life.Milliseconds(), err
	})
}

// SetKeyLifetimeMillis has later keys last from an hour to 30 days, and returns the commit's position. It takes an admin.
func (s *Strand) SetKeyLifetimeMillis(life int64) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.SetKeyLifetime(ctx, millis(life))) })
}

// ForgetKeys makes every spent key free, and returns the commit's position. It takes an admin.
// Keyed writes that are waiting in any outbox then end as spent. [Strand.KeepForgettingKeys] spares those.
func (s *Strand) ForgetKeys() (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.ForgetKeys(ctx)) })
}

// KeepForgettingKeys gives or ends the standing order to forget keys once they are spent, and returns the commit's position. It takes an admin.
func (s *Strand) KeepForgettingKeys(on bool) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.KeepForgettingKeys(ctx, on)) })
}

// ForgetsKeys reports whether the strand has that order.
func (s *Strand) ForgetsKeys(level string) (bool, error) {
	opts, err := readOptions(level)
	if err != nil {
		return false, err
	}
	return call(s, func(ctx context.Context) (bool, error) { return s.strand.ForgetsKeys(ctx, opts...) })
}
