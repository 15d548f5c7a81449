package strand

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// LeaveAsHost gives up this device's storage, and then removes its member. Any error but unknown_outcome means that
// neither has happened or will. Unless insist is set, the leader refuses the first step if the others can't take over now.
//
// Once it has succeeded, the strand needs nothing that this device holds. A removal is accepted only after the device's
// seat has left the Raft group. So it commits by a majority of the voters that stay, and those then hold every entry
// before it. Hosts that leave together are ordered by the one log, and the last is refused. Asking the other voters
// whether they are there would prove nothing: they may be behind, or about to delete their own copies.
func (s *Strand) LeaveAsHost(ctx context.Context, insist bool) error {
	if s.Removed() {
		return nil
	}
	err := s.pursue(ctx, timing.Patience, func(last Receipt) []byte { return roster.Retire(last.Index, insist) })
	if err == nil {
		err = s.pursue(ctx, timing.Pursuit, func(Receipt) []byte { return roster.Remove(roster.Self) })
		if err != nil {
			err = failure.Unfinished(err, "%v", err)
		}
	}
	if s.Removed() { // as by an admin, meanwhile
		return nil
	}
	return err
}

// pursue submits an Op, and repeats it for a while if it is refused as overloaded. op is given the last refusal, if any.
// Patience ends only between two attempts, since cutting one short would leave it in doubt.
func (s *Strand) pursue(ctx context.Context, patience time.Duration, op func(last Receipt) []byte) error {
	var last Receipt
	for began := time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, timing.Pursuit)
		receipt, err := s.Submit(attempt, Request{Op: op(last), Harmless: true})
		unanswered := txn.Unanswered(attempt, receipt, err)
		if cancel(); unanswered {
			return failure.Unfinished(err, "its request got no answer")
		}
		if !errors.Is(err, failure.Overloaded) || time.Since(began) > patience || !task.Sleep(ctx, timing.FirstRetry) {
			return err
		}
		last = receipt
	}
}
