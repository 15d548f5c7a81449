package engine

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

// RowsOnlyIn calls each, table by table, with an INSERT for every row that the database at path holds and the one at
// otherPath lacks. A row counts by its values, so one that has been updated is among them.
func RowsOnlyIn(ctx context.Context, path, otherPath string, each func(insert string) error) error {
	return withFile(ctx, path, "ro", func(f *plainFile) error {
		err := f.db.CreateFunction("strand_digest", 1, sqlite3.DIRECTONLY, func(call sqlite3.Context, args ...sqlite3.Value) {
			digest := digestRow(args[0].RawText())
			call.ResultBlob(digest[:])
		})
		if err := errors.Join(err, f.attachTables(otherPath, "other")); err != nil {
			return err
		}
		tables, err := f.query(`SELECT name, type FROM pragma_table_list
			WHERE schema = 'main' AND type IN ('table', 'virtual') AND name NOT LIKE 'sqlite\_%' ESCAPE '\' ORDER BY name`)
		for _, row := range tables {
			table := text(row[0])
			err := f.rowsOnlyInMain(table, each)
			// A search index may store no text, or its content may have gone. A copy may have been saved with damaged pages.
			if errors.Is(err, failure.SQL) && row[1] == "virtual" || strings.Contains(errorText(err), "database disk image is malformed") {
				err = each(fmt.Sprintf("%s%q can't be compared: %q", Remark, table, err.Error()))
			}
			if err != nil {
				return fmt.Errorf("compare %s: %w", table, err)
			}
		}
		return err
	})
}

// Remark starts the line that [RowsOnlyIn] gives for a table which it can't read.
const Remark = "-- "

func (f *plainFile) rowsOnlyInMain(table string, each func(insert string) error) error {
	columns, err := f.storedColumns("main", table)
	if err != nil {
		return err
	}
	others, err := f.storedColumns("other", table)
	if err != nil {
		return err
	}
	name, values := sqlite3.QuoteIdentifier(table), "concat_ws(', ', quote("+strings.Join(columns, "), quote(")+"))"
	// Counting, unlike EXCEPT, also finds the second of two equal rows. Large rows would not fit the sorter, and their digests do.
	rows := fmt.Sprintf(`SELECT strand_digest(%s) AS digest, 1 AS n FROM main.%s`, values, name)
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
	return f.eachRow(fmt.Sprintf(`SELECT %s FROM main.%s`, values, name), func(row *sqlite3.Stmt) error {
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

// eachRow is query for a result that may not fit in memory.
func (f *plainFile) eachRow(query string, do func(*sqlite3.Stmt) error) error {
	stmt, _, err := f.db.Prepare(query)
	if err != nil {
		return f.world.explain(err)
	}
	for err == nil && stmt.Step() {
		err = do(stmt)
	}
	return errors.Join(err, f.world.explain(errors.Join(stmt.Err(), stmt.Close())))
}

// storedColumns returns the quoted names of the columns that an INSERT can set, or none if there is no such table.
func (f *plainFile) storedColumns(schema, table string) (columns []string, err error) {
	rows, err := f.query(fmt.Sprintf(`SELECT name FROM pragma_table_xinfo(%s, %s) WHERE hidden = 0`, sqlite3.Quote(table), sqlite3.Quote(schema)))
	for _, row := range rows {
		columns = append(columns, sqlite3.QuoteIdentifier(text(row[0])))
	}
	return columns, err
}
