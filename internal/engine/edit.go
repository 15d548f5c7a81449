package engine

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

// An edit carries out a change of schema that tools send and that this build of SQLite refuses. Each one writes the
// schema table by hand, so it must prove that the result loads, and describes the rows that are there.
type edit func(*conn) error

// editOf returns nil for a statement that SQLite should run itself.
func editOf(sql string, s *shape) edit {
	switch {
	case s.explain:
		return nil
	case s.action == "create" && s.conditional && s.object == "sqlite_sequence":
		return (*conn).createSequences
	case s.action == "alter":
		return columnEditOf(sql)
	case s.verb == caps.Insert && (s.table == "sqlite_schema" || s.table == "sqlite_master"):
		return dumpedTableOf(sql)
	}
	return nil
}

// createSequences makes sqlite_sequence, which a dump fills even if its last AUTOINCREMENT table was dropped.
func (c *conn) createSequences() error {
	return c.exec(`CREATE TABLE strand_private_counted(id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE strand_private_counted`)
}

// announceSchema moves the schema cookie, which makes every connection load the schema and its statistics again.
func (c *conn) announceSchema() error {
	return c.exec(`CREATE VIEW strand_private_changed AS SELECT 1; DROP VIEW strand_private_changed`)
}

// configured runs fn with some of the connection's switches set, and then puts them back.
func (c *conn) configured(switches map[sqlite3.DBConfig]bool, fn func() error) error {
	before := map[sqlite3.DBConfig]bool{}
	for option, value := range switches {
		before[option], _ = c.db.Config(option) // only an unknown option fails
		_, _ = c.db.Config(option, value)
	}
	err := fn() // after a panic the connection is thrown away
	for option, value := range before {
		_, _ = c.db.Config(option, value)
	}
	return err
}

func (c *conn) writeSchema(sql string, args ...any) error {
	return c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_DEFENSIVE: false, sqlite3.DBCONFIG_WRITABLE_SCHEMA: true}, func() error {
		if err := c.announceSchema(); err != nil {
			return err
		}
		return c.exec(sql, args...)
	})
}

// dumpedTableOf recognizes how the sqlite3 shell dumps a virtual table. It bypasses CREATE, so that the tables
// behind the virtual one can follow as ordinary ones, with their rows.
func dumpedTableOf(sql string) edit {
	l := lexer{text: sql[:cutStatement(sql).end]}
	var values []token
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if t.is("values") {
			values = []token{}
		} else if values != nil && t.kind != tokenOther {
			values = append(values, t)
		}
	}
	if len(values) != 5 || values[0].text != "'table'" || values[3].text != "0" || values[4].kind != tokenString {
		return nil
	}
	name, create := values[1].unquoted(), values[4].unquoted()
	if !hasPrefix(create, "CREATE VIRTUAL TABLE ") || cutStatement(create).end != len(create) || shapeOf(create).object != caps.Fold(name) {
		return nil
	}
	return func(c *conn) error {
		if isSystem(name) {
			return errSystem(name)
		}
		c.dumped = true
		return c.writeSchema(`INSERT INTO main.sqlite_schema VALUES('table', ?1, ?1, 0, ?2)`, name, create)
	}
}

// loadDumpedTables puts a dump's virtual tables to use, once all their parts are there.
func (c *conn) loadDumpedTables() error {
	if !c.dumped {
		return nil
	}
	c.dumped = false
	c.members.clear()
	clear(c.tables)
	err := c.exec("PRAGMA writable_schema = RESET")
	if err == nil {
		err = checkVirtualTables(c.query)
	}
	c.ended = c.ended || err != nil
	return err
}

// columnEditOf recognizes libSQL's ALTER TABLE t ALTER COLUMN c TO c ..., which replaces a column's whole definition.
func columnEditOf(sql string) edit {
	l := lexer{text: sql[:cutStatement(sql).end]}
	l.skipSemicolons()
	if !l.accept("alter") || !l.accept("table") {
		return nil
	}
	table := l.qualifiedName()
	if !l.accept("alter") {
		return nil
	}
	l.accept("column")
	column := l.next().name()
	if !l.accept("to") {
		return nil
	}
	replacement := l.text[l.end+spaceLen(l.text[l.end:]):]
	return func(c *conn) error { return c.replaceColumn(table, column, replacement) }
}

