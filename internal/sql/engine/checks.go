package engine

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// circumstantial lists the functions whose answer depends on the transaction, and not only on their arguments.
var circumstantial = []string{
	"strand_member", "strand_device", "strand_position", "strand_stale",
	"random", "randomblob", "uuid7", "changes", "total_changes", "last_insert_rowid",
}

// clockWords are the only way for a check to read the clock. SQLite refuses 'now' there.
var clockWords = []string{"current_timestamp", "current_date", "current_time"}

// check is a CHECK constraint.
type check struct {
	text string // in its parentheses
	// asksWho and asksWhen say that it calls a circumstantial function, and that it reads the clock.
	asksWho, asksWhen bool
	inexact           bool // it calls a function whose last bit may differ
}

// isFact reports whether k is about a row alone, and so must hold for as long as the row is there.
func (k check) isFact() bool { return !k.asksWho && !k.asksWhen }

// checksIn returns those checks of a definition that are wanted.
func checksIn(sql string, wanted func(check) bool) (checks []check) {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if !t.Is("check") || !l.Accept("(") {
			continue
		}
		var k check
		start := l.Start
		for depth := 1; depth > 0 && t.Kind != sqltext.TokenEnd; {
			before := t
			switch t = l.Next(); {
			case t.Is("("):
				depth++
				k.asksWho = k.asksWho || slices.Contains(circumstantial, before.Name())
				k.asksWhen = k.asksWhen || slices.Contains(clockWords, before.Name())
				k.inexact = k.inexact || inexactUnary[before.Name()] != nil || inexactBinary[before.Name()] != nil
			case t.Is(")"):
				depth--
			case slices.ContainsFunc(clockWords, t.Is):
				k.asksWhen = true
			}
		}
		if k.text = sql[start:l.End]; wanted(k) {
			checks = append(checks, k)
		}
	}
	return checks
}

// verifyChecks finds rows that were written while checks were switched off, or before the schema was edited by hand.
func verifyChecks(query queryFunc, table string, checks []check) error {
	for _, k := range checks {
		rows, err := query("SELECT 1 FROM " + sqlite3.QuoteIdentifier(table) + " WHERE NOT " + k.text + " LIMIT 1")
		if len(rows) > 0 || errors.Is(err, failure.Rejected) {
			f := failure.New(failure.Rejected, "CHECK constraint failed: a row of %s breaks %s: correct the row or the check", table, failure.Shorten(k.text, 200))
			f.SQLite = int(sqlite3.CONSTRAINT_CHECK)
			return f
		} else if err != nil {
			return err
		}
	}
	return nil
}

// verifyStoredChecks is verifyChecks for checks that are in the schema, where a double-quoted word that names no column is a
// string. Earlier releases let ADD COLUMN store those.
func (c *conn) verifyStoredChecks(table string, checks []check) error {
	if len(checks) == 0 {
		return nil
	}
	return c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_DQS_DML: true}, func() error { return verifyChecks(c.screenedQuery, table, checks) })
}

// addColumn runs an ALTER TABLE that adds a column. SQLite would put every row through all of the table's checks, as if
// this member wrote it now. No row is written, so only the new column's checks apply.
func (c *conn) addColumn(p *prepared, args []byte) error {
	// SQLite tests a generated column's NOT NULL by a statement of its own.
	if err := c.screenOwn("SELECT * FROM " + sqlite3.QuoteIdentifier(p.Object) + " NOT INDEXED"); err != nil {
		return err
	}
	if err := c.withoutChecks(func() error { return c.execute(p, args, &c.out) }); err != nil {
		return err
	}
	if err := cmp.Or(c.resolveColumn(p.Object, p.sql), c.checkAddedDefault(p.Object)); err != nil {
		return err
	}
	if hasWord(p.sql, "as") {
		if err := verifyGenerated(c.screenedQuery, p.Object, func(name string) bool { return mentions(p.sql, name) }); err != nil {
			return err
		}
	}
	return verifyChecks(c.screenedQuery, p.Object, checksIn(p.sql, func(check) bool { return true }))
}

