package engine

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A row that is older than a column doesn't store it, and SQLite works its value out from the default. For a few defaults
// 3.54 and 3.55 disagree, and nothing records which of the values its users have seen. So only a person can say.

// column is a row of PRAGMA table_xinfo.
type column struct {
	name, declared, byDefault string
	virtual                   bool
}

func columnsOf(query queryFunc, table string) (columns []column, _ error) {
	const name, declared, byDefault, hidden, virtual = 1, 2, 4, 6, int64(2)
	rows, err := query(pragmaOn("table_xinfo", table))
	for _, row := range rows {
		columns = append(columns, column{text(row[name]), text(row[declared]), text(row[byDefault]), row[hidden] == virtual})
	}
	return columns, err
}

// plainInteger matches the numbers that are the same text before and after they are parsed.
var plainInteger = regexp.MustCompile(`^(\d{1,9}|[1-9]\d{9,17})$`)

// constant describes a default that is a literal under signs and casts. SQLite gives old rows no other kind.
type constant struct {
	// inexact says that the literal is a number and no plain integer. odd says that it is a blob, or text that may now be the number infinity.
	inexact, odd bool
	negated      bool
	casts        []string // their affinities
}

func constantOf(expression string) (k constant) {
	l := sqltext.Lexer{Text: expression}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		switch {
		case t.Is("("), t.Is(")"), t.Is("+"), t.Is("cast"):
		case t.Is("-"):
			k.negated = true
		case t.Is("as"):
			declared, _, _ := strings.Cut(expression[l.End:], ")")
			k.casts = append(k.casts, affinityOf(declared))
			l.End += len(declared)
		case t.Is("x"), t.Kind == sqltext.TokenString:
			k.odd = k.odd || t.Is("x") || strings.Contains(t.Name(), "inf")
		case t.Is("."), '0' <= t.Text[0] && t.Text[0] <= '9':
			k.inexact = k.inexact || !plainInteger.MatchString(t.Text)
		default:
			return constant{}
		}
	}
	return k
}

// hasAmbiguousDefault reports whether releases of Strandline may have shown different values for rows that lack the column.
func (c column) hasAmbiguousDefault() bool {
	k := constantOf(c.byDefault)
	if k.odd {
		return k.negated || len(k.casts) > 0
	}
	return k.inexact && (slices.Contains(k.casts, "text") || slices.Contains(k.casts, "numeric"))
}

// isAmbiguousElsewhere adds the defaults that every release reads alike, by [module.keepAddedDefaults], but other programs don't.
func (c column) isAmbiguousElsewhere() bool {
	return c.hasAmbiguousDefault() || (affinityOf(c.declared) == "text" && constantOf(c.byDefault).inexact)
}

// ambiguousColumns names those of a table's columns that are ambiguous and that some row lacks. src must have the table's pages.
func ambiguousColumns(query queryFunc, src pages.Source, table string, ambiguous func(column) bool) (string, error) {
	columns, err := columnsOf(query, table)
	if !slices.ContainsFunc(columns, ambiguous) {
		return "", err
	}
	columns = slices.DeleteFunc(columns, func(c column) bool { return c.virtual })
	// This describes a table only if it is WITHOUT ROWID, which may store a column of its key twice.
	fields, err := query(pragmaOn("index_xinfo", table))
	if err != nil {
		return "", err
	}
	root, err := query(`SELECT rootpage FROM main.sqlite_schema WHERE type = 'table' AND name = ` + sqlite3.Quote(table) + ` COLLATE NOCASE`)
	if err != nil {
		return "", err
	}
	width := max(len(columns), len(fields))
	shortest, err := shortestRecord(src, uint32(integer(root[0][0])), width)
	var names []string
	for _, c := range columns[max(len(columns)-(width-shortest), 0):] { // columns are only ever added at the end
		if ambiguous(c) {
			names = append(names, c.name)
		}
	}
	return strings.Join(names, ", "), err
}

