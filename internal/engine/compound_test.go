package engine

import "testing"

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestARestrictedMembersCompoundInsertKeepsItsIntegers(t *testing.T) {
	var rows []string
	for _, can := range []string{"write", "insert:t"} {
		s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, v); CREATE TABLE a(b); INSERT INTO a VALUES(5)`)
		must(t, s.try(member("eve", can), `INSERT INTO t SELECT NULL, b FROM a UNION VALUES (NULL, 1), (NULL, CAST(3 AS REAL))`))
		rows = append(rows, show(s.query(`SELECT quote(v) FROM t`)))
	}
	if rows[0] == rows[1] {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
	t.Log(rows)
}
