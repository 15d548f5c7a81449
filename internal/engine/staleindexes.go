package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
)

// Each version of SQLite changes a few results of its functions, and an index holds those of the version that wrote it.
// A write through such a stale index skips rows, or passes a UNIQUE constraint. So a scrub begins by checking each index
// that may be stale against its table, and rebuilds those that differ.

// maxRebuiltIndexPages leaves room in a delta for the rest of a batch, even if nothing compresses.
const maxRebuiltIndexPages = pages.MaxDelta * 3 / 4 / pages.Size

// staleTables says, by root page, why a table's stale indexes could not be rebuilt. A rename doesn't change that page.
type staleTables map[int64]*failure.Error

// ChecksIndexes reports whether the next step is one that must come before any write.
func (s Scrub) ChecksIndexes() bool { return s.Unchecked != scrubbed }

// Again returns to the first table whose indexes were left stale, if there is one. A new [Writer] must.
func (s Scrub) Again() Scrub {
	s.Unchecked, s.Stale = cmp.Or(s.Stale, s.Unchecked), 0
	return s
}

// CheckIndexes takes such a step. If it returns a table as stale, the Writer refuses the programs that use that table.
func (w *Writer) CheckIndexes(ctx context.Context, at Scrub) (next Scrub, stale, err error) {
	root, table := int64(scrubbed), ""
	err = w.guarded(ctx, func(c *conn) error {
		tables, err := c.query(`SELECT rootpage, name, sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage >= max(?, 1) ORDER BY rootpage`, at.Unchecked)
		for _, t := range tables {
			if isSystem(text(t[1])) {
				continue
			}
			if indexes, err := c.suspectIndexes(text(t[1]), text(t[2])); err != nil {
				return err
			} else if len(indexes) > 0 {
				root, _ = t[0].(int64)
				table = text(t[1])
				return c.rebuildIfStale(table, indexes)
			}
		}
		return err
	})
	maps.DeleteFunc(w.stale, func(page int64, _ *failure.Error) bool { return at.Unchecked <= page && page <= root })
	if at.Unchecked = root; table == "" {
		return at, nil, err
	}
	at.Unchecked++
	if f, ok := errors.AsType[*failure.Error](err); ok && f.Code != failure.Internal {
		w.stale[root], at.Stale = f, cmp.Or(at.Stale, root)
		return at, errStale(table, f), nil
	}
	return at, nil, err
}

func errStale(table string, reason *failure.Error) error {
	code := failure.Rejected
	if failure.IsShortage(reason) {
		code = reason.Code
	}
	return failure.New(code, "an index of %s holds results that have changed since an earlier release, and could not be rebuilt (%s): "+
		"drop the index, or mend the rows and run REINDEX on the table in the same transaction", table, reason.Message)
}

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

// changedColumn matches a column whose order has changed, or whose value may have in the rows that are older than it.
var changedColumn = regexp.MustCompile(`(?i)collate\W+decimal|\bdefault[\s(+-]*(cast[\s(+-]*([\d.']|x'|cast\b)|-\s*x?')`)

// suspectIndexes lists those of a table's indexes that may hold such results. Its primary key comes first, since that may be the table itself.
func (c *conn) suspectIndexes(table, definition string) (names []string, _ error) {
	const virtualColumn = int64(2)
	indexes, err := c.query(pragmaOn("index_list", table))
	if len(indexes) == 0 {
		return nil, err
	}
	columns, err := c.query(pragmaOn("table_xinfo", table))
	if err != nil {
		return nil, err
	}
	computes := slices.ContainsFunc(columns, func(column []any) bool { return column[6] == virtualColumn })
	all := computes && mayHaveChanged(definition) || changedColumn.MatchString(definition)
	for _, index := range indexes {
		name := text(index[1])
		own, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'index' AND name = ?`, name)
		switch {
		case err != nil:
			return nil, err
		case !all && (len(own) == 0 || !mayHaveChanged(text(own[0][0]))):
		case index[3] == "pk":
			names = slices.Insert(names, 0, name)
		default:
			names = append(names, name)
		}
	}
	return names, nil
}

// hasStaleIndex must come last in a transaction, since it switches checks off. They may ask who writes, or when.
func (c *conn) hasStaleIndex(table string) (bool, error) {
	c.spoiled = true
	problems, err := c.query("PRAGMA ignore_check_constraints = ON; " + pragmaOn("integrity_check", table))
	if f, ok := errors.AsType[*failure.Error](err); ok && f.SQLite != 0 { // an expression has no result any more
		return true, nil
	}
	return slices.ContainsFunc(problems, func(problem []any) bool {
		return strings.Contains(text(problem[0]), " index ") || strings.Contains(text(problem[0]), "PRIMARY KEY")
	}), err
}

func (c *conn) rebuildIfStale(table string, indexes []string) error {
	if stale, err := c.hasStaleIndex(table); !stale {
		return err
	}
	c.file.maxWritten, c.written = maxRebuiltIndexPages, addName(c.written, caps.Fold(table))
	for _, index := range indexes {
		if err := c.exec("REINDEX main." + sqlite3.QuoteIdentifier(index)); err != nil {
			return err
		}
	}
	return nil
}

// noteUses remembers the tables of a member's statement, if any may be stale.
func (c *conn) noteUses(p *prepared) {
	if len(c.stale) > 0 {
		for _, name := range slices.Concat(p.reads, p.writes) {
			c.used = addName(c.used, name)
		}
	}
}

// refuseStaleTables fails a transaction that has used a table with a stale index, unless it has put that right.
func (c *conn) refuseStaleTables() error {
	for _, root := range slices.Sorted(maps.Keys(c.stale)) {
		found, err := c.query(`SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = ?`, root)
		stale := len(found) > 0
		if stale && c.schemaChanged {
			stale, err = c.hasStaleIndex(text(found[0][0]))
		}
		switch {
		case err != nil:
			return err
		case !stale:
			c.mended = append(c.mended, root)
		case slices.Contains(c.used, caps.Fold(text(found[0][0]))):
			return errStale(text(found[0][0]), c.stale[root])
		}
	}
	return nil
}
