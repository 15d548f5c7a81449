package engine

import (
	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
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
	err := c.reloadSchema()
	if err == nil {
		err = checkVirtualTables(c.query)
	}
	c.ended = c.ended || err != nil
	return err
}

// reloadAfter follows a statement about savepoints, in a transaction that has had the schema reloaded.
func (c *conn) reloadAfter(sql string) error {
	if verb, _ := savepointOf(sql); verb != "rollback" {
		return nil
	}
	return c.reloadSchema()
}
