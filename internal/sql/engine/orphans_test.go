package engine

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAnOrphansValueCannotMoveToAnotherKey(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(payer REFERENCES p, payee REFERENCES p);
		INSERT INTO p VALUES(1); INSERT INTO c VALUES(7, 1)`))
	const off = `PRAGMA foreign_keys = OFF; `
	for _, sql := range []string{
		`UPDATE c SET payer = 1, payee = 7`,
		`ALTER TABLE c RENAME TO d; UPDATE d SET payer = 1, payee = 7`,
		`ALTER TABLE c ADD witness REFERENCES p; UPDATE c SET payer = 1, witness = 7`,
	} {
		wantFailure(t, s.try(admin, off+sql), failure.Rejected, "FOREIGN KEY")
	}
	s.exec(off + `ALTER TABLE c RENAME payer TO debtor`)
	s.exec(off + `ALTER TABLE c RENAME debtor TO giver; ALTER TABLE c RENAME payee TO taker; ALTER TABLE c RENAME TO d`)
}

// Comparing each child with each parent would take many times the transaction's limit.
func TestAKeyWhoseParentHasNoIndexIsCheckedInOnePass(t *testing.T) {
	s := newStrand(t, `CREATE TABLE p(a INT, b COLLATE NOCASE); CREATE UNIQUE INDEX pair ON p(a, b); CREATE TABLE c(a TEXT, b, FOREIGN KEY(a, b) REFERENCES p(a, b));
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) INSERT INTO p SELECT i, 'x' FROM n;
		INSERT INTO c SELECT a, b FROM p; INSERT INTO p VALUES(NULL, NULL); DROP INDEX pair`)
	const off = `PRAGMA foreign_keys = OFF; `
	s.exec(off + `INSERT INTO c VALUES('07', 'X')`) // by the parent's affinity and collation
	wantFailure(t, s.try(admin, off+`UPDATE c SET b = 'y'`), failure.Rejected, "FOREIGN KEY")
}

// The old orphan makes the commit search for new ones by a query of its own, which must agree with SQLite.
func TestBesideAnOldOrphanAKeyIsJudgedAsWhenItIsEnforced(t *testing.T) {
	const off = `PRAGMA foreign_keys = OFF; `
	for _, parent := range []string{
		"(a INTEGER PRIMARY KEY)", "(a TEXT PRIMARY KEY)", "(a PRIMARY KEY)", "(a REAL PRIMARY KEY)", "(a ANY PRIMARY KEY) STRICT",
		"(a NUMERIC PRIMARY KEY) WITHOUT ROWID", "(a TEXT COLLATE NOCASE PRIMARY KEY)", "(a TEXT, PRIMARY KEY(a COLLATE NOCASE))",
		"(a TEXT COLLATE NOCASE, PRIMARY KEY(a COLLATE BINARY))", "(a TEXT COLLATE NOCASE, PRIMARY KEY(a COLLATE RTRIM)) WITHOUT ROWID",
		"(a COLLATE NOCASE, z DEFAULT 'z', PRIMARY KEY(z COLLATE NOCASE, a COLLATE BINARY))",
	} {
		rows, key := "(5), ('6'), (9007199254740993)", "b"
		if !strings.Contains(parent, "INTEGER") {
			rows += ", ('x')"
		}
		if strings.Contains(parent, "z") {
			key = "z, b"
		}
		for _, child := range []string{"", "INT", "TEXT COLLATE NOCASE", "REAL"} {
			s := importStrand(t, writeFile(t, `CREATE TABLE p`+parent+`; INSERT INTO p(a) VALUES `+rows+`;
				CREATE TABLE c(b `+child+`, z DEFAULT 'Z', FOREIGN KEY(`+key+`) REFERENCES p); INSERT INTO c(b) VALUES(77)`))
			try := func(sql string) error {
				defer s.exec(`DELETE FROM c WHERE rowid > 1`)
				return s.try(admin, sql)
			}
			for _, value := range []string{"5", "'5'", "5.0", "'5.0'", "6", "' 5'", "x'35'", "'x'", "'X'", "'x '", "9007199254740993", "9007199254740992"} {
				insert := `INSERT INTO c(b) VALUES(` + value + `)`
				if enforced, searched := try(insert), try(off+insert); (enforced == nil) != (searched == nil) {
					t.Errorf("%s as %q under %s gives %v with the keys on, and %v with them off", value, child, parent, enforced, searched)
				}
			}
		}
	}
}
