package engine

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// RowChange is what one commit did to one row, however often it wrote it. Old or New is nil where there was none.
type RowChange struct {
	Table *StoredTable
	// Each has a value for each of the table's columns.
	Old, New []any
}

// StoredTable says how a table's rows are read and told apart.
type StoredTable struct {
	Name string
	// Columns leaves out those that are generated. If HasRowID, the first is a name for that.
	Columns  []string
	HasRowID bool
	// Key holds the places of those that identify a row.
	Key []int

	// declared is each column's place in the table's definition, or -1 for the row id.
	declared      []int
	query, lookUp string
	// defaults has, by place, the values that rows have been found to lack.
	defaults map[int]any
}

// isRecorded reports whether a table's changes are any member's business.
func isRecorded(table string) bool {
	return !isInternal(table) && !sqltext.HasPrefix(table, sqltext.PrivatePrefix)
}

// storedTable returns nil for a table whose columns have taken every name of its row id.
func (c *conn) storedTable(name string) (*StoredTable, error) {
	const place, columnName, hidden = 0, 1, 6
	described, err := c.describeTable(caps.Fold(name))
	if err != nil {
		return nil, err
	} else if described.stored != nil {
		return described.stored, nil
	}
	t := &StoredTable{Name: described.spelt, HasRowID: described.hasRowID, defaults: map[int]any{}}
	key, match, err := c.keyOf(described)
	if key == nil {
		return nil, err
	}
	if t.HasRowID {
		t.Columns, t.declared = []string{described.rowIDName()}, []int{-1}
	}
	columns, err := c.query(pragmaOn("table_xinfo", name))
	if err != nil {
		return nil, err
	}
	for _, column := range columns {
		if column[hidden] == int64(0) {
			t.Columns, t.declared = append(t.Columns, text(column[columnName])), append(t.declared, int(integer(column[place])))
		}
	}
	for _, declared := range key {
		t.Key = append(t.Key, slices.Index(t.declared, declared))
	}
	t.query = "SELECT " + QuoteAll(t.Columns) + " FROM main." + sqlite3.QuoteIdentifier(name)
	t.lookUp, described.stored = t.query+match, t
	return t, nil
}

// QuoteAll lists names as SQL.
func QuoteAll(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = sqlite3.QuoteIdentifier(name)
	}
	return strings.Join(quoted, ", ")
}

// rowIDName returns a name of the row id that no column has taken, or "". SQLite lets no added column take one.
func (t *table) rowIDName() string {
	names := []string{"rowid", "oid", "_rowid_", ""}
	return names[slices.IndexFunc(names, func(name string) bool { return name == "" || t.isHiddenRowID(name) })]
}

// keyOf returns the places of the columns that identify a stored table's rows, with -1 for the row id, and a clause that selects by them.
func (c *conn) keyOf(t *table) (places []int, match string, _ error) {
	const place, columnName, collation, inKey = 1, 2, 4, 5
	if t.hasRowID && t.rowIDName() != "" {
		return []int{-1}, " WHERE " + t.rowIDName() + " = ?", nil
	}
	key, err := c.query(pragmaOn("index_xinfo", t.name)) // which describes a table only if it is WITHOUT ROWID
	var terms []string
	for _, part := range key {
		if part[inKey] == int64(1) {
			places = append(places, int(integer(part[place])))
			terms = append(terms, sqlite3.QuoteIdentifier(text(part[columnName]))+" = ? COLLATE "+sqlite3.QuoteIdentifier(text(part[collation])))
		}
	}
	return places, " WHERE " + strings.Join(terms, " AND "), err
}

func (t *StoredTable) keyIn(row []any) []any {
	key := make([]any, len(t.Key))
	for i, place := range t.Key {
		key[i] = row[place]
	}
	return key
}

// identity is the same for keys that are spelt the same.
func (t *StoredTable) identity(row []any) string {
	b := programs.AppendBytes(nil, t.Name)
	for _, value := range t.keyIn(row) {
		b = appendKeyValue(b, value)
	}
	return string(b)
}

// appendKeyValue allows for SQLite's hook, which may give a whole number for a float.
func appendKeyValue(b []byte, value any) []byte {
	if f, ok := value.(float64); ok && f == math.Trunc(f) && math.Abs(f) < math.MaxInt64 {
		value = int64(f)
	}
	b, _ = programs.AppendValue(b, value) // it came from SQLite
	return b
}

