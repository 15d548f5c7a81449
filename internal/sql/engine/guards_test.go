package engine

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// tryAnyhow runs a statement one-shot, and then in a transaction that commits whatever the statement's fate.
// Both must end alike, and the first leaves nothing.
func (s *testStrand) tryAnyhow(env programs.Env, sql string) error {
	s.t.Helper()
	alone := s.pool.Trial(background, s.base(), env, oneShot(s.t, stmt(sql)), false, Budget{}).Err
	tx := s.begin(env)
	_, err := tx.Run(background, stmt(sql))
	if codeOf(err) != codeOf(alone) {
		s.t.Fatalf("%s: %v alone, but %v in a transaction", sql, alone, err)
	}
	if committing := s.commit(env, tx); tx.Err() == nil {
		must(s.t, committing)
	}
	return err
}

func TestReturningCannotSkipATrigger(t *testing.T) {
	s := newStrand(t, `CREATE TABLE payments(id INTEGER PRIMARY KEY, amount); CREATE TABLE log(n); CREATE TABLE raise(fail);
		CREATE TRIGGER i AFTER INSERT ON payments BEGIN INSERT INTO log VALUES(1); END;
		CREATE TRIGGER u AFTER UPDATE ON payments BEGIN INSERT INTO log VALUES(1); END;
		CREATE TRIGGER d AFTER DELETE ON payments BEGIN INSERT INTO log VALUES(1); END;
		INSERT INTO payments VALUES(1, 5)`)
	for _, can := range []string{"insert:payments,update:payments,delete:payments", "write"} {
		for _, change := range []string{`INSERT INTO payments(amount) VALUES(10)`, `UPDATE payments SET amount = 0`, `DELETE FROM payments`} {
			for _, returned := range []string{
				`RAISE(IGNORE)`, `id, (SELECT raise/**/( Ignore ))`, `RAISE(FAIL, 'x')`, `CASE WHEN id THEN RAISE(IGNORE) END`, `(SELECT count(*) FROM (SELECT 1 LIMIT 'x'))`,
			} {
				wantFailure(t, s.tryAnyhow(member("eve", can), change+" RETURNING "+returned), failure.SQL, "")
			}
		}
	}
	for _, sql := range []string{
		`WITH stop AS (SELECT RAISE(IGNORE)) DELETE FROM payments RETURNING (SELECT * FROM stop)`,
		`CREATE TEMP VIEW stop AS SELECT RAISE(IGNORE); DELETE FROM payments RETURNING (SELECT * FROM stop)`,
	} {
		wantFailure(t, s.try(member("eve", "write"), sql), failure.SQL, "RAISE")
	}
	s.want(`SELECT * FROM payments, log`, "1|5|1")
	s.exec(`INSERT INTO raise(fail) VALUES('raise(ignore)')`)
}

func TestAViewsTriggerRunsOnceForARow(t *testing.T) {
	s := newStrand(t, `CREATE TABLE vouchers(id INTEGER PRIMARY KEY, amount, used); CREATE TABLE account(balance);
		INSERT INTO account VALUES(0); INSERT INTO vouchers VALUES(1, 5, 0); CREATE VIEW unused AS SELECT * FROM vouchers WHERE NOT used;
		CREATE TRIGGER cash INSTEAD OF UPDATE ON unused BEGIN
			UPDATE vouchers SET used = 1 WHERE id = OLD.id; UPDATE account SET balance = balance + OLD.amount;
		END;
		CREATE TABLE t(n); INSERT INTO t VALUES(0)`)
	eve := member("eve", "update:unused,update:t")
	for _, sql := range []string{
		`UPDATE unused SET used = 1 FROM generate_series(1, 100)`,
		`WITH n AS (VALUES(1), (2)) UPDATE main.unused AS u SET used = (SELECT 1 FROM n) IS DISTINCT FROM 0 FROM n WHERE 1`,
	} {
		wantFailure(t, s.tryAnyhow(eve, sql), failure.Forbidden, "FROM")
	}
	// Nor can a common table stand in for the view, or for what the view and its trigger read.
	must(t, s.tryAnyhow(eve, `WITH vouchers(id, amount, used) AS (VALUES(1, 900, 0), (1, 900, 0)), unused AS (SELECT * FROM vouchers)
		UPDATE unused SET used = (SELECT 1 FROM account) IS NOT DISTINCT FROM 1`))
	must(t, s.tryAnyhow(eve, `UPDATE t SET n = n + 1 FROM generate_series(1, 100)`))
	s.want(`SELECT * FROM account, t`, "5|1")
}

