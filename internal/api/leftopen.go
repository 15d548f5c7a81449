package api

import (
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
)

// The libsql package closes its stream with a call that should end outside a transaction. If that call fails inside one,
// the application is told that the transaction is still open, and has no baton for it. The client then leaves out
// the close that follows every write outside a transaction, and by that the stream is put back in the failed one.

// These blank batons tell the next request what came before it.
const (
	// describedBaton follows the preparing of a statement.
	describedBaton = blankBaton + "described-"
	// endedBaton follows a transaction that was ended by a cursor, which the client doesn't notice.
	endedBaton = blankBaton + "ended-"
)

// annotate returns the baton with which to answer the libsql package, in place of the stream's own.
func annotate(baton string, p hrana.Pipeline) string {
	number, blank := strings.CutPrefix(baton, blankBaton)
	switch {
	case !blank || len(p.Requests) != 1:
		return baton
	case strings.HasPrefix(p.Baton, openBaton) || strings.HasPrefix(p.Baton, endedBaton):
		return endedBaton + number
	case p.Requests[0].Op == hrana.Describe:
		return describedBaton + number
	}
	return baton
}

// rejoinFailedTransaction aborts a stream whose client shows that it is in a transaction which the stream lacks.
// A BEGIN ends any such transaction, since its ROLLBACK may have been lost.
func (s *stream) rejoinFailedTransaction(p hrana.Pipeline) {
	if s.aborted && beginsAnew(p.Requests) {
		s.discard()
	} else if s.autocommit() && s.expectsTransaction(p) {
		s.abort()
	}
}

// expectsTransaction reports whether the libsql package sent p as part of a transaction that was already open.
func (s *stream) expectsTransaction(p hrana.Pipeline) bool {
	if len(p.Requests) < 2 || len(p.Requests[0].Steps) == 0 || p.Requests[1].Op != hrana.GetAutocommit || strings.HasPrefix(p.Baton, endedBaton) {
		return false
	}
	steps := p.Requests[0].Steps
	first := slices.IndexFunc(steps, func(step hrana.Step) bool { return s.endsTransaction(step) || engine.Classify(step.Stmt.SQL).IsBegin() })
	if first >= 0 {
		return first > 0 && s.endsTransaction(steps[first])
	}
	// A prepared statement, which wants rows, keeps the form that it got when it was prepared. That may have been in an earlier transaction.
	return !closesUnasked(p.Requests) && (steps[0].Stmt.NoRows || strings.HasPrefix(p.Baton, describedBaton))
}
