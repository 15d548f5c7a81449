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

// endedBaton is a blank baton that follows a transaction which was ended by a cursor. The client doesn't notice that.
const endedBaton = blankBaton + "ended-"

// annotate returns the baton with which to answer the libsql package, in place of the stream's own.
func annotate(baton string, p hrana.Pipeline) string {
	number, blank := strings.CutPrefix(baton, blankBaton)
	if blank && len(p.Requests) == 1 && (strings.HasPrefix(p.Baton, openBaton) || strings.HasPrefix(p.Baton, endedBaton) ||
		slices.ContainsFunc(p.Requests[0].Steps, new(stream).endsTransaction)) { // a blank stream stores no texts
		return endedBaton + number
	}
	return baton
}

// rejoinFailedTransaction aborts a stream whose client shows that it is in a transaction which the stream lacks.
// A BEGIN ends such a transaction, since its ROLLBACK may have been lost. It ends no other, whose rest would commit without its start.
func (s *stream) rejoinFailedTransaction(p hrana.Pipeline) {
	if s.rejoined && beginsAnew(p.Requests) {
		s.discard()
	} else if s.autocommit() && s.expectsTransaction(p) {
		s.abort()
		s.rejoined = true
	}
}

// expectsTransaction reports whether the libsql package sent p as part of a transaction that was already open.
// Only exec, which wants no rows, shows that. A prepared statement keeps the form that it got when it was prepared,
// which may have been in an earlier transaction.
func (s *stream) expectsTransaction(p hrana.Pipeline) bool {
	if len(p.Requests) < 2 || len(p.Requests[0].Steps) == 0 || p.Requests[1].Op != hrana.GetAutocommit || strings.HasPrefix(p.Baton, endedBaton) {
		return false
	}
	steps, closes := p.Requests[0].Steps, closesUnasked(p.Requests)
	for i, step := range steps {
		switch kind := engine.Classify(step.Stmt.SQL); {
		case s.endsTransaction(step):
			return i > 0
		case kind.IsBegin(), kind == engine.Savepoint && closes: // in SQLite a savepoint can begin one
			return false
		}
	}
	return !closes && steps[0].Stmt.NoRows
}