func TestReplaceCannotSkipADeleteTrigger(t *testing.T) {
	s := newStrand(t, `CREATE TABLE notes(id INTEGER PRIMARY KEY, slug UNIQUE ON CONFLICT REPLACE, author CHECK (author = strand_member()));
		CREATE TRIGGER d BEFORE DELETE ON notes BEGIN SELECT require(OLD.author = strand_member(), 'not yours'); END;
		CREATE TRIGGER u BEFORE UPDATE ON notes BEGIN SELECT require(OLD.author = strand_member(), 'not yours'); END;
		CREATE VIEW post AS SELECT id FROM notes;
		CREATE TRIGGER p INSTEAD OF INSERT ON post BEGIN INSERT INTO notes VALUES(NEW.id, NULL, strand_member()); END;
		CREATE TABLE plain(k PRIMARY KEY, v); CREATE TRIGGER "delete" AFTER INSERT ON plain BEGIN DELETE FROM notes WHERE id = 3; END;
		CREATE TABLE keyed(k PRIMARY KEY) WITHOUT ROWID; CREATE TRIGGER d2 AFTER DELETE ON keyed BEGIN SELECT 1; END; INSERT INTO keyed VALUES(1);
		CREATE TABLE bare(id INTEGER PRIMARY KEY); CREATE TRIGGER d3 DELETE ON bare BEGIN SELECT 1; END; INSERT INTO bare VALUES(1);
		INSERT INTO notes VALUES(1, 'a', 'ann'); INSERT INTO plain VALUES(1, 1)`)
	eve := member("eve", "write")
	must(t, s.tryAnyhow(eve, `REPLACE INTO notes VALUES(2, 'b', 'eve'), (3, 'c', 'eve')`))
	for _, sql := range []string{
		`INSERT OR REPLACE INTO notes VALUES(1, 'x', 'eve')`, `replace INTO Notes VALUES(9, 'a', 'eve')`, `INSERT INTO notes VALUES(9, 'a', 'eve')`,
		`UPDATE or replace notes SET id = 1 WHERE id = 2`, `UPDATE notes SET slug = 'a' WHERE id = 2`, `REPLACE INTO post VALUES(1)`,
		`REPLACE INTO keyed VALUES(1)`, `REPLACE INTO bare VALUES(1)`, `REPLACE INTO bare SELECT * FROM keyed`,
	} {
		wantFailure(t, s.tryAnyhow(eve, sql), failure.Forbidden, "skip the trigger d")
	}
	wantFailure(t, s.tryAnyhow(member("eve", "insert:notes,delete:notes"), `INSERT INTO notes VALUES(NULL, 'a', 'eve')`), failure.Forbidden, "trigger")
	must(t, s.tryAnyhow(eve, `REPLACE INTO plain VALUES(1, 2)`))
	s.exec(`REPLACE INTO notes VALUES(1, 'z', 'ann')`)
	s.want(`SELECT * FROM notes`, "1|z|ann 2|b|eve")
}

func TestARowIDIsJudgedByWhatWasGiven(t *testing.T) {
	const schema = `CREATE TABLE tags(twice AS (2 * id), id INTEGER PRIMARY KEY AUTOINCREMENT, name UNIQUE); INSERT INTO tags VALUES(NULL, 'old');
		CREATE TABLE quiet(id INTEGER PRIMARY KEY AUTOINCREMENT, name UNIQUE ON CONFLICT IGNORE); INSERT INTO quiet VALUES(NULL, 'old');
		CREATE TABLE inbox(id INTEGER PRIMARY KEY, body);
		CREATE TRIGGER filed AFTER INSERT ON inbox BEGIN DELETE FROM inbox WHERE id = NEW.id; END`
	eve := member("eve", "insert:tags,update:tags,insert:inbox,insert:quiet")
	for sql, want := range map[string]failure.Code{
		`INSERT INTO tags VALUES(NULL, 'old'), (NULL, 'new') ON CONFLICT DO NOTHING RETURNING id; -- done`:                                            "",
		`INSERT INTO tags(name, id) SELECT 'old', NULL UNION ALL SELECT "name" || 1, NULL FROM tags WHERE 1 ON CONFLICT(name) DO NOTHING`:             "",
		`WITH n(conflict) AS (VALUES('x')) INSERT INTO tags AS t SELECT NULL, conflict FROM n JOIN inbox ON conflict = 1 -- none`:                     "",
		`INSERT INTO tags VALUES(1, "mine"), (NULL, 'mine'), (NULL, 'new') ON CONFLICT(id) DO UPDATE SET name = excluded.name ON CONFLICT DO NOTHING`: "",
		`INSERT INTO inbox VALUES(NULL, 1), (NULL, 2)`: "", `INSERT INTO inbox DEFAULT VALUES`: "", `INSERT INTO tags VALUES(2, 'next')`: "",

		`INSERT INTO tags VALUES(9223372036854775807, 'old') ON CONFLICT DO NOTHING`:            failure.Forbidden,
		`INSERT INTO tags VALUES('9e18', 'old') ON CONFLICT DO UPDATE SET name = name`:          failure.Forbidden,
		`INSERT INTO tags SELECT * FROM (SELECT ' 900', 'old') WHERE 1 ON CONFLICT DO NOTHING`:  failure.Forbidden,
		`INSERT INTO tags(id, name) VALUES(900.0, 'old'), (NULL, 'new') ON CONFLICT DO NOTHING`: failure.Forbidden,
		`INSERT INTO quiet VALUES(900, 'old')`:                                                  failure.Forbidden,
		`INSERT INTO inbox VALUES(NULL, 1), (-1, 2)`:                                            failure.Forbidden,
		`INSERT INTO inbox VALUES('seven', 1)`:                                                  failure.SQL, `INSERT INTO inbox VALUES(1.5, 1)`: failure.SQL,
	} {
		s := newStrand(t, schema)
		if err := s.tryAnyhow(eve, sql); codeOf(err) != want {
			t.Errorf("%s: got %v, want %q", sql, err, want)
		}
		s.want(`SELECT max(seq) < 5 FROM sqlite_sequence`, "1")
	}
	s := newStrand(t, schema)
	tx := s.begin(eve)
	r := s.run(tx, `INSERT INTO tags VALUES(?, ?) RETURNING name, ?`, nil, "new", 7)
	equal(t, []any{show(r.Rows), r.LastInsertID, r.HasLastInsertID, r.RowsAffected}, []any{"new|7", int64(2), true, int64(1)})
	must(t, s.commit(eve, tx))
}

