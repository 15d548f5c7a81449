package engine

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// valueOverhead is what a decoded value costs beyond its bytes.
const valueOverhead = 16

// effect is what a statement produced besides its rows.
type effect struct {
	rowsAffected int64
	lastInsertID int64
	inserted     bool // the statement itself inserted the row lastInsertID
	declaredID   bool // into a table with an INTEGER PRIMARY KEY
}

// output collects encoded results. Results are always encoded first, so that what is digested, what is sent
// and what the application is handed can't differ.
type output struct {
	buf    []byte
	values int
	limit  int
}

// maxKeptBuffer bounds the scratch space that outlives a large statement.
const maxKeptBuffer = 256 << 10

func reuse(b []byte) []byte {
	if cap(b) > maxKeptBuffer {
		return nil
	}
	return b[:0]
}

func (o *output) reset(limit int) { *o = output{buf: reuse(o.buf), limit: limit} }

func (o *output) check() error {
	if len(o.buf)+o.values*valueOverhead > o.limit {
		return errTooLarge("the result", o.limit, "read it in parts, with WHERE and LIMIT")
	}
	return nil
}

func appendColumns(b []byte, columns []Column) []byte {
	b = appendCount(b, len(columns))
	for _, c := range columns {
		b = appendBytes(appendBytes(b, c.Name), c.DeclType)
	}
	return b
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
			o.buf = appendInteger(o.buf, stmt.ColumnInt64(i))
		case sqlite3.FLOAT:
			o.buf = appendFloat(o.buf, stmt.ColumnFloat(i))
		case sqlite3.TEXT:
			o.buf = appendBytes(append(o.buf, tagText), stmt.ColumnRawText(i))
		case sqlite3.BLOB:
			o.buf = appendBytes(append(o.buf, tagBlob), stmt.ColumnRawBlob(i))
		default:
			o.buf = append(o.buf, tagNull)
		}
		if err := o.check(); err != nil {
			return err
		}
	}
	return nil
}

func (o *output) endRows() { o.buf = append(o.buf, 0) }

func (o *output) addEffect(e effect) error {
	o.buf = appendEffect(o.buf, e)
	return o.check()
}

func appendEffect(b []byte, e effect) []byte {
	return appendBool(binary.AppendVarint(binary.AppendVarint(b, e.rowsAffected), e.lastInsertID), e.inserted)
}

func (d *decoder) result(statement int) Result {
	r := Result{Statement: statement, Columns: d.columns()}
	r.Rows = d.rows(len(r.Columns))
	r.RowsAffected, r.LastInsertID, r.HasLastInsertID = d.varint(), d.varint(), d.byte() != 0
	return r
}

func (d *decoder) columns() []Column {
	n := d.count()
	if n == 0 {
		return nil
	}
	columns := make([]Column, n)
	for i := range columns {
		columns[i] = Column{string(d.bytes()), string(d.bytes())}
	}
	return columns
}

// rows allocates the rows' values in slabs, which double up to 1,024 rows.
func (d *decoder) rows(columns int) (rows [][]any) {
	var slab []any
	for d.byte() != 0 {
		if columns == 0 || columns > len(d.rest) {
			d.fail()
			break
		}
		if len(slab) == 0 {
			slab = make([]any, columns*min(max(len(rows), 1), 1024))
		}
		row := slab[:columns:columns]
		for i := range row {
			row[i] = d.value()
		}
		rows, slab = append(rows, row), slab[columns:]
	}
	return rows
}

// DecodeResults returns the result of each statement of a one-shot program, from [Outcome.Results].
func DecodeResults(b []byte) ([]Result, error) {
	if len(b) == 0 {
		return nil, nil
	}
	d := decoder{rest: b}
	if d.byte() != formatVersion {
		return nil, errors.New("decode results: unknown format; upgrade this node")
	}
	var results []Result
	for len(d.rest) > 0 {
		results = append(results, d.result(len(results)+1))
	}
	if d.bad {
		return nil, errors.New("decode results: malformed")
	}
	return results, nil
}
