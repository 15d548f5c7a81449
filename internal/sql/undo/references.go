package undo

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// An undo may hand a key from one row to another, as when its commit swapped two, or gave a deleted row's id again.
// No foreign key then breaks, but a row that was written since would refer to another parent than its writer meant.

// Reference is a foreign key, with those of its parents' keys that an undo hands over.
type Reference struct {
	child, parent string
	from, to      []string
	// moved has the keys by their [likeness].
	moved map[string][]any
	// A change has no values for generated columns. So if the parent's key has one, any key may be handed over,
	// and if the child's has, any of its rows may have come to refer to one that is.
	anyMoved, anyRefers bool
	// inputs are the names that the parent's generated columns use.
	inputs []string
}

// ListReferences is the query whose rows [MovedReferences] takes.
const ListReferences = `SELECT s.name, k."table", k.seq, k."from", coalesce(k."to", (SELECT name FROM pragma_table_info(k."table") WHERE pk = k.seq + 1)),
	(SELECT hidden > 1 FROM pragma_table_xinfo(s.name) WHERE name = k."from" COLLATE NOCASE),
	(SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = k."table" COLLATE NOCASE)
	FROM sqlite_schema s, pragma_foreign_key_list(s.name) k WHERE s.type = 'table' ORDER BY s.name, k.id, k.seq`

// MovedReferences returns the foreign keys for which undoing some changes hands a key over. own is their commit's footprint.
func MovedReferences(listed [][]any, changes []engine.RowChange, own programs.Footprint) (all []*Reference) {
	const child, parent, place, from, to, generated, definition = 0, 1, 2, 3, 4, 5, 6
	for _, row := range listed {
		if len(all) == 0 || programs.As[int64](row[place]) == 0 {
			all = append(all, &Reference{child: programs.As[string](row[child]), parent: caps.Fold(programs.As[string](row[parent])), moved: map[string][]any{}})
			all[len(all)-1].inputs = namesInGenerated(programs.As[string](row[definition]))
		}
		ref := all[len(all)-1]
		ref.from, ref.to = append(ref.from, programs.As[string](row[from])), append(ref.to, programs.As[string](row[to]))
		ref.anyRefers = ref.anyRefers || programs.As[int64](row[generated]) == 1
	}
	return slices.DeleteFunc(all, func(ref *Reference) bool { ref.findMoved(changes, own); return len(ref.moved) == 0 && !ref.anyMoved })
}

func (ref *Reference) findMoved(changes []engine.RowChange, own programs.Footprint) {
	givenUp, taken := map[string]bool{}, map[string][]any{}
	var mayGiveUp, mayTake, rows int
	for _, r := range changes {
		if caps.Fold(r.Table.Name) != ref.parent {
			continue
		}
		if slices.ContainsFunc(ref.to, func(name string) bool { return placeOf(r.Table, name) < 0 }) {
			if written := r.Written(own).Columns; written != nil && r.New != nil && !slices.ContainsFunc(written, ref.mayChangeKey) {
				continue
			}
			mayGiveUp, mayTake, rows = mayGiveUp+min(len(r.Old), 1), mayTake+min(len(r.New), 1), rows+1
			ref.anyMoved = mayGiveUp > 0 && mayTake > 0 && (rows > 1 || r.Written(own).Columns == nil)
			continue
		}
		old, key := valuesOf(r.Table, ref.to, r.Old), valuesOf(r.Table, ref.to, r.New)
		if replaced := r.Written(own).Columns == nil; replaced || likeness(old) != likeness(key) {
			givenUp[likeness(old)], taken[likeness(key)] = true, key
		}
	}
	for like, key := range taken {
		if key != nil && givenUp[like] {
			ref.moved[like] = key
		}
	}
}

// mayChangeKey takes the folded name of one of the parent's columns.
func (ref *Reference) mayChangeKey(column string) bool {
	return slices.Contains(ref.inputs, column) || slices.ContainsFunc(ref.to, func(key string) bool { return caps.Fold(key) == column })
}

// namesInGenerated returns the folded words between the parentheses that follow each AS in a table's definition.
func namesInGenerated(definition string) (names []string) {
	l, depth := sqltext.Lexer{Text: definition}, 0
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		switch {
		case depth == 0:
			if t.Is("as") && l.Accept("(") {
				depth++
			}
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		default:
			names = append(names, t.Name())
		}
	}
	return names
}

// placeOf returns -1 for a generated column.
func placeOf(t *engine.StoredTable, name string) int {
	return slices.IndexFunc(t.Columns, func(column string) bool { return strings.EqualFold(column, name) })
}

// valuesOf returns some of a row's values, or nil if there is no row, or any is NULL or generated.
func valuesOf(t *engine.StoredTable, columns []string, row []any) (values []any) {
	for _, name := range columns {
		place := placeOf(t, name)
		if row == nil || place < 0 || row[place] == nil {
			return nil
		}
		values = append(values, row[place])
	}
	return values
}

// likeness is the same for keys that any affinity or collation could make equal.
func likeness(key []any) string {
	var parts []string
	for _, value := range key {
		part := strings.ToLower(strings.TrimSpace(fmt.Sprint(value)))
		if number, err := strconv.ParseFloat(part, 64); err == nil {
			part = fmt.Sprint(number)
		}
		parts = append(parts, part)
	}
	return fmt.Sprintf("%q", parts)
}

// IsMadeBy reports whether a change has its row refer to a key that is handed over, or may.
func (ref *Reference) IsMadeBy(r engine.RowChange) bool {
	if r.Table.Name != ref.child {
		return false
	}
	if ref.anyRefers {
		return r.New != nil
	}
	key := valuesOf(r.Table, ref.from, r.New)
	like := likeness(key)
	return (ref.moved[like] != nil || ref.anyMoved && key != nil) && like != likeness(valuesOf(r.Table, ref.from, r.Old))
}

// Counts returns queries whose results change if another row comes to refer to those keys.
func (ref *Reference) Counts() (queries []programs.Statement) {
	const keysAtOnce = 500
	if ref.anyMoved { // no count would show a row that passes from one key to another
		return []programs.Statement{{SQL: "SELECT strand_position()"}}
	}
	var keys []any
	for _, key := range ref.moved {
		keys = append(keys, key...)
	}
	width := len(ref.from)
	for args := range slices.Chunk(keys, keysAtOnce*width) {
		rows := strings.Repeat(",(?"+strings.Repeat(", ?", width-1)+")", len(args)/width)[1:]
		queries = append(queries, programs.Statement{
			SQL: "SELECT count(*) FROM main." + sqlite3.QuoteIdentifier(ref.child) + " WHERE (" + engine.QuoteAll(ref.from) + ") IN (VALUES " + rows + ")", Args: args,
		})
	}
	return queries
}

// StillGives returns a statement by which an undo is overtaken unless a query gives the value that it did.
func StillGives(query programs.Statement, value any) programs.Statement {
	return programs.Statement{SQL: "SELECT require((" + query.SQL + ") = ?, ?)", Args: slices.Concat(query.Args, []any{value, engine.Overtaken})}
}

// IsGenerated reports whether a generated column hides to which rows the key refers.
func (ref *Reference) IsGenerated() bool { return ref.anyMoved || ref.anyRefers }
