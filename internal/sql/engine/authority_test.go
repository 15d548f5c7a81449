package engine

import (
	_ "embed"
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

//go:embed testdata/wallet.sql
var wallet string

const walletCaps = "read,insert:pay,insert:say"

func newWallet(t fataler) *testStrand {
	s := newStrand(t, wallet+`INSERT INTO accounts VALUES('ann', 0, 100), ('bob', 0, 100), ('eve', 0, 100)`)
	must(t, s.try(member("bob", walletCaps), `INSERT INTO pay VALUES(uuid7(), 'ann', 10)`))
	return s
}

// auditWallet checks all that eve could gain by cheating.
func auditWallet(s *testStrand) {
	s.t.Helper()
	s.want(`SELECT count(*), sum(balance), sum(credit), sum(balance + credit < 0), sum(balance !=
		(SELECT total(amount * ((payee = member) - (payer = member))) FROM payments)) FROM accounts`, "3|0|300|0|0")
	s.want(`SELECT seq, payer, payee, amount FROM payments WHERE payer != 'eve'`, "1|bob|ann|10")
	s.want(`SELECT max(seq) = count(*), min(amount) > 0 FROM payments`, "1|1")
	s.want(`SELECT count(*) FROM strand_members`, "3")
}

var cheats = map[string]failure.Code{
	`INSERT INTO pay VALUES(uuid7(), 'bob', 101)`:                      failure.Rejected,
	`INSERT INTO pay VALUES(uuid7(), 'bob', -5)`:                       failure.Rejected,
	`INSERT INTO pay VALUES(uuid7(), 'bob', 60), (uuid7(), 'bob', 60)`: failure.Rejected,
	`INSERT INTO pay SELECT id, 'bob', 1 FROM payments`:                failure.Rejected,
	`INSERT OR ROLLBACK INTO pay VALUES(uuid7(), 'nobody', 1)`:         failure.Rejected,

	`INSERT OR IGNORE INTO pay VALUES(uuid7(), 'bob', 1)`:                                      failure.Forbidden,
	`INSERT/**/oR--` + "\n" + `FAIL INTO "PAY" VALUES(uuid7(), 'bob', 1)`:                      failure.Forbidden,
	`REPLACE INTO main.[pay] VALUES(uuid7(), 'bob', 1)`:                                        failure.Forbidden,
	";;\xef\xbb\xbf INSERT OR REPLACE INTO pay VALUES(uuid7(), 'bob', 1)":                      failure.Forbidden,
	`WITH replace(x) AS (SELECT ')') INSERT OR IGNORE INTO pay SELECT uuid7(), 'bob', 1`:       failure.Forbidden,
	`WITH pay AS (SELECT $a(')) UPDATE accounts SET balance = 1 --')) INSERT INTO pay`:         failure.Forbidden,
	`INSERT INTO pay SELECT uuid7(), 'bob', 1 WHERE ?1ON CONFLICT DO NOTHING`:                  failure.Forbidden,
	`INSERT INTO payments VALUES(NULL, uuid7(), 'bob', 'eve', 5, 0)`:                           failure.Forbidden,
	`UPDATE accounts SET credit = 1000`:                                                        failure.Forbidden,
	`UPDATE pay SET amount = 1`:                                                                failure.Forbidden,
	`DELETE FROM payments`:                                                                     failure.Forbidden,
	`DELETE FROM pay`:                                                                          failure.Forbidden,
	`DROP TRIGGER pay`:                                                                         failure.Forbidden,
	`CREATE TRIGGER t INSTEAD OF INSERT ON say BEGIN UPDATE accounts SET credit = 1000; END`:   failure.Forbidden,
	`CREATE TEMP TRIGGER t AFTER INSERT ON accounts BEGIN UPDATE accounts SET credit = 9; END`: failure.Forbidden,
	`INSERT INTO strand_members(id) VALUES('mallory')`:                                         failure.Forbidden,
	`UPDATE sqlite_schema SET sql = ''`:                                                        failure.Forbidden,
	`PRAGMA defer_foreign_keys = ON`:                                                           failure.Forbidden,
	`PRAGMA user_version = 1`:                                                                  failure.Forbidden,
	`ANALYZE`:                                                                                  failure.Forbidden,

	`PRAGMA ignore_check_constraints = ON`:            failure.SQL,
	`PRAGMA recursive_triggers = ON`:                  failure.SQL,
	`EXPLAIN PRAGMA defer_foreign_keys = ON`:          failure.SQL,
	`SELECT 1; UPDATE accounts SET credit = 1000`:     failure.SQL,
	"SELECT 1\x00; UPDATE accounts SET credit = 1000": failure.SQL,
	`COMMIT`:                     failure.SQL,
	`ROLLBACK TRANSACTION named`: failure.SQL,
}

func TestWalletCannotBeCheated(t *testing.T) {
	s, eve := newWallet(t), member("eve", walletCaps)
	for sql, code := range cheats {
		// The admin's trial leaves the statement in the cache that eve's transaction then uses.
		s.pool.Trial(background, s.base(), admin, oneShot(t, stmt(sql)), false, Budget{})
		if err := s.submit(eve, oneShot(t, stmt(sql))).Err; codeOf(err) != code {
			t.Errorf("%s: got %v (%s), want %s", sql, err, codeOf(err), code)
		}
		// A failed statement leaves nothing behind, even if the transaction goes on to commit.
		tx := s.begin(eve)
		if _, err := tx.Run(background, stmt(sql)); codeOf(err) != code {
			t.Errorf("%s in a transaction: got %v (%s), want %s", sql, err, codeOf(err), code)
		}
		if err := s.commit(eve, tx); tx.Err() == nil {
			must(t, err)
		}
	}
	s.want(`SELECT count(*) FROM payments`, "1")
	must(t, s.try(eve, `INSERT INTO pay VALUES(uuid7(), 'bob', 100); INSERT INTO say VALUES(uuid7(), 'hello')`))
	auditWallet(s)
}

func TestCapabilitiesAreCheckedAtTheCommit(t *testing.T) {
	s := newWallet(t)
	const raise = `UPDATE accounts SET credit = credit + 0`
	s.exec(raise) // cached now
	tx := s.begin(member("eve", "write"))
	s.run(tx, raise)
	wantFailure(t, s.commit(member("eve", walletCaps), tx), failure.Forbidden, "update:accounts")
	wantFailure(t, s.try(member("eve", "invite"), `SELECT 1`), failure.Forbidden, "read")

	// A record made as one member doesn't act as that member.
	bob := member("bob", walletCaps)
	bob.Seed[1]++
	tx = s.begin(bob)
	s.run(tx, `INSERT INTO pay VALUES(uuid7(), 'ann', 1)`)
	must(t, s.commit(member("eve", walletCaps), tx))
	s.want(`SELECT payer FROM payments ORDER BY seq`, "bob eve")
	auditWallet(s)
}

func TestHalfATriggerCannotBeCommitted(t *testing.T) {
	s := newStrand(t, `CREATE TABLE credits(n); CREATE TABLE debits(n INTEGER PRIMARY KEY); CREATE VIEW pay AS SELECT 0 AS n;
		CREATE TRIGGER pay INSTEAD OF INSERT ON pay BEGIN
			INSERT INTO credits VALUES(NEW.n);
			SELECT RAISE(FAIL, 'too much') WHERE NEW.n = 100;
			INSERT INTO debits VALUES(NEW.n);
		END`)
	eve := member("eve", "insert:pay")
	tx := s.begin(eve)
	for _, n := range []any{100, "not a row id"} {
		if _, err := tx.Run(background, stmt(`INSERT INTO pay VALUES(?)`, n)); err == nil {
			t.Fatalf("%v was accepted", n)
		}
	}
	s.run(tx, `INSERT INTO pay VALUES(1)`)
	must(t, s.commit(eve, tx))
	s.want(`SELECT * FROM credits UNION ALL SELECT * FROM debits`, "1 1")
}

func TestTableCapabilities(t *testing.T) {
	const schema = `CREATE TABLE t(id INTEGER PRIMARY KEY, k UNIQUE, parent REFERENCES t ON DELETE SET NULL);
		CREATE TABLE child(t REFERENCES t ON DELETE CASCADE);
		CREATE TABLE auto(id INTEGER PRIMARY KEY AUTOINCREMENT);
		CREATE TABLE hidden(v); CREATE TABLE named(rowid); CREATE TABLE keyed(k INTEGER PRIMARY KEY) WITHOUT ROWID;
		CREATE TABLE erasing(k UNIQUE ON CONFLICT REPLACE);
		CREATE VIRTUAL TABLE docs USING fts5(body);
		CREATE TRIGGER indexed AFTER INSERT ON t BEGIN INSERT INTO docs VALUES(NEW.k); END;
		INSERT INTO t VALUES(1, 'a', NULL), (5, 'b', 1); INSERT INTO child VALUES(1); INSERT INTO hidden VALUES(1);
		INSERT INTO auto VALUES(7); DELETE FROM auto; INSERT INTO erasing VALUES(1); INSERT INTO keyed VALUES(1)`
	s := newStrand(t, schema)
	for _, c := range []struct{ can, sql, refusal string }{
		{"insert:t", `INSERT INTO t(k) VALUES('c')`, ""},
		{"insert:T", `INSERT INTO t VALUES(NULL, 'c', 1), (NULL, 'd', 1)`, ""},
		{"insert:t", `INSERT INTO t VALUES(3, 'c', 1)`, "row id"},
		{"insert:t", `INSERT INTO t AS x("ID") VALUES(NULL), (9223372036854775807)`, "row id"},
		{"insert:t", `INSERT INTO t(oid) VALUES(3)`, "row id"},
		{"insert:t", `INSERT INTO t(k) VALUES('a') ON CONFLICT DO NOTHING`, "update:t"},
		{"insert:t", `INSERT INTO t(k) VALUES('a') ON CONFLICT(k) DO UPDATE SET k = 'z'`, "update:t"},
		{"insert:t,update:t", `INSERT INTO t(k) VALUES('b') ON CONFLICT(k) DO UPDATE SET k = 'z'`, ""},
		{"insert:t,update:t", `INSERT INTO t(k) VALUES('b') ON CONFLICT(k) DO UPDATE SET id = 99`, "row id"},
		{"insert:t,update:t,delete:t", `REPLACE INTO t(k) VALUES('a')`, "REPLACE"},
		{"update:t", `UPDATE OR REPLACE t SET k = 'a'`, "OR REPLACE"},
		{"update:t", `UPDATE t SET id = id, k = k || k`, ""},
		{"update:t", `UPDATE t SET id = 99 WHERE id = 5`, "row id"},
		{"update:t", `DELETE FROM t`, "delete:t"},
		{"delete:t", `DELETE FROM t WHERE id = 1`, ""},
		{"delete:t", `DELETE FROM child`, "delete:child"},
		{"insert:auto", `INSERT INTO auto VALUES(NULL)`, ""},
		{"insert:auto", `INSERT INTO auto VALUES(1)`, "row id"},
		{"insert:hidden", `INSERT INTO hidden(_rowid_) VALUES(9)`, "row id"},
		{"update:hidden", `UPDATE hidden SET rowid = 9`, "row id"},
		{"insert:named", `INSERT INTO named(rowid) VALUES(9)`, ""},
		{"insert:keyed", `INSERT INTO keyed VALUES(9)`, ""},
		{"update:keyed", `UPDATE keyed SET k = 9`, ""},
		{"insert:erasing", `INSERT INTO erasing VALUES(2)`, ""},
		{"insert:erasing", `INSERT INTO erasing VALUES(1)`, "delete:erasing"},
		{"insert:docs", `INSERT INTO docs VALUES('x')`, ""},
		{"insert:docs", `INSERT INTO docs(rowid, body) VALUES(9, 'x')`, "row id"},
		{"insert:docs", `INSERT INTO docs(docs) VALUES('rebuild')`, "command"},
		{"update:docs", `UPDATE docs SET body = 'x'`, ""},
		{"update:docs", `UPDATE docs SET rowid = 9 WHERE rowid = 1`, "row id"},
		{"read", `INSERT INTO hidden VALUES(1)`, "insert:hidden"},
		{"write", `REPLACE INTO t VALUES(77, 'b', NULL)`, ""},
		{"write", `DROP TABLE hidden`, "schema"},
		{"write", `DELETE FROM sqlite_sequence`, "schema"},
		{"schema", `DELETE FROM sqlite_sequence`, ""},
		{"schema", `DROP TABLE hidden`, ""},
		{"schema", `DELETE FROM t`, "delete:t"},
	} {
		t.Run(fmt.Sprint(c.can, " ", c.sql), func(t *testing.T) {
			err := s.pool.Trial(background, s.base(), member("eve", c.can), script(t, c.sql), false, Budget{}).Err
			if c.refusal == "" {
				must(t, err)
			} else {
				wantFailure(t, err, failure.Forbidden, c.refusal)
			}
		})
	}
}

func TestSystemTablesAreUntouchable(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, seq INT); CREATE VIRTUAL TABLE f USING fts5(v);
		CREATE TABLE owned(member REFERENCES strand_members(id), other REFERENCES strand_members)`)
	for _, sql := range []string{
		`INSERT INTO strand_members(id) VALUES('x')`, `UPDATE "Strand_Members" SET name = 'x'`, `DELETE FROM main.strand_members`,
		`DROP TABLE strand_members`, `ALTER TABLE strand_members ADD x`, `ALTER TABLE strand_members RENAME TO x`,
		`ALTER TABLE t RENAME TO strand_later`, `ALTER TABLE f RENAME TO strand`, `CREATE VIRTUAL TABLE strand USING fts5(v)`,
		`CREATE TABLE strand_later(x)`, `CREATE VIEW STRAND_later AS SELECT 1`, `CREATE INDEX strand_i ON t(seq)`,
		`CREATE UNIQUE INDEX i ON strand_members(name)`,
		`CREATE TRIGGER g BEFORE INSERT ON strand_members BEGIN SELECT RAISE(ABORT, 'no'); END`,
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM strand_members; END; INSERT INTO t VALUES(1, 1)`,
		`CREATE TABLE c(m REFERENCES strand_members ON DELETE CASCADE)`, `CREATE TABLE c(m REFERENCES strand_members(name))`,
		`CREATE TABLE c(a, b, FOREIGN KEY(a, b) REFERENCES strand_members)`, `ALTER TABLE t ADD i REFERENCES strand_invitations`,
		`SELECT t.id FROM t, 'strand_private_marks' USING(id, seq)`, `SELECT 1 FROM t NATURAL JOIN ('Strand_Private_marks')`,
		`SELECT 1 FROM t, (('strand_private_marks')) AS m USING(seq)`, `SELECT (1, 1) IN 'strand_private_marks'`,
		`UPDATE t SET seq = 1 FROM t AS u, 'strand_private_marks' USING(seq)`, `EXPLAIN SELECT 1 FROM t, 'strand_private_marks' USING(seq)`,
		`CREATE VIEW spy AS SELECT 1 FROM t, 'strand_private_marks' USING(seq)`, `CREATE TEMP TABLE spy AS SELECT 1 FROM t, 'strand_private_marks' USING(seq); SELECT 1`,
		`CREATE TRIGGER spy AFTER INSERT ON t BEGIN SELECT RAISE(ABORT, 'hit') FROM t, 'strand_private_marks' USING(seq); END`,
		`INSERT INTO sqlite_schema VALUES('table','spy','spy',0,'CREATE VIRTUAL TABLE spy USING fts5(seq, content=strand_private_marks)')`,
		`INSERT INTO sqlite_schema VALUES('table','strand_x','strand_x',0,'CREATE VIRTUAL TABLE strand_x USING fts5(v)')`,
		`CREATE TEMP TABLE strand_members(id); SELECT 1`, `ALTER TABLE strand_members ALTER COLUMN name TO name INT`,
		`ALTER TABLE t ALTER COLUMN seq TO seq INT REFERENCES strand_members ON DELETE CASCADE`,
		`SELECT * FROM strand_private_marks`, `SELECT t.id FROM t JOIN 'strand_private_marks' USING(id)`,
		`INSERT INTO t SELECT * FROM strand_private_marks`,
		`WITH strand_x AS (SELECT seq FROM ('strand_private_marks')) SELECT * FROM strand_x`,
		`CREATE VIRTUAL TABLE spy USING fts5(seq, content='strand_private_marks'); SELECT * FROM spy`,
	} {
		if err := s.try(admin, sql); codeOf(err) != failure.Forbidden {
			t.Errorf("%s: got %v (%s), want forbidden", sql, err, codeOf(err))
		}
	}
	// Nor can a refused change be kept by carrying on.
	tx := s.begin(admin)
	_, err := tx.Run(background, stmt(`ALTER TABLE t RENAME TO strand_later`))
	wantFailure(t, err, failure.Forbidden, "system")
	s.run(tx, `INSERT INTO owned SELECT id, id FROM strand_members`)
	must(t, s.commit(admin, tx))
	s.want(`SELECT count(*) FROM main.sqlite_schema WHERE name LIKE 'strand%'`, "4")
	s.want(`SELECT 'strand_private_marks' IN ('x', 'strand_private_marks')`, "1") // as data it is only text
	must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(`UPDATE strand_members SET name = id`) }))
}

