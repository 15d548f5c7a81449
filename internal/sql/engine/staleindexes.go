package engine

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
)

// Each version of SQLite changes a few results of its functions, and an index holds those of the version that wrote it.
// Through such a stale index a read or write skips rows, or passes a UNIQUE constraint. So each index that may be stale is
// checked against its table, and rebuilt if they differ.

// changedResults matches whatever gives another result in SQLite 3.55 than in 3.54 for some value. Text that says "inf" is now a number
// to arithmetic and to CAST. Checking every index on an expression would hold up writes for seconds for each million rows.
var changedResults = regexp.MustCompile(`(?i)regexp|json|decimal|[-+*/%]|` +
	`\b(date|time|datetime|timediff|julianday|unixepoch|strftime|round|abs|substr|substring|printf|format|cast)\W*\(`)

// That text is now true, too. truthTest matches whatever may ask that of a value, and plainCondition the usual ways of
// writing a partial index that don't: comparisons of columns and constants, joined by AND, OR and NOT.
const (
	plainWord       = `(\w+|"[^"]*"|\x60[^\x60]*\x60|\[[^]]*\])`
	plainValue      = `\s*(` + plainWord + `(\.` + plainWord + `)?|('[^']*')+)\s*`
	plainComparison = `([\s(]|\bnot\b)*` + plainValue + `(\bis(\s+not)?\s+null|(==?|!=|<>|[<>]=?)` + plainValue +
		`|\b(not\s+)?(in\s*\(` + plainValue + `(,` + plainValue + `)*\)|between\b` + plainValue + `\band\b` + plainValue + `))[\s)]*`
)

var (
	truthTest      = regexp.MustCompile(`(?i)\b(where|not|and|or|case|i?if|true|false)\b`)
	plainCondition = regexp.MustCompile(`(?i)\bwhere\b` + plainComparison + `(\b(and|or)\b` + plainComparison + `)*$|\bnot\s+null\b`)
)

// mayHaveChanged reports whether a definition may give another result than it did in SQLite 3.54.
func mayHaveChanged(definition string) bool {
	return changedResults.MatchString(definition) || truthTest.MatchString(plainCondition.ReplaceAllString(definition, " "))
}

// changedOrder matches a column whose order has changed.
var changedOrder = regexp.MustCompile(`(?i)collate\W+decimal`)

// suspectIndexes lists those of a table's indexes that may hold such results. Its primary key comes first, since that may be the table itself.
func suspectIndexes(query queryFunc, table, definition string, columns []column) (list []suspect, _ error) {
	indexes, err := query(pragmaOn("index_list", table))
	if len(indexes) == 0 {
		return nil, err
	}
	computes := slices.ContainsFunc(columns, func(c column) bool { return c.virtual })
	all := (computes && mayHaveChanged(definition)) || changedOrder.MatchString(definition) || slices.ContainsFunc(columns, column.hasAmbiguousDefault)
	for _, index := range indexes {
		// The key of a table WITHOUT ROWID has only that table's row.
		own, err := query(`SELECT rootpage, iif(type = 'index', sql, '') FROM main.sqlite_schema
			WHERE type = 'index' AND name = ? OR type = 'table' AND name = ? ORDER BY type`, index[1], table)
		if err != nil {
			return nil, err
		}
		s := suspect{root: integer(own[0][0]), kind: staleIndex}
		switch {
		case !all && !mayHaveChanged(text(own[0][1])):
		case index[3] == "pk":
			list = slices.Insert(list, 0, s)
		default:
			list = append(list, s)
		}
	}
	return list, nil
}

// hasStaleIndex needs checks to be off, since they may ask who writes, or when.
func (c *conn) hasStaleIndex(table string) (bool, error) {
	problems, err := c.query(pragmaOn("integrity_check", table))
	if isDataFault(err) { // an expression has no result any more
		return true, nil
	}
	return slices.ContainsFunc(problems, func(problem []any) bool {
		return strings.Contains(text(problem[0]), " index ") || strings.Contains(text(problem[0]), "PRIMARY KEY")
	}), err
}

// checkIndex releases all of a table's indexes if they agree with it, and otherwise rebuilds this one.
func (c *conn) checkIndex(s suspect, name, table string) error {
	var stale bool
	err := c.withoutChecks(func() (err error) { stale, err = c.hasStaleIndex(table); return err })
	if err != nil {
		return err
	}
	if !stale {
		proved, err := c.suspectsOn(caps.Fold(table))
		return cmp.Or(err, c.replaceSuspects(func(s suspect) bool { return s.kind == staleIndex && slices.Contains(proved, s) }))
	}
	if name == table { // the key alone, or another index's failure would keep it from being rebuilt
		indexes, err := c.query(pragmaOn("index_list", table))
		if err != nil {
			return err
		}
		name = text(indexes[slices.IndexFunc(indexes, func(index []any) bool { return index[3] == "pk" })][1])
	}
	if err := c.exec("REINDEX main." + sqlite3.QuoteIdentifier(name)); err != nil {
		return err
	}
	return c.conclude(s, "")
}

// checkKeysIn compares f with its copy, which has each table WITHOUT ROWID in this SQLite's order, and only one of any keys that are equal in that.
func (f *PlainFile) checkKeysIn(ctx context.Context, target string) error {
	tables, err := f.Query(`SELECT name FROM pragma_table_list t
		WHERE schema = 'main' AND wr AND EXISTS (SELECT 1 FROM pragma_index_xinfo(t.name) WHERE key AND coll = 'decimal' COLLATE NOCASE)`)
	if len(tables) == 0 {
		return err
	}
	return WithFile(ctx, target, "ro", func(copied *PlainFile) error {
		for _, table := range tables {
			count := "SELECT count(*) FROM " + sqlite3.QuoteIdentifier(text(table[0])) + " NOT INDEXED"
			before, unread := f.Query(count)
			after, err := copied.Query(count)
			if err := cmp.Or(unread, err); err != nil {
				return err
			}
			if before[0][0] != after[0][0] {
				return failure.New(failure.Invalid, "some keys of %s are equal as decimals, though an earlier SQLite told them apart: mend them in a dump of the file", table[0])
			}
		}
		return nil
	})
}
