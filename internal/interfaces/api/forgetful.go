package api

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A forgetful client closes its stream unknown to the application: after every write or COMMIT, or whenever it takes
// a connection from its pool. The application goes on believing in the settings and the transaction that the stream held.

// isForgetful recognizes the libsql package, the Rust crate beneath it, and the Go driver.
func isForgetful(client string) bool { return strings.HasPrefix(client, "libsql-remote-") }

var errFleeting = failure.New(failure.SQL, "this client would silently lose the setting, since it may start a new stream between calls, so nothing was run: "+
	"put PRAGMA foreign_keys = OFF inside the transaction that needs it, or switch the setting back by the end of the call or transaction that changed it")

var errCutOff = failure.New(failure.SQL, "the client asked to close its stream straight after this statement, so the transaction is undone and awaits its ROLLBACK: "+
	"with the libsql package, prepare a transaction's statements inside it, and send BEGIN by exec() or run(). For MikroORM, see docs/libsql.md")

// handleForgetful is handleAll for a client that may lose its stream unknown to the application.
// It runs nothing that would leave a setting changed outside a transaction.
func (s *stream) handleForgetful(ctx context.Context, requests []hrana.Request, responses []hrana.Response) {
	if !s.leavesSetting(requests) {
		s.handleAll(ctx, requests, responses)
	} else {
		s.refuseAll(requests)
		for i := range requests {
			switch q, refusal := &requests[i], hrana.ErrorFrom(errFleeting); {
			case statementsOf(q) == nil:
				responses[i] = s.handle(ctx, q)
			case q.Op == hrana.Batch: // in a cursor, the libsql package can read only a step's error
				responses[i] = hrana.Response{Op: q.Op, Steps: slices.Repeat([]hrana.Outcome{{Err: refusal}}, len(q.Steps))}
			default:
				responses[i].Err = refusal
			}
		}
	}
	if s.autocommit() { // after a failure too, so that what happens next doesn't depend on the pool
		s.session = sqltext.Session{}
	}
}

// leavesSetting reports whether requests, if all went well, would end outside a transaction with a setting changed.
func (s *stream) leavesSetting(requests []hrana.Request) bool {
	session, open, acts := s.session, !s.autocommit(), false
	for text := range s.texts(requests) {
		kind := sqltext.Classify(text)
		if acts = acts || kind != sqltext.Rollback; open {
			session.Observe(text)
		} else {
			session.Set(text)
		}
		open = isOpenAfter(kind, open)
	}
	return acts && !open && session != sqltext.Session{}
}

// texts yields each statement that requests would run if all went well.
func (s *stream) texts(requests []hrana.Request) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range requests {
			for _, step := range statementsOf(&requests[i]) {
				statement, _ := s.resolve(&step.Stmt) // an unknown text fails when it is run
				texts, _ := sqltext.Cut(statement.SQL)
				for _, text := range texts {
					if !yield(text) {
						return
					}
				}
			}
		}
	}
}

// isOpenAfter reports whether a transaction is open once a statement has succeeded.
func isOpenAfter(kind sqltext.Kind, open bool) bool {
	return kind.IsBegin() || open && kind != sqltext.Commit && kind != sqltext.Rollback
}

// statementsOf lists what a request would run.
func statementsOf(q *hrana.Request) []hrana.Step {
	if q.Op == hrana.Execute || q.Op == hrana.Sequence {
		return []hrana.Step{{Stmt: q.Stmt}}
	}
	return q.Steps
}

// closesUnasked recognizes how the libsql package sends statements after which it expects no transaction to be open.
func closesUnasked(requests []hrana.Request) bool {
	return len(requests) == 3 && requests[0].Op == hrana.Batch && requests[1].Op == hrana.GetAutocommit && requests[2].Op == hrana.Close
}

var errWholeCall = failure.New(failure.SQL, "this client closes its stream after a call that holds both BEGIN and its end, and after a failure "+
	"would commit later statements alone, so nothing was run: use db.transaction(), or send BEGIN in a call of its own")

// beginsAndCloses recognizes a call of the libsql package that could fail inside a transaction for which it then has no baton.
// The Rust crate's transactional batch can't, since it brings its own ROLLBACK.
func beginsAndCloses(requests []hrana.Request) bool {
	if !closesUnasked(requests) || rollsBackOnFailure(requests[0].Steps) {
		return false
	}
	return slices.ContainsFunc(requests[0].Steps, func(s hrana.Step) bool { return sqltext.Classify(s.Stmt.SQL).IsBegin() })
}

// cutsOff recognizes a statement that the libsql package prepared outside the transaction in which it now runs.
// The answer must be an HTTP error. After any other, the client drops its baton, and the rest of its transaction would commit alone.
func (s *stream) cutsOff(p hrana.Pipeline) bool {
	return strings.HasPrefix(p.Baton, openBaton) && closesUnasked(p.Requests) && !slices.ContainsFunc(p.Requests[0].Steps, s.endsTransaction)
}

// beginsAnew recognizes how the libsql package sends BEGIN. Its application then takes any earlier transaction to be over.
func beginsAnew(requests []hrana.Request) bool {
	return len(requests) > 1 && requests[1].Op == hrana.GetAutocommit && len(requests[0].Steps) > 0 && sqltext.Classify(requests[0].Steps[0].Stmt.SQL).IsBegin()
}

// firstFailure says why a batch that was to end its transaction has not.
func firstFailure(batch hrana.Response) error {
	for _, step := range batch.Steps {
		if step.Err != nil {
			return step.Err.Failure()
		}
	}
	return errCutOff
}
