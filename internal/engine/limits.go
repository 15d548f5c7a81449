package engine

// The stated limits. Passing one is a failure with the code too_large.
const (
	// MaxSQL bounds the text of one statement, in bytes.
	MaxSQL = 1 << 20
	// MaxValue bounds one string, blob or row, in bytes.
	MaxValue = 16 << 20
	// MaxProgram bounds a transaction's statements and arguments together, in bytes.
	MaxProgram = 32 << 20
	// MaxResult bounds the rows of one statement in a Tx, and of all the statements of a program, in bytes.
	MaxResult = 64 << 20
)
