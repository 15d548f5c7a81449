package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// When a request gets no reply, Turso's serverless client forgets its transaction, and sends the statements that it has
// lined up with no baton. Those are strays: each would commit alone, and looks exactly like a new connection's first request.
// So it gets transactions only where lone writes are refused: see unmixed.go.

// isServerless recognizes that client by how it ends every request, with a question about autocommit. It has no header of its own.
func isServerless(h http.Header, p hrana.Pipeline) bool {
	if len(p.Requests) == 0 || len(p.Requests) > 2 || h.Get(clientHeader) != "" {
		return false
	}
	switch first, last := &p.Requests[0], &p.Requests[len(p.Requests)-1]; {
	case last.Op != hrana.GetAutocommit: // a cursor asks by a step
		return len(last.Steps) == 2 && asksAutocommit(&last.Steps[1])
	case first.Op == hrana.Batch: // the libsql package asks too, but its BEGIN wants no rows
		return slices.ContainsFunc(first.Steps, func(s hrana.Step) bool { return !s.Stmt.NoRows })
	default:
		return first.Op != hrana.Execute
	}
}

// asksAutocommit recognizes the step that the client adds to a cursor, only to see whether it runs.
func asksAutocommit(step *hrana.Step) bool {
	return step.If.Kind == hrana.IsAutocommit && step.Stmt.SQL == "SELECT 1"
}

// begins reports whether a request of that client's holds a BEGIN of its application's.
// The one that the client itself puts around a batch wants no rows, and never outlasts its request.
func begins(h http.Header, p hrana.Pipeline) bool {
	if !isServerless(h, p) {
		return false
	}
	first := &p.Requests[0]
	return slices.ContainsFunc(statementsOf(first), func(step hrana.Step) bool {
		texts, _ := sqltext.Cut(step.Stmt.SQL)
		begins := slices.ContainsFunc(texts, func(sql string) bool { return sqltext.Classify(sql).IsBegin() })
		return begins && (first.Op != hrana.Batch || !step.Stmt.NoRows)
	})
}

// opensTransaction reports whether that client's application enters a transaction with a request, and may have lined up
// the rest behind it.
func opensTransaction(h http.Header, p hrana.Pipeline) bool {
	return !strings.HasPrefix(p.Baton, openBaton) && leavesNewTransaction(h, p)
}

// leavesNewTransaction is opensTransaction, but also for a request that first ends another.
func leavesNewTransaction(h http.Header, p hrana.Pipeline) bool {
	return begins(h, p) && !new(stream).endsLastTransaction(stepsOf(&p.Requests[0]))
}

// leavesSavepoint reports whether that client's application means to enter a transaction by SAVEPOINT, as it could in SQLite.
func leavesSavepoint(h http.Header, p hrana.Pipeline) bool {
	if !isServerless(h, p) || strings.HasPrefix(p.Baton, openBaton) {
		return false
	}
	var open []string
	for _, step := range stepsOf(&p.Requests[0]) {
		switch sqltext.Classify(step.Stmt.SQL) {
		case sqltext.Commit, sqltext.Rollback:
			open = nil
		case sqltext.Savepoint:
			if verb, name := sqltext.SavepointOf(step.Stmt.SQL); verb == "savepoint" {
				open = append(open, name)
			} else if i := slices.Index(open, name); verb == "release" && i >= 0 {
				open = open[:i]
			}
		default:
		}
	}
	return len(open) > 0
}

// answerUnbegun answers a request that was to open a transaction and has not. What is lined up behind it would commit alone,
// so its stream is held. A lone BEGIN then seems to succeed, and the next statement gets its error: the client sends
// ROLLBACK only for a transaction that has begun. But it must never believe that it has entered one where lone writes are
// taken. strand is nil if it could not be opened.
func (s *Server) answerUnbegun(strand *strandline.Strand, at hranaPath, p hrana.Pipeline, why error) hrana.Reply {
	held := &stream{strand: strand, level: at.level}
	held.holdUnbegun(why)
	reply := hrana.Reply{Baton: s.streams.put(held), Responses: []hrana.Response{{Err: hranaError(why)}, {Op: hrana.GetAutocommit}}[:len(p.Requests)]}
	first := &p.Requests[0]
	steps := stepsOf(first)
	if len(p.Requests) == 1 { // a cursor, whose last step asks about autocommit
		steps = steps[:1]
	}
	if at.purpose != forLoneWrites && len(steps) == 1 && sqltext.Classify(steps[0].Stmt.SQL).IsBegin() {
		reply.Responses[0] = hrana.Response{Op: first.Op}
		if first.Op == hrana.Batch {
			reply.Responses[0].Steps = make([]hrana.Outcome, len(first.Steps))
			reply.Responses[0].Steps[0].Result = noResult
		}
	}
	return reply
}

// whyUnbegun returns the error with which a request that was to open a transaction has left none, or nil.
// Its client can't tell whether that came before its BEGIN.
func whyUnbegun(h http.Header, p hrana.Pipeline, reply hrana.Reply) error {
	if strings.HasPrefix(reply.Baton, openBaton) || len(reply.Responses) == 0 {
		return nil
	}
	failed := cmp.Or(reply.Responses[0].Err, firstError(reply.Responses[0].Steps))
	if failed == nil || !leavesNewTransaction(h, p) && !leavesSavepoint(h, p) {
		return nil
	}
	return failed.Failure()
}
