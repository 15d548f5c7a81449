package mobile

import (
	"math/big"
	"unicode/utf8"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// Stamp says which state of the strand an answer came from.
type Stamp struct {
	// Position is that of the snapshot for a read, and that of the commit for a write.
	Position int64
	// Stale is set if the snapshot was not confirmed to be current.
	Stale bool
	// LacksOwnWrites is set if it is older than a commit that this device has acknowledged, or may be,
	// because the app was killed just after a write, and has not reached a majority since.
	LacksOwnWrites bool
	// Behind is set if the replica is catching up. Position is its own, and a storage device has confirmed that the answer is still current.
	Behind bool
	// Queued counts the queued writes that the answer includes. They may yet be rejected.
	Queued int
}

func stampFrom(s strandline.Stamp) *Stamp {
	return &Stamp{Position: int64(s.Position), Stale: s.Stale, LacksOwnWrites: s.LacksOwnWrites, Behind: s.Behind, Queued: s.Queued}
}

// Result is what one statement produced. Rows and columns count from 0.
type Result struct{ result *strandline.Result }

func resultFrom(r *strandline.Result, err error) (*Result, error) {
	if err != nil {
		return nil, coded(err)
	}
	return &Result{r}, nil
}

// Stamp says where the result came from.
func (r *Result) Stamp() *Stamp { return stampFrom(r.result.Stamp) }

// RowCount is the number of rows.
func (r *Result) RowCount() int { return len(r.result.Rows) }

// ColumnCount is the number of columns.
func (r *Result) ColumnCount() int { return len(r.result.Columns) }

// ColumnName names a column.
func (r *Result) ColumnName(column int) (string, error) {
	c, err := at(r.result.Columns, column, "column")
	return c.Name, err
}

// RowsAffected is the number of rows inserted, updated or deleted. Inside a transaction, the commit then depends on it.
// It is -1 if it can't be told: see Check.
func (r *Result) RowsAffected() int64 { return r.result.RowsAffected() }

// LastInsertID is the row id of the last row inserted, or 0. Inside a transaction, the commit then depends on it.
// It is -1 if it can't be told: see Check.
func (r *Result) LastInsertID() int64 {
	if id, ok := r.result.LastInsertID(); ok {
		return id
	}
	if r.result.Err() != nil {
		return -1
	}
	return 0
}

// Check fails with the reason why RowsAffected or LastInsertID could not tell, as after a transaction that did not commit.
func (r *Result) Check() error { return coded(r.result.Err()) }

// Type is "null", "integer", "real", "text" or "blob", as SQL's typeof gives it.
func (r *Result) Type(row, column int) (string, error) {
	v, err := r.value(row, column)
	return typeName(v), err
}

// Integer returns a value that must be an integer.
func (r *Result) Integer(row, column int) (int64, error) { return valueAs[int64](r, row, column) }

// Real returns a value that must be a number, and no integer that it would round.
func (r *Result) Real(row, column int) (float64, error) {
	if n, err := r.Integer(row, column); err == nil {
		if _, accuracy := new(big.Float).SetInt64(n).Float64(); accuracy != big.Exact {
			return 0, coded(failure.New(failure.Invalid, "row %d, column %d is an integer that Real would round: use Integer", row, column))
		}
		return float64(n), nil
	}
	return valueAs[float64](r, row, column)
}

// Text returns a value that must be text, in UTF-8.
func (r *Result) Text(row, column int) (string, error) {
	text, err := valueAs[string](r, row, column)
	if !utf8.ValidString(text) {
		return "", coded(failure.New(failure.Invalid, "row %d, column %d is text that is not UTF-8, which would be altered: "+
			"use Blob, or select it with CAST(… AS BLOB)", row, column))
	}
	return text, err
}

// Blob returns a value that must be a blob, or text that isn't UTF-8.
func (r *Result) Blob(row, column int) ([]byte, error) {
	if text, _ := valueAs[string](r, row, column); !utf8.ValidString(text) {
		return []byte(text), nil
	}
	return valueAs[[]byte](r, row, column)
}

func (r *Result) value(row, column int) (any, error) {
	values, err := at(r.result.Rows, row, "row")
	if err != nil {
		return nil, err
	}
	return at(values, column, "column")
}

func valueAs[T any](r *Result, row, column int) (T, error) {
	v, err := r.value(row, column)
	t, ok := v.(T)
	if err == nil && !ok {
		err = coded(failure.New(failure.Invalid, "row %d, column %d is %s, not %s", row, column, typeName(v), typeName(t)))
	}
	return t, err
}

func typeName(v any) string {
	switch v.(type) {
	case int64:
		return "integer"
	case float64:
		return "real"
	case string:
		return "text"
	case []byte:
		return "blob"
	default:
		return "null"
	}
}

// at indexes without a panic, which would end the whole app.
func at[T any](items []T, i int, what string) (item T, err error) {
	if i < 0 || i >= len(items) {
		return item, coded(failure.New(failure.Invalid, "there is no %s %d among %d", what, i, len(items)))
	}
	return items[i], nil
}

// Commit is what a batch produced.
type Commit struct {
	// Position is the commit's place in the strand's order.
	Position int64

	results []*strandline.Result
}

// Result returns what a statement of the batch produced, counting from 0.
func (c *Commit) Result(statement int) (*Result, error) {
	return resultFrom(at(c.results, statement, "statement"))
}
