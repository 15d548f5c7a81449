package engine

import "github.com/strandline/strandline/internal/sql/programs"

// A statement's effect is its row count and row id. What the application takes of those during a transaction is validated.
// For the rest the device asks the leader, since its own were worked out on a state that the commit may never see.

// Refresh gives a result from before [Pool.Resume] the effect that its statement has on this snapshot.
func (t *Tx) Refresh(r *programs.Result) { t.replayed[r.Statement-1].ApplyTo(r) }

// Refresh is [Tx.Refresh], on the committed state.
func (s *Speculation) Refresh(r *programs.Result) {
	if s.committed != nil {
		s.committed.Refresh(r)
	} else {
		s.Tx.Refresh(r)
	}
}
