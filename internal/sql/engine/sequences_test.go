package engine

import (
	"path/filepath"
	"testing"
)

func TestARestoreGivesNoAutoincrementIDAgain(t *testing.T) {
	const more = `INSERT INTO Feed(x) VALUES(2), (3);`
	for mistake, next := range map[string]string{
		more:                     "4",
		more + `DROP TABLE feed`: "4",
		more + `DELETE FROM feed; DELETE FROM sqlite_sequence`:                                                                      "4",
		more + `DELETE FROM feed; UPDATE sqlite_sequence SET seq = 0`:                                                               "4",
		more + `DROP TABLE feed; CREATE TABLE FEED(id INTEGER PRIMARY KEY AUTOINCREMENT, x); INSERT INTO feed(x) VALUES(1)`:         "4",
		more + `ALTER TABLE feed RENAME TO a; ALTER TABLE a RENAME TO b; INSERT INTO b(x) VALUES(4)`:                                "5",
		more + `ALTER TABLE feed RENAME TO a; INSERT INTO a(x) VALUES(4); DROP TABLE a`:                                             "5",
		`CREATE TABLE other(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO other VALUES(9223372036854775807); DROP TABLE other`: "2",
	} {
		for _, patch := range []bool{false, true} {
			s := newStrand(t, `CREATE TABLE Feed(id INTEGER PRIMARY KEY AUTOINCREMENT, x); INSERT INTO feed(x) VALUES(1);
				CREATE TABLE empty(id INTEGER PRIMARY KEY AUTOINCREMENT)`)
			path := filepath.Join(t.TempDir(), "export.db")
			must(t, Export(background, s.head, path))
			const migration = `CREATE TABLE later(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO later DEFAULT VALUES; INSERT INTO empty DEFAULT VALUES;`
			s.exec(migration + mistake)
			must(t, s.restoreFrom(t, path, patch))
			s.exec(migration + `INSERT INTO feed(x) VALUES('next')`)
			if got := show(s.query(`SELECT feed.id, empty.id, later.id FROM feed, empty, later WHERE x = 'next'`)); got != next+"|2|2" {
				t.Errorf("after %s, the ids are %s", mistake, got)
			}
		}
	}
}

func TestWithoutARestoreACounterIsResetAsInSQLite(t *testing.T) {
	const table = `CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t DEFAULT VALUES;`
	s := newStrand(t, table+`DROP TABLE t;`+table)
	s.want(`SELECT id FROM t`, "1")
	s.exec(`DELETE FROM t; DELETE FROM sqlite_sequence; CREATE TABLE u(a); INSERT INTO t DEFAULT VALUES`)
	s.want(`SELECT id FROM t`, "1")
}
