package engine

import (
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// maxFollowedBytes bounds the keys that an [IndexBuild] notes in one table. Beyond it the build is spoiled.
const maxFollowedBytes = 32 << 20

var errDraftDiffers = errors.New("the draft can't be made to match the table")

// followedTable holds the keys of the rows that may differ between a table and its copy in a draft. A key is its values, encoded.
type followedTable struct {
	// name is the table's, and from is how a statement names it.
	name, from string
	// rowID is a name for the row id, or else keyColumns are the places of the primary key's columns. match selects by either.
	rowID      string
	keyColumns []int
	match      string

	// missing rows have been deleted from the draft, and have yet to be copied.
	missing map[string]struct{}
	// copied says how many columns each row had when it was copied. The draft's may have more, which the program adds.
	copied map[string]int

	mu sync.Mutex
	// stale rows may be in the draft with other values.
	stale map[string]struct{}
	bytes int
}

// followTable returns nil for anything but a stored table whose rows can be told apart by SQLite's hook.
func (c *conn) followTable(name string) (*followedTable, error) {
	const hidden = 6
	described, err := c.describeTable(name)
	if err != nil || described.virtual || described.columns == nil {
		return nil, err
	}
	t := &followedTable{name: name, from: "main." + sqlite3.QuoteIdentifier(name), missing: map[string]struct{}{}, copied: map[string]int{}, stale: map[string]struct{}{}}
	if t.keyColumns, t.match, err = c.keyOf(described); t.keyColumns == nil {
		return nil, err
	}
	if described.hasRowID {
		t.rowID, t.keyColumns = described.rowIDName(), nil
		return t, nil
	}
	columns, err := c.query(pragmaOn("table_xinfo", name))
	// The hook numbers a table's columns in one of two ways if some are generated.
	if err != nil || slices.ContainsFunc(columns, func(column []any) bool { return column[hidden] != int64(0) }) {
		return nil, err
	}
	return t, nil
}

// note marks a row as stale under its old key and its new one. A change that is rolled back stays marked, which does no harm.
func (t *followedTable) note(row *sqlite3.PreUpdateData) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if row.Op != sqlite3.AUTH_INSERT {
		t.noteKey(row.OldRowID, row.Old)
	}
	if row.Op != sqlite3.AUTH_DELETE {
		t.noteKey(row.NewRowID, row.New)
	}
}

func (t *followedTable) noteKey(rowID int64, column func(int) (sqlite3.Value, error)) {
	const overhead = 64
	if t.bytes > maxFollowedBytes {
		return
	}
	var key []byte
	if t.rowID != "" {
		key = programs.AppendInteger(key, rowID)
	}
	for _, i := range t.keyColumns {
		switch v, err := column(i); {
		case err != nil:
			t.bytes += maxFollowedBytes
		case v.Type() == sqlite3.INTEGER:
			key = programs.AppendInteger(key, v.Int64())
		case v.Type() == sqlite3.FLOAT:
			key = programs.AppendFloat(key, v.Float())
		case v.Type() == sqlite3.TEXT:
			key = programs.AppendBytes(append(key, programs.TagText), v.RawText())
		default: // a key is never NULL
			key = programs.AppendBytes(append(key, programs.TagBlob), v.RawBlob())
		}
	}
	if _, noted := t.stale[string(key)]; noted {
		return
	}
	t.stale[string(key)] = struct{}{}
	if t.copied[string(key)] == 0 {
		t.bytes += overhead + len(key)
	}
}

func valuesOf(key string) (values []any) {
	for d := (programs.Decoder{Rest: []byte(key)}); len(d.Rest) > 0; {
		values = append(values, d.Value())
	}
	return values
}

// behind counts the deletions and insertions that the draft needs.
func (t *followedTable) behind() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return 2*len(t.stale) + len(t.missing)
}

