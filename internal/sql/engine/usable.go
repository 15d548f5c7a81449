package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// SQLite loads a schema without resolving it, so a definition that needs what a strand lacks fails only when it is used.
// This file finds those at once, by compiling a use of each.

// queryFunc runs the node's own SQL, on a strand or on an ordinary file.
type queryFunc func(sql string, args ...any) ([][]any, error)

// maxNamed bounds the objects that one error names.
const maxNamed = 10

// unusable lists objects, each with its reason.
type unusable []string

func (u *unusable) add(objectType, name any, reason error) {
	if reason != nil {
		*u = append(*u, fmt.Sprintf("the %s %s (%v)", objectType, name, reason))
	}
}

func (u unusable) err() error {
	if len(u) == 0 {
		return nil
	}
	if more := len(u) - maxNamed; more > 0 {
		u = append(u[:maxNamed:maxNamed], fmt.Sprintf("and %d more", more))
	}
	return failure.New(failure.SQL, "a strand can't use %s: change or drop it first", strings.Join(u, "; "))
}

func checkVirtualTables(query queryFunc) error {
	tables, err := query(`SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0`)
	if err != nil {
		return err
	}
	var found unusable
	for _, table := range tables {
		_, err := query("EXPLAIN SELECT * FROM main." + sqlite3.QuoteIdentifier(text(table[0])))
		found.add("virtual table", table[0], err)
	}
	return found.err()
}

// exportedMembers starts the definition of strand_members, and so tells an export from a database that only shares the name.
const exportedMembers = "CREATE TABLE strand_members(id TEXT PRIMARY KEY, name TEXT"

// exportedTables are the system's tables that an export holds.
var exportedTables = []string{"strand_members", "strand_devices", "strand_invitations", quarantineView, markTable}

func (f *PlainFile) isExport() (bool, error) {
	found, err := f.Query(`SELECT 1 FROM sqlite_schema WHERE instr(sql, ` + sqlite3.Quote(exportedMembers) + `) = 1`)
	return len(found) > 0, err
}

// checkUsable names every object of a file that would be lost in a strand, or fail there though it works in SQLite.
// A strand can hold a view, trigger or foreign key that fails when it is used, so its export may too.
func (f *PlainFile) checkUsable() error {
	objects, err := f.Query(`SELECT type, name, tbl_name, sql, rootpage FROM sqlite_schema WHERE sql NOT NULL AND name NOT LIKE 'sqlite\_%' ESCAPE '\'`)
	if err != nil {
		return err
	}
	isExport, err := f.isExport()
	if err != nil {
		return err
	}
	if err := checkSchemaMemory(f.DB); err != nil && !isExport {
		return err
	}
	isTable := func(name string) bool {
		return slices.ContainsFunc(objects, func(o []any) bool {
			return o[4] != int64(0) && o[0] == "table" && caps.Fold(text(o[1])) == caps.Fold(name)
		})
	}
	var found unusable
	for _, o := range objects {
		objectType, name, table, sql := text(o[0]), text(o[1]), text(o[2]), sqltext.Lexer{Text: text(o[3])}
		switch {
		case isExport && slices.Contains(exportedTables, name), name == markTable && f.hasWaiver():
		case isSystem(name) || isSystem(table):
			found.add(objectType, name, fmt.Errorf("names that start with %s belong to the system", sqltext.SystemPrefix))
		case (objectType == "table" || objectType == "view") && hidesPragma(name):
			found.add(objectType, name, errors.New(hidesPragmaReason))
		case screenDefinition(sql, isExport) != nil:
			found.add(objectType, name, screenDefinition(sql, isExport))
		case o[4] == int64(0) && objectType == "table" && !isExport && lacksOwnContent(sql.Text) && isTable(name+"_content"):
			found.add("table", name+"_content", fmt.Errorf("it would pass for a part of %s, which can't be written", name))
		case objectType == "table" && o[4] != int64(0):
			found.add(objectType, name, f.tryTable(name, isExport))
		case isExport && objectType != "table":
		case objectType == "trigger":
			found.add(objectType, name, f.tryTrigger(name, table, text(o[3])))
		case objectType == "table":
			found.add(objectType, name, f.tryVirtualTable(name, text(o[3])))
		case objectType == "view": // an index is tried with its table
			found.add(objectType, name, unlessBroken(f.compile(usesOf(f.Query, objectType, name)[0])))
		}
	}
	return found.err()
}

// lacksOwnContent reports whether a virtual table is an FTS5 table that has no part for its content.
func lacksOwnContent(definition string) bool {
	content, given := contentOption(definition)
	return given && (content != "" || !hasWord(definition, "contentless_unindexed"))
}

// usesOf returns statements whose compiling resolves a view, or the triggers on a table or view.
func usesOf(query queryFunc, objectType, table string) []string {
	name := "main." + sqlite3.QuoteIdentifier(table)
	if objectType != "trigger" {
		return []string{"SELECT * FROM " + name}
	}
	columns, _ := query(pragmaOn("table_info", table)) // a broken view has none, and is reported by itself
	var assignments []string
	for _, column := range columns {
		assignments = append(assignments, sqlite3.QuoteIdentifier(text(column[1]))+" = NULL")
	}
	return []string{"INSERT INTO " + name + " DEFAULT VALUES", "UPDATE " + name + " SET " + strings.Join(assignments, ", "), "DELETE FROM " + name}
}

