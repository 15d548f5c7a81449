package api

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// When a request gets no reply, Turso's serverless client forgets its transaction, and sends the statements that it has
// lined up with no baton. Those are strays: each would commit alone, and looks exactly like a new connection's first request.
// So such a request may write only once [unended] has ruled that out, as far as it can. inside.go has the exact way.

// mayStrayUnseen reports whether a request is that client's, and doesn't state its URL.
func mayStrayUnseen(h http.Header, p hrana.Pipeline) bool {
	return h.Get(hrana.URLHeader) == "" && isServerless(h, p)
}

// isServerless recognizes that client by how it ends every request, with a question about autocommit. It has no header of its own.
func isServerless(h http.Header, p hrana.Pipeline) bool {
	if len(p.Requests) == 0 || len(p.Requests) > 2 || h.Get(clientHeader) != "" {
		return false
	}
	switch first, last := &p.Requests[0], &p.Requests[len(p.Requests)-1]; {
	case last.Op != hrana.GetAutocommit: // a cursor asks by a step
		return len(last.Steps) == 2 && last.Steps[1].If.Kind == hrana.IsAutocommit && last.Steps[1].Stmt.SQL == "SELECT 1"
	case first.Op == hrana.Batch: // the libsql package asks too, but its BEGIN wants no rows
		return slices.ContainsFunc(first.Steps, func(s hrana.Step) bool { return !s.Stmt.NoRows })
	default:
		return first.Op != hrana.Execute
	}
}

// follow tells [unended] of a reply that begins, continues or ends a transaction.
func (s *Server) follow(r *http.Request, p hranaPath, asked hrana.Pipeline, next string) {
	serverless := mayStrayUnseen(r.Header, asked)
	gone := serverless && (isAbandoned(r.Context()) || errors.Is(checkAwaited(r), errHungUp))
	// Behind a proxy that drops its header, the libsql package differs only in its BEGIN and its cursors.
	distinct := !strings.HasPrefix(asked.Baton, openBaton) || p.endpoint == "cursor"
	s.unended.follow(p.origin, asked.Baton, next, serverless && distinct, gone)
}

// screen deals with a request of the serverless client that has no baton. It returns an error if that must not run.
// A read runs at once, but stays suspect: it must get no baton, so that whatever follows it is screened in turn.
func (s *Server) screen(r *http.Request, at origin, p hrana.Pipeline) (suspect bool, err error) {
	// With its own BEGIN, COMMIT or ROLLBACK an application leaves any earlier transaction behind.
	switch kind := opening(p); {
	case kind.IsBegin():
		return false, nil
	case kind == sqltext.Commit || kind == sqltext.Rollback:
		s.unended.endForgotten(at)
		return false, nil
	}
	var texts []string
	for _, step := range statementsOf(&p.Requests[0]) {
		cut, _ := sqltext.Cut(step.Stmt.SQL)
		texts = append(texts, cut...)
	}
	if !slices.ContainsFunc(texts, doesMoreThanRead) {
		return s.unended.has(at), nil
	}
	err = s.unended.ruleOut(r.Context(), at)
	if err != nil && r.Header.Get(hrana.KeyHeader) != "" {
		err = failure.OfOneAttempt(err)
	}
	return false, err
}

func doesMoreThanRead(sql string) bool {
	return sqltext.Classify(sql) != sqltext.Other || sqltext.Writes(sql) || sqltext.LeavesState(sql)
}

// refuseStray answers with status 200, since the client shows no other reply's message, and with no baton.
func refuseStray(p hrana.Pipeline, reason error) hrana.Reply {
	return hrana.Reply{Responses: slices.Repeat([]hrana.Response{{Err: hranaError(reason)}}, len(p.Requests))}
}
