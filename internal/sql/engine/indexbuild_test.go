package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
)

// buildBeside runs a program as the leader does after its trial, and calls meanwhile wherever others could write.
// It checks the outcome against that of an ordinary run, and reports whether the draft was used.
func buildBeside(t *testing.T, s *testStrand, program []byte, meanwhile func()) (drafted bool) {
	t.Helper()
	build, err := s.writer.BeginIndexBuild(program)
	if must(t, err); build == nil {
		t.Fatal("no build began")
	}
	defer build.Close()
	meanwhile()
	base := s.base()
	changes, tried := s.pool.Preview(background, base, admin, program, Budget{Indexes: build})
	must(t, tried.Err)
	meanwhile()
	build.Keep(pages.Overlay{Base: base.Pages, Changes: changes})
	build.step = 8
	for ready := false; !ready; meanwhile() {
		ready, err = build.CatchUp()
		must(t, err)
	}
	plain := openStrand(t, s.head.clone())
	want := plain.submit(admin, program)
	got := s.writer.Run(admin, program, Budget{Indexes: build})
	s.cut()
	if fmt.Sprint(got.Err) != fmt.Sprint(want.Err) || !bytes.Equal(got.Results, want.Results) {
		t.Fatalf("got %v %q, want %v %q", got.Err, got.Results, want.Err, want.Results)
	}
	s.want(`PRAGMA integrity_check`, "ok")
	for _, query := range []string{`SELECT name, sql FROM sqlite_schema`, `SELECT * FROM t NOT INDEXED`} {
		s.want(query, show(plain.query(query)))
	}
	return build.draft != nil
}

const indexedRows = `; CREATE TABLE log(x); CREATE TRIGGER g AFTER DELETE ON t BEGIN INSERT INTO log VALUES(1); UPDATE t SET b = b + 1 WHERE u = old.u + 1; END;
	INSERT INTO t(k, a, b, u) SELECT value, iif(value % 9 = 0, NULL, hex(randomblob(iif(value % 50 = 0, 3000, 8)))), value % 17, value FROM generate_series(1, 800)`

func TestAnIndexThatIsBuiltBesideWritesMatchesItsTable(t *testing.T) {
	tables := []string{
		`t(k INTEGER PRIMARY KEY, a TEXT, b REAL, u)`,
		`t(k UNIQUE ON CONFLICT REPLACE, a, b CHECK(strand_member() <> ''), u, rowid DEFAULT 7, v AS (b * 2), w AS (length(a)) STORED)`,
		`t(a, b INT, u, k TEXT, PRIMARY KEY(k COLLATE NOCASE DESC)) WITHOUT ROWID`,
		`t(a ANY, k REAL, u INT, b INT, PRIMARY KEY(u, k)) WITHOUT ROWID, STRICT`,
	}
	migrations := []string{
		`CREATE INDEX i ON t(a COLLATE NOCASE DESC, b)`,
		`CREATE UNIQUE INDEX IF NOT EXISTS main."I" ON T(u); CREATE INDEX IF NOT EXISTS i ON t(a); CREATE INDEX j ON t(lower(a), b + 1) WHERE b > 3`,
		`INSERT INTO log VALUES(1); CREATE INDEX i ON t(b) WHERE b < 0; CREATE INDEX j ON t(a); SELECT changes(), total_changes(), last_insert_rowid()`,
		`UPDATE t SET b = -b WHERE k % 40 = 0; CREATE INDEX i ON t(b, a); DELETE FROM t WHERE b = 5; SELECT count(*) FROM t INDEXED BY i WHERE b < 9`,
		`ALTER TABLE t ADD x TEXT DEFAULT 1.5; CREATE INDEX i ON t(x, a); ALTER TABLE t ADD y INT DEFAULT '3'; UPDATE t SET y = 0 WHERE b = 1; CREATE INDEX j ON t(y, x)`,
		`SAVEPOINT s; UPDATE t SET a = 'undone' WHERE b = 2; CREATE INDEX i ON t(a); ROLLBACK TO s; CREATE INDEX i ON t(a)`,
		`CREATE INDEX i ON t(b); SELECT count(*) FROM t INDEXED BY i WHERE b = 3; DROP INDEX i; CREATE INDEX i ON t(a)`,
	}
	writes := []string{
		`UPDATE t SET a = hex(randomblob(# % 7 * 400)), b = # % 5 WHERE k % 200 = # % 200`, `DELETE FROM t WHERE k % 300 = # % 300`,
		`INSERT INTO t(k, a, b, u) VALUES(@, 'new', 1, @)`, `REPLACE INTO t(k, a, b, u) VALUES(#, x'', 4, @)`, `UPDATE t SET k = @ WHERE k = #`,
		`UPDATE t SET u = 2 * # + 1 - u WHERE u IN (#, # + 1)`, `UPDATE t SET a = 'refused' WHERE k = #; SELECT require(0, 'no')`,
	}
	for i, table := range tables {
		for j, migration := range migrations {
			t.Run(fmt.Sprint(i, "/", j), func(t *testing.T) {
				s, random, fresh := newStrand(t, "CREATE TABLE "+table+indexedRows), rand.New(rand.NewPCG(uint64(i), uint64(j))), 1000
				drafted := buildBeside(t, s, script(t, migration), func() {
					for range 6 {
						fresh++
						write := strings.NewReplacer("#", fmt.Sprint(random.IntN(800)), "@", fmt.Sprint(fresh)).Replace(writes[random.IntN(len(writes))])
						_ = s.try(admin, write) // some are refused
					}
					s.writer.Rest()
				})
				if !drafted {
					t.Error("the index was built in the ordinary way")
				}
			})
		}
	}
}