// checkQuotedBodies refuses a transaction that has created a view or trigger with a string in double quotes.
// It waits for the commit, since what a body names may be created after it.
func (c *conn) checkQuotedBodies() error {
	var found unusable
	for _, name := range c.quotedBodies {
		objects, err := c.query(`SELECT type, name, tbl_name, sql FROM main.sqlite_schema WHERE type IN ('view', 'trigger') AND name = ? COLLATE NOCASE`, name)
		if err != nil {
			return err
		}
		for _, o := range objects {
			for _, use := range usesOf(c.query, text(o[0]), text(o[2])) {
				if word := missingQuoted(c.exec("EXPLAIN " + use)); word != "" && strings.Contains(text(o[3]), word) {
					found.add(text(o[0]), o[1], fmt.Errorf("no such column: %s; strings go in single-quotes", word))
					break
				}
			}
		}
	}
	return found.err()
}

// unlessBroken overlooks a view or trigger whose table or column has gone, since it fails in SQLite too.
func unlessBroken(err error) error {
	if err != nil && (strings.HasPrefix(err.Error(), "no such table") || strings.HasPrefix(err.Error(), "no such column")) {
		return nil
	}
	return err
}

func (f *PlainFile) compile(sql string) error {
	stmt, _, err := f.DB.Prepare(sql)
	_ = stmt.Close() // it never ran
	return f.world.explain(err)
}

// tryTable compiles an insert, which uses the table's defaults, checks, indexes and foreign keys.
// Of an export's table it only asks what a strand does as it creates one.
func (f *PlainFile) tryTable(name string, exported bool) error {
	if err := f.enforce(!exported, false); err != nil {
		return err
	}
	err := f.compile("INSERT INTO " + sqlite3.QuoteIdentifier(name) + " DEFAULT VALUES")
	if err != nil && strings.HasPrefix(err.Error(), "no such table: main."+sqltext.SystemPrefix) {
		return nil // the strand will have it
	}
	if exported && strings.HasPrefix(errorText(err), "unknown function") { // in a default
		return nil
	}
	return err
}

// tryTrigger compiles each kind of write to a trigger's table, and blames the trigger for an error that arises inside it.
func (f *PlainFile) tryTrigger(name, table, definition string) error {
	var inside string // the trigger that was last being compiled
	writes := usesOf(f.Query, "trigger", table)
	err := errors.Join(f.enforce(false, true), f.DB.SetAuthorizer(func(_ sqlite3.AuthorizerActionCode, _, _, _, inner string) sqlite3.AuthorizerReturnCode {
		if inner != "" {
			inside = inner
		}
		return sqlite3.AUTH_OK
	}))
	for _, write := range writes {
		inside = ""
		if failed := unlessBroken(f.compile(write)); err == nil && (inside == name || lacksPartOf(definition, failed)) {
			err = failed
		}
	}
	return err
}

// lacksPartOf reports whether an error is about a function or collation that a definition names.
// The authorizer isn't told whose WHEN is being compiled.
func lacksPartOf(definition string, err error) bool {
	for _, before := range []string{"function: ", "function ", "collation sequence: "} {
		if _, name, found := strings.Cut(errorText(err), before); found {
			return mentions(definition, caps.Fold(strings.TrimSuffix(name, "()")))
		}
	}
	return false
}

// tryVirtualTable also runs a search, since FTS5 looks its tokenizer up only when it needs it.
func (f *PlainFile) tryVirtualTable(name, definition string) error {
	use := usesOf(f.Query, "table", name)[0]
	if module, _ := moduleIn(definition); module == "fts5" {
		if _, err := f.Query(use + "('word') LIMIT 1"); strings.Contains(errorText(err), "tokenizer") {
			return err
		}
	}
	return unlessBroken(f.compile(use))
}

func (f *PlainFile) enforce(foreignKeys, triggers bool) error {
	_, err := f.DB.Config(sqlite3.DBCONFIG_ENABLE_FKEY, foreignKeys)
	if err == nil {
		_, err = f.DB.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, triggers)
	}
	return err
}

// checkValueSizes finds a row that no query on a strand could read.
func (f *PlainFile) checkValueSizes() error {
	tables, err := f.Query(`SELECT name FROM sqlite_schema, pragma_page_count WHERE type = 'table' AND rootpage > 0 AND page_count > ` + fmt.Sprint(programs.MaxValue/4096))
	if err != nil {
		return err
	}
	var found unusable
	for _, table := range tables {
		columns, err := f.Query(pragmaOn("table_info", text(table[0])))
		if err != nil {
			return err
		}
		var tests []string
		for _, column := range columns {
			tests = append(tests, fmt.Sprintf("octet_length(%s) > %d", sqlite3.QuoteIdentifier(text(column[1])), programs.MaxValue))
		}
		rows, err := f.Query("SELECT 1 FROM " + sqlite3.QuoteIdentifier(text(table[0])) + " WHERE 1 IN (" + strings.Join(tests, ", ") + ") LIMIT 1")
		if len(rows) > 0 {
			err = programs.ErrTooLarge("one of its values", programs.MaxValue, "store it in parts")
		}
		found.add("table", table[0], err)
	}
	return found.err()
}
