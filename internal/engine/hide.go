package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

// ownCatalogs maps the tables that list a database's objects to the column that names each one's table.
var ownCatalogs = map[string]string{"sqlite_master": "tbl_name", "sqlite_schema": "tbl_name", "pragma_table_list": "name"}

// withoutSystemTables rewrites a query of the schema so that it lists only the members' own objects. Migration tools
// would otherwise try to drop the system's. A common table expression takes the catalog's name, which leaves the query's
// own text, and so its column names, as they are. It returns "" if there is nothing to hide.
func withoutSystemTables(sql string, s *shape) string {
	if s.pragma == "table_list" && !s.hasValue {
		sql = "SELECT * FROM pragma_table_list"
	}
	l := lexer{text: sql}
	l.skipSemicolons()
	start := l
	if verb := l.next(); s.class != classQuery || !verb.is("select") && !verb.is("with") {
		return ""
	}
	var catalogs []string
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		switch {
		case t.is("rowid"), t.is("_rowid_"), t.is("oid"):
			return "" // which only the real table has
		case t.kind == tokenString || len(t.text) < len("sqlite_master"):
		case ownCatalogs[t.name()] != "" && !l.accept("("):
			catalogs = addName(catalogs, t.name())
		}
	}
	if catalogs == nil {
		return ""
	}
	for i, name := range catalogs {
		catalogs[i] = name + " AS NOT MATERIALIZED (SELECT * FROM main." + name + " WHERE " + ownCatalogs[name] + " NOT GLOB '" + systemPrefix + "*')"
	}
	joint := " "
	if start.accept("with") {
		start.accept("recursive") // a word that SQLite doesn't need
		joint = ", "
	}
	return "WITH " + strings.Join(catalogs, ", ") + joint + sql[start.end:]
}

// screenPrivateNames backs up the authorizer, which isn't told of a table that is only joined with USING.
//
// SQLite takes a string for a name wherever a name belongs. In a definition, which isn't resolved until it is used, the
// prefix is therefore refused in any form. In other statements, [conn.screenPrivateTables] tells names from data.
func screenPrivateNames(l lexer, definition bool) error {
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if len(t.text) < len(privatePrefix) {
			continue
		}
		if definition && strings.Contains(t.name(), privatePrefix) || t.kind != tokenString && t.isPrivate() {
			return errPrivate(t.name())
		}
	}
	return nil
}

func (t token) isPrivate() bool { return IsPrivate(strings.TrimLeft(t.text, "'\"`[")) }

// hasPrivateString reports whether a statement has a string that may be the name of a private table, or only data.
func hasPrivateString(sql string) bool {
	l := lexer{text: sql}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if t.kind == tokenString && t.isPrivate() {
			return true
		}
	}
	return false
}

// screenPrivateTables refuses a statement whose code opens a private table. It may name one by a string, or reach it through
// a view or trigger. No such definition can be made now, but the first release let some through, so a strand may hold one.
// It can still be dropped.
func (c *conn) screenPrivateTables(p *prepared) error {
	if c.namesPrivate == nil {
		if err := c.findPrivateViews(); err != nil {
			return err
		}
	}
	if p.stmt == nil || p.pragma != "" || p.class == classSchema && p.action != "create" && p.verb == "" || !*c.namesPrivate && !hasPrivateString(p.text) {
		return nil
	}
	l := lexer{text: p.text}
	l.skipSemicolons()
	l.acceptExplain()
	tables, err := c.tablesOpened(&prepared{text: p.text[l.end:], params: p.params})
	if i := slices.IndexFunc(tables, IsPrivate); i >= 0 {
		return errPrivate(tables[i])
	}
	return err
}

// findPrivateViews lists the views that read a private table. FTS5 compiles its own statements on a view that is its
// content, and only the authorizer sees those.
func (c *conn) findPrivateViews() error {
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE type IN ('view', 'trigger') AND instr(lower(sql), ?)`, privatePrefix)
	var views [][]any
	if len(found) > 0 {
		views, err = c.query(`SELECT name FROM main.sqlite_schema WHERE type = 'view'`)
	}
	if err != nil {
		return err
	}
	c.privateViews = nil
	for _, view := range views {
		tables, err := c.tablesOpened(&prepared{text: "SELECT * FROM main." + sqlite3.QuoteIdentifier(text(view[0]))})
		if err != nil && !errors.Is(err, failure.SQL) { // a view that doesn't compile reads nothing
			return err
		}
		if slices.ContainsFunc(tables, IsPrivate) {
			c.privateViews = append(c.privateViews, caps.Fold(text(view[0])))
		}
	}
	c.namesPrivate = new(len(found) > 0)
	return nil
}

// forbidPrivateView is asked about the statements that SQLite compiles while a member's runs.
func (c *conn) forbidPrivateView(name string) *failure.Error {
	if c.compiling != nil || len(c.privateViews) == 0 || !slices.Contains(c.privateViews, caps.Fold(name)) {
		return nil
	}
	return failure.New(failure.Forbidden, "the view %s reads a table that is private to the system", name)
}
