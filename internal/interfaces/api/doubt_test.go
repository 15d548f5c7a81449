package api

import (
	"errors"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func TestAStreamNeverCallsATransactionInDoubtUndone(t *testing.T) {
	s := new(stream)
	for _, c := range []struct{ cause, want failure.Code }{{failure.UnknownOutcome, failure.UnknownOutcome}, {failure.NoQuorum, failure.SQL}} {
		steps, outcomes := []hrana.Step{{Stmt: hrana.Stmt{SQL: "BEGIN"}}, {}, {Stmt: hrana.Stmt{SQL: "COMMIT"}}}, make([]hrana.Outcome, 3)
		s.concludeChain(chain{steps: []int{1}, commit: 2}, strandline.Reply{}, failure.New(c.cause, "no answer"), steps, outcomes)
		s.settle(false, steps, outcomes, firstError(outcomes))
		s.refuseAll(nil)
		if err := s.commit(t.Context()); !errors.Is(err, c.want) || !s.autocommit() {
			t.Errorf("after %v, COMMIT gives %v", c.cause, err)
		}
	}
}
