package engine

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// columnEditOf recognizes libSQL's ALTER TABLE t ALTER COLUMN c TO c ..., which replaces a column's whole definition.
func columnEditOf(sql string) edit {
	table, column, replacement, ok := parseColumnEdit(sql)
	if !ok {
		return nil
	}
	return func(c *conn) error { return c.replaceColumn(table, column, replacement) }
}

func parseColumnEdit(sql string) (table, column, replacement string, ok bool) {
	l := sqltext.Lexer{Text: sql[:sqltext.CutStatement(sql).End]}
	l.SkipSemicolons()
	if !l.Accept("alter") || !l.Accept("table") {
		return "", "", "", false
	}
	table = l.QualifiedName()
	if !l.Accept("alter") {
		return "", "", "", false
	}
	l.Accept("column")
	column = l.Next().Name()
	if !l.Accept("to") {
		return "", "", "", false
	}
	return table, column, l.Text[l.End+sqltext.SpaceLen(l.Text[l.End:]):], true
}

func (c *conn) replaceColumn(table, column, replacement string) error {
	if isSystem(table) || isInternal(table) {
		return sqltext.ErrSystem(table)
	}
	found, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name = ? COLLATE NOCASE`, table)
	if err != nil {
		return err
	} else if len(found) == 0 {
		return failure.New(failure.SQL, "no such table: %s", table)
	}
	create := text(found[0][0])
	start, end := findColumn(create, column)
	if start == end {
		return failure.New(failure.SQL, "no such column: %s", column)
	}
	if _, end := findColumn("("+replacement+")", column); end != 1+len(replacement) {
		return failure.New(failure.SQL, "TO must be followed by one definition of the column %s: to rename it, use RENAME COLUMN", column)
	}
	changed := create[:start] + replacement + create[end:]
	suspects, err := c.suspectsOn(table)
	if err != nil {
		return err
	}
	// No value changes but by its type, so neither triggers nor the checks that ask who writes apply.
	err = c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_ENABLE_TRIGGER: false, sqlite3.DBCONFIG_ENABLE_FKEY: false}, func() error {
		return c.withoutChecks(func() error {
			if suspects != nil {
				return c.settleDefault(table, column, changed, suspects)
			}
			return c.redefine(table, column, create, changed)
		})
	})
	if err == nil {
		// Loading a schema doesn't look a collation up, and comparing does.
		name := sqlite3.QuoteIdentifier(column)
		err = cmp.Or(c.resolveColumn(table, replacement), c.exec("SELECT "+name+" < 0 FROM main."+sqlite3.QuoteIdentifier(table)+" WHERE 0"))
	}
	if err != nil {
		return err
	}
	c.checkForeignKeys = true
	return c.verifyStoredChecks(table, checksIn(changed, func(k check) bool {
		return k.isFact() || !k.asksWho && !strings.Contains(create, k.text)
	}))
}

// redefine replaces a table's CREATE statement with one that differs in a column, and makes the rows agree with it.
func (c *conn) redefine(table, column, create, changed string) error {
	layout, err := c.layoutOf(table)
	if err != nil {
		return err
	}
	// A row that is older than the column takes its value from the default, so the rows are written before the change.
	// After it, that puts them through the new constraints.
	name := sqlite3.QuoteIdentifier(column)
	rewrite := func() error {
		return c.exec("UPDATE OR ABORT main." + sqlite3.QuoteIdentifier(table) + " SET " + name + " = " + name)
	}
	var before, after string
	err = inTurn(
		func() (err error) { before, err = c.meaningOf(table, column); return err },
		rewrite,
		func() error { return c.define(table, changed) },
		func() error { return c.keepsLayout(table, layout) },
		func() (err error) { after, err = c.meaningOf(table, column); return err })
	if err != nil {
		return err
	}
	if before == after {
		return rewrite()
	}
	if err := c.define(table, create); err != nil {
		return err
	}
	return c.keepingCopiesRight(table, column, func() error { return c.refill(table, changed) })
}

// inTurn runs steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) define(table, create string) error {
	if err := c.writeSchema(`UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE`, create, table); err != nil {
		return err
	}
	return c.reloadSchema()
}

// meaningOf names all that decides how a column's stored values are read and compared: its affinity and collation.
func (c *conn) meaningOf(table, column string) (string, error) {
	declared, collation, _, _, _, err := c.db.TableColumnMetadata("main", table, column)
	return affinityOf(declared) + " " + caps.Fold(collation), c.world.explain(err)
}

// affinityOf follows SQLite's rules. ANY stands apart, since its affinity depends on whether the table is STRICT.
func affinityOf(declared string) string {
	declared = caps.Fold(declared)
	has := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(declared, part) })
	}
	switch {
	case has("int"):
		return "integer"
	case has("char", "clob", "text"):
		return "text"
	case has("blob"), declared == "":
		return "blob"
	case has("real", "floa", "doub"): //nolint:misspell // as SQLite has them
		return "real"
	case declared == "any":
		return "any"
	}
	return "numeric"
}

// refill takes a table's rows out under its old definition, and puts them back under the new one. Under that one
// SQLite would misread the stored values, and look in the wrong places for the rows and their index entries.
func (c *conn) refill(table, changed string) error {
	t, err := c.describeTable(table)
	if err != nil {
		return err
	}
	stored, err := c.query(pragmaOn("table_info", table)) // which leaves out generated columns
	if err != nil {
		return err
	}
	var columns, slots []string
	if t.hasRowID && t.rowIDColumn == "" {
		i := slices.IndexFunc(hiddenRowIDs, t.isHiddenRowID)
		if i < 0 {
			return failure.New(failure.SQL, "the columns of %s take every name of its row id: rename one first", table)
		}
		columns = append(columns, hiddenRowIDs[i])
	}
	for _, column := range stored {
		columns = append(columns, sqlite3.QuoteIdentifier(text(column[1])))
	}
	for i := range columns {
		slots = append(slots, fmt.Sprint("c", i))
	}
	const aside = "temp.strand_private_rows"
	name, list, lastID := "main."+sqlite3.QuoteIdentifier(table), strings.Join(columns, ", "), c.db.LastInsertRowID()
	err = inTurn(
		func() error {
			return c.exec(fmt.Sprintf("CREATE TABLE %s(%s); INSERT INTO %[1]s SELECT %[3]s FROM %[4]s; DELETE FROM %[4]s", aside, strings.Join(slots, ", "), list, name))
		},
		func() error { return c.define(table, changed) },
		func() error {
			return c.exec(fmt.Sprintf("INSERT OR ABORT INTO %s(%s) SELECT * FROM %s; DROP TABLE %[3]s", name, list, aside))
		})
	c.db.SetLastInsertRowID(lastID)
	return err
}

// findColumn locates a column's definition in the first parentheses of sql. start equals end if there is none.
func findColumn(sql, column string) (start, end int) {
	l := sqltext.Lexer{Text: sql}
	for depth, first := 0, false; ; {
		t := l.Next()
		switch {
		case t.Kind == sqltext.TokenEnd, t.Kind == sqltext.TokenUnclosed:
			return 0, 0
		case depth == 1 && (t.Is(",") || t.Is(")")) && start > 0:
			return start, end
		case first && t.Name() == column:
			start = l.Start
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		}
		end, first = l.End, depth == 1 && (t.Is("(") || t.Is(","))
	}
}

// layoutOf describes all that decides where a table's rows and index entries are stored.
func (c *conn) layoutOf(table string) (layout []any, err error) {
	const indexName, columnName, columnInKey = 1, 1, 5
	clear(c.tables)
	t, err := c.describeTable(table)
	if err != nil {
		return nil, err
	}
	columns, err := c.query(pragmaOn("table_xinfo", table))
	for _, column := range columns {
		layout = append(layout, caps.Fold(text(column[columnName])), column[columnInKey:])
	}
	indexes, listing := c.query(pragmaOn("index_list", table))
	keys := []string{t.rowIDColumn, fmt.Sprint(t.autoIncrement)}
	for _, index := range indexes {
		key, describing := c.query(pragmaOn("index_xinfo", text(index[indexName])))
		keys, err = append(keys, strings.ToLower(fmt.Sprint(index[indexName:], key))), errors.Join(err, describing)
	}
	slices.Sort(keys) // loading the schema may list the indexes in another order
	return append(layout, keys), errors.Join(err, listing)
}

func (c *conn) keepsLayout(table string, before []any) error {
	after, err := c.layoutOf(table)
	if err != nil || !reflect.DeepEqual(before, after) {
		return failure.New(failure.SQL, "ALTER COLUMN needs a valid definition that changes no PRIMARY KEY, UNIQUE, indexed collation or "+
			"generated column: copy the rows of %s to a new table instead", table)
	}
	return nil
}
