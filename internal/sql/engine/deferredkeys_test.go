package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const deferredPayments = `CREATE TABLE accounts(id INTEGER PRIMARY KEY);
	CREATE TABLE payments(id INTEGER PRIMARY KEY, account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
	INSERT INTO accounts VALUES(1); INSERT INTO payments VALUES(7, 1);`

func TestATemporaryTableCancelsNoBrokenKey(t *testing.T) {
	const cancel = `CREATE TEMP TABLE parent(id INTEGER PRIMARY KEY); CREATE TEMP TABLE child(x); INSERT INTO child VALUES(1);
		ALTER TABLE child ADD y AS (x) REFERENCES parent DEFERRABLE INITIALLY DEFERRED; DELETE FROM child WHERE x = 1`
	s, bob := newStrand(t, deferredPayments), member("bob", "write")
	for _, write := range []string{`INSERT INTO payments VALUES(2, 99);`, `DELETE FROM accounts WHERE id = 1;`} {
		wantFailure(t, s.try(bob, write+cancel), failure.Rejected, "FOREIGN KEY")
		statements, err := sqltext.Split("BEGIN;" + write + cancel + "; COMMIT")
		must(t, err)
		wantFailure(t, s.submit(bob, requestOf(t, actionsOf(statements...)...)).Err, failure.Rejected, "FOREIGN KEY")
	}
	must(t, s.try(bob, `INSERT INTO payments VALUES(2, 1);`+cancel))
	s.want(`PRAGMA foreign_key_check`, "")
}

func TestAGeneratedColumnIsAddedOnlyIfItsKeyHolds(t *testing.T) {
	s := newStrand(t, deferredPayments)
	wantFailure(t, s.try(admin, `ALTER TABLE payments ADD payer AS (id) REFERENCES accounts`), failure.Rejected, "FOREIGN KEY")
	s.exec(`ALTER TABLE payments ADD payer AS (account) REFERENCES accounts`)
}
