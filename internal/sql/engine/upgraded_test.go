package engine

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

// redefine has a stored definition say something else than its index holds, as when a function has changed.
func redefine(was, is string) string {
	return `; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '` + was + `', '` + is + `')`
}

func TestAScrubRebuildsIndexesWhoseFunctionsHaveChanged(t *testing.T) {
	const rows = `; INSERT INTO t(a) VALUES('10'), ('9'), ('1e-2')`
	for name, script := range map[string]string{
		"expression":  `CREATE TABLE t(a); CREATE INDEX i ON t(max(a, 1))` + rows + redefine("max(", "Decimal_Add("),
		"condition":   `CREATE TABLE t(a); CREATE INDEX i ON t(a) WHERE min(a, 9) > 0` + rows + redefine("min(", "decimal_cmp("),
		"column":      `CREATE TABLE t(a, b AS (max(a, 1)) UNIQUE)` + rows + redefine("max(", "decimal_mul("),
		"collation":   `CREATE TABLE t(a COLLATE rtrim UNIQUE)` + rows + redefine("rtrim", `"decimal"`),
		"primary key": `CREATE TABLE t(a COLLATE rtrim PRIMARY KEY, b) WITHOUT ROWID; CREATE INDEX i ON t(b)` + rows + redefine("rtrim", "decimal"),
		"julian day":  `CREATE TABLE t(a); CREATE INDEX i ON t(strftime('%Y', a))` + rows + redefine("%Y", "%J"),
		"date":        `CREATE TABLE t(a); CREATE INDEX i ON t(date(a, '+00:00'))` + rows + redefine("+00:00", "+24:00"),
		"pattern":     `CREATE TABLE t(a CHECK (require(strand_member() = 'ann', 'no'))); CREATE INDEX i ON t(a) WHERE a REGEXP '^1'; PRAGMA ignore_check_constraints = ON` + rows + redefine("^1", "^e|9"),
	} {
		t.Run(name, func(t *testing.T) {
			s := writtenByPlainSQLite(t, script)
			if show(s.query(`PRAGMA integrity_check`)) == "ok" {
				t.Fatal("the index is not stale")
			}
			s.scrub()
			s.want(`PRAGMA integrity_check`, "ok")
			s.want(`SELECT a FROM t ORDER BY a + 0`, "1e-2 9 10")
		})
	}
}

