package api

import (
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A forgetful client sends a ROLLBACK only once, and keeps its baton if that is lost. Its next lone write is then byte for
// byte the transaction's own next statement, and would succeed and never commit. So transactions and lone writes never
// share a connection. That is refused while all is well, and so no application that works can come to depend on it.

var (
	errSharedBegin = failure.New(failure.Invalid, "after a lost ROLLBACK, this connection's lone writes would succeed and never commit, so nothing was run: "+
		`give transactions a connection of their own, whose URL ends in %[1]s/, as in new Database(url + "%[1]s/", { authToken })`, insideSegment)
	errLoneStatement = failure.New(failure.Invalid, "no transaction is open, and a URL that ends in %s/ is only for transactions, so nothing was run: "+
		"send BEGIN first, or use a connection to the strand's own URL", insideSegment)
	errWriteAfterTransaction = failure.New(failure.Invalid, "after a lost ROLLBACK, a lone write on a sql.Conn that has held a transaction would succeed and never commit, "+
		"so nothing was run: put it in a transaction, or send it through the sql.DB")
	// errLeftOpen answers a BEGIN inside a transaction, which is the first request to show that a ROLLBACK was lost.
	errLeftOpen = failure.New(failure.SQL, "cannot start a transaction within a transaction, so the open one is undone. "+
		"Send ROLLBACK, since an earlier one may have been lost")
)

// checkUnmixed refuses a forgetful client's pipeline that would mix transactions and lone statements on its connection.
func (s *stream) checkUnmixed(client string, p hranaPath, asked hrana.Pipeline) error {
	isGo, open := strings.HasPrefix(client, goClient), !s.autocommit()
	for text := range s.texts(asked.Requests) {
		kind := sqltext.Classify(text)
		lone := !open && kind == sqltext.Other && !isSetting(text)
		switch {
		case lone && p.inside:
			return errLoneStatement
		case lone && isGo && s.transacted && sqltext.Writes(text): // its pool starts a new stream for each use
			return errWriteAfterTransaction
		case kind.IsBegin() && !isGo && !p.inside && !closesUnasked(asked.Requests):
			return errSharedBegin
		}
		open = isOpenAfter(kind, open)
	}
	return nil
}
