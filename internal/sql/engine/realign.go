package engine

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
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
		for _, o := range a.wanted {
			if o.isPlainTable() && !slices.Contains(objects, o) {
				if err := a.reshape(o, columns[o.name], suspect); err != nil {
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

// likeliest returns the table that a wanted one seems to have become, with its columns. It has none if there is no such table.
func (a *realignment) likeliest(wanted object, former, suspect []string) (table object, columns []string, _ error) {
	held, err := a.file.objectsOf("main")
	isStillThere, most := slices.ContainsFunc(held, wanted.isNamesake), -1
	for _, o := range held {
		mayBe := o.isNamesake(wanted) || !isStillThere && !slices.ContainsFunc(a.wanted, o.isNamesake)
		if !o.isPlainTable() || !mayBe || slices.Contains(suspect, o.name) {
			continue
		}
		own, err := a.file.allColumns(o.name)
		if err != nil {
			return table, nil, err
		}
		shared := len(slices.DeleteFunc(slices.Clone(former), func(name string) bool { return !slices.Contains(own, name) }))
		if len(own) >= len(former) && shared > most {
			table, columns, most = o, own, shared
		}
	}
	return table, columns, err
}

// reshape gives that table the name and the columns that the file has for it.
func (a *realignment) reshape(wanted object, former, suspect []string) error {
	table, columns, err := a.likeliest(wanted, former, suspect)
	if columns == nil {
		return err
	}
	name := table.quoted()
	if table.name != wanted.name { // by way of a third name, since the two may differ only in case
		for _, next := range []string{"restore_" + rand.Text(), wanted.quoted()} {
			if a.try("ALTER TABLE main.%s RENAME TO %s", name, next) {
				name = next
			}
		}
	}
	for i, column := range slices.Backward(columns) {
		if i >= len(former) {
			err = cmp.Or(err, a.dropIndexesOf(wanted.name, column))
			a.try("ALTER TABLE main.%s DROP COLUMN %s", name, sqlite3.QuoteIdentifier(column))
		} else if column != former[i] {
			a.try("ALTER TABLE main.%s RENAME COLUMN %s TO %s", name, sqlite3.QuoteIdentifier(column), sqlite3.QuoteIdentifier(former[i]))
		}
	}
	return err
}

func (a *realignment) dropIndexesOf(table, column string) error {
	held, err := a.file.objectsOf("main")
	for _, o := range held {
		if o.kind == "index" && o.table == table && slices.Contains(unquotedTokens(o.sql), caps.Fold(column)) {
			a.try("DROP INDEX main.%s", o.quoted())
		}
	}
	return err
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