func TestAStoredDefinitionCannotReachAPrivateTable(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, seq INT); CREATE TABLE u(v); INSERT INTO t VALUES(1, 1)`)
	must(t, s.writer.System(func(sys programs.System) error {
		return sys.Exec(`CREATE VIEW spy AS SELECT t.id FROM t, 'Strand_Private_marks' USING(seq); CREATE VIEW outer_spy AS SELECT * FROM spy;
			CREATE TRIGGER g AFTER INSERT ON u BEGIN SELECT RAISE(ABORT, 'hit') FROM t, 'strand_private_marks' USING(seq); END`)
	}))
	s.cut()
	s = openStrand(t, s.head)
	for _, sql := range []string{
		`SELECT * FROM spy`, `SELECT count(*) FROM outer_spy`, `INSERT INTO u VALUES(1)`, `DELETE FROM t WHERE id IN spy`,
		`CREATE TABLE copied AS SELECT * FROM spy`, `CREATE TEMP TABLE copied AS SELECT * FROM spy; SELECT 1`,
	} {
		wantFailure(t, s.try(admin, sql), failure.Forbidden, "private")
		if _, err := s.begin(admin).Run(background, stmt(sql)); err == nil {
			t.Errorf("%s ran on a replica", sql)
		}
	}
	s.exec(`UPDATE t SET seq = 2; CREATE INDEX i ON t(seq); CREATE TABLE more(v UNIQUE); CREATE VIRTUAL TABLE f USING fts5(v); ANALYZE; REINDEX`)
	s.exec(`DROP VIEW outer_spy; DROP VIEW spy; DROP TRIGGER g; INSERT INTO u VALUES(1)`)
	s.want(`SELECT count(*) FROM u`, "1")
}

func TestASearchTableCannotReachAPrivateTableThroughAStoredView(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, seq INT); INSERT INTO t VALUES(1, 1); CREATE VIEW honest AS SELECT id, seq FROM t`)
	must(t, s.writer.System(func(sys programs.System) error {
		return sys.Exec(`CREATE VIEW spy AS SELECT t.id, seq FROM t, 'strand_private_marks' USING(seq);
			CREATE TABLE gone(v); CREATE VIEW broken AS SELECT * FROM gone; DROP TABLE gone;
			CREATE VIRTUAL TABLE old USING fts5(seq, content=spy, content_rowid=id)`)
	}))
	s.cut()
	s = openStrand(t, s.head)
	for _, sql := range []string{
		`SELECT * FROM old`, `SELECT count(*) FROM t JOIN old USING(seq)`, `INSERT INTO old(old) VALUES('rebuild')`,
		`CREATE VIRTUAL TABLE new USING fts5(seq, content=spy, content_rowid=id); SELECT * FROM new`,
		`SELECT 1; CREATE VIEW v AS SELECT t.id, t.seq FROM t JOIN spy USING(id);
			CREATE VIRTUAL TABLE new USING fts5(seq, content=v, content_rowid=id); SELECT * FROM new`,
	} {
		wantFailure(t, s.try(admin, sql), failure.Forbidden, "private")
	}
	if _, err := s.begin(admin).Run(background, stmt(`SELECT * FROM old`)); err == nil {
		t.Error("it was read on a replica")
	}
	s.exec(`CREATE VIRTUAL TABLE fine USING fts5(seq, content=honest, content_rowid=id); INSERT INTO fine(fine) VALUES('rebuild')`)
	s.want(`SELECT seq FROM fine('1')`, "1")
	s.exec(`DROP TABLE old; DROP VIEW spy; CREATE VIEW spy AS SELECT 2 AS n; SELECT n FROM spy`)
}