func TestAScrubRebuildsOnlyStaleIndexesAndLargeOnesToo(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE TABLE sound(a); CREATE INDEX start ON sound(substr(a, 1, 3)); INSERT INTO sound VALUES('A');
		CREATE TABLE large(a COLLATE rtrim, b); CREATE INDEX wide ON large(a, b); INSERT INTO large SELECT CAST(value AS TEXT), zeroblob(1 << 20) FROM generate_series(1, 17)`+
		redefine("rtrim", "decimal"))
	root := uint32(integer(s.query(`SELECT rootpage FROM sqlite_schema WHERE name = 'start'`)[0][0])) - 1
	before := s.head.Changes.Pages[root]
	if s.checkQuarantine(); s.head.Changes.Pages[root] != before {
		t.Error("the sound index was written again")
	}
	s.want(`PRAGMA integrity_check`, "ok")
}

// withCollision has a unique index whose keys are now equal, and whose order has changed.
func withCollision(t *testing.T) *testStrand {
	return writtenByPlainSQLite(t, `CREATE TABLE twice(a); CREATE UNIQUE INDEX i ON twice(a COLLATE rtrim); INSERT INTO twice VALUES('0.01'), ('0.5'), ('1e-2');
		CREATE TABLE t(a COLLATE rtrim UNIQUE); INSERT INTO t VALUES('10'), ('9');
		CREATE VIEW v AS SELECT 1 AS a; CREATE TRIGGER v INSTEAD OF INSERT ON v BEGIN INSERT INTO twice VALUES(NEW.a); END`+redefine("rtrim", "decimal"))
}

func TestNoWriteUsesAnIndexThatCannotBeRebuilt(t *testing.T) {
	for _, remedy := range []string{
		`DROP INDEX i`,
		`DROP INDEX i; DELETE FROM twice WHERE rowid = 1; CREATE UNIQUE INDEX i ON twice(a COLLATE decimal)`,
		`CREATE TABLE once(a); INSERT INTO once SELECT a FROM twice NOT INDEXED; DROP VIEW v; DROP TABLE twice; ALTER TABLE once RENAME TO twice`,
	} {
		s := withCollision(t)
		s.checkQuarantine()
		s.want(`SELECT a FROM t ORDER BY a`, "9 10")
		s.exec(`INSERT INTO t VALUES('11'); ALTER TABLE twice RENAME TO other`)
		wantFailure(t, s.try(admin, `DELETE FROM other WHERE a = '0.50' COLLATE decimal`), failure.Rejected, "index i of other")
		s.exec(`ALTER TABLE other RENAME TO twice`)

		s = openStrand(t, s.head) // as the next leader does
		s.checkQuarantine()
		for _, write := range []string{
			`INSERT INTO twice VALUES('7')`, `INSERT INTO v VALUES('7')`, `INSERT INTO t SELECT max(a COLLATE decimal) FROM twice`, `CREATE TABLE u(a); INSERT INTO twice VALUES('7')`,
		} {
			wantFailure(t, s.try(admin, write), failure.Rejected, "UNIQUE constraint failed")
		}
		s.exec(remedy)
		s.exec(`INSERT INTO twice VALUES('7')`)
		s.want(`PRAGMA integrity_check`, "ok")
		s.want(`SELECT * FROM strand_quarantine`, "")
	}
}

func TestAReadDoesNotUseAStaleIndex(t *testing.T) {
	const ordered = `SELECT a FROM twice ORDER BY a COLLATE decimal`
	s := withCollision(t)
	equal(t, s.unscreened(ordered), "0.01 0.5 1e-2")
	wantFailure(t, s.read(ordered), failure.CatchingUp, "another version of SQLite")
	s.scrub()
	wantFailure(t, s.read(ordered), failure.Rejected, "index i of twice")
}

// The results are those of SQLite 3.54.1.
func TestDecimalArithmeticGivesZeroTheSignThatStoredDataHas(t *testing.T) {
	s := newStrand(t, "")
	for call, want := range map[string]string{
		`add('-1.50', '1.5')`: "-0.00", `add('1.50', '-1.5')`: "0.00", `add(-7, 7)`: "-0", `add(' -1e-2', 0.01)`: "-0.00", `add('-0e5', '-0.0')`: "0.0",
		`sub('-2.5', '-2.5')`: "-0.0", `sub('2.5', '2.5')`: "0.0", `sub(0, 0)`: "0", `add('-10', '0')`: "-10", `add('-10', '20')`: "10",
		`mul('0', '-10')`: "-0", `mul('-4.88', '0.00')`: "-0.00", `mul('-0', '3')`: "0", `mul('-0', '-3')`: "-0", `mul(NULL, '-3')`: "<nil>",
	} {
		s.want(`SELECT decimal_`+call, want)
	}
	const entries = ` FROM (VALUES('-1.50'), ('1.5'), (0), (2), (-2), (-3), (3))`
	s.want(`SELECT decimal_sum(column1)`+entries, "-0.00")
	s.want(`SELECT decimal_sum(column1) OVER (ROWS UNBOUNDED PRECEDING)`+entries, "-1.50 -0.00 -0.00 2.00 0.00 -3.00 -0.00")
	s.want(`SELECT decimal_sum(1) WHERE 0`, "<nil>")
}

// A file's indexes are put in order as it is copied. A script's are not, so only that needs them rebuilt.
func TestImportRebuildsAnIndexUnderTheDecimalCollation(t *testing.T) {
	script := `CREATE TABLE t(a COLLATE rtrim UNIQUE); INSERT INTO t VALUES('10'), ('9'), ('1e-2')` + redefine("rtrim", "decimal")
	file, dump := filepath.Join(t.TempDir(), "app.db"), filepath.Join(t.TempDir(), "app.sql")
	must(t, WithFile(background, file, "rwc", func(f *PlainFile) error { return f.Exec(script) }))
	must(t, os.WriteFile(dump, []byte(script), 0o600))
	for _, path := range []string{file, dump} {
		importStrand(t, path).want(`SELECT a FROM t ORDER BY a`, "1e-2 9 10")
	}
}

func TestATriggersDeleteIsNotTakenForATablesOwnReplace(t *testing.T) {
	for _, c := range []struct{ clause, into string }{{"UNIQUE", "posts"}, {"NOT NULL", "posts"}, {"NOT NULL", "post"}} {
		s := newStrand(t, `CREATE TABLE posts(id INTEGER PRIMARY KEY, body `+c.clause+` ON CONFLICT REPLACE); CREATE TABLE likes(post REFERENCES posts ON DELETE CASCADE);
			CREATE TRIGGER guard BEFORE DELETE ON posts BEGIN SELECT 1; END; CREATE TRIGGER prune AFTER INSERT ON posts BEGIN DELETE FROM posts WHERE id < NEW.id; END;
			CREATE VIEW post AS SELECT body FROM posts; CREATE TRIGGER post INSTEAD OF INSERT ON post BEGIN INSERT INTO posts(body) VALUES(NEW.body); END;
			INSERT INTO posts(body) VALUES('old')`)
		must(t, s.try(member("eve", "write"), `INSERT INTO `+c.into+`(body) VALUES('new')`))
		s.want(`SELECT body FROM posts`, "new")
		wantFailure(t, s.try(member("eve", "write"), `REPLACE INTO posts VALUES(2, 'mine')`), failure.Forbidden, "guard")
		if c.clause == "UNIQUE" {
			wantFailure(t, s.try(member("eve", "write"), `INSERT INTO posts(body) VALUES('new')`), failure.Forbidden, "guard")
			wantFailure(t, s.try(member("eve", "write"), `INSERT INTO post VALUES('new')`), failure.Forbidden, "guard")
		}
	}
}

func TestImportRefusesOnlyATableThatWouldPassForAPartOfAnIndex(t *testing.T) {
	const index = `; CREATE VIRTUAL TABLE notes USING fts5(body, tag UNINDEXED, `
	_, _, err := Import(background, writeFile(t, `CREATE TABLE Notes_Content(body)`+index+`content = '')`), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.SQL, "notes_content")
	for _, script := range []string{
		`CREATE TABLE t(body, tag); CREATE VIEW notes_content AS SELECT rowid, * FROM t` + index + `content = notes_content)`,
		index + `content = '', contentless_unindexed = 1)`,
	} {
		must(t, newStrand(t, "").restoreFrom(t, writeFile(t, script), true))
	}
}

func TestImportRebuildsAPartialIndexOnAFunctionThatHasChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "app.db")
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error {
		return f.Exec(`CREATE TABLE t(x); INSERT INTO t VALUES(1.2), (1.7); CREATE INDEX i ON t(x) WHERE ceil(x) > x` + redefine("ceil", "round"))
	}))
	s := newStrand(t, "")
	must(t, s.restoreFrom(t, path, true))
	s.want(`SELECT x FROM t WHERE round(x) > x`, "1.7")
}

func TestDecimalResultsAreStoredInTheStrandsEncoding(t *testing.T) {
	for _, encoding := range []string{"UTF-8", "UTF-16le", "UTF-16be"} {
		s := writtenByPlainSQLite(t, `PRAGMA encoding = '`+encoding+`'; CREATE TABLE terms(a); INSERT INTO terms VALUES('-1.50'), ('1.5'), ('-2'); CREATE TABLE results(r)`)
		s.exec(`INSERT INTO results VALUES(decimal_sub('100.50', '10')), (decimal_add('-1.50', '1.5')), (decimal_mul('-2', '1.5')), (decimal_add('1', '-1'));
			INSERT INTO results SELECT decimal_sum(a) FROM terms; INSERT INTO results SELECT decimal_sum(a) OVER (ROWS UNBOUNDED PRECEDING) FROM terms`)
		s.want(`SELECT r FROM results`, "90.50 -0.00 -3 0 -2.00 -1.50 -0.00 -2.00")
	}
}

func TestAScrubRebuildsIndexesThatTookTheTextInfForFalse(t *testing.T) {
	const was = `nullif(a, a) IS 1` // false, as the text was
	for _, definition := range []string{
		`CREATE TABLE t(a); CREATE INDEX i ON t(NOT @)`,
		`CREATE TABLE t(a); CREATE INDEX i ON t((@) IS TRUE)`,
		`CREATE TABLE t(a); CREATE INDEX i ON t(iif(@, 1, 2)) WHERE a IS NOT NULL`,
		`CREATE TABLE t(a); CREATE INDEX i ON t(CASE WHEN @ THEN 1 END)`,
		`CREATE TABLE t(a); CREATE INDEX i ON t(a) WHERE @`,
		`CREATE TABLE t(a); CREATE INDEX i ON t(a) WHERE a <> '' AND @`,
		`CREATE TABLE t(a, b AS (NOT @) UNIQUE)`,
	} {
		s := writtenByPlainSQLite(t, strings.Replace(definition, "@", was, 1)+`; INSERT INTO t(a) VALUES('inf')`+redefine(was, "a"))
		before := show(s.query(`PRAGMA integrity_check`))
		s.scrub()
		if after := show(s.query(`PRAGMA integrity_check`)); before == "ok" || after != "ok" {
			t.Errorf("%s: the check gave %q before, and %q after", definition, before, after)
		}
	}
}

func TestTheUsualPartialIndexesHoldUpNoUpgrade(t *testing.T) {
	for _, definition := range []string{
		`CREATE INDEX i ON t(lower(email)) WHERE deleted IS NULL`,
		`CREATE UNIQUE INDEX i ON t(a) WHERE "state" = 'open' AND b IS NOT NULL OR c>=1`,
		`CREATE INDEX i ON t(a) WHERE state IN ('pending', 'held') AND b NOT IN (1,2)`,
		`CREATE INDEX i ON t(a) WHERE "t"."deleted" is null`,
		"CREATE INDEX `i` ON `t` (`a`) WHERE (`t`.`b` = 1 OR ([c] = 'it''s' AND NOT (d BETWEEN 1 AND 2.5)))",
		`CREATE TABLE t(a TEXT NOT NULL, b AS (lower(a)) UNIQUE)`,
	} {
		if mayHaveChanged(definition) {
			t.Error("it would check", definition)
		}
	}
}

func TestAValueAmongComparisonsIsStillATestOfTruth(t *testing.T) {
	for _, condition := range []string{`(a)`, `b = 1 OR (a)`, `NOT a`, `b IN (1) AND NOT (t.a)`, `b BETWEEN 1 AND 2 AND a`, `b = NOT a`, `a IS TRUE`} {
		if !mayHaveChanged("CREATE INDEX i ON t(b) WHERE " + condition) {
			t.Error("it would not check", condition)
		}
	}
}
