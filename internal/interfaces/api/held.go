package api

import (
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A transaction can end here while its client, which goes by SQLite's rules and by what it was shown, takes it to go on.
// What that client sends next must not commit on its own. So its stream is held: every statement fails until it ends the
// transaction itself. Only this file holds a stream, and only [stream.discard] lets it go.

// hold is the state of a stream that is held.
type hold struct {
	// statements get one error, and COMMIT the other.
	statements, commit error
	// forsaken is when [stream.forsake] began it, or zero.
	forsaken time.Time
}

var (
	errCommitAborted = failure.New(failure.SQL, "cannot commit - an earlier statement failed, which undid the transaction")
	errAfterDoubt    = failure.New(failure.SQL, "this was not run: its transaction has already been sent, and may have committed; send ROLLBACK")
)

// settle follows steps that have been answered, and that ended in failed unless that is nil. wasOpen says that the client was in a transaction before them, and shown is
// what it learns of each. A step whose outcome is zero there didn't run, for all that the client can tell.
func (s *stream) settle(wasOpen bool, steps []hrana.Step, shown []hrana.Outcome, failed *hrana.Error) {
	if failed == nil || !s.autocommit() {
		return
	}
	open := wasOpen
	for i, outcome := range shown {
		statement, _ := s.resolve(&steps[i].Stmt) // an unknown text has failed
		if kind := sqltext.Classify(statement.SQL); outcome.Result != nil || outcome.Err != nil && !kind.IsBegin() {
			open = isOpenAfter(kind, open)
		}
	}
	if open {
		s.holdAfter(failed.Failure())
	}
}

// settleScript is settle for a script, whose client isn't told which step failed. Unless it knows that COMMIT was reached,
// it may send those before it again.
func (s *stream) settleScript(wasOpen bool, steps []hrana.Step, outcomes []hrana.Outcome, failed int) {
	s.settle(wasOpen, steps, outcomes[:max(failed, 1)], outcomes[failed].Err)
}

// holdAfter holds a stream whose transaction has ended with err. After unknown_outcome, it is never said to be undone.
func (s *stream) holdAfter(err error) {
	if s.held = (&hold{statements: engine.ErrAborted, commit: errCommitAborted}); errors.Is(err, failure.UnknownOutcome) {
		s.held = &hold{statements: errAfterDoubt, commit: err}
	}
}

// holdUnbegun holds a stream in a transaction that could not begin.
func (s *stream) holdUnbegun(why error) { s.held = &hold{statements: why, commit: why} }

// mirror takes the word of the leader, which has run a whole request's steps by the same rules, on whether one is open.
func (s *stream) mirror(open bool) {
	if s.discard(); open {
		s.holdAfter(nil)
	}
}

// abort undoes the open transaction, and holds the stream.
func (s *stream) abort() {
	if s.held == nil {
		s.discard()
		s.holdAfter(nil)
	}
}

// refuseAll undoes the open transaction for requests of which none is run. Unless they were sure to end it, it awaits its ROLLBACK.
func (s *stream) refuseAll(requests []hrana.Request) {
	if !s.autocommit() && leaveOpen(requests, true) {
		s.abort()
	} else {
		s.discard()
	}
}

// forsake aborts a transaction whose ROLLBACK may never come. Its stream then expires however often it is used, which frees the client.
func (s *stream) forsake() {
	if s.abort(); s.held.forsaken.IsZero() {
		s.held.forsaken = time.Now()
	}
}

// idleSince returns the time from which the stream's expiry counts, as a request ends.
func (s *stream) idleSince() time.Time {
	if s.held != nil && !s.held.forsaken.IsZero() {
		return s.held.forsaken
	}
	return time.Now()
}
