package strand

import (
	"errors"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

var errOtherHistory = errors.New("the device is joining a history that may lack them")

// Preserve saves the replica to a file if it holds commits that the strand lacks. Given the voters that the device
// is about to join, it takes any history but theirs for such a one. The caller's patience doesn't end it, or a large
// replica might never be saved.
func (s *Strand) Preserve(joining *wire.Council) error {
	ctx, done, err := s.local.Bind(s.local.Context())
	if err != nil {
		return err
	}
	defer done()
	state := s.local.Replica.AtLastStored(joining)
	// A move has judged the replica already, by more than a link names. A ticket has not.
	hasMoved := s.local.History() == council.History(joining) && s.local.Membership().GetRestoredMs() == 0
	if joining != nil && !hasMoved && state.Roster != nil && state.History() != council.History(joining) && !council.Continues(joining, state.History(), state.Point()) {
		s.local.Replica.Diverge(errOtherHistory)
	}
	if !s.HoldsUnsaved() {
		return nil
	}
	release, err := s.roles.seize(ctx)
	if err != nil {
		return err
	}
	defer release()
	s.roles.drop()
	return s.histories.leave(ctx)
}

// HoldsUnsaved reports whether [Strand.Preserve] has something to save. It may be called once the strand is closed.
func (s *Strand) HoldsUnsaved() bool { return s.local.Replica.MustAbandon() }

// Withdraw takes back what a closed strand has published.
func (s *Strand) Withdraw() { s.circle.presence.Withdraw() }
