package engine

import (
	"fmt"
	"hash/fnv"
	"io"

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
	subject uint64
}

// Rewritten names the rows that the transaction seems to have read and then changed, if it has no pending ones before it.
// Every device gives one version of a row the same name. It is only a hint, and works after Close.
func (s *Speculation) Rewritten() []uint32 { return s.rewrites.rows }

// Subject stands for those rows together, in any of their versions. It is 0 if there are none.
func (s *Speculation) Subject() uint64 { return s.rewrites.subject }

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
	name, lasting, replaces := fnv.New32a(), fnv.New64a(), false
	_, _ = fmt.Fprintln(io.MultiWriter(name, lasting), row.Table, row.OldRowID) // a hash never fails
	for column := range row.Count() {
		old := comparableValue(row.Old(column))
		changes := old != comparableValue(row.New(column))
		replaces = replaces || r.shown[old] && changes
		if _, _ = fmt.Fprintln(name, old); row.OldRowID == 0 && !changes {
			_, _ = fmt.Fprintln(lasting, old)
		}
	}
	if replaces {
		r.rows, r.subject = append(r.rows, name.Sum32()), r.subject+lasting.Sum64()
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
