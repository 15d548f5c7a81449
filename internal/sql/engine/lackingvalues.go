package engine

import (
	"errors"
	"fmt"
	"strings"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// For a column that a stored row lacks, SQLite's hook works the default out in its own way, and not as a query does. It leaves
// a whole number in a REAL column an integer, and passes by keepAddedDefaults. The library also calls it with the stack four bytes
// out of line, so that a fraction which is to become text is printed from the wrong bytes.

// lacking stands for such a value until the commit is recorded.
type lacking struct{}

// fillLacking gives a row the values that a query would have shown.
func (c *conn) fillLacking(t *StoredTable, row []any) (err error) {
	for place, value := range row {
		if _, lacks := value.(lacking); !lacks {
			continue
		}
		var known bool
		if row[place], known = t.defaults[place]; known {
			continue
		}
		if row[place], err = c.addedDefault(t.Name, t.declared[place]); err != nil {
			return err
		}
		t.defaults[place] = row[place]
	}
	return nil
}

// addedDefault adds a like column to a row of an empty database, and reads it.
func (c *conn) addedDefault(table string, place int) (_ any, err error) {
	columns, err := columnsOf(c.query, table)
	if err != nil {
		return nil, err
	}
	const isStrict = 5
	listed, err := c.query(pragmaOn("table_list", table))
	if err != nil {
		return nil, err
	}
	affinity := affinityOf(columns[place].declared)
	if listed[0][isStrict] == int64(1) && strings.EqualFold(columns[place].declared, "any") {
		affinity = "blob"
	}
	db, m, err := openSQLite(":memory:", MaxMemory)
	if err != nil {
		return nil, err
	}
	defer m.destroy()
	if err := errors.Join(m.keepAddedDefaults(db), db.Exec(fmt.Sprintf("CREATE TABLE t(a); INSERT INTO t VALUES (0); ALTER TABLE t ADD b %s DEFAULT %s",
		affinity, asDefault(columns[place].byDefault)))); err != nil {
		return nil, err
	}
	stmt, _, err := db.Prepare("SELECT b FROM t")
	if err != nil {
		return nil, err
	} else if !stmt.Step() {
		return nil, stmt.Err()
	}
	value, _ := hookValue(stmt.ColumnValue(0), nil)
	return value, nil
}

// asDefault puts back the parentheses that SQLite leaves off an expression. A lone name is text only without them.
func asDefault(expression string) string {
	l := sqltext.Lexer{Text: expression}
	if l.Next(); l.Next().Kind == sqltext.TokenEnd {
		return expression
	}
	return "(" + expression + "\n)"
}
