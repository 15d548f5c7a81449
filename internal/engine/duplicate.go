package engine

import (
	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// IsDuplicate reports whether a statement failed on a UNIQUE constraint or a primary key. err must not be nil.
func IsDuplicate(err error) bool {
	code := sqlite3.ExtendedErrorCode(failure.From(err).SQLite)
	return code == sqlite3.CONSTRAINT_UNIQUE || code == sqlite3.CONSTRAINT_PRIMARYKEY || code == sqlite3.CONSTRAINT_ROWID
}
