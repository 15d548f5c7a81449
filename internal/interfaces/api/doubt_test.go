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
		s.concludeChain(chain{steps: []int{1}, commit: 2}, strandline.Reply{}, failure.New(c.cause, "no answer"), make([]hrana.Step, 3), make([]hrana.Outcome, 3))
		s.refuseAll(nil)
		if err := s.commit(t.Context()); !errors.Is(err, c.want) || !s.autocommit() {
			t.Errorf("after %v, COMMIT gives %v", c.cause, err)
		}
	}
}
