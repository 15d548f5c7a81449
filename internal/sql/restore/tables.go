package restore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// tables is a connection that compares two files.
type tables struct{ *engine.PlainFile }

func withTables(ctx context.Context, path string, fn func(tables) error) error {
	return engine.WithFile(ctx, path, "ro", func(f *engine.PlainFile) error { return fn(tables{f}) })
}

// attachTables lets a read-only connection see another file's tables. Under a schema's name other than main, SQLite can't
// load a view or trigger that says "main", and only writable_schema has it pass over those.
func (f tables) attachTables(path, schema string) error {
	return f.Exec(`PRAGMA writable_schema = ON; ATTACH ` + sqlite3.Quote(path) + ` AS ` + schema)
}

// eachRow is query for a result that may not fit in memory.
func (f tables) eachRow(query string, do func(*sqlite3.Stmt) error) error {
	stmt, _, err := f.DB.Prepare(query)
	if err != nil {
		return f.Explain(err)
	}
	for err == nil && stmt.Step() {
		err = do(stmt)
	}
	return errors.Join(err, f.Explain(errors.Join(stmt.Err(), stmt.Close())))
}

// storedColumns returns the quoted names of the columns that an INSERT can set, or none if there is no such table.
func (f tables) storedColumns(schema, table string) (columns []string, err error) {
	rows, err := f.Query(fmt.Sprintf(`SELECT name FROM pragma_table_xinfo(%s, %s) WHERE hidden = 0`, sqlite3.Quote(table), sqlite3.Quote(schema)))
	for _, row := range rows {
		columns = append(columns, sqlite3.QuoteIdentifier(text(row[0])))
	}
	return columns, err
}

// keyColumn is one of those that identify a row. Its name is quoted, and its collation is a clause or empty.
type keyColumn struct {
	name, collation string
	descending      bool
}

// keyOf returns those by which one of main's tables is stored, or none if its columns have taken every name of its row id.
func (f tables) keyOf(table string) (key []keyColumn, _ error) {
	name := sqlite3.Quote(table)
	// index_xinfo describes a table only if it is WITHOUT ROWID.
	rows, err := f.Query(`SELECT name, coll, "desc" FROM pragma_index_xinfo(` + name + `, 'main') WHERE key`)
	for _, row := range rows {
		key = append(key, keyColumn{sqlite3.QuoteIdentifier(text(row[0])), " COLLATE " + sqlite3.QuoteIdentifier(text(row[1])), row[2] == int64(1)})
	}
	if err != nil || key != nil {
		return key, err
	}
	rows, err = f.Query(`SELECT column1 FROM (VALUES ('rowid'), ('oid'), ('_rowid_'))
		WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(` + name + `, 'main'))`)
	if len(rows) == 0 {
		return nil, err
	}
	return []keyColumn{{name: text(rows[0][0])}}, nil
}

func says(err error, words string) bool { return err != nil && strings.Contains(err.Error(), words) }

var text, integer = programs.As[string], programs.As[int64]