func (c *conn) replaceColumn(table, column, replacement string) error {
	if isSystem(table) || isInternal(table) {
		return errSystem(table)
	}
	found, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name = ? COLLATE NOCASE`, table)
	if err != nil {
		return err
	} else if len(found) == 0 {
		return failure.New(failure.SQL, "no such table: %s", table)
	}
	create := text(found[0][0])
	start, end := findColumn(create, column)
	if start == end {
		return failure.New(failure.SQL, "no such column: %s", column)
	}
	if _, end := findColumn("("+replacement+")", column); end != 1+len(replacement) {
		return failure.New(failure.SQL, "TO must be followed by one definition of the column %s: to rename it, use RENAME COLUMN", column)
	}
	layout, err := c.layoutOf(table)
	if err != nil {
		return err
	}
	// A row that is older than the column takes its value from the default, and the new type may store a value in
	// another way. So the rows are written before the change and after it.
	name := sqlite3.QuoteIdentifier(column)
	rewrite := "UPDATE OR ABORT main." + sqlite3.QuoteIdentifier(table) + " SET " + name + " = " + name
	for _, step := range []func() error{
		func() error { return c.rewriteRows(rewrite) },
		func() error {
			return c.writeSchema(`UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE`,
				create[:start]+replacement+create[end:], table)
		},
		func() error { return c.exec("PRAGMA writable_schema = RESET") },
		func() error { return c.keepsLayout(table, layout) },
		func() error { return c.rewriteRows(rewrite) },
		func() error { return verifyChecks(c.query, table, create[:start]+replacement+create[end:]) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	c.checkForeignKeys = true
	return nil
}

// rewriteRows runs an update that changes no value, so neither triggers nor the checks that ask who writes apply.
func (c *conn) rewriteRows(update string) error {
	return c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_ENABLE_TRIGGER: false, sqlite3.DBCONFIG_ENABLE_FKEY: false}, func() error {
		return c.withoutChecks(func() error { return c.exec(update) })
	})
}

// findColumn locates a column's definition in the first parentheses of sql. start equals end if there is none.
func findColumn(sql, column string) (start, end int) {
	l := lexer{text: sql}
	for depth, first := 0, false; ; {
		t := l.next()
		switch {
		case t.kind == tokenEnd, t.kind == tokenUnclosed:
			return 0, 0
		case depth == 1 && (t.is(",") || t.is(")")) && start > 0:
			return start, end
		case first && t.name() == column:
			start = l.start
		case t.is("("):
			depth++
		case t.is(")"):
			depth--
		}
		end, first = l.end, depth == 1 && (t.is("(") || t.is(","))
	}
}

// layoutOf describes all that decides where a table's rows and index entries are stored.
func (c *conn) layoutOf(table string) (layout []any, err error) {
	const indexName, columnName, columnInKey = 1, 1, 5
	clear(c.tables)
	t, err := c.describeTable(table)
	if err != nil {
		return nil, err
	}
	columns, err := c.query(pragmaOn("table_xinfo", table))
	for _, column := range columns {
		layout = append(layout, caps.Fold(text(column[columnName])), column[columnInKey:])
	}
	indexes, listing := c.query(pragmaOn("index_list", table))
	keys := []string{t.rowIDColumn, fmt.Sprint(t.autoIncrement)}
	for _, index := range indexes {
		key, describing := c.query(pragmaOn("index_xinfo", text(index[indexName])))
		keys, err = append(keys, strings.ToLower(fmt.Sprint(index[indexName:], key))), errors.Join(err, describing)
	}
	slices.Sort(keys) // loading the schema may list the indexes in another order
	return append(layout, keys), errors.Join(err, listing)
}

func (c *conn) keepsLayout(table string, before []any) error {
	after, err := c.layoutOf(table)
	if err != nil || !reflect.DeepEqual(before, after) {
		return failure.New(failure.SQL, "ALTER COLUMN needs a valid definition that changes no PRIMARY KEY, UNIQUE, indexed collation or "+
			"generated column: copy the rows of %s to a new table instead", table)
	}
	return nil
}
