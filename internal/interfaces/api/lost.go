package api

import (
	"net/http"
	"strings"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// After an HTTP error, Turso's serverless client drops its baton and sends its next statement on a new stream, where that
// would commit alone. So a request inside a transaction is refused with status 200. The transaction is then lost, and the
// client keeps a baton with which everything fails until it ends the transaction itself.

// needsBatonBack reports whether a refusal must have status 200.
// Forgetful clients are the other way round: only an HTTP error is sure to leave them their baton. See [stream.cutsOff].
func needsBatonBack(h http.Header, p hrana.Pipeline) bool {
	return strings.HasPrefix(p.Baton, openBaton) && !isForgetful(h.Get(clientHeader)) && !closesUnasked(p.Requests)
}

// refuseInTransaction answers a request whose transaction is lost, and runs none of it.
// Even ROLLBACK and close fail, since their success would say that the transaction's reads held and that its key is free.
func refuseInTransaction(p hrana.Pipeline, reason error) hrana.Reply {
	reply := hrana.Reply{Responses: make([]hrana.Response, len(p.Requests))}
	open, closed, refusal := true, false, hranaError(reason)
	for i := range p.Requests {
		q := &p.Requests[i]
		open, closed = staysOpen(q, open), closed || q.Op == hrana.Close
		switch kind := sqltext.Classify(q.Stmt.SQL); {
		case q.Op == hrana.GetAutocommit:
			reply.Responses[i] = hrana.Response{Op: q.Op, Autocommit: !open}
		case q.Op == hrana.Describe && (kind.IsBegin() || kind == sqltext.Commit || kind == sqltext.Rollback): // or it could never send its way out
			reply.Responses[i] = hrana.Response{Op: q.Op, Description: describeControl(kind)}
		default:
			reply.Responses[i].Err = refusal
		}
	}
	if open && !closed {
		reply.Baton = p.Baton
	}
	return reply
}

// staysOpen reports whether a client may take itself to be in a transaction after a request that failed.
// A COMMIT or ROLLBACK counts only if no failure would have skipped it.
func staysOpen(q *hrana.Request, open bool) bool {
	for _, step := range statementsOf(q) {
		texts, _ := sqltext.Cut(step.Stmt.SQL)
		for i, text := range texts {
			kind := sqltext.Classify(text)
			ends := kind == sqltext.Commit || kind == sqltext.Rollback
			if kind.IsBegin() {
				open = true
			} else if ends && i == 0 && step.If.Kind == hrana.Always {
				open = false
			}
		}
	}
	return open
}

// leaveOpen is [staysOpen] for several requests.
func leaveOpen(requests []hrana.Request, open bool) bool {
	for i := range requests {
		open = staysOpen(&requests[i], open)
	}
	return open
}
