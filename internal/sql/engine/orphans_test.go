package engine

import (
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