// find returns the row whose key is spelt as another's is, or nil.
func (c *conn) find(t *StoredTable, like []any) ([]any, error) {
	rows, err := c.query(t.lookUp, t.keyIn(like)...)
	if len(rows) == 0 || t.identity(rows[0]) != t.identity(like) {
		return nil, err
	}
	return rows[0], nil
}

func sameValue(a, b any) bool {
	switch a := a.(type) {
	case []byte:
		b, ok := b.([]byte)
		return ok && slices.Equal(a, b)
	case float64:
		b, ok := b.(float64)
		return ok && math.Float64bits(a) == math.Float64bits(b)
	}
	_, isBlob := b.([]byte)
	return !isBlob && a == b
}

func (r RowChange) isEmpty() bool { return slices.EqualFunc(r.Old, r.New, sameValue) }

// The bits of an encoded change's first byte. See docs/formats/history.md.
const (
	hasOld = 1 << iota
	hasNew
	namesTable
	namesRowID
)

// tagUnchanged stands for a new value that is the old one.
const tagUnchanged = 0xff

func appendChanges(b []byte, changes []RowChange) []byte {
	bit := func(value byte, set bool) byte { return map[bool]byte{true: value}[set] }
	for i, r := range changes {
		t, another := r.Table, i == 0 || changes[i-1].Table != r.Table
		if b = append(b, bit(hasOld, r.Old != nil)|bit(hasNew, r.New != nil)|bit(namesTable, another)|bit(namesRowID, t.HasRowID)); another {
			b = binary.AppendUvarint(programs.AppendBytes(b, t.Name), uint64(len(t.Columns)))
			for place, column := range t.Columns {
				b = programs.AppendBool(programs.AppendBytes(b, column), slices.Contains(t.Key, place))
			}
		}
		b = r.appendValues(b)
	}
	return b
}

func (r RowChange) appendValues(b []byte) []byte {
	for _, value := range r.Old {
		b, _ = programs.AppendValue(b, value) // it came from SQLite
	}
	for place, value := range r.New {
		if r.Old != nil && sameValue(r.Old[place], value) {
			b = append(b, tagUnchanged)
		} else {
			b, _ = programs.AppendValue(b, value)
		}
	}
	return b
}

// EncodeChanges is the reverse of [DecodeChanges].
func EncodeChanges(changes []RowChange) []byte { return appendChanges(nil, changes) }

// DecodeChanges reads the rows of a [Step].
func DecodeChanges(encoded []byte) (changes []RowChange, _ error) {
	var t *StoredTable
	for d := (programs.Decoder{Rest: encoded}); len(d.Rest) > 0; {
		bits := d.Byte()
		if bits&namesTable != 0 {
			t = &StoredTable{Name: string(d.Bytes()), HasRowID: bits&namesRowID != 0}
			for place := range d.Count() {
				if t.Columns = append(t.Columns, string(d.Bytes())); d.Byte() != 0 {
					t.Key = append(t.Key, place)
				}
			}
		}
		if t == nil || len(t.Key) == 0 || bits&(hasOld|hasNew) == 0 {
			return nil, programs.ErrMalformed()
		}
		r := RowChange{Table: t}
		if bits&hasOld != 0 {
			r.Old = decodeRow(&d, len(t.Columns), nil)
		}
		if bits&hasNew != 0 {
			r.New = decodeRow(&d, len(t.Columns), r.Old)
		}
		if changes = append(changes, r); d.Bad {
			return nil, programs.ErrMalformed()
		}
	}
	return changes, nil
}

func decodeRow(d *programs.Decoder, width int, old []any) []any {
	row := make([]any, width)
	for i := range row {
		if old != nil && len(d.Rest) > 0 && d.Rest[0] == tagUnchanged {
			row[i], d.Rest = old[i], d.Rest[1:]
		} else {
			row[i] = d.Value()
		}
	}
	return row
}

// Either returns the row as it was or, if it is new, as it is.
func (r RowChange) Either() []any {
	if r.Old != nil {
		return r.Old
	}
	return r.New
}

// String names the row.
func (r RowChange) String() string {
	return failure.Shorten(fmt.Sprintf("the row %v of %s", r.Table.keyIn(r.Either()), r.Table.Name), 200)
}

// Changed lists the places of the columns to which the commit gave a value.
func (r RowChange) Changed() (places []int) {
	for i, value := range r.New {
		if r.Old == nil || !sameValue(r.Old[i], value) {
			places = append(places, i)
		}
	}
	return places
}
