package engine

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/failure"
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

func TestAScrubPassesOverAnIndexThatItCannotRebuild(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE TABLE twice(a COLLATE rtrim UNIQUE); INSERT INTO twice VALUES('0.01'), ('1e-2');
		CREATE TABLE large(a COLLATE rtrim, b); CREATE INDEX wide ON large(a, b); INSERT INTO large SELECT value, zeroblob(1 << 20) FROM generate_series(1, 17);
		CREATE TABLE t(a COLLATE rtrim UNIQUE); INSERT INTO t VALUES('10'), ('9')`+redefine("rtrim", "decimal"))
	var changed []string
	for at := (Scrub{}); at.Table != scrubbed; changed = append(changed, s.cut()...) {
		var err error
		at, err = s.writer.Scrub(at)
		must(t, err)
	}
	equal(t, slices.Compact(changed), []string{"t"})
	s.want(`SELECT a FROM t ORDER BY a`, "9 10")
}

func TestATransactionThatSawAnEarlierReleasesPowCommits(t *testing.T) {
	s := newStrand(t, `CREATE TABLE loans(rate); CREATE TABLE dues(sum); INSERT INTO loans VALUES(1.004)`)
	old := admin
	old.earlierMath = true
	borrow := func() *Tx {
		tx := s.begin(old)
		s.run(tx, `INSERT INTO dues SELECT pow(rate, 360) FROM loans`)
		seen := s.run(tx, `SELECT pow(rate, 360), log2(rate), acos(2 - rate), asin(2 - rate) FROM loans`).Rows
		equal(t, seen[0][0], math.Pow(1.004, 360))
		tx.Close()
		return tx
	}
	first, second := borrow(), borrow()
	must(t, s.pool.Trial(background, s.base(), admin, first.Program(true), false, Budget{}).Err)
	must(t, s.commit(admin, first))
	s.exec(`INSERT INTO dues SELECT pow(rate, 360) FROM loans; UPDATE loans SET rate = 1.005`)
	equal(t, s.query(`SELECT sum FROM dues`), [][]any{{math.Pow(1.004, 360)}, {pow(1.004, 360)}})
	wantFailure(t, s.commit(admin, second), failure.Conflict, "different rows")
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
	_, _, err := Import(background, writeFile(t, `CREATE TABLE Notes_Content(body)`+index+`content = '')`), t.TempDir())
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
	must(t, withFile(background, path, "rwc", func(f *plainFile) error {
		return f.exec(`CREATE TABLE t(x); INSERT INTO t VALUES(1.2), (1.7); CREATE INDEX i ON t(x) WHERE ceil(x) > x` + redefine("ceil", "round"))
	}))
	s := newStrand(t, "")
	must(t, s.restoreFrom(t, path, true))
	s.want(`SELECT x FROM t WHERE round(x) > x`, "1.7")
}
