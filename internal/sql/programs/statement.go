package programs

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
)

// Statement is one SQL statement with its arguments, each nil, int64, float64, string or []byte.
// An int or bool is taken as an int64.
type Statement struct {
	SQL string
	// Args binds parameters by number.
	Args []any
	// Named binds parameters by name, with or without the leading ':', '@' or '$'.
	Named map[string]any
}

// Column describes one column of a result.
type Column struct{ Name, DeclType string }

// Result is what one statement produced.
type Result struct {
	Columns      []Column
	Rows         [][]any
	RowsAffected int64
	// LastInsertID is last_insert_rowid() after the statement.
	LastInsertID int64
	// HasLastInsertID reports that this statement inserted that row. In the engine's Tx, the table must also declare an
	// INTEGER PRIMARY KEY: a hidden row id isn't worth the conflicts that taking it causes.
	HasLastInsertID bool
	// Statement counts, from 1, the statement's place in its transaction.
	Statement int
}

// Description is what can be known of a statement without running it.
type Description struct {
	Columns []Column
	// Params names each parameter, with its prefix. The name of a bare '?' is empty.
	Params   []string
	ReadOnly bool
	Explain  bool
}

// Env is who runs a transaction, and all that its SQL can learn of the world.
type Env struct {
	Device ids.Device
	Member string
	Caps   caps.Set
	// Now is the time for the whole transaction, to the millisecond.
	Now time.Time
	// Seed determines random(), randomblob() and uuid7().
	Seed [32]byte
	// Position and Stale are returned by strand_position() and strand_stale().
	Position uint64
	Stale    bool
}

// OneShotOptions adjusts a one-shot program.
type OneShotOptions struct {
	// ForeignKeysOff suspends foreign keys and their actions, and checks all of them at the commit.
	// Writing then needs the schema capability.
	ForeignKeysOff bool
	// Undoes, unless zero, is the commit that an admin's program reverses. No trigger then fires.
	Undoes Undo
}

// Undo names a commit to reverse.
type Undo struct {
	Position uint64
	// No later commit up to the position Checked had written any of its values. Untouched is the encoded [Footprint] of those.
	Checked   uint64
	Untouched []byte
}

// System runs the node's own SQL, with full authority. Statements are cached.
// Arguments are as in a [Statement]; any other integer type is taken as an int64 too.
type System interface {
	Exec(sql string, args ...any) error
	Query(sql string, args ...any) ([][]any, error)
	// Insert is Exec for one new row, whose id it returns. RETURNING would make a temporary table.
	Insert(sql string, args ...any) (int64, error)

	// The next two are shortcuts, for a private table of [NamedRow]s. If one reports false it has done nothing, and SQL must.

	// TryFloor returns the row with the greatest name that is not above a name. Its bytes go in buffer if they fit.
	TryFloor(table string, name, buffer []byte) (NamedRow, bool)
	// TryOverwrite gives a row another value of the same length.
	TryOverwrite(table string, id int64, value []byte) bool
}

// NamedRow is a row of a table whose columns are an INTEGER PRIMARY KEY, a UNIQUE blob, and another blob.
type NamedRow struct {
	ID          int64
	Name, Value []byte
}

// As returns a value of a row, or the zero T if it is NULL or of another type.
func As[T any](value any) T {
	typed, _ := value.(T)
	return typed
}
