package strand

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// mayFinishRemovals reports whether this device is a voter, and those that a choice of history has removed no longer are.
// Every voter tries, since the chooser may be gone by then.
func (s *steward) mayFinishRemovals(state *replica.State) bool {
	r := state.Roster
	return len(r.Leaving()) > 0 && r.Shut() == nil && s.seat.Occupied() &&
		!slices.ContainsFunc(council.Devices(state.Council()), func(d ids.Device) bool { return r.IsLeaving(r.Devices.Get(d)) })
}

func (s *steward) finishRemovals(ctx context.Context) error {
	state := s.Replica.State()
	if !state.Usable() || !s.mayFinishRemovals(state) {
		return nil
	}
	op := roster.KeepingKeys(roster.Remove(state.Roster.Leaving()[0])) // they have ended, and a revocation fails for one that was used
	receipt, err := s.submitter.Submit(ctx, Request{Op: op, Harmless: true})
	if err != nil {
		return err
	}
	return s.reader.WaitApplied(ctx, receipt.Index)
}
