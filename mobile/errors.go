package mobile

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
)

// codedError starts its text with its code, since only the text is sure to survive in an exception or an NSError.
type codedError struct{ cause *failure.Error }

func (e codedError) Error() string {
	text := string(e.cause.Code) + ": " + e.cause.Message
	if e.cause.ID != "" {
		text += idMark + e.cause.ID
	}
	return text
}

func (e codedError) Unwrap() error { return e.cause }

const (
	idMark = " id="
	// timedOut is the code of a wait that ran out of time before the node could say anything more exact.
	timedOut = "timeout"
)

func coded(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, context.Canceled) && failure.From(err).Code == failure.Internal { // only Close cancels a call
		err = failure.ErrClosed
	}
	cause := failure.Reported(err)
	if cause.Code == failure.Internal && errors.Is(err, context.DeadlineExceeded) {
		cause = failure.New(timedOut, "the time allowed ran out")
	}
	return codedError{cause}
}

// ErrorCode returns the code, such as "rejected" or "no_quorum", from the text of an error of this package.
func ErrorCode(text string) string {
	code, _, _ := strings.Cut(text, ": ")
	return code
}

// ErrorID returns, from the text of an unknown_outcome error, the id for which [Strand.Await] gives the verdict.
func ErrorID(text string) string {
	if i := strings.LastIndex(text, idMark); i >= 0 && ErrorCode(text) == string(failure.UnknownOutcome) {
		return text[i+len(idMark):]
	}
	return ""
}

// missing refuses a null argument. A Go panic would end the whole app.
func missing(what string) error { return coded(failure.New(failure.Invalid, "the %s is null", what)) }

func toJSON(v any, err error) (string, error) {
	if err != nil {
		return "", coded(err)
	}
	data, err := json.Marshal(v)
	return string(data), coded(err)
}
