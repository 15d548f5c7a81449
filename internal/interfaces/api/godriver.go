package api

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// libSQL's Go driver does some things that its application knows nothing of.

// dropAddedRollback disarms the ROLLBACK that the driver appends for a call that fails, unless the call is a whole transaction.
// The application takes its transaction to be open, as in SQLite, and its later statements would commit alone.
func (s *stream) dropAddedRollback(requests []hrana.Request) {
	if len(requests) != 1 || !rollsBackOnFailure(requests[0].Steps) {
		return
	}
	steps := requests[0].Steps
	if !s.autocommit() || !s.endsLastTransaction(steps[:len(steps)-1]) {
		steps[len(steps)-1].Stmt.SQL = ""
	}
}

// rollsBackOnFailure reports whether steps end in a ROLLBACK that runs unless the step before it succeeded.
func rollsBackOnFailure(steps []hrana.Step) bool {
	if len(steps) < 2 {
		return false
	}
	last := &steps[len(steps)-1]
	return last.Stmt.SQL == "ROLLBACK" && last.If.Kind == hrana.Not && last.If.Of[0].IsAfter(len(steps)-2)
}

// endsLastTransaction reports whether steps hold a COMMIT or ROLLBACK that no BEGIN follows.
func (s *stream) endsLastTransaction(steps []hrana.Step) bool {
	for _, step := range slices.Backward(steps) {
		if s.endsTransaction(step) {
			return true
		} else if sqltext.Classify(step.Stmt.SQL).IsBegin() {
			break
		}
	}
	return false
}

func (s *stream) endsTransaction(step hrana.Step) bool {
	statement, _ := s.resolve(&step.Stmt) // an unknown text fails when it is run
	kind := sqltext.Classify(statement.SQL)
	return kind == sqltext.Commit || kind == sqltext.Rollback
}

var errPooledRollback = failure.New(failure.SQL, "no transaction is active, so nothing was undone: this driver closes its stream between the calls of a sql.DB, "+
	"and each statement since BEGIN has committed alone; use DB.Begin")

// rollsBackNothing recognizes a ROLLBACK on a connection that the driver has just taken from its pool.
func rollsBackNothing(p hrana.Pipeline) bool {
	return p.Baton == "" && len(p.Requests) == 1 && p.Requests[0].Op == hrana.Execute && sqltext.Classify(p.Requests[0].Stmt.SQL) == sqltext.Rollback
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
