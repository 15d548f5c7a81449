package engine

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestASchemaInTheOrderOfItsMakingHasNoSystemTables(t *testing.T) {
	s := newStrand(t, `CREATE TABLE b(v); CREATE TABLE a(v)`)
	s.want(`SELECT name FROM sqlite_schema ORDER BY rowid`, "b a")
	s.want(`SELECT m.name FROM sqlite_master m ORDER BY m."_ROWID_" DESC`, "a b")
	s.want(`SELECT count(*) * 2 FROM sqlite_schema WHERE oid > 0`, "4")
	const whole = ` WHERE name IN ('a', 'b') ORDER BY rowid`
	s.want(`SELECT * FROM sqlite_schema ORDER BY rowid`, show(s.query(`SELECT * FROM main.sqlite_schema`+whole)))
	s.want(`SELECT rowid, * FROM sqlite_master`, show(s.query(`SELECT rowid, * FROM main.sqlite_schema`+whole)))
	s.want(`SELECT m.* FROM sqlite_master m ORDER BY rowid`, show(s.query(`SELECT * FROM main.sqlite_schema`+whole)))
	s.want(`SELECT 2.*length(name) = 2 FROM sqlite_schema ORDER BY rowid`, "1 1")
	s.exec(`CREATE TABLE objects(oid, name); INSERT INTO objects VALUES(77, 'a')`)
	for _, join := range []string{`NATURAL JOIN sqlite_schema`, `JOIN sqlite_schema USING (name)`} {
		s.want(`SELECT oid, type FROM objects `+join, "77|table")
		s.want(`SELECT "oid", type FROM objects `+join, "77|table")
	}
}

func TestAColumnsNameMayBeAsLongAsItsStatement(t *testing.T) {
	s, name := newStrand(t, `CREATE TABLE t(v)`), "length('"+strings.Repeat("x", programs.MaxSQL-100)+"')"
	r := s.run(s.begin(admin), "SELECT "+name)
	equal(t, r.Rows, [][]any{{int64(programs.MaxSQL - 100)}})
	equal(t, r.Columns[0].Name == name, true)
}

func TestAJoinThatNamesARowIDListsNoSystemTables(t *testing.T) {
	s := newStrand(t, `CREATE TABLE b(oid); CREATE TABLE a(v); INSERT INTO a VALUES(1); INSERT INTO b VALUES(77)`)
	s.want(`SELECT m.name FROM sqlite_schema m, a ORDER BY m.rowid`, "b a")
	s.want(`SELECT m.name, c.name FROM sqlite_master m JOIN pragma_table_info(m.name) c ORDER BY m."rowid" DESC`, "a|v b|oid")
	s.want(`SELECT b.oid, b.rowid, count(*) FROM b, sqlite_schema`, "77|1|2")
	s.want(`SELECT t.name FROM pragma_table_list t, a WHERE a.rowid = 1 AND t.name NOT LIKE 'sqlite%' ORDER BY 1`, "a b")
}

func TestAQueryOfTheCatalogThatWouldListSystemTablesIsRefused(t *testing.T) {
	s := newStrand(t, `CREATE TABLE a(v); INSERT INTO a VALUES(1); CREATE TABLE objects(oid, name)`)
	for _, sql := range []string{
		`SELECT * FROM sqlite_schema m, a ORDER BY m.rowid`,
		`SELECT (SELECT max(rowid) FROM sqlite_schema) FROM a`,
		`SELECT (SELECT max(oid) FROM pragma_table_list) FROM a`,
		`SELECT name FROM (SELECT name, rowid FROM sqlite_master UNION ALL SELECT name, rowid FROM sqlite_temp_master)`,
		`SELECT main.sqlite_master.name FROM sqlite_master, a ORDER BY a.rowid`,
		`SELECT sqlite_master.name FROM sqlite_schema, a ORDER BY a.rowid`,
		`SELECT sqlite_master.name FROM sqlite_schema ORDER BY rowid`,
		`SELECT a.rowid FROM a WHERE (1, 2, 3, 4, 5) NOT IN sqlite_master`,
		`SELECT l.name FROM pragma_table_list l, a WHERE l.arg = 'a' ORDER BY a.rowid`,
	} {
		wantFailure(t, s.try(admin, sql), failure.Invalid, "main.sqlite_schema")
	}
	s.want(`SELECT m.name, a.* FROM main.sqlite_schema m, a WHERE tbl_name NOT GLOB 'strand_*' ORDER BY m.rowid`, "a|1 objects|1")
	s.want(`SELECT main.sqlite_master.name FROM main.sqlite_master, a WHERE name = 'a' ORDER BY a.rowid`, "a")
}

func TestTheCatalogHidesSystemTablesHoweverItIsSpelt(t *testing.T) {
	s := newStrand(t, `CREATE TABLE a(v)`)
	s.want(`SELECT name FROM 'sqlite_master'`, "a")
	s.want(`VALUES ((SELECT group_concat(name) FROM sqlite_schema))`, "a")
	s.want(`SELECT name FROM pragma_table_list( )WHERE name NOT LIKE 'sqlite%'`, "a")
	s.want(`SELECT name FROM pragma_table_list('a')`, "a")
	s.want(`SELECT 'sqlite_master', rowid FROM a`, "")
	s.want(`SELECT (SELECT count(*) FROM sqlite_schema), (SELECT max(rowid) IS NULL FROM a)`, "1|1")
}