// copyRows makes up to so many of those, with the rows that c has. The trial is over, so nothing else uses t.
// All deletions come first, or a row could clash with the old value of another in a unique index.
func (b *IndexBuild) copyRows(c *conn, t *followedTable, most int) error {
	if t.bytes > maxFollowedBytes || c.file.schemaCookie() != b.cookie {
		b.spoil()
	}
	for key := range t.stale {
		if most--; most < 0 || !b.inDraft(func() error { return b.draft.exec("DELETE FROM "+t.from+t.match, valuesOf(key)...) }) {
			return nil
		}
		delete(t.stale, key)
		delete(t.copied, key)
		t.missing[key] = struct{}{}
	}
	if b.draft == nil {
		return nil
	}
	copier, err := c.copierOf(t)
	for key := range t.missing {
		if most--; most < 0 || err != nil || b.draft == nil {
			break
		}
		delete(t.missing, key)
		err = copier.copy(c, b, key, true)
	}
	return err
}

// copyLastRows is copyRows inside the program's own transaction, where the table has the given definition.
func (b *IndexBuild) copyLastRows(c *conn, t *followedTable, definition string) error {
	// The transaction may yet roll some of its rows back, which SQLite doesn't report. So they stay stale.
	defer maps.Copy(t.stale, maps.Clone(t.stale))
	b.inDraft(func() error {
		drafted, err := b.draft.treeNamed(t.name)
		if !addsColumnsTo(drafted.sql, definition) {
			return errDraftDiffers
		}
		return err
	})
	if err := b.copyRows(c, t, math.MaxInt); err != nil || len(t.copied) == 0 {
		return err
	}
	// A row that was copied before a column was added has taken the default. The narrowest shows that it is the right one.
	narrowest := slices.MinFunc(slices.Collect(maps.Keys(t.copied)), func(a, b string) int { return t.copied[a] - t.copied[b] })
	copier, err := c.copierOf(t)
	if err != nil {
		return err
	}
	return copier.copy(c, b, narrowest, false)
}

// addsColumnsTo reports whether a table's definition is another, or what ADD COLUMN makes of it.
func addsColumnsTo(wider, narrower string) bool {
	if len(wider) <= len(narrower) {
		return wider == narrower
	}
	l, depth := sqltext.Lexer{Text: narrower}, 0
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		// Text that is added anywhere but at a column's end would change that column.
		if depth == 1 && (t.Is(",") || t.Is(")")) {
			before, after := narrower[:l.End-1], narrower[l.End-1:]
			if strings.HasPrefix(wider, before+", ") && strings.HasSuffix(wider, after) {
				return true
			}
		}
		if t.Is("(") {
			depth++
		} else if t.Is(")") {
			depth--
		}
	}
	return false
}

// rowCopier has the statements that copy a row, for the columns that the table has at present.
type rowCopier struct {
	*followedTable
	read, write string
	// stored is how many of the columns that are read can be written. The generated ones come last.
	stored int
}

func (c *conn) copierOf(t *followedTable) (rowCopier, error) {
	const columnName, hidden = 1, 6
	columns, err := c.query(pragmaOn("table_xinfo", t.name))
	var stored, generated []string
	if t.rowID != "" {
		stored = append(stored, t.rowID)
	}
	for _, column := range columns {
		if name := sqlite3.QuoteIdentifier(text(column[columnName])); column[hidden] == int64(0) {
			stored = append(stored, name)
		} else {
			generated = append(generated, name)
		}
	}
	return rowCopier{
		followedTable: t, stored: len(stored),
		read:  "SELECT " + strings.Join(slices.Concat(stored, generated), ", ") + " FROM " + t.from + t.match,
		write: "INSERT OR ABORT INTO " + t.from + "(" + strings.Join(stored, ", ") + ") VALUES(?" + strings.Repeat(", ?", max(len(stored)-1, 0)) + ")",
	}, err
}

// copy gives the draft c's row under a key, if told to insert, and spoils the build unless the two then read alike.
func (r rowCopier) copy(c *conn, b *IndexBuild, key string, insert bool) error {
	want, err := c.query(r.read, valuesOf(key)...)
	if err != nil {
		b.spoil()
		return err
	}
	b.inDraft(func() error {
		if insert && len(want) > 0 {
			r.copied[key] = len(want[0])
			if err := b.draft.exec(r.write, want[0][:r.stored]...); err != nil {
				return err
			}
		}
		got, err := b.draft.query(r.read, valuesOf(key)...)
		if err == nil && !reflect.DeepEqual(got, want) {
			return errDraftDiffers
		}
		return err
	})
	return nil
}