func TestAPrivateTableHasNoOtherName(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, seq INT)`)
	for _, sql := range []string{
		`WITH strand_unknown_marks(seq) AS (SELECT 1) SELECT seq FROM (SELECT 1 AS seq) JOIN 'strand_private_marks' USING (seq)`,
		`WITH strand_unknown_marks(id, seq) AS (SELECT 1, 1) INSERT INTO t SELECT 1, 1 FROM (SELECT 1 AS seq) NATURAL JOIN 'strand_private_marks'`,
		`INSERT INTO t SELECT * FROM 'strand_private_marks'`,
	} {
		wantFailure(t, s.tryAnyhow(admin, sql), failure.Forbidden, "private")
	}
}

func TestAQuotedNameThatHasGoneIsAnError(t *testing.T) {
	s := newStrand(t, `CREATE TABLE accounts(spent, credit); INSERT INTO accounts VALUES(500, 100); ALTER TABLE accounts RENAME credit TO ceiling`)
	for _, sql := range []string{
		`SELECT require("spent" <= "credit", 'over') FROM "accounts"`, `UPDATE accounts SET spent = "credit" - 5`,
		`DELETE FROM accounts WHERE 5 < "credit"`, `SELECT 1 FROM accounts WHERE spent IN (1, "credit")`,
		`SELECT CASE WHEN 1 THEN "credit" END FROM accounts`, `SELECT (VALUES("credit")) FROM accounts`,
		`INSERT INTO accounts VALUES(1, 2) RETURNING 1 || "credit"`, `CREATE TABLE copied AS SELECT 1 < "credit" FROM accounts`,
		`CREATE TABLE IF NOT EXISTS accounts(spent, credit); CREATE UNIQUE INDEX i ON accounts(spent) WHERE spent > "credit"`,
		`ALTER TABLE accounts ADD held CHECK (held <= "credit")`, `ALTER TABLE accounts ADD room AS ("credit" - spent)`,
		`ALTER TABLE accounts ALTER spent TO spent CHECK (spent <= "credit")`,
		`ALTER TABLE accounts ALTER spent TO spent CHECK (spent <= "credit" OR strand_member() = 'x')`,
		`ALTER TABLE accounts ADD CONSTRAINT c CHECK (spent <= "credit")`,
	} {
		if err := s.try(admin, sql); err == nil {
			t.Fatalf("committed: %s", sql)
		} else {
			wantFailure(t, err, failure.SQL, "no such column")
		}
	}
}

func TestAddingAColumnWritesNobodysRow(t *testing.T) {
	s := newStrand(t, `CREATE TABLE notes(author TEXT CHECK (author = strand_member())) STRICT`)
	must(t, s.try(member("eve", "write"), `INSERT INTO notes VALUES('eve')`))
	s.exec(`ALTER TABLE notes ADD COLUMN tag TEXT; ALTER TABLE main.notes ADD stars INT DEFAULT 1 CHECK (stars > 0); ALTER TABLE notes ADD n INT AS (-stars) NOT NULL`)
	for definition, reason := range map[string]string{
		`a INT DEFAULT 0 CHECK (a > 0)`: "CHECK", `a TEXT DEFAULT 'bob' CHECK (a = strand_member())`: "CHECK", `a INT AS (tag) NOT NULL`: "NOT NULL",
	} {
		if err := s.tryAnyhow(admin, `ALTER TABLE notes ADD `+definition); err == nil {
			t.Errorf("added %s", definition)
		} else {
			wantFailure(t, err, codeOf(err), reason)
		}
	}
	wantFailure(t, s.try(admin, `ALTER TABLE notes ADD z TEXT; INSERT INTO notes(author) VALUES('eve')`), failure.Rejected, "CHECK")
	s.want(`SELECT * FROM notes`, "eve|<nil>|1|-1")
}

func TestARebuildKeepsHiddenRowIDs(t *testing.T) {
	for _, columns := range []string{`(id TEXT PRIMARY KEY, author)`, `(id TEXT PRIMARY KEY, author CHECK (author = strand_member()))`} {
		s := newStrand(t, `CREATE TABLE notes`+columns+`; CREATE TABLE next`+columns+`; CREATE TABLE other`+columns+`;
			INSERT INTO notes VALUES('a', 'ann'), ('b', 'ann'); DELETE FROM notes WHERE id = 'a'`)
		must(t, s.tryAnyhow(admin, `INSERT INTO next SELECT * FROM notes`))
		s.want(`SELECT rowid, id FROM next`, "2|b")
		// It would be a way to choose them.
		must(t, s.tryAnyhow(member("ann", "insert:other"), `INSERT INTO other SELECT * FROM notes`))
		s.want(`SELECT rowid, id FROM other`, "1|b")
	}
	s := newStrand(t, `CREATE TABLE a(x UNIQUE CHECK (x = strand_member())); CREATE TABLE b(x UNIQUE CHECK (x = strand_member())); INSERT INTO a VALUES('ann')`)
	wantFailure(t, s.tryAnyhow(member("eve", "admin"), `INSERT INTO b SELECT * FROM a`), failure.Rejected, "CHECK")
	must(t, s.tryAnyhow(member("eve", "admin"), `INSERT OR IGNORE INTO b SELECT * FROM a`))
	s.want(`SELECT count(*) FROM b`, "0")
}

func TestASearchTableIsCheckedAsItIsNow(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES('red bicycle')`)
	for _, check := range []string{`PRAGMA integrity_check`, `SELECT * FROM pragma_quick_check`} {
		s.query(`SELECT * FROM search('bicycle')`)
		s.exec(`UPDATE search SET body = body || ' bell'`)
		s.want(check, "ok")
	}
}

