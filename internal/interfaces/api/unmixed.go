package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Some clients lose track of their transaction when a request is lost. A forgetful one sends a ROLLBACK only once, and
// keeps its baton: its next lone write is then byte for byte the transaction's own next statement. The serverless one drops
// its baton: its transaction's next statement is then byte for byte a lone write. So transactions and lone writes never
// share such a client's connection. That is refused while all is well, and so no application that works can come to depend on it.

// purpose is what a URL says that its connection is for. It is the segment after the strand's name.
type purpose string

const (
	forLoneWrites   purpose = ""
	forTransactions purpose = "tx"
	// forBoth lifts the rule, for a program that has only one URL and accepts the risk.
	forBoth purpose = "mixed"
)

const (
	mixedAdvice = "A program that takes only one URL can end it in mixed/, at a risk that docs/libsql.md explains"
	loneAdvice  = "send BEGIN first, since a URL that ends in tx/ is only for transactions. Lone statements and batches go to the strand's own URL. " + mixedAdvice
)

var (
	errSharedBegin = failure.New(failure.Invalid, "after a lost ROLLBACK, this connection's lone writes would succeed and never commit, so nothing was run: "+
		`give transactions a connection of their own, whose URL ends in tx/, as in new Database(url + "tx/", { authToken }). `+mixedAdvice)
	errUnguardedBegin = failure.New(failure.Invalid, "after a lost request, this connection would commit the rest of a transaction piece by piece, so nothing was run, "+
		`and nothing is until ROLLBACK: use batch(statements, "write"), or give transactions a connection of their own, as in connect({ url: url + "tx/", authToken }). `+mixedAdvice)
	errLoneStatement         = failure.New(failure.Invalid, "a statement would have run outside a transaction, so nothing was run: "+loneAdvice)
	errWriteAfterTransaction = failure.New(failure.Invalid, "after a lost ROLLBACK, a lone write on a sql.Conn that has held a transaction would succeed and never commit, "+
		"so nothing was run: put it in a transaction, or send it through the sql.DB. "+mixedAdvice)
	// errLeftOpen answers a BEGIN inside a transaction, which is the first request to show that a ROLLBACK was lost.
	errLeftOpen = failure.New(failure.SQL, "cannot start a transaction within a transaction, so the open one is undone. "+
		"Send ROLLBACK, since an earlier one may have been lost")
)

// checkUnmixed refuses a forgetful client's pipeline that would mix transactions and lone statements on its connection.
func (s *stream) checkUnmixed(client string, at purpose, asked hrana.Pipeline) error {
	if at == forBoth {
		return nil
	}
	isGo, open := strings.HasPrefix(client, goClient), !s.autocommit()
	for text := range s.texts(asked.Requests) {
		kind := sqltext.Classify(text)
		lone := !open && kind == sqltext.Other && !isSetting(text)
		switch {
		case lone && at == forTransactions:
			return errLoneStatement
		case lone && isGo && s.transacted && sqltext.Writes(text): // its pool starts a new stream for each use
			return errWriteAfterTransaction
		case kind.IsBegin() && !isGo && at == forLoneWrites && !closesUnasked(asked.Requests):
			return errSharedBegin
		}
		open = isOpenAfter(kind, open)
	}
	return nil
}

// refuseMixture is [stream.checkUnmixed] for the other clients. It answers with status 200, since the serverless one shows
// no other reply's message.
func (s *Server) refuseMixture(h http.Header, strand *strandline.Strand, p hranaPath, asked hrana.Pipeline) (_ hrana.Reply, refused bool) {
	if p.purpose == forTransactions && asked.Baton == "" {
		if reply, refused := refuseForgotten(p, asked); refused {
			return reply, true
		}
	}
	var why error
	switch {
	case p.purpose == forLoneWrites && begins(h, asked):
		why = errUnguardedBegin
	case p.purpose == forTransactions && runsOutside(h, asked):
		why = errLoneStatement
	default:
		return hrana.Reply{}, false
	}
	switch {
	case opensTransaction(h, asked):
		return s.answerUnbegun(strand, p, asked, why), true
	case p.purpose == forTransactions && strings.HasPrefix(asked.Baton, openBaton):
		s.streams.expire(asked.Baton)
		return refuseInTransaction(asked, why), true
	default: // its stream stays as it was
		return hrana.Reply{Baton: asked.Baton, Responses: slices.Repeat([]hrana.Response{{Err: hranaError(why)}}, len(asked.Requests))}, true
	}
}

// runsOutside reports whether a pipeline, if all went well, would run a statement outside its application's transactions.
func runsOutside(h http.Header, p hrana.Pipeline) bool {
	open, mayBegin := strings.HasPrefix(p.Baton, openBaton), !isServerless(h, p) || begins(h, p)
	for i := range p.Requests {
		for _, step := range statementsOf(&p.Requests[i]) {
			if step.Stmt.HasID && !open {
				return true
			}
			texts, _ := sqltext.Cut(step.Stmt.SQL)
			for _, text := range texts {
				kind := sqltext.Classify(text)
				if !open && kind == sqltext.Other && !isSetting(text) && !asksAutocommit(&step) {
					return true
				}
				open = (open || mayBegin) && isOpenAfter(kind, open)
			}
		}
	}
	return false
}
