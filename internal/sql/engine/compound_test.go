package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestARestrictedMembersCompoundInsertKeepsItsIntegers(t *testing.T) {
	const schema = `CREATE TABLE t(id INTEGER PRIMARY KEY, v); CREATE TABLE a(b, x COLLATE NOCASE); INSERT INTO a VALUES(5, 'a'), (5, 'A')`
	for _, insert := range []string{
		`SELECT NULL, b FROM a UNION VALUES (NULL, 1), (NULL, CAST(3 AS REAL))`,
		`(v, id) WITH c AS (SELECT 1 UNION SELECT 2) SELECT DISTINCT max(b, 2) * 2, NULL FROM a UNION ALL VALUES (1, NULL), (CAST(3 AS REAL), NULL)`,
		`SELECT NULL, CAST(3 AS REAL) UNION VALUES (NULL, 2.0), (NULL, '3') UNION SELECT NULL, x FROM a`,
		`SELECT NULL, CAST('5' AS INT) UNION ALL SELECT NULL, '3' UNION ALL SELECT NULL, column1 FROM (VALUES (1), (CAST(3 AS REAL)))`,
		`SELECT * FROM (VALUES (NULL, 9007199254740993), (NULL, 3.0))`, `VALUES (1, 1), (2, CAST(3 AS REAL))`,
		`SELECT NULL, v FROM (SELECT 1 AS v WHERE 0 UNION ALL SELECT column1 FROM (VALUES (1), (CAST(3 AS REAL))))`,
	} {
		var rows []string
		for _, can := range []string{"write", "insert:t"} {
			s := newStrand(t, schema)
			must(t, s.try(member("eve", can), `INSERT INTO t `+insert))
			rows = append(rows, show(s.query(`SELECT id, quote(v) FROM t`)))
		}
		equal(t, rows[1], rows[0])
	}
}

func TestACompoundThatRunsAsItIsGivesNoRowID(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v, w, id INTEGER PRIMARY KEY); CREATE TABLE a(b); INSERT INTO a VALUES(99)`)
	const list = ` UNION ALL VALUES (1, 1, NULL), (2, 2, NULL)`
	for _, insert := range []string{
		`SELECT 1, 1, 99` + list, `SELECT 1, 1, NULL IS NULL` + list, `SELECT 1, 1, NULL OR 99` + list, `SELECT 1, 1, NULL` + list + `, (3, 3, 99)`,
		`(v, id, w) SELECT *, NULL FROM a, a AS c` + list, `SELECT 1, 1, NULL` + list + ` UNION SELECT 1, 1, b FROM a`,
		`WITH c AS (SELECT 1, 1, 99) SELECT * FROM c` + list, `SELECT * FROM (SELECT 1, 1, 99) GROUP BY 1, 2, NULL` + list,
		`(id, id) SELECT NULL, 99 UNION ALL VALUES (NULL, NULL), (NULL, NULL)`, `SELECT 1, 1, 1 UNION ALL SELECT column1, 1, NULL FROM (VALUES (1), (CAST(3 AS REAL)))`,
		`SELECT * FROM (VALUES (9007199254740993, 1, NULL), (CAST(3 AS REAL), 1, NULL))`,
		`SELECT * FROM (VALUES (1, 1, NULL), (2, 1, NULL) UNION ALL SELECT CAST(3 AS REAL), 1, NULL)`,
	} {
		wantFailure(t, s.try(member("eve", "insert:t"), `INSERT INTO t `+insert), failure.Forbidden, "row id")
	}
}
