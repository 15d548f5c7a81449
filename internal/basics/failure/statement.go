package failure

import (
	"errors"
	"strings"
)

// MaxMessage bounds an error's text, which a member can choose and which goes into the log.
const MaxMessage = 1000

// IsShortage reports whether a program failed only because this machine lacks temporary space, memory or connections.
func IsShortage(err error) bool {
	return errors.Is(err, DiskFull) || errors.Is(err, Overloaded)
}

// AtStatement returns a failure as that of the numbered statement. Other errors pass unchanged.
func AtStatement(err error, statement int) error {
	f, ok := err.(*Error) //nolint:errorlint // a fault that wraps a failure is still a fault
	if !ok {
		return err
	}
	numbered := *f
	numbered.Statement, numbered.Message = statement, Shorten(f.Message, MaxMessage)
	return &numbered
}

// Shorten returns valid UTF-8 of about limit bytes at most.
func Shorten(text string, limit int) string {
	if len(text) > limit {
		text = strings.ToValidUTF8(text[:limit], "") + "…"
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}

// IsDuplicate reports whether a statement failed on a UNIQUE constraint or a primary key. err must not be nil.
func IsDuplicate(err error) bool {
	const primaryKey, unique, rowID = 1555, 2067, 2579 // SQLite's extended codes for those constraints
	code := From(err).SQLite
	return code == primaryKey || code == unique || code == rowID
}