func TestABuildGivesWayToWhatItCannotFollow(t *testing.T) {
	for _, write := range []string{
		`UPDATE t SET u = 1 WHERE k = 2`,
		`CREATE TABLE other AS SELECT k, a, b, -u AS u FROM t; DROP TABLE t; ALTER TABLE other RENAME TO t`,
		`DROP TABLE t; CREATE TABLE t(k INTEGER PRIMARY KEY, a, b, u)`,
	} {
		s := newStrand(t, `CREATE TABLE t(k INTEGER PRIMARY KEY, a, b, u)`+indexedRows)
		drafted := buildBeside(t, s, script(t, `CREATE UNIQUE INDEX i ON t(u)`), afterTheTrial(func() { s.exec(write) }))
		if drafted {
			t.Errorf("the draft was used after %s", write)
		}
	}
}

func TestAGraftThatIsRolledBackLeavesNoBytes(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(k, a, b, u)`+indexedRows+`; CREATE TABLE spare AS SELECT zeroblob(1e6); DROP TABLE spare`)
	const create = `CREATE INDEX i ON t('sec' || 'ret' || a);`
	buildBeside(t, s, script(t, `SAVEPOINT s;`+create+`ROLLBACK TO s; UPDATE t SET a = NULL;`+create), func() {})
	for n, page := range s.head.Changes.Pages {
		if bytes.Contains(page[:], []byte("secret")) {
			t.Fatalf("page %d holds an entry that was undone", n)
		}
	}
}

// SQLite has shortcuts for emptying a table, and for filling one with another's records.
func TestABuildFollowsWholeTablesOfRows(t *testing.T) {
	for _, kind := range []string{``, `WITHOUT ROWID`} {
		columns := `(k INTEGER PRIMARY KEY, a, b, u) ` + kind
		s := newStrand(t, `CREATE TABLE t`+columns+indexedRows+`; CREATE TABLE other`+columns+`; INSERT INTO other SELECT k * 3, b, a, u FROM t; DROP TRIGGER g`)
		drafted := buildBeside(t, s, script(t, `CREATE INDEX i ON t(b)`), afterTheTrial(func() { s.exec(`DELETE FROM t; INSERT INTO t SELECT * FROM other`) }))
		if !drafted {
			t.Error("the index was built in the ordinary way")
		}
	}
}

// afterTheTrial returns a meanwhile that writes once.
func afterTheTrial(write func()) func() {
	calls := 0
	return func() {
		if calls++; calls == 2 {
			write()
		}
	}
}

func TestABuildFollowsWritesOfEveryKind(t *testing.T) {
	const others = `CREATE TABLE parent(id INTEGER PRIMARY KEY); INSERT INTO parent SELECT value FROM generate_series(0, 20);
		CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1); CREATE VIRTUAL TABLE words USING fts5(w);`
	writes := []string{
		`DELETE FROM parent WHERE id = 3`, `UPDATE parent SET id = 99 WHERE id = 4`, `UPDATE OR REPLACE t SET u = u + 1 WHERE k % 100 = 0`,
		`INSERT INTO t VALUES(5, 'x', 1, 9000), (9001, 'y', 1, 6) ON CONFLICT DO UPDATE SET a = excluded.a, k = k + 5000`,
		`UPDATE OR IGNORE t SET k = k + 1, a = 'moved' WHERE k > 790`, `UPDATE t SET a = CAST(x'61ff0062' AS TEXT) WHERE k = 8`,
		`SAVEPOINT s; DELETE FROM t WHERE b = 7; ROLLBACK TO s; UPDATE t SET a = -0.0 WHERE k = 7; UPDATE t SET a = 9e999 WHERE k = 11`,
		`UPDATE t SET k = -9223372036854775807 - 1 WHERE k = 12; UPDATE t SET k = 9223372036854775807 WHERE k = 14`,
	}
	statements := []string{
		`INSERT INTO boxes VALUES(1, 2, 3)`, `INSERT INTO words VALUES('word')`, `SELECT * FROM boxes, words('word')`,
		`CREATE UNIQUE INDEX i ON t(b)`, `CREATE INDEX i ON t(b, CAST(a AS TEXT))`, `CREATE UNIQUE INDEX j ON t(u DESC, a)`,
	}
	forms := map[string]func(*testStrand) []byte{
		"request": func(*testStrand) []byte { return requestOf(t, actionsOf(statements...)...) },
		"request's script": func(*testStrand) []byte {
			return requestOf(t, scriptAction(statements[:4]...), scriptAction(statements[4:]...))
		},
		"interactive": func(s *testStrand) []byte {
			tx := s.begin(admin)
			defer tx.Close()
			for _, sql := range statements {
				_, _ = tx.Run(background, stmt(sql)) // the first index can't be made
			}
			return tx.Program(true)
		},
	}
	for _, kind := range []string{``, `WITHOUT ROWID`} {
		for name, form := range forms {
			t.Run(name+kind, func(t *testing.T) {
				s := newStrand(t, others+`CREATE TABLE t(k INTEGER PRIMARY KEY, a, b REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, u UNIQUE) `+kind+indexedRows)
				if !buildBeside(t, s, form(s), afterTheTrial(func() { s.exec(strings.Join(writes, ";")) })) {
					t.Error("the index was built in the ordinary way")
				}
				s.want(`SELECT count(*) FROM sqlite_schema WHERE name IN ('i', 'j')`, "2")
			})
		}
	}
}

// A build would look its rows up by that column.
func TestNoAddedColumnTakesTheRowIDsName(t *testing.T) {
	for _, columns := range []string{`k`, `k INTEGER PRIMARY KEY`, `k TEXT PRIMARY KEY`, `rowid`, `rowid, oid`} {
		s := newStrand(t, `CREATE TABLE t(`+columns+`)`)
		for _, added := range []string{`rowid`, `"OID" INT`, `_rowid_ AS (1)`} {
			if s.try(admin, `PRAGMA legacy_alter_table = ON; PRAGMA writable_schema = ON; ALTER TABLE t ADD `+added) == nil {
				t.Errorf("%s was added to %s", added, columns)
			}
		}
	}
}

// A request's conditions can make it add another column than its trial did.
func TestABuildTellsAddedColumnsApart(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(k, a, b, u)`+indexedRows)
	program := requestOf(t, scriptAction(`SELECT require(count(*) = 0, 'no') FROM log`, `ALTER TABLE t ADD x DEFAULT 'a, b'`),
		actionsOf(`ALTER TABLE t ADD x DEFAULT 'a'`)[0], scriptAction(`CREATE INDEX i ON t(x)`))
	buildBeside(t, s, program, afterTheTrial(func() { s.exec(`INSERT INTO log VALUES(1)`) }))
}

