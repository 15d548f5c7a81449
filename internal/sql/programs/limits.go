package programs

import (
	"github.com/strandline/strandline/internal/basics/failure"
)

// ErrTooLarge says that a limit in bytes was passed, and what to do.
func ErrTooLarge(what string, limit int, advice string) *failure.Error {
	if limit%(1<<20) != 0 {
		return failure.New(failure.TooLarge, "%s is over the limit of %d bytes: %s", what, limit, advice)
	}
	return failure.New(failure.TooLarge, "%s is over the limit of %d MiB: %s", what, limit>>20, advice)
}

// The stated limits. Passing one is a failure with the code too_large.
const (
	// MaxSQL bounds the text of one statement, in bytes.
	MaxSQL = 1 << 20
	// MaxValue bounds one string, blob or row, in bytes.
	MaxValue = 16 << 20
	// MaxProgram bounds a transaction's statements and arguments together, in bytes.
	MaxProgram = 32 << 20
	// MaxResult bounds the rows of one statement in a Tx, and of all the statements of a one-shot program, in bytes.
	// Each value counts 16 bytes more than its length.
	MaxResult = 64 << 20
)
