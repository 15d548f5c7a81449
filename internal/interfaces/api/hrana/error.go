package hrana

import (
	"fmt"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Error is a failure as Hrana carries it.
type Error struct {
	Message string `json:"message"`
	Code    string `json:"code"`
	// ID is Strandline's addition: the transaction whose outcome is unknown.
	ID string `json:"id,omitempty"`
	// RetryAfterMs is another: how long to stay away after an overloaded error.
	RetryAfterMs int64 `json:"retry_after_ms,omitempty"`
}

// Conflicts and rejections take SQLite's names, which ORMs already know how to handle.
const (
	codeConflict = "SQLITE_BUSY_SNAPSHOT"
	codeRejected = "SQLITE_CONSTRAINT"
	codePrefix   = "STRANDLINE_"
)

// StreamExpired is the code with which libSQL refuses a baton that it has forgotten.
const StreamExpired = "STREAM_EXPIRED"

// ErrorFrom describes err in Hrana's terms.
func ErrorFrom(err error) *Error {
	f := failure.Reported(err)
	e := &Error{Message: f.Message, ID: f.ID, RetryAfterMs: f.RetryAfter.Milliseconds()}
	switch f.Code {
	case failure.Conflict:
		e.Code = codeConflict
	case failure.Rejected:
		e.Code = codeRejected
	default:
		e.Code = codePrefix + strings.ToUpper(string(f.Code))
	}
	// Hrana clients show the message and drop fields that they don't know.
	if !strings.Contains(e.Message, e.ID) {
		e.Message += " (transaction " + e.ID + ")"
	}
	if e.RetryAfterMs > 0 {
		e.Message += fmt.Sprintf(" (try again in %d ms)", e.RetryAfterMs)
	}
	return e
}

// Failure is the inverse of ErrorFrom.
func (e *Error) Failure() *failure.Error {
	f := &failure.Error{Code: failure.Internal, Message: e.Message, ID: e.ID, RetryAfter: time.Duration(e.RetryAfterMs) * time.Millisecond}
	switch name, ours := strings.CutPrefix(e.Code, codePrefix); {
	case ours:
		f.Code = failure.Code(strings.ToLower(name))
	case e.Code == StreamExpired:
		f.Code = failure.SnapshotExpired
	case e.Code == codeConflict:
		f.Code = failure.Conflict
	case e.Code == codeRejected:
		f.Code = failure.Rejected
	}
	return f
}

// PrefixCodes starts the message of each error in the reply with its code.
func (r Reply) PrefixCodes() {
	prefix := func(e *Error) {
		if e != nil && !strings.HasPrefix(e.Message, e.Code+": ") { // steps may share one
			e.Message = e.Code + ": " + e.Message
		}
	}
	for _, response := range r.Responses {
		prefix(response.Err)
		for _, step := range response.Steps {
			prefix(step.Err)
		}
	}
}