// verifyGenerated computes a table's wanted virtual columns for every row. SQLite adds one without doing so, and a row
// for which that fails can then be neither checked nor restored.
func verifyGenerated(query queryFunc, table string, wanted func(column string) bool) error {
	const name, hidden, virtual = 1, 6, int64(2)
	columns, err := query("PRAGMA table_xinfo(" + sqlite3.Quote(table) + ")")
	for _, column := range columns {
		if column[hidden] != virtual || !wanted(caps.Fold(text(column[name]))) {
			continue
		}
		_, err := query("SELECT count(" + sqlite3.QuoteIdentifier(text(column[name])) + ") FROM " + sqlite3.QuoteIdentifier(table) + " NOT INDEXED")
		if errors.Is(err, failure.SQL) && failure.From(err).SQLite == int(sqlite3.ERROR) { // and not damage
			return failure.New(failure.Rejected, "the column %s can't be computed for a row of %s (%v): correct the row or the expression", column[name], table, err)
		} else if err != nil {
			return err
		}
	}
	return err
}

// resolveColumn compiles the expressions in a column's new definition. SQLite reads them only as part of a stored schema,
// where a quoted name that is missing passes for a string, and a parameter for NULL.
func (c *conn) resolveColumn(table, definition string) error {
	l := sqltext.Lexer{Text: definition}
	for t := l.NextOuter(); t.Kind != sqltext.TokenEnd; t = l.NextOuter() {
		if start, ahead := l.End, l; (t.Is("as") || t.Is("check") || t.Is("default")) && ahead.Accept("(") {
			l.NextOuter()
			if err := c.exec("SELECT " + definition[start:l.End] + " FROM " + sqlite3.QuoteIdentifier(table) + " WHERE 0"); err != nil {
				return err
			}
		}
	}
	return nil
}

// planCopy decides whether INSERT INTO a SELECT * FROM b may copy whole records. That is how a rebuild keeps hidden
// row ids, but it skips the checks that the tables share. Into an empty table, those can be run afterwards.
func (c *conn) planCopy(p *prepared) error {
	found, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name = ? COLLATE NOCASE`, p.Table)
	if len(found) > 0 && c.hasTemporary && !c.world.env.Caps.Has(caps.Schema) {
		return nil // the member may have defined the source, and given it rows or index entries that break its own rules
	}
	if len(found) == 0 && err == nil && c.hasTemporary {
		found, err = c.query(`SELECT sql FROM temp.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE`, p.Table)
	}
	if len(found) == 0 {
		return err
	}
	checks := checksIn(text(found[0][0]), func(k check) bool { return !k.isFact() })
	if checks != nil && p.Override != "" {
		return nil // a row that fails one is to be skipped, or to keep those before it
	}
	rows, err := c.query("SELECT 1 FROM " + sqlite3.QuoteIdentifier(p.Table) + " LIMIT 1")
	if p.copiesRecords = len(rows) == 0; p.copiesRecords {
		p.skippedChecks = checks
	}
	return err
}

func (p *prepared) inspectsIntegrity() bool {
	isInspection := func(name string) bool {
		name = strings.TrimPrefix(name, "pragma_")
		return name == "integrity_check" || name == "quick_check"
	}
	return isInspection(p.Pragma) || slices.ContainsFunc(p.reads, isInspection)
}

// withoutChecks runs fn on rows that passed their checks as they were written, perhaps by another member.
func (c *conn) withoutChecks(fn func() error) error {
	err := c.exec("PRAGMA ignore_check_constraints = ON")
	if err == nil {
		err = fn()
	}
	if restoring := c.exec("PRAGMA ignore_check_constraints = OFF"); restoring != nil {
		c.ended, c.spoiled = true, true
		return restoring
	}
	return err
}

// renewSearchLayouts precedes a check of integrity. FTS5 remembers the layout of its index. A search finds out whether
// that still holds, and its own check doesn't.
func (c *conn) renewSearchLayouts() error {
	tables, err := c.query(`SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%fts5%'`)
	for _, table := range tables {
		_ = c.exec("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(text(table[0])) + " LIMIT 1") // what is wrong with it is for the check to say
	}
	return err
}
