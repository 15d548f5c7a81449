package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A restore keeps a table only if the file defines it alike, and otherwise carries all its rows. But a migration that adds a
// column, or renames one or the table, rewrites no row. So where that would be too much, the restore first takes such changes back.
// It tries them on its copy of the strand, which it then compares as usual. A wrong guess therefore costs only more rows.

// realignment is a copy of the strand, and the statements that have changed it.
type realignment struct {
	file   *plainFile
	wanted []object
	done   []string
}

// realign changes the copy at held, and returns the statements that do the same to the strand.
func realign(ctx context.Context, held, wanted string, suspect []string) (statements []string, _ error) {
	columns := map[string][]string{}
	a := new(realignment)
	err := withFile(ctx, wanted, "ro", func(f *plainFile) (err error) {
		a.wanted, err = f.objectsOf("main")
		for _, o := range a.wanted {
			if o.isPlainTable() && err == nil {
				columns[o.name], err = f.allColumns(o.name)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	err = withFile(ctx, held, "rw", func(f *plainFile) error {
		a.file = f
		objects, err := f.objectsOf("main")
		if err != nil {
			return err
		}
		a.dropDependents(objects)
		for _, o := range objects {
			if o.isPlainTable() && !slices.Contains(a.wanted, o) && !slices.Contains(suspect, o.name) {
				if err := a.reshape(o.name, objects, columns); err != nil {
					return err
				}
			}
		}
		return a.respell()
	})
	return a.done, err
}

func (o object) isPlainTable() bool { return o.kind == "table" && !o.shadow }

func (f *plainFile) allColumns(table string) (names []string, _ error) {
	rows, err := f.query(`SELECT name FROM pragma_table_xinfo(` + sqlite3.Quote(table) + `, 'main')`)
	for _, row := range rows {
		names = append(names, text(row[0]))
	}
	return names, err
}

// try passes over a statement that SQLite refuses.
func (a *realignment) try(format string, args ...any) bool {
	statement := fmt.Sprintf(format, args...)
	if a.file.exec(statement) != nil {
		return false
	}
	a.done = append(a.done, statement)
	return true
}

// dropDependents drops what the restore would anyway, and what could keep a column from going.
func (a *realignment) dropDependents(objects []object) {
	for _, kind := range []string{"trigger", "view", "index"} {
		for _, o := range objects {
			if o.kind == kind && (kind != "index" || !slices.ContainsFunc(a.wanted, o.isNamesake)) {
				a.try("DROP %s IF EXISTS main.%s", kind, o.quoted())
			}
		}
	}
}

func (o object) isNamesake(other object) bool { return o.kind == other.kind && o.name == other.name }

// reshape gives a table the name and the columns' names that it seems to have had.
func (a *realignment) reshape(table string, held []object, wanted map[string][]string) error {
	columns, err := a.file.allColumns(table)
	if err != nil {
		return err
	}
	for _, o := range a.wanted {
		former := wanted[o.name]
		fits := o.isPlainTable() && len(former) <= len(columns) && slices.Equal(former, columns[:len(former)])
		if wanted[table] == nil && fits && !slices.ContainsFunc(held, o.isNamesake) &&
			a.try("ALTER TABLE main.%s RENAME TO %s", sqlite3.QuoteIdentifier(table), o.quoted()) {
			table = o.name
		}
	}
	former, name := wanted[table], sqlite3.QuoteIdentifier(table)
	if former == nil || len(former) > len(columns) {
		return nil
	}
	for i, column := range slices.Backward(columns) {
		if i >= len(former) {
			a.try("ALTER TABLE main.%s DROP COLUMN %s", name, sqlite3.QuoteIdentifier(column))
		} else if column != former[i] {
			a.try("ALTER TABLE main.%s RENAME COLUMN %s TO %s", name, sqlite3.QuoteIdentifier(column), sqlite3.QuoteIdentifier(former[i]))
		}
	}
	return nil
}

// respell puts back each definition that differs only in the quotes which a renaming adds.
func (a *realignment) respell() error {
	held, err := a.file.objectsOf("main")
	if err != nil {
		return err
	}
	if err := a.file.exec("PRAGMA writable_schema = ON"); err != nil {
		return err
	}
	for _, o := range held {
		i := slices.IndexFunc(a.wanted, o.isNamesake)
		if i >= 0 && (o.isPlainTable() || o.kind == "index") && o.sql != a.wanted[i].sql && areSpeltAlike(o.sql, a.wanted[i].sql) {
			a.try(respelling, sqlite3.Quote(a.wanted[i].sql), sqlite3.Quote(o.sql))
		}
	}
	return nil
}

const respelling = "UPDATE sqlite_schema SET sql = %s WHERE sql = %s"

// respellingOf recognizes that statement, which only a restore may make.
func respellingOf(sql string) edit {
	var texts []string
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenString {
			texts = append(texts, t.Unquoted())
		}
	}
	if len(texts) != 2 || sql != fmt.Sprintf(respelling, sqlite3.Quote(texts[0]), sqlite3.Quote(texts[1])) || !areSpeltAlike(texts[0], texts[1]) {
		return nil
	}
	return func(c *conn) error {
		if !c.restoring {
			return failure.New(failure.SQL, "table sqlite_master may not be modified")
		}
		c.members.clear()
		clear(c.tables)
		return cmp.Or(c.writeSchema(`UPDATE main.sqlite_schema SET sql = ? WHERE sql = ? AND tbl_name NOT LIKE 'strand\_%' ESCAPE '\'`, texts[0], texts[1]), c.reloadSchema())
	}
}

func areSpeltAlike(a, b string) bool { return slices.Equal(unquotedTokens(a), unquotedTokens(b)) }

// unquotedTokens are the same for two spellings of a name, but not for a name and a string.
func unquotedTokens(sql string) (tokens []string) {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenWord || t.Kind == sqltext.TokenName {
			tokens = append(tokens, t.Name())
		} else {
			tokens = append(tokens, t.Text)
		}
	}
	return tokens
}
