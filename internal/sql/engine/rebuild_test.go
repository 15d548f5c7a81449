package engine

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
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
		if _, err := tx.Run(background, programs.Statement{SQL: sql}); err != nil {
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
	_, err := tx.Run(background, programs.Statement{SQL: `DROP TABLE users`})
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

func TestADropChangesNoOtherTableByAnyPath(t *testing.T) {
	const parent = `CREATE TABLE "Us ers"(id INTEGER PRIMARY KEY, boss REFERENCES "Us ers" ON DELETE CASCADE); INSERT INTO "Us ers" VALUES(1, NULL), (2, 1);`
	const trigger = `; CREATE TRIGGER gone AFTER DELETE ON "Us ers" BEGIN DELETE FROM other; END`
	for _, other := range []string{
		`CREATE TABLE other(a REFERENCES "us ERS" ON DELETE SET NULL)`,
		`CREATE TABLE other(a REFERENCES "Us ers" ON DELETE SET DEFAULT)`,
		`CREATE TABLE other(a PRIMARY KEY REFERENCES "Us ers" ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID`,
		`CREATE TABLE other(a)` + trigger,
		`CREATE VIRTUAL TABLE other USING fts5(a)` + trigger,
		// The child's trigger keeps its row, so that only the trigger's own work shows.
		`CREATE VIRTUAL TABLE other USING fts5(a); CREATE TABLE child(a REFERENCES "Us ers" ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES(1);
			CREATE TRIGGER stays BEFORE DELETE ON child BEGIN DELETE FROM other; SELECT RAISE(IGNORE); END`,
		// A statement that fails in this way keeps what it has done.
		`CREATE TABLE other(a REFERENCES "Us ers" ON DELETE CASCADE); CREATE TRIGGER stops AFTER DELETE ON other BEGIN SELECT RAISE(FAIL, 'no'); END`,
	} {
		for _, drop := range []string{`DROP TABLE "Us ers"`, `; /* c */ drop table if exists MAIN.[US ERS]`, `DROP TABLE 'us ers'`} {
			s := newStrand(t, parent+other+`; INSERT INTO other VALUES(1)`)
			_ = s.try(admin, drop+`; DROP TABLE IF EXISTS child`)
			tx := s.begin(admin) // which ignores its errors
			for _, sql := range []string{drop, `DROP TABLE IF EXISTS child`} {
				_, _ = tx.Run(background, stmt(sql))
			}
			_ = s.commit(admin, tx)
			if got := show(s.query(`SELECT a FROM other`)); got != "1" {
				t.Errorf("%s: %s left %q", other, drop, got)
			}
		}
	}
}

func TestADropOfATablesOwnRowsAndPartsIsAllowed(t *testing.T) {
	for _, table := range []string{
		`CREATE TABLE t(a PRIMARY KEY, b REFERENCES t ON DELETE CASCADE, c REFERENCES t ON DELETE SET NULL)`,
		`CREATE TABLE t(a PRIMARY KEY, b, c); CREATE TABLE child(a REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES(NULL)`,
		`CREATE VIRTUAL TABLE t USING fts5(a, b, c)`, `CREATE VIRTUAL TABLE t USING rtree(a, b, c)`,
	} {
		newStrand(t, table).exec(`INSERT INTO t VALUES(1, 1, 1); INSERT INTO t VALUES(2, 1, 1); DROP TABLE t`)
	}
	// FTS5 writes out an earlier statement's words as the DROP begins.
	newStrand(t, `CREATE VIRTUAL TABLE f USING fts5(a); CREATE TABLE t(a PRIMARY KEY); CREATE TABLE u(a REFERENCES t); INSERT INTO t VALUES(1)`).
		exec(`INSERT INTO f VALUES('word'); DROP TABLE t`)
}

func TestADropOfATemporaryTableChangesNoOtherEither(t *testing.T) {
	wantFailure(t, newStrand(t, "").try(admin, `CREATE TEMP TABLE p(id PRIMARY KEY); CREATE TEMP TABLE c(a REFERENCES p ON DELETE CASCADE);
		INSERT INTO p VALUES(1); INSERT INTO c VALUES(1); DROP TABLE p`), failure.Rejected, "rows of c")
}

func TestAScriptThatIsImportedDoesNotSilentlyEmptyAChildTable(t *testing.T) {
	const tables = `CREATE TABLE users(id INTEGER PRIMARY KEY); CREATE TABLE payments(payer REFERENCES users ON DELETE CASCADE);
		INSERT INTO users VALUES(1); INSERT INTO payments VALUES(1);`
	const rebuild = `BEGIN; PRAGMA foreign_keys = OFF; -- which SQLite ignores here
		DROP TABLE users; CREATE TABLE users(id INTEGER PRIMARY KEY); INSERT INTO users VALUES(1); COMMIT`
	importStrand(t, writeFile(t, tables+rebuild)).want(`SELECT payer FROM payments`, "1")
	withKeys := writeFile(t, `PRAGMA foreign_keys = ON;`+tables+rebuild)
	_, _, err := Import(background, withKeys, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Rejected, "before any BEGIN")
	wantFailure(t, newStrand(t, "").restoreFrom(t, withKeys, false), failure.Rejected, "rows of payments")
}

// FTS5 keeps a change in memory until a savepoint or the commit, and some of its tables have no part that changes sooner.
func TestADropChangesNoVirtualTable(t *testing.T) {
	const search = `SELECT rowid FROM other('word')`
	for _, module := range []string{`fts5(a, content = '', columnsize = 0)`, `fts5(a)`} {
		erase := `DELETE FROM other`
		if strings.Contains(module, "content") {
			erase = `INSERT INTO other(other, rowid, a) VALUES('delete', 1, 'word')`
		}
		tables := `CREATE TABLE users(id INTEGER PRIMARY KEY, boss REFERENCES users ON DELETE CASCADE); INSERT INTO users VALUES(1, NULL), (2, 1);
			CREATE VIRTUAL TABLE other USING ` + module + `; INSERT INTO other(rowid, a) VALUES(1, 'word'); CREATE TRIGGER gone AFTER DELETE ON users BEGIN ` + erase + `; END;`
		t.Run(module, func(t *testing.T) {
			s := newStrand(t, tables)
			wantFailure(t, s.try(admin, `DROP TABLE users`), failure.Rejected, "rows of other:")
			wantFailure(t, s.migrate(`DROP TABLE users`), failure.Rejected, "rows of other:")
			s.want(search, "1")
		})
		t.Run(module+" imported", func(t *testing.T) {
			for _, drop := range []string{tables + `DROP TABLE users`, `BEGIN;` + tables + `DROP TABLE users; COMMIT`} {
				_, _, err := Import(background, writeFile(t, `PRAGMA foreign_keys = ON;`+drop), dbfile.TempSpace{Dir: t.TempDir()})
				wantFailure(t, err, failure.Rejected, "rows of other:")
			}
			importStrand(t, writeFile(t, `PRAGMA foreign_keys = ON; BEGIN;`+tables+`UPDATE users SET boss = NULL; ANALYZE; DROP TABLE users; COMMIT`)).want(search, "1")
		})
	}
	_, _, err := Import(background, writeFile(t, `PRAGMA foreign_keys = ON; BEGIN; CREATE VIRTUAL TABLE other USING rtree(id, low, high);
		CREATE TABLE users(id INTEGER PRIMARY KEY, boss REFERENCES users ON DELETE CASCADE); INSERT INTO users VALUES(1, NULL), (2, 1); INSERT INTO other VALUES(1, 2, 3);
		CREATE TRIGGER gone AFTER DELETE ON users BEGIN DELETE FROM other; END; DROP TABLE users; COMMIT`), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Rejected, "rows of other:")
}