// checkDefaults refuses a file, at path, whose rows might change their values by an import.
func (f *PlainFile) checkDefaults(path string, ambiguous func(column) bool) error {
	tables, err := f.Query(`SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0`)
	if err != nil {
		return err
	}
	src, err := openPageFile(path)
	if err != nil {
		return err
	}
	defer src.Close()
	for _, t := range tables {
		if names, err := ambiguousColumns(f.Query, src, text(t[0]), ambiguous); err != nil {
			return err
		} else if names != "" {
			return failure.New(failure.Invalid, "some rows of %s are older than a column whose default each version of SQLite reads differently (%s): "+
				"store their values with an UPDATE of every row, or use a dump by the SQLite that wrote the file", t[0], names)
		}
	}
	return nil
}

// checkAddedDefault follows ADD COLUMN, so that no more such rows arise.
func (c *conn) checkAddedDefault(table string) error {
	columns, err := columnsOf(c.query, table)
	if len(columns) == 0 || !columns[len(columns)-1].hasAmbiguousDefault() {
		return err
	}
	rows, err := c.query("SELECT 1 FROM " + shadowTable(table, "") + " LIMIT 1")
	if len(rows) > 0 {
		return unsupported("this default for existing rows", "each version of SQLite reads it differently; write it as a plain literal, such as '1.50'")
	}
	return err
}

// suspectsOn returns those of a table and its indexes. One for its defaults comes first.
func (c *conn) suspectsOn(table string) (found []suspect, _ error) {
	list, err := c.suspects()
	for _, s := range list {
		if _, owner, err := c.namesOf(s); err != nil {
			return nil, err
		} else if caps.Fold(owner) == table {
			found = append(found, s)
		}
	}
	slices.SortStableFunc(found, func(a, b suspect) int { return cmp.Compare(a.kind, b.kind) })
	return found, err
}

// settleDefault is [conn.redefine] for a table in quarantine, of which only an ambiguous default may change. No row is written,
// so it works at any size and whatever the table's triggers, and the rows that lack the column take the new default.
func (c *conn) settleDefault(table, name, changed string, suspects []suspect) error {
	isAmbiguous := func() (bool, error) {
		columns, err := columnsOf(c.query, table)
		return slices.ContainsFunc(columns, func(k column) bool { return caps.Fold(k.name) == name && k.hasAmbiguousDefault() }), err
	}
	was, err := isAmbiguous()
	if !was || suspects[0].kind != oldDefault {
		return cmp.Or(err, c.refusalOf(suspects[0]))
	}
	var layout []any
	var before, after, left string
	var still bool
	err = inTurn(
		func() (err error) { layout, err = c.layoutOf(table); return err },
		func() (err error) { before, err = c.meaningOf(table, name); return err },
		func() error { return c.define(table, changed) },
		func() error { return c.keepsLayout(table, layout) },
		func() (err error) { after, err = c.meaningOf(table, name); return err },
		func() (err error) { still, err = isAmbiguous(); return err })
	if err != nil {
		return err
	}
	if still || before != after {
		return failure.New(failure.SQL, "first give %s a plain literal for its default, and keep its type and collation", name)
	}
	err = inTurn(
		func() error { return c.reindexAndVerify(table) },
		// No statement has written to the table since it came into quarantine, so the committed pages have its rows.
		func() (err error) {
			left, err = ambiguousColumns(c.query, c.file.base, table, column.hasAmbiguousDefault)
			return err
		})
	if err != nil {
		return err
	}
	return c.conclude(suspects[0], left)
}

// reindexAndVerify makes a table's indexes agree with values that have changed in place, and fails if those break a constraint.
func (c *conn) reindexAndVerify(table string) error {
	if stale, err := c.hasStaleIndex(table); err != nil {
		return err
	} else if stale {
		if err := c.exec("REINDEX " + shadowTable(table, "")); err != nil {
			return err
		}
	}
	problems, err := c.query(pragmaOn("quick_check", table))
	if err == nil && problems[0][0] != "ok" {
		return failure.New(failure.Rejected, "%s", problems[0][0])
	}
	return err
}
