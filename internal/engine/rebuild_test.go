package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/sqltext"
)

const (
	copyUsers    = `CREATE TABLE next(id INTEGER PRIMARY KEY, name DEFAULT 'someone'); INSERT INTO next SELECT * FROM users; `
	replaceUsers = `DROP TABLE "Users"; ALTER TABLE next RENAME TO users; `

	rebuildPayments = `CREATE TABLE np(payer REFERENCES users ON DELETE CASCADE); INSERT INTO np SELECT * FROM "Payments";
		DROP TABLE payments; ALTER TABLE np RENAME TO payments; CREATE INDEX by_payer ON payments(payer); `
	keepPayments    = `CREATE TEMP TABLE kept AS SELECT * FROM payments; `
	restorePayments = `INSERT INTO payments SELECT * FROM kept; `
)

func withPayments(t *testing.T, action string) *testStrand {
	return newStrand(t, `CREATE TABLE users(id INTEGER PRIMARY KEY, name); CREATE TABLE Payments(payer REFERENCES users ON DELETE `+action+`);
		INSERT INTO users VALUES(1, 'ada'); INSERT INTO payments VALUES(1), (1)`)
}

// migrate runs statements one by one in a transaction, as a migration tool does.
func (s *testStrand) migrate(script string) error {
	statements, err := sqltext.Split(script)
	must(s.t, err)
	tx := s.begin(admin)
	for _, sql := range statements {
		if _, err := tx.Run(background, Statement{SQL: sql}); err != nil {
			tx.Close()
			if s.commit(admin, tx) == nil {
				s.t.Fatalf("the transaction committed all the same")
			}
			return err
		}
	}
	tx.Close()
	return s.commit(admin, tx)
}

func TestARebuildDoesNotSilentlyEmptyAChildTable(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL"} {
		s := withPayments(t, action)
		for _, rebuild := range []string{
			copyUsers + replaceUsers,
			copyUsers + `DROP TABLE users; CREATE TABLE users(id INTEGER PRIMARY KEY, name); INSERT INTO users SELECT * FROM next`,
		} {
			wantFailure(t, s.migrate(rebuild), failure.Rejected, "rows of payments")
			s.want(`SELECT count(payer) FROM payments`, "2")
		}
	}
}

func TestATableMayBeDroppedWhereItsChildrenLoseNothingUnasked(t *testing.T) {
	for script, left := range map[string]string{
		`PRAGMA foreign_keys = OFF; ` + copyUsers + replaceUsers:              "2",
		copyUsers + `DELETE FROM users; ` + replaceUsers:                      "0",
		`DROP TABLE payments; DROP TABLE users; CREATE TABLE payments(payer)`: "0",
	} {
		s := withPayments(t, "CASCADE")
		must(t, s.migrate(script))
		s.want(`SELECT count(payer) FROM payments`, left)
	}
}

func TestADropThatFailedDoesNotCountAsARebuild(t *testing.T) {
	s := withPayments(t, "CASCADE")
	s.exec(`CREATE TABLE debts(debtor REFERENCES users); INSERT INTO debts VALUES(1)`)
	tx := s.begin(admin)
	_, err := tx.Run(background, Statement{SQL: `DROP TABLE users`})
	wantFailure(t, err, failure.Rejected, "FOREIGN KEY")
	s.run(tx, `DELETE FROM debts`)
	tx.Close()
	must(t, s.commit(admin, tx))
	s.want(`SELECT count(payer) FROM payments`, "2")
}

func TestARebuildThatGoesOnToTouchItsChildDoesNotSilentlyEmptyIt(t *testing.T) {
	for _, then := range []string{
		`UPDATE payments SET payer = 1`, `SAVEPOINT s; ROLLBACK TO s; RELEASE s`, `CREATE TABLE np AS SELECT * FROM payments; DROP TABLE payments`,
		rebuildPayments, restorePayments,
	} {
		for _, action := range []string{"CASCADE", "SET NULL"} {
			s := withPayments(t, action)
			wantFailure(t, s.migrate(keepPayments+copyUsers+replaceUsers+then), failure.Rejected, "rows of payments")
			wantFailure(t, s.try(admin, keepPayments+copyUsers+replaceUsers+then), failure.Rejected, "rows of payments")
			s.want(`SELECT count(payer) FROM payments`, "2")
		}
	}
}
