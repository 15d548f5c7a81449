package api

import (
	"slices"

	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
)

// libSQL's Go driver sends a call of several statements as a batch, in two ways that its application knows nothing of.

// dropAddedRollback disarms the ROLLBACK that the driver appends for a call that fails, unless the call is a whole transaction.
// The application takes its transaction to be open, as in SQLite, and its later statements would commit alone.
func (s *stream) dropAddedRollback(requests []hrana.Request) {
	if len(requests) != 1 || len(requests[0].Steps) < 2 {
		return
	}
	steps := requests[0].Steps
	last := &steps[len(steps)-1]
	if last.Stmt.SQL != "ROLLBACK" || last.If.Kind != hrana.Not || !last.If.Of[0].IsAfter(len(steps)-2) {
		return
	}
	if !s.autocommit() || !slices.ContainsFunc(steps[:len(steps)-1], endsTransaction) {
		last.Stmt.SQL = ""
	}
}

func endsTransaction(step hrana.Step) bool {
	kind := engine.Classify(step.Stmt.SQL)
	return kind == engine.Commit || kind == engine.Rollback
}

// failPartOfScript gives a step's error to the whole request, if that is part of a script of over 20 MiB. The driver sends
// those as steps with no conditions, in a transaction of its own, and commits without a look at their errors.
func (s *stream) failPartOfScript(requests []hrana.Request, responses []hrana.Response) {
	if len(requests) != 1 || s.autocommit() || slices.ContainsFunc(requests[0].Steps, func(step hrana.Step) bool { return step.If.Kind != hrana.Always }) {
		return
	}
	if i := slices.IndexFunc(responses[0].Steps, hasFailed); i >= 0 {
		s.abort()
		responses[0] = hrana.Response{Err: responses[0].Steps[i].Err}
	}
}

func hasFailed(step hrana.Outcome) bool { return step.Err != nil }
