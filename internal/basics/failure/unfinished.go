package failure

import "errors"

// Unfinished is the error of a call that has done part of its work, or may have, when cause stops it. Its code is
// [UnknownOutcome], since every other says that nothing happened. The message says what is done, and how to finish.
//
// A cause with no code, such as a context's error, stays visible to errors.Is. A second code would contradict the first.
func Unfinished(cause error, format string, args ...any) error {
	e := New(UnknownOutcome, format, args...)
	if _, hasCode := errors.AsType[Code](cause); hasCode {
		return e
	}
	return interruptedError{e, cause}
}

type interruptedError struct {
	outcome *Error
	cause   error
}

func (e interruptedError) Error() string { return e.outcome.Message }

func (e interruptedError) Unwrap() []error { return []error{e.outcome, e.cause} }
