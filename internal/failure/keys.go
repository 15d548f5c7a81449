package failure

import (
	"errors"
	"fmt"
	"strings"
)

// keyUsed starts that refusal in every release, and keyRejected ends it if the other did not commit.
const keyUsed, keyRejected = "this idempotency key was already used for a different transaction", "was rejected"

// IsKeyUsed reports whether err is [KeyUsed].
func IsKeyUsed(err error) bool {
	return errors.Is(err, Invalid) && strings.HasPrefix(From(err).Message, keyUsed)
}

// IsKeyUsedInVain reports whether err is [KeyUsed] for a transaction that was rejected.
func IsKeyUsedInVain(err error) bool {
	return IsKeyUsed(err) && strings.HasSuffix(From(err).Message, keyRejected)
}

// KeyUsed refuses a transaction whose idempotency key has another's outcome.
func KeyUsed(committed bool, position uint64) *Error {
	outcome := keyRejected
	if committed {
		outcome = fmt.Sprintf("committed at position %d", position)
	}
	return New(Invalid, "%s, or for one that read other answers, which %s", keyUsed, outcome)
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

// KeyWithdrawn is the reason for which every release rejects what comes under a key that was withdrawn unused.
const KeyWithdrawn = "no transaction had committed under this key when it was withdrawn, and now none will"

// IsKeyWithdrawn reports whether err is that rejection.
func IsKeyWithdrawn(err error) bool {
	return errors.Is(err, Rejected) && From(err).Message == KeyWithdrawn
}
