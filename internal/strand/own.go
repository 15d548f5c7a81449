package strand

import (
	"context"

	"github.com/strandline/strandline/internal/wire"
)

// A stale read says when it lacks the device's own commits. Recording each one would add a sync to its wait, so they
// are recorded when the node stops. After a crash the device assumes the worst until a majority has told it more.

// noteOwnCommits says that a log index covers commits that were acknowledged to this device.
func (s *Strand) noteOwnCommits(index uint64) {
	for old := s.acknowledged.Load(); old < index && !s.acknowledged.CompareAndSwap(old, index); {
		old = s.acknowledged.Load()
	}
}

// mayLackOwnCommits judges the state at a log index.
func (s *Strand) mayLackOwnCommits(index uint64) bool {
	return s.forgetful.Load() || index < s.acknowledged.Load()
}

// Interrupted says that the node's last run ended without closing the strand.
func (s *Strand) Interrupted() { s.forgetful.Store(true) }

// recallOwnCommits asks for a read index in the background. If that fails, the next stale read asks again.
func (s *Strand) recallOwnCommits() {
	if s.forgetful.Load() {
		s.chore(&s.chores.recall, func(ctx context.Context) error {
			_, _ = s.readIndex(ctx)
			return nil
		})
	}
}

func (s *Strand) saveOwnCommits() {
	s.saved.Store(s.remember(func(m *wire.Membership) {
		if m.Forgetful = s.forgetful.Load(); s.acknowledged.Load() > s.replica.SafeIndex() {
			m.Acknowledged = s.acknowledged.Load()
		}
	}) == nil)
}

// Saved reports whether a closed strand has recorded what it knew of the device's own commits.
func (s *Strand) Saved() bool { return s.saved.Load() }
