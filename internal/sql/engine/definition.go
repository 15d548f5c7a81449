package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// locate finds out whether a definition is about a temporary object. No name is in both schemas.
func (c *conn) locate(d *sqltext.Definition) error {
	if !c.hasTemporary || d.Temporary || d.Action == "" || d.Action == "create" && d.Subject == "" {
		return nil
	}
	name := d.Object
	if d.Subject != "" {
		name = d.Subject
	}
	found, err := c.query(`SELECT 1 FROM temp.sqlite_schema WHERE name = ? COLLATE NOCASE`, name)
	d.Temporary = len(found) > 0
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
func (c *conn) changesNothing(d *sqltext.Definition) (bool, error) {
	if !d.Conditional || d.Temporary {
		return false, nil
	}
	// To CREATE, a table and a view of one name are the same.
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE name = ?2 COLLATE NOCASE
		AND (type = ?1 OR ?3 = 'create' AND type IN ('table', 'view') AND ?1 IN ('table', 'view'))`, d.ObjectType, d.Object, d.Action)
	return (len(found) > 0) == (d.Action == "create"), err
}

var dateFunctions = []string{"date", "time", "datetime", "julianday", "unixepoch", "strftime"}

// screenTimeZones refuses a definition whose default, trigger or view would fail whenever it was used.
func screenTimeZones(l sqltext.Lexer) *failure.Error {
	var dated []bool // for each open parenthesis, whether it holds a date function's arguments
	var last sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		switch {
		case t.Is("("):
			dated = append(dated, slices.ContainsFunc(dateFunctions, last.Is))
		case t.Is(")"):
			dated = dated[:max(len(dated)-1, 0)]
		case t.Kind == sqltext.TokenString && len(dated) > 0 && dated[len(dated)-1] && isTimeZoneModifier(t.Unquoted()):
			return errTimeZone(t.Unquoted())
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
func pragmaOn(pragma, table string) string { return pragmaIn("main", pragma, table) }

func pragmaIn(schema, pragma, table string) string {
	return "PRAGMA " + schema + "." + pragma + "(" + sqlite3.QuoteIdentifier(table) + ")"
}
