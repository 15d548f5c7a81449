package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

var errMayHaveCommitted = failure.New(failure.UnknownOutcome, "the baton was already used, or is from before the node restarted. "+
	"If this request was sent before, it may have committed: withdraw its key to find out, or run the whole transaction again under the same key")

// The libsql package follows a COMMIT whose answer was lost with a ROLLBACK, and shows only that one's error.
var errTooLateToRollBack = failure.New(failure.UnknownOutcome, "the baton was already used, or is from before the node restarted. "+
	"If COMMIT was sent and its answer lost, the transaction may have committed")

func isExpiry(err error) bool {
	return errors.Is(err, errStreamExpired) || errors.Is(err, errBatonUnknown)
}

// answerExpired deals with a request whose baton names no stream. It returns the error to send, unless it has replied.
func answerExpired(w http.ResponseWriter, p hrana.Pipeline, keyed bool, err error) error {
	if keyed && errors.Is(err, errBatonUnknown) && mayCommit(p) { // a key invites repeats, and clients take an expiry for a rollback
		return errMayHaveCommitted
	}
	if !closesUnasked(p.Requests) || new(stream).cutsOff(p) { // its stored texts went with the stream
		return err
	}
	// The libsql package gives up a baton only on a reply with status 200, and would never work again.
	expired := hrana.ErrorFrom(err)
	expired.Code = hrana.StreamExpired
	if steps := p.Requests[0].Steps; errors.Is(err, errBatonUnknown) && len(steps) == 1 && sqltext.Classify(steps[0].Stmt.SQL) == sqltext.Rollback {
		expired = hrana.ErrorFrom(errTooLateToRollBack)
	}
	// It takes note that its transaction is over only if the error is a step's, and of that it shows only the message.
	outcomes := make([]hrana.Outcome, max(1, len(p.Requests[0].Steps)))
	outcomes[0].Err = expired
	reply := hrana.Reply{Responses: []hrana.Response{{Op: hrana.Batch, Steps: outcomes}, {Op: hrana.GetAutocommit, Autocommit: true}, {Op: hrana.Close}}}
	reply.PrefixCodes()
	writeBody(w, hrana.AppendReply(nil, reply))
	return nil
}

// preparesWayOut recognizes how the libsql package prepares a ROLLBACK or a BEGIN, the only statements that rid it of an expired baton.
func preparesWayOut(requests []hrana.Request) bool {
	if len(requests) != 1 || requests[0].Op != hrana.Describe {
		return false
	}
	kind := sqltext.Classify(requests[0].Stmt.SQL)
	return kind == sqltext.Rollback || kind.IsBegin()
}

func onlyDescribes(requests []hrana.Request) bool {
	return len(requests) > 0 && requests[0].Op == hrana.Describe && !slices.ContainsFunc(requests[1:], func(q hrana.Request) bool { return q.Op != hrana.GetAutocommit })
}

// describeWayOut answers that with no database. The client keeps its baton, so the rest of the lost transaction still fails.
func describeWayOut(ctx context.Context, w http.ResponseWriter, p hrana.Pipeline) {
	described := new(stream).handle(ctx, &p.Requests[0])
	writeBody(w, hrana.AppendReply(nil, hrana.Reply{Baton: p.Baton, Responses: []hrana.Response{described}}))
}

// mayCommit reports whether a pipeline could commit anything, on the stream that its baton named.
func mayCommit(p hrana.Pipeline) bool {
	open := strings.HasPrefix(p.Baton, openBaton)
	for _, q := range p.Requests {
		for _, step := range statementsOf(&q) {
			if step.Stmt.HasID { // its text went with the stream
				return true
			}
			texts, _ := sqltext.Cut(step.Stmt.SQL)
			for _, text := range texts {
				kind := sqltext.Classify(text)
				if kind == sqltext.Commit || !open && kind == sqltext.Other && sqltext.Writes(text) {
					return true
				}
				open = open && kind != sqltext.Rollback
			}
		}
	}
	return false
}
