package api

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// The serverless client forgets its baton when a request gets no reply, but not the last base_url that it was given.
// So each transaction is sent to a URL that says "inside", and a request that comes there with no baton is a stray.
// That takes no state and no timer. But a base_url is absolute, and behind a proxy the node can't know its own: a wrong guess
// would send the token elsewhere. So this serves only a client that states its URL.

const insideSegment = "tx"

var (
	errForgotten = failure.New(failure.Invalid, "a request of this transaction got no reply, so the transaction is lost, and this was not run. Send ROLLBACK")
	// The request that got no reply may have been the same COMMIT.
	errEndForgotten = failure.New(failure.UnknownOutcome, "a request of this transaction got no reply, so the transaction is lost. "+
		"It may have committed only if that request was its COMMIT")
)

// statedURL returns the URL that a client says that it was given, without a last slash, or "".
func statedURL(h http.Header, p hranaPath) (string, error) {
	stated := h.Get(hrana.URLHeader)
	if stated == "" {
		return "", nil
	}
	if u, err := url.Parse(stated); err == nil && u.Scheme != "" && u.Host != "" && !strings.ContainsAny(stated, "?#") {
		// A proxy may have any path of its own, but a slip must not send a client to another strand.
		// One that was given the URL for transactions is sent back to it, and so stays there.
		if named, _ := parseHranaPath(u.Path); named.level == "" || named == (hranaPath{origin: p.origin, inside: named.inside && p.inside}) {
			return strings.TrimRight(stated, "/"), nil
		}
	}
	return "", failure.New(failure.Invalid, "the header %s must hold the same URL as the client was given", hrana.URLHeader)
}

// nextURL returns the base_url that takes a client inside a transaction or out of it, or "" if it stays where it is.
func nextURL(h http.Header, p hranaPath, inside bool) string {
	if inside == p.inside {
		return ""
	}
	switch base, _ := statedURL(h, p); { // a request with a bad one has been refused
	case base == "":
		return ""
	case inside:
		return base + "/" + insideSegment + "/"
	default:
		return base + "/"
	}
}

// refuseForgotten answers a request whose client has dropped the baton of its transaction, unless it leaves that behind.
// open says that the application may still believe in the transaction.
//
// A BEGIN runs, since the ROLLBACK before it may have been lost too, and none would ever follow. So a refusal gives no baton.
func refuseForgotten(p hranaPath, asked hrana.Pipeline) (reply hrana.Reply, open, refused bool) {
	reason := errForgotten
	switch kind := opening(asked); {
	case kind.IsBegin(), kind == sqltext.Rollback && p.level != jsonapi.Optimistic: // there its success would say that the reads held
		return reply, false, false
	case kind == sqltext.Commit, kind == sqltext.Rollback:
		reason = errEndForgotten
	}
	asked.Baton = openBaton
	reply = refuseInTransaction(asked, reason)
	open, reply.Baton = reply.Baton != "", ""
	return reply, open, true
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
