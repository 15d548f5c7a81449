package failure

import (
	"errors"
)

// KeyUsed refuses a transaction whose idempotency key has another's outcome.
func KeyUsed(committed bool, position uint64) *Error {
	const used = "this idempotency key was already used for a different transaction, or for one that read other answers, which "
	if !committed {
		return New(Invalid, used+"was rejected")
	}
	e := New(Invalid, used+"committed at position %d", position)
	e.CommittedAt = position
	return e
}

// OfOneAttempt words the failure of an attempt that couldn't ask for its idempotency key's outcome.
func OfOneAttempt(err error) error {
	f, ok := errors.AsType[*Error](err)
	if !ok || f.Code == UnknownOutcome {
		return err
	}
	worded := *f
	worded.Message = err.Error() + "; an earlier attempt under this key, if there was one, may still have committed"
	return &worded
}

// MayBeBack is the verdict of a write whose rows a restore may have brought back from a history that was lost.
func MayBeBack(restore uint64) error {
	return New(MaybeUndone, "the strand has no record of its commit, but the restore at position %d may have brought one back, "+
		"so it was not run again: look for its rows before making it anew", restore)
}
