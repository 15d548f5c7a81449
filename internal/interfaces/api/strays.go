package api

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// The serverless client forgets its baton when a request gets no reply. So a request that comes to the URL for
// transactions with no baton, and doesn't begin one, is a stray. That takes no state and no timer.

var (
	errForgotten = failure.New(failure.Invalid, "no transaction is open, so this was not run. If a request of one got no reply, it is lost: send ROLLBACK. "+
		"Otherwise "+loneAdvice)
	// The request that got no reply may have been the same COMMIT.
	errEndForgotten = failure.New(failure.UnknownOutcome, "a request of this transaction got no reply, so the transaction is lost. "+
		"It may have committed only if that request was its COMMIT")
)

// refuseForgotten answers a request whose client may have dropped the baton of its transaction, unless it leaves that behind.
//
// A BEGIN runs, since the ROLLBACK before it may have been lost too, and none would ever follow. So a refusal gives no baton.
func refuseForgotten(p hranaPath, asked hrana.Pipeline) (reply hrana.Reply, refused bool) {
	reason := errForgotten
	switch kind := opening(asked); {
	case kind.IsBegin(), kind == sqltext.Rollback && p.level != jsonapi.Optimistic: // there its success would say that the reads held
		return reply, false
	case onlyDescribes(asked.Requests) && sqltext.Classify(asked.Requests[0].Stmt.SQL) == sqltext.Other:
		return reply, false
	case kind == sqltext.Commit, kind == sqltext.Rollback:
		reason = errEndForgotten
	}
	asked.Baton = openBaton
	reply = refuseInTransaction(asked, reason)
	reply.Baton = ""
	return reply, true
}

// opening classifies the statement with which the application starts a request. A batch has none: its BEGIN may be the
// client's, which adds one just when it knows of no transaction.
func opening(p hrana.Pipeline) sqltext.Kind {
	if len(p.Requests) == 0 || len(p.Requests) == 2 && p.Requests[0].Op == hrana.Batch {
		return sqltext.Other
	}
	for _, step := range statementsOf(&p.Requests[0]) {
		if texts, _ := sqltext.Cut(step.Stmt.SQL); len(texts) > 0 {
			return sqltext.Classify(texts[0])
		}
	}
	return sqltext.Other
}
