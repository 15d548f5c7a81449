package programs

import (
	"cmp"
	"encoding/binary"
	"errors"
)

// Effect is what a statement produced besides its rows.
type Effect struct {
	RowsAffected int64
	LastInsertID int64
	Inserted     bool // the statement itself inserted the row lastInsertID
	DeclaredID   bool // into a table with an INTEGER PRIMARY KEY
}

// AppendColumns encodes the start of a result.
func AppendColumns(b []byte, columns []Column) []byte {
	b = appendCount(b, len(columns))
	for _, c := range columns {
		b = AppendBytes(AppendBytes(b, c.Name), c.DeclType)
	}
	return b
}

// AppendEffect encodes the end of a result.
func AppendEffect(b []byte, e Effect) []byte {
	return AppendBool(binary.AppendVarint(binary.AppendVarint(b, e.RowsAffected), e.LastInsertID), e.Inserted)
}

func (d *Decoder) result(statement int) Result {
	r := Result{Statement: statement, Columns: d.columns()}
	r.Rows = d.Rows(len(r.Columns))
	r.RowsAffected, r.LastInsertID, r.HasLastInsertID = d.Varint(), d.Varint(), d.Byte() != 0
	return r
}

func (d *Decoder) columns() []Column {
	n := d.Count()
	if n == 0 {
		return nil
	}
	columns := make([]Column, n)
	for i := range columns {
		columns[i] = Column{string(d.Bytes()), string(d.Bytes())}
	}
	return columns
}

// Rows allocates the rows' values in slabs, which double up to 1,024 rows.
func (d *Decoder) Rows(columns int) (rows [][]any) {
	var slab []any
	for d.Byte() != 0 {
		if columns == 0 || columns > len(d.Rest) {
			d.Fail()
			break
		}
		if len(slab) == 0 {
			slab = make([]any, columns*min(max(len(rows), 1), 1024))
		}
		row := slab[:columns:columns]
		for i := range row {
			row[i] = d.Value()
		}
		rows, slab = append(rows, row), slab[columns:]
	}
	return rows
}

// DecodeResults returns the result of each statement of a one-shot program, from the engine's Outcome.Results.
func DecodeResults(b []byte) ([]Result, error) {
	if len(b) == 0 {
		return nil, nil
	}
	d := Decoder{Rest: b}
	if d.Byte() != FormatVersion {
		return nil, errors.New("decode results: unknown format; upgrade this node")
	}
	var results []Result
	for len(d.Rest) > 0 {
		results = append(results, d.result(len(results)+1))
	}
	if d.Bad {
		return nil, errors.New("decode results: malformed")
	}
	return results, nil
}

// LastRowID returns the id of the last row that some encoded results or outcomes say was inserted, or 0.
// It reads no further than the first that has rows.
func LastRowID(b []byte) (id int64) {
	d := Decoder{Rest: b}
	areOutcomes := d.Byte() == OutcomesFormat
	for len(d.Rest) > 0 && !d.Bad {
		fate := Succeeded
		if areOutcomes {
			fate = Fate(d.Byte())
		}
		switch fate {
		case Skipped:
		case Failed:
			d.Bytes()
			d.Bytes()
		case Succeeded:
			if d.columns(); d.Byte() != 0 {
				return id
			}
			d.Varint()
			id = cmp.Or(d.Varint(), id)
			d.Byte()
		}
		if areOutcomes {
			d.Byte()
		}
	}
	return id
}
