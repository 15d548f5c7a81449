package engine

import (
	"fmt"
	"hash/fnv"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// These bound the work of following a transaction that reads or changes much.
const maxShownValues, maxUpdatedRows = 256, 16

// rewrites guesses which rows a transaction has read and then changed. SQLite doesn't say which rows a query reads,
// so it takes those in which a value that the transaction was shown is replaced.
type rewrites struct {
	shown   map[any]bool
	updated int
	rows    []uint32
}

// Rewritten names the rows that the transaction seems to have read and then changed, if it has no pending ones before it.
// Every device gives one version of a row the same name. It is only a hint, and works after Close.
func (s *Speculation) Rewritten() []uint32 { return s.rewrites.rows }

func (r *rewrites) noteShown(result *programs.Result) {
	if r.shown == nil || result == nil || len(result.Rows)*len(result.Columns) > maxShownValues-len(r.shown) {
		return
	}
	for _, row := range result.Rows {
		for _, value := range row {
			switch value.(type) {
			case int64, float64, string:
				r.shown[value] = true
			}
		}
	}
}

// noteChange takes a row from the preupdate hook. r may be nil.
func (r *rewrites) noteChange(row *sqlite3.PreUpdateData) {
	if r == nil || row.Op != sqlite3.AUTH_UPDATE || r.updated == maxUpdatedRows {
		return
	}
	r.updated++
	// The values name a row that has no id.
	name, replaces := fnv.New32a(), false
	_, _ = fmt.Fprintln(name, row.Table, row.OldRowID) // a hash never fails
	for column := range row.Count() {
		old := comparableValue(row.Old(column))
		replaces = replaces || r.shown[old] && old != comparableValue(row.New(column))
		_, _ = fmt.Fprintln(name, old)
	}
	if replaces {
		r.rows = append(r.rows, name.Sum32())
	}
}

// comparableValue returns nil for a blob, and for a column that isn't stored.
func comparableValue(v sqlite3.Value, err error) any {
	if err != nil {
		return nil
	}
	switch v.Type() {
	case sqlite3.INTEGER:
		return v.Int64()
	case sqlite3.FLOAT:
		return v.Float()
	case sqlite3.TEXT:
		return v.Text()
	default:
		return nil
	}
}
