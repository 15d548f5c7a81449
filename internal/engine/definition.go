package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// definition is what the text of a CREATE, DROP or ALTER says about its object.
type definition struct {
	action      string // create, drop or alter
	objectType  string // as in sqlite_schema
	object      string
	subject     string // the table of a new index
	conditional bool   // IF EXISTS or IF NOT EXISTS
	// listsColumns says that it creates an ordinary table from a list of columns, and addsColumn that it is ADD COLUMN.
	listsColumns, addsColumn bool
	// reparses says that it renames or drops something, for which SQLite parses every stored definition again.
	reparses bool
	// temporary is set by the text if it says so, and by [conn.locate] if the object turns out to be.
	temporary bool
}

func (d *definition) read(l *lexer, action token) {
	d.action = action.name()
	d.temporary = l.accept("temp") || l.accept("temporary")
	virtual := l.accept("virtual")
	l.accept("unique")
	d.objectType = l.next().name()
	if d.conditional = l.accept("if"); d.conditional {
		l.accept("not")
		l.accept("exists")
	}
	if d.object = l.next().name(); l.accept(".") {
		d.temporary, d.object = d.temporary || d.object == "temp", l.next().name()
	}
	if d.objectType == "index" && l.accept("on") {
		d.subject = l.next().name()
	}
	d.listsColumns = d.action == "create" && d.objectType == "table" && !virtual && l.accept("(")
	d.reparses = d.action == "alter" && (l.accept("rename") || l.accept("drop"))
	d.addsColumn = !d.reparses && d.action == "alter" && l.accept("add") && !l.accept("constraint") && !l.accept("check")
	// The authorizer refuses these two in the temporary schema.
	d.temporary = d.temporary && !virtual && d.objectType != "trigger"
}

func (d definition) createsTemporary() bool { return d.temporary && d.action == "create" }

// locate finds out whether a definition is about a temporary object. No name is in both schemas.
func (c *conn) locate(d *definition) error {
	if !c.hasTemporary || d.temporary || d.action == "" || d.action == "create" && d.subject == "" {
		return nil
	}
	name := d.object
	if d.subject != "" {
		name = d.subject
	}
	found, err := c.query(`SELECT 1 FROM temp.sqlite_schema WHERE name = ? COLLATE NOCASE`, name)
	d.temporary = len(found) > 0
	return err
}

// checkTemporaryNames refuses a temporary object that hides a lasting one. Once the transaction had ended,
// statements that were meant for the first would reach the second.
func (c *conn) checkTemporaryNames() error {
	if !c.hasTemporary {
		return nil
	}
	both, err := c.query(`SELECT t.name FROM temp.sqlite_schema t JOIN main.sqlite_schema m ON m.name = t.name COLLATE NOCASE
		WHERE t.name NOT LIKE 'sqlite\_%' ESCAPE '\' UNION ALL SELECT name FROM temp.sqlite_schema WHERE name LIKE 'strand\_%' ESCAPE '\'`)
	if len(both) > 0 {
		return unsupported("the temporary name "+text(both[0][0]), "it would hide a lasting object until the transaction ends; choose another")
	}
	return err
}

// changesNothing reports whether an IF EXISTS or IF NOT EXISTS leaves a definition with nothing to do.
// Programs send those whenever they start, whoever runs them.
func (c *conn) changesNothing(d *definition) (bool, error) {
	if !d.conditional || d.temporary {
		return false, nil
	}
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE type = ? AND name = ? COLLATE NOCASE`, d.objectType, d.object)
	return (len(found) > 0) == (d.action == "create"), err
}

var dateFunctions = []string{"date", "time", "datetime", "julianday", "unixepoch", "strftime"}

// screenTimeZones refuses a definition whose default, trigger or view would fail whenever it was used.
func screenTimeZones(l lexer) *failure.Error {
	var dated []bool // for each open parenthesis, whether it holds a date function's arguments
	var last token
	for t := l.next(); t.kind != tokenEnd; last, t = t, l.next() {
		switch {
		case t.is("("):
			dated = append(dated, slices.ContainsFunc(dateFunctions, last.is))
		case t.is(")"):
			dated = dated[:max(len(dated)-1, 0)]
		case t.kind == tokenString && len(dated) > 0 && dated[len(dated)-1] && isTimeZoneModifier(t.unquoted()):
			return errTimeZone(t.unquoted())
		}
	}
	return nil
}

func isTimeZoneModifier(text string) bool {
	return strings.EqualFold(text, "localtime") || strings.EqualFold(text, "utc")
}

func errTimeZone(modifier string) *failure.Error {
	return unsupported("the modifier '"+modifier+"'", "devices are in different time zones; give an offset such as '+02:00'")
}

// pragmaOn returns a pragma about one table. The pragma_ functions won't do, since a member's table can take their names.
func pragmaOn(pragma, table string) string {
	return "PRAGMA main." + pragma + "(" + sqlite3.QuoteIdentifier(table) + ")"
}