// Copying a row to the draft takes many times as long as indexing it, and the program's own rows are copied while all wait.
func TestAProgramThatFillsItsColumnIndexesItInTheOrdinaryWay(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t AS SELECT value AS k FROM generate_series(1, 3000)`)
	if buildBeside(t, s, script(t, `ALTER TABLE t ADD x; UPDATE t SET x = -k; CREATE INDEX i ON t(x)`), func() {}) {
		t.Error("every row was copied")
	}
}

func TestABuildOutlastsManyChangesOfFewRows(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(k PRIMARY KEY, n) WITHOUT ROWID; INSERT INTO t VALUES(zeroblob(1e5), 0)`)
	hot := afterTheTrial(func() { s.exec(strings.Repeat(`UPDATE t SET n = n + 1;`, maxFollowedBytes/100_000)) })
	if !buildBeside(t, s, script(t, `CREATE INDEX i ON t(n)`), hot) {
		t.Error("the index was built in the ordinary way")
	}
}

func TestTwoBuildsOnOneTable(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(k, a, b, u)`+indexedRows)
	write := func() { s.exec(`DELETE FROM t WHERE k = (SELECT min(k) FROM t)`) }
	buildBeside(t, s, script(t, `CREATE INDEX i ON t(a)`), afterTheTrial(func() {
		if !buildBeside(t, s, script(t, `CREATE INDEX j ON t(b)`), write) {
			t.Error("the first to end was built in the ordinary way")
		}
	}))
}

func TestAGraftMakesNoReaderOfTheCatalogConflict(t *testing.T) {
	for _, query := range []string{`PRAGMA schema_version`, `SELECT * FROM sqlite_master`, `SELECT * FROM roots`} {
		s := newStrand(t, `CREATE VIEW roots AS SELECT rootpage FROM sqlite_schema; CREATE TABLE t(k, a, b, u)`+indexedRows)
		tx := s.begin(admin)
		for _, sql := range []string{`CREATE INDEX i ON t(a)`, `CREATE TABLE later(x)`, query} {
			s.run(tx, sql)
		}
		tx.Close()
		buildBeside(t, s, tx.Program(true), func() {})
	}
}
