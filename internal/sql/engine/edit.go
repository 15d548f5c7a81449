package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// An edit carries out a change of schema that tools send and that this build of SQLite refuses. Each one writes the
// schema table by hand, so it must prove that the result loads, and describes the rows that are there.
type edit func(*conn) error

// editOf returns nil for a statement that SQLite should run itself.
func editOf(sql string, s *sqltext.Shape) edit {
	switch {
	case s.Explain:
		return nil
	case s.Action == "create" && s.Conditional && s.Object == "sqlite_sequence":
		return (*conn).createSequences
	case s.Action == "alter":
		return columnEditOf(sql)
	case s.Verb == caps.Insert && (s.Table == "sqlite_schema" || s.Table == "sqlite_master"):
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

// reloadSchema makes SQLite read the schema again. It also makes it forget that the transaction has changed the
// schema, so that from then on it wouldn't do so by itself after a ROLLBACK TO.
func (c *conn) reloadSchema() error {
	c.reloaded = true
	return c.exec("PRAGMA writable_schema = RESET")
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
	l := sqltext.Lexer{Text: sql[:sqltext.CutStatement(sql).End]}
	var values []sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Is("values") {
			values = []sqltext.Token{}
		} else if values != nil && t.Kind != sqltext.TokenOther {
			values = append(values, t)
		}
	}
	if len(values) != 5 || values[0].Text != "'table'" || values[3].Text != "0" || values[4].Kind != sqltext.TokenString {
		return nil
	}
	name, create := values[1].Unquoted(), values[4].Unquoted()
	if !sqltext.HasPrefix(create, "CREATE VIRTUAL TABLE ") || sqltext.CutStatement(create).End != len(create) || sqltext.ShapeOf(create).Object != caps.Fold(name) {
		return nil
	}
	return func(c *conn) error {
		if isSystem(name) {
			return sqltext.ErrSystem(name)
		}
		c.dumped = append(c.dumped, caps.Fold(name))
		return c.writeSchema(`INSERT INTO main.sqlite_schema VALUES('table', ?1, ?1, 0, ?2)`, name, create)
	}
}

// loadDumpedTables puts a dump's virtual tables to use, once all their parts are there.
func (c *conn) loadDumpedTables() error {
	dumped := c.dumped
	if dumped == nil {
		return nil
	}
	c.dumped = nil
	c.members.clear()
	clear(c.tables)
	err := c.reloadSchema()
	if err == nil {
		err = checkVirtualTables(c.query)
	}
	if err == nil && !c.restoring {
		err = c.checkCopiedSearches(func(table string) bool { return slices.Contains(dumped, table) })
	}
	c.ended = c.ended || err != nil
	return err
}

// reloadAfter follows a statement about savepoints, in a transaction that has had the schema reloaded.
func (c *conn) reloadAfter(sql string) error {
	if verb, _ := sqltext.SavepointOf(sql); verb != "rollback" {
		return nil
	}
	return c.reloadSchema()
}