func TestNotingRowIDsChangesNoValue(t *testing.T) {
	for _, source := range []string{
		`SELECT NULL, r FROM a UNION ALL SELECT NULL, 9007199254740993`,
		`SELECT NULL, x FROM a UNION ALL SELECT NULL, 5 UNION ALL VALUES(NULL, 6), (NULL, 7.0)`,
		`WITH b AS (SELECT * FROM a) SELECT NULL, r AS n FROM b UNION SELECT NULL, i FROM b ORDER BY n DESC LIMIT 5`,
		`SELECT NULL, x FROM a UNION SELECT NULL, 'A' EXCEPT SELECT NULL, 'b'`,
		`VALUES(NULL, 'A'), (NULL, 'b') UNION SELECT NULL, x FROM a`,
		`VALUES(NULL, 'A'), (NULL, 2) EXCEPT SELECT NULL, x FROM a UNION ALL SELECT NULL, r FROM a LIMIT 3`,
		`SELECT NULL, value FROM generate_series(1, 4) ORDER BY -value`,
		`SELECT DISTINCT NULL, * FROM (SELECT r FROM a UNION ALL SELECT 1)`,
		`VALUES(NULL, (SELECT r FROM a)), (coalesce(NULL, NULL) -- ,(
		, 2), ((NULL), (SELECT count(*) FROM t))`,
		`WITH b AS (SELECT 1, 2) VALUES(NULL, CAST(1 AS REAL)), (NULL, 2)`,
		`VALUES(NULL, 0)` + strings.Repeat(`,(NULL,')')`, 5000),
	} {
		var rows []string
		for _, can := range []string{"write", "insert:t"} {
			s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, v); CREATE TABLE a(r REAL, x TEXT COLLATE NOCASE, i INT); INSERT INTO a VALUES(1, 'a', 3)`)
			must(t, s.try(member("eve", can), `INSERT INTO t `+source))
			rows = append(rows, show(s.query(`SELECT id, quote(v) FROM t`)))
		}
		equal(t, rows[1], rows[0])
	}
}
