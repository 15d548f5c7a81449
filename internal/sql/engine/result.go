package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// valueOverhead is what a decoded value costs beyond its bytes.
const valueOverhead = 16

// output collects encoded results. Results are always encoded first, so that what is digested, what is sent
// and what the application is handed can't differ.
type output struct {
	buf    []byte
	values int
	limit  int
	// draw, unless nil, is told as large results grow.
	draw func() error
}

// maxKeptBuffer bounds the scratch space that outlives a large statement.
const maxKeptBuffer = 256 << 10

func reuse(b []byte) []byte {
	if cap(b) > maxKeptBuffer {
		return nil
	}
	return b[:0]
}

func (o *output) reset(limit int) { o.buf, o.values, o.limit = reuse(o.buf), 0, limit }

func (o *output) size() int { return len(o.buf) + o.values*valueOverhead }

func (o *output) isLarge() bool { return o.size() > claimStep/resultCopies }

func (o *output) check() error {
	if o.size() > o.limit {
		return programs.ErrTooLarge("the result", o.limit, "read it in parts, with WHERE and LIMIT")
	}
	return nil
}

func (o *output) addRow(stmt *sqlite3.Stmt, columns int) error {
	if len(o.buf) > cap(o.buf)/8*7 {
		o.buf = slices.Grow(o.buf, len(o.buf)) // append would grow a large result in many small steps
	}
	o.buf = append(o.buf, 1)
	o.values += columns
	for i := range columns {
		switch stmt.ColumnType(i) {
		case sqlite3.INTEGER:
			o.buf = programs.AppendInteger(o.buf, stmt.ColumnInt64(i))
		case sqlite3.FLOAT:
			o.buf = programs.AppendFloat(o.buf, stmt.ColumnFloat(i))
		case sqlite3.TEXT:
			o.buf = programs.AppendBytes(append(o.buf, programs.TagText), stmt.ColumnRawText(i))
		case sqlite3.BLOB:
			o.buf = programs.AppendBytes(append(o.buf, programs.TagBlob), stmt.ColumnRawBlob(i))
		default:
			o.buf = append(o.buf, programs.TagNull)
		}
		if err := o.check(); err != nil {
			return err
		}
		if o.draw != nil && o.isLarge() {
			if err := o.draw(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *output) endRows() { o.buf = append(o.buf, 0) }

func (o *output) addEffect(e programs.Effect) error {
	o.buf = programs.AppendEffect(o.buf, e)
	return o.check()
}
