package restore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
)

// RowsOnlyIn calls each with every definition, and then table by table with an INSERT for every row, that the database at path
// holds and the one at otherPath lacks. A row counts by its values, so one that has been updated is among them.
func RowsOnlyIn(ctx context.Context, path, otherPath string, each func(statement string) error) error {
	return withTables(ctx, path, func(f tables) error {
		err := f.DB.CreateFunction("strand_digest", 1, sqlite3.DIRECTONLY, func(call sqlite3.Context, args ...sqlite3.Value) {
			digest := digestRow(args[0].RawText())
			call.ResultBlob(digest[:])
		})
		if err := errors.Join(err, f.attachTables(otherPath, "other")); err != nil {
			return err
		}
		if err := f.definitionsOnlyInMain(each); err != nil {
			return err
		}
		tables, err := f.Query(`SELECT name, type FROM pragma_table_list
			WHERE schema = 'main' AND type IN ('table', 'virtual') AND name NOT LIKE 'sqlite\_%' ESCAPE '\' ORDER BY name`)
		for _, row := range tables {
			table := text(row[0])
			err := f.rowsOnlyInMain(table, wholeTable, each)
			if isMalformed(err) && row[1] == "table" { // a copy may have been saved with damaged pages
				if err = each(fmt.Sprintf("%s%q is damaged, so only the rows at its two ends are compared", Remark, table)); err == nil {
					err = f.rowsOnlyInMain(table, f.readableEnds, each)
				}
			}
			// A search index may store no text, or its content may have gone.
			if errors.Is(err, failure.SQL) && row[1] == "virtual" || isMalformed(err) {
				err = each(fmt.Sprintf("%s%q can't be compared: %q", Remark, table, err.Error()))
			}
			if err != nil {
				return fmt.Errorf("compare %s: %w", table, err)
			}
		}
		return err
	})
}

// Remark starts the line that [RowsOnlyIn] gives for a table which it can't read in full.
const Remark = "-- "

func isMalformed(err error) bool {
	return says(err, "database disk image is malformed")
}

func (f tables) definitionsOnlyInMain(each func(statement string) error) error {
	return f.eachRow(`SELECT sql FROM main.sqlite_schema WHERE sql NOT IN (SELECT sql FROM other.sqlite_schema WHERE sql NOT NULL)
		AND sql NOT NULL AND name NOT LIKE 'sqlite\_%' ESCAPE '\' AND tbl_name NOT LIKE 'strand\_%' ESCAPE '\'
		AND name NOT IN (SELECT name FROM pragma_table_list WHERE schema = 'main' AND type = 'shadow') ORDER BY rowid`,
		func(row *sqlite3.Stmt) error { return each(row.ColumnText(0) + ";") })
}

// A scan returns a query that gives an expression, as v, for rows of one of main's tables.
type scan func(table, expression string) (query string, _ error)

func wholeTable(table, expression string) (string, error) {
	return "SELECT " + expression + " AS v FROM main." + sqlite3.QuoteIdentifier(table) + " t", nil
}

// readableEnds is a [scan] of the rows before the first damaged page, and of those after the last, which are the latest.
func (f tables) readableEnds(table, expression string) (string, error) {
	key, err := f.keyOf(table)
	if err != nil {
		return "", err
	}
	all, _ := wholeTable(table, expression)
	orders := []string{""}
	if key != nil {
		orders = []string{orderBy(key, false), orderBy(key, true)}
	}
	var ends []string
	for _, order := range orders {
		query, count := all+" NOT INDEXED"+order, 0
		if err := f.eachRow(query, func(*sqlite3.Stmt) error { count++; return nil }); err == nil {
			return query, nil // only an index is damaged
		} else if !isMalformed(err) {
			return "", err
		}
		ends = append(ends, fmt.Sprintf("SELECT v FROM (%s LIMIT %d)", query, count))
	}
	return strings.Join(ends, " UNION ALL "), nil
}

func orderBy(key []keyColumn, backwards bool) string {
	var terms []string
	for _, c := range key {
		term := "t." + c.name + c.collation
		if c.descending != backwards {
			term += " DESC"
		}
		terms = append(terms, term)
	}
	return " ORDER BY " + strings.Join(terms, ", ")
}

// literalsOf returns an expression for the values of some columns, as an INSERT would list them.
func literalsOf(columns []string) string {
	// quote ends a text at its first NUL, and a function takes fewer arguments than a table has columns.
	const literal, atOnce = "iif(typeof(%[1]s) = 'text' AND instr(%[1]s, char(0)), 'CAST(' || quote(CAST(%[1]s AS BLOB)) || ' AS TEXT)', quote(%[1]s))", 100
	var parts []string
	for some := range slices.Chunk(columns, atOnce) {
		var literals []string
		for _, column := range some {
			literals = append(literals, fmt.Sprintf(literal, column))
		}
		parts = append(parts, "concat_ws(', ', "+strings.Join(literals, ", ")+")")
	}
	return strings.Join(parts, " || ', ' || ")
}

func (f tables) rowsOnlyInMain(table string, read scan, each func(statement string) error) error {
	columns, err := f.storedColumns("main", table)
	if err != nil {
		return err
	}
	others, err := f.storedColumns("other", table)
	if err != nil {
		return err
	}
	name, values := sqlite3.QuoteIdentifier(table), literalsOf(columns)
	own, err := read(table, values)
	if err != nil {
		return err
	}
	// Counting, unlike EXCEPT, also finds the second of two equal rows. Large rows would not fit the sorter, and their digests do.
	rows := `SELECT strand_digest(v) AS digest, 1 AS n FROM (` + own + `)`
	if !slices.ContainsFunc(columns, func(c string) bool { return !slices.Contains(others, c) }) {
		rows += fmt.Sprintf(` UNION ALL SELECT strand_digest(%s), -1 FROM other.%s`, values, name)
	}
	lacking := map[rowDigest]int64{}
	err = f.eachRow(`SELECT digest, sum(n) FROM (`+rows+`) GROUP BY digest HAVING sum(n) > 0`, func(row *sqlite3.Stmt) error {
		lacking[rowDigest(row.ColumnRawBlob(0))] = row.ColumnInt64(1)
		return nil
	})
	if err != nil || len(lacking) == 0 {
		return err
	}
	start := fmt.Sprintf("INSERT INTO %s(%s) VALUES (", name, strings.Join(columns, ", "))
	return f.eachRow(own, func(row *sqlite3.Stmt) error {
		digest := digestRow(row.ColumnRawText(0))
		if lacking[digest] == 0 {
			return nil
		}
		lacking[digest]--
		return each(start + row.ColumnText(0) + ");")
	})
}

type rowDigest [16]byte

func digestRow(values []byte) rowDigest {
	sum := sha256.Sum256(values)
	return rowDigest(sum[:])
}
