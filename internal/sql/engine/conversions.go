package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// ALTER COLUMN converts values with the triggers off. If that changes their text, as from '0042' to 42, a search index
// over them would be wrong, and so would any copy that a trigger keeps. Rebuilding an index is no cure: its triggers
// may have left rows out on purpose, and one without content has nothing to be rebuilt from.

// keepingCopiesRight runs a conversion, and fails if that has changed the text of a value of which there may be a copy.
func (c *conn) keepingCopiesRight(table, column string, convert func() error) error {
	columns, err := c.withGenerated(table, column)
	if err != nil {
		return err
	}
	keepers, err := c.copyKeepers(table, columns)
	if err != nil {
		return err
	} else if keepers == nil {
		return convert()
	}
	var texts []string
	for _, name := range columns {
		texts = append(texts, fmt.Sprintf("iif(typeof(%s) = 'blob', %[1]s, CAST(%[1]s AS TEXT)) COLLATE BINARY", sqlite3.QuoteIdentifier(name)))
	}
	const aside = "temp.strand_private_texts"
	selectTexts := "SELECT " + strings.Join(texts, ", ") + " FROM main." + sqlite3.QuoteIdentifier(table)
	var changed [][]any
	err = inTurn(
		func() error { return c.exec("CREATE TABLE " + aside + " AS " + selectTexts) },
		convert,
		func() (err error) {
			changed, err = c.query("SELECT * FROM " + aside + " EXCEPT " + selectTexts + " LIMIT 1")
			return err
		},
		func() error { return c.exec("DROP TABLE " + aside) })
	if err != nil || len(changed) == 0 {
		return err
	}
	return failure.New(failure.Rejected, "converting %s.%s changes values such as '%s' without telling %s: "+
		"first UPDATE the values to their new form, or drop those and create them again afterwards",
		table, column, failure.Shorten(text(changed[0][0]), 50), strings.Join(keepers[:min(len(keepers), maxNamed)], ", "))
}

// withGenerated lists a column, and those of its table that may be computed from it.
func (c *conn) withGenerated(table, column string) ([]string, error) {
	const name, hidden = 1, 6
	all, err := c.query(pragmaOn("table_xinfo", table))
	columns := []string{column}
	for _, other := range all {
		if other[hidden] != int64(0) {
			columns = addName(columns, caps.Fold(text(other[name])))
		}
	}
	return columns, err
}

// copyKeepers names the search indexes and triggers that may have copied some columns. It goes by the names in their
// definitions, and takes a view of the table to show every column.
func (c *conn) copyKeepers(table string, columns []string) (keepers []string, _ error) {
	const kind, name, definition = 0, 1, 2
	objects, err := c.query(`SELECT type, name, sql FROM main.sqlite_schema WHERE rootpage = 0`)
	sources := []string{table}
	for i := 0; i < len(sources); i++ {
		for _, o := range objects {
			if o[kind] == "view" && mentions(text(o[definition]), sources[i]) {
				sources = addName(sources, caps.Fold(text(o[name])))
			}
		}
	}
	for _, o := range objects {
		sql := text(o[definition])
		content, _ := contentOption(sql)
		switch reads := mentions(sql, table) && mentions(sql, columns...) || mentions(sql, sources[1:]...); {
		case reads && o[kind] == "trigger" && writesRows(sql):
			keepers = append(keepers, "the trigger "+text(o[name]))
		case reads && o[kind] == "table" && slices.Contains(sources, content):
			keepers = append(keepers, "the search index "+text(o[name]))
		}
	}
	return keepers, err
}

// writesRows reports whether a trigger does more than check.
func writesRows(trigger string) bool {
	l := sqltext.Lexer{Text: trigger}
	for t := l.Next(); !t.Is("begin") && t.Kind != sqltext.TokenEnd; t = l.Next() {
		continue
	}
	return hasWord(trigger[l.End:], "into", "update", "delete")
}
