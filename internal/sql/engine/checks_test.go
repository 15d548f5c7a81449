package engine

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

// SQLite copies a whole table into a like one without running the checks that the two share.
func TestCopiedRowsAreChecked(t *testing.T) {
	for name, shape := range map[string]string{
		"plain":         `(id, signer CHECK (signer = strand_member()))`,
		"keyed":         `(id INTEGER PRIMARY KEY, signer CHECK (signer = strand_member()))`,
		"without rowid": `(id PRIMARY KEY, signer CHECK (signer = strand_member())) WITHOUT ROWID`,
		"indexed":       `(id UNIQUE, signer, CHECK (signer = strand_member()))`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStrand(t, `CREATE TABLE drafts`+shape+`; CREATE TABLE signed`+shape+`;
				INSERT INTO drafts(id, signer) VALUES(1, 'ann');
				CREATE VIEW publish AS SELECT 1 AS now;
				CREATE TRIGGER publishing INSTEAD OF INSERT ON publish BEGIN INSERT INTO signed SELECT * FROM drafts; END`)
			for _, sql := range []string{`INSERT INTO publish VALUES(1)`, `INSERT INTO signed SELECT * FROM drafts`, `; /**/ insert into main.signed AS s select all * from drafts`} {
				wantFailure(t, s.submit(member("eve", "write"), oneShot(t, stmt(sql))).Err, failure.Rejected, "CHECK")
				must(t, s.submit(admin, oneShot(t, stmt(sql))).Err)
				s.want(`SELECT id, signer FROM signed`, "1|ann")
				s.exec(`DELETE FROM signed`)
			}
		})
	}
}

// SQLite runs only the checks that name a column which an UPDATE sets.
func TestUpdatedRowsPassEveryCheck(t *testing.T) {
	s := newStrand(t, `CREATE TABLE topics(id INTEGER PRIMARY KEY); INSERT INTO topics VALUES(1);
		CREATE TABLE notes(id INTEGER PRIMARY KEY, body, topic REFERENCES topics ON UPDATE CASCADE, author CHECK (author = strand_member()));
		CREATE TABLE memos(id PRIMARY KEY, body, author, signer AS (author) CHECK (signer = strand_member())) WITHOUT ROWID;
		CREATE TABLE rules(body, CHECK (strand_member() = 'ann'));
		CREATE VIEW edits AS SELECT '' AS body;
		CREATE TRIGGER editing INSTEAD OF INSERT ON edits BEGIN UPDATE notes SET body = NEW.body; END;
		INSERT INTO notes VALUES(1, 'hello', 1, 'ann'); INSERT INTO memos VALUES(1, 'hello', 'ann'); INSERT INTO rules VALUES('hello')`)
	for _, sql := range []string{
		`UPDATE notes SET body = 'I owe eve'`,
		`UPDATE notes SET body = new.text FROM (SELECT 'I owe eve' AS text) AS new`,
		`UPDATE memos SET body = 'I owe eve'`,
		`UPDATE rules SET body = 'eve rules'`,
		`INSERT INTO notes VALUES(1, 'I owe eve', 1, strand_member()) ON CONFLICT DO UPDATE SET body = excluded.body`,
		`INSERT INTO edits VALUES('I owe eve')`,
		`UPDATE topics SET id = id + 1`,
	} {
		t.Run(sql, func(t *testing.T) {
			wantFailure(t, s.try(member("eve", "write"), sql), failure.Rejected, "CHECK constraint failed")
			s.exec(sql)
		})
	}
}

// What SQLite knows to be unchanged for other purposes must stay so, or every UPDATE would rewrite these indexes.
func TestAnUpdateLeavesUnchangedIndexesAlone(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, a CHECK (a > 0), b, c AS (a + 1));
		CREATE INDEX computed ON t(-a); CREATE INDEX partial ON t(a) WHERE a > 1; CREATE INDEX generated ON t(c)`)
	for _, sql := range []string{`UPDATE t SET b = 1`, `INSERT INTO t(id, a) VALUES(1, 1) ON CONFLICT DO UPDATE SET b = 1`} {
		for _, op := range s.query(`EXPLAIN ` + sql) {
			if op[1] == "IdxDelete" {
				t.Errorf("%s rewrites an index", sql)
			}
		}
	}
}

func TestNoRowGetsPastACheck(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, n INT, twice AS (2 * n), more AS (twice + id) STORED CHECK (more < 10));
		INSERT INTO t VALUES(1, 1)`)
	for _, sql := range []string{
		`UPDATE t SET n = 5`, `UPDATE t SET id = 9`, `UPDATE t SET rowid = 9`, `UPDATE OR REPLACE t SET n = '5'`,
		`INSERT INTO t VALUES(1, 0) ON CONFLICT DO UPDATE SET n = 5`, `REPLACE INTO t VALUES(1, 5)`,
		`DELETE FROM t; INSERT INTO t VALUES(9, 0); INSERT INTO t(n) VALUES(0)`,
		`ALTER TABLE t ADD COLUMN extra DEFAULT 0 CHECK (extra > 0)`, `ALTER TABLE t ADD COLUMN extra AS (-n) CHECK (extra > 0)`,
		`ALTER TABLE t ADD CONSTRAINT large CHECK (n > 1)`,
	} {
		if s.try(admin, sql) == nil {
			t.Errorf("committed: %s", sql)
		}
	}
	s.want(`SELECT * FROM t, pragma_integrity_check`, "1|1|2|3|ok")
}

func TestImportRefusesARowThatBreaksACheck(t *testing.T) {
	const script = `PRAGMA ignore_check_constraints = ON;
		CREATE TABLE "check"(id DEFAULT (uuid7()), signer CHECK (require(signer IS strand_member(), 'forged')), random CHECK (random = 1),
			balance, debt AS (-balance), CONSTRAINT covered CHECK /* ) */ (("check".debt) <= 0 -- (
			), CHECK (require(balance IS NOT 7, ')')));
		INSERT INTO "check"(signer, random, balance) VALUES('ann', 1, 1), ('ann', NULL, NULL), ('bob', %s);`
	importStrand(t, writeFile(t, fmt.Sprintf(script, "1, 0"))).want(`SELECT count(*) FROM "check"`, "3")
	for row, check := range map[string]string{"1, -1": "debt", "2, 0": "random = 1", "1, 7": "IS NOT 7"} {
		_, _, err := Import(background, writeFile(t, fmt.Sprintf(script, row)), dbfile.TempSpace{Dir: t.TempDir()})
		wantFailure(t, err, failure.Invalid, check)
	}
}

func TestAnotherMembersRowIsNoDamage(t *testing.T) {
	s := newStrand(t, `CREATE TABLE notes(author CHECK (author = strand_member())); INSERT INTO notes VALUES('ann')`)
	eve := member("eve", "write")
	for _, sql := range []string{`PRAGMA integrity_check`, `PRAGMA quick_check(notes)`, `SELECT * FROM pragma_integrity_check`} {
		tx := s.begin(eve)
		equal(t, show(s.run(tx, sql).Rows), "ok")
		_, err := tx.Run(background, stmt(`INSERT INTO notes VALUES('ann')`))
		wantFailure(t, err, failure.Rejected, "CHECK")
		must(t, s.commit(eve, tx))
		wantFailure(t, s.try(eve, sql+`; INSERT INTO notes VALUES('ann')`), failure.Rejected, "CHECK")
	}
	wantFailure(t, s.try(eve, `INSERT INTO notes SELECT 'ann' FROM pragma_quick_check`), failure.Rejected, "CHECK")
}
