package api

import (
	"net/http"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// When a request gets no reply, Turso's serverless client forgets its transaction, and sends the statements that it has
// lined up with no baton. Those are strays: each would commit alone, and looks exactly like a new connection's first request.
// inside.go tells them apart for a client that states its URL. Nothing can for any other, so that gets no transaction.

var errURLNotStated = failure.New(failure.Invalid, "after a lost reply this client would commit the rest of a transaction piece by piece, so nothing was run: "+
	`state its URL, as in connect({ url, authToken, requestHeaders: { %q: url } }), or use batch(statements, "write")`, hrana.URLHeader)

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

// beginsUnguarded reports whether that client's application begins a transaction, and has not stated its URL.
// The BEGIN that the client itself puts around a batch wants no rows, and never outlasts its request.
func beginsUnguarded(h http.Header, p hrana.Pipeline) bool {
	if h.Get(hrana.URLHeader) != "" || !isServerless(h, p) {
		return false
	}
	first := &p.Requests[0]
	return slices.ContainsFunc(statementsOf(first), func(step hrana.Step) bool {
		texts, _ := sqltext.Cut(step.Stmt.SQL)
		begins := slices.ContainsFunc(texts, func(sql string) bool { return sqltext.Classify(sql).IsBegin() })
		return begins && (first.Op != hrana.Batch || !step.Stmt.NoRows)
	})
}

// refuseUnguarded answers with status 200, since the client shows no other reply's message. Its stream stays as it was.
func refuseUnguarded(p hrana.Pipeline) hrana.Reply {
	return hrana.Reply{Baton: p.Baton, Responses: slices.Repeat([]hrana.Response{{Err: hranaError(errURLNotStated)}}, len(p.Requests))}
}
