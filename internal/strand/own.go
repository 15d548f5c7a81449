package strand

import (
	"context"
)

// Interrupted says that the node's last run ended without closing the strand.
func (s *Strand) Interrupted() { s.local.Own.Forget() }

// recallOwnCommits asks for a read index in the background. If that fails, the next stale read asks again.
func (s *Strand) recallOwnCommits() {
	if s.local.Own.Forgetful() {
		s.chore(&s.chores.recall, func(ctx context.Context) error {
			_, _ = s.readIndex(ctx)
			return nil
		})
	}
}

// Saved reports whether a closed strand has recorded what it knew of the device's own commits.
func (s *Strand) Saved() bool { return s.saved.Load() }
