package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

const openSchema = `
CREATE TABLE plain(id INTEGER PRIMARY KEY, a TEXT COLLATE NOCASE, b INT CHECK (b IS NOT 13), c DEFAULT 'none');
CREATE INDEX plain_a ON plain(a);
CREATE TABLE keyed(k TEXT DEFAULT (uuid7()), a REAL, b TEXT COLLATE RTRIM, n INT DEFAULT 1, PRIMARY KEY (n, k)) WITHOUT ROWID;
CREATE TABLE loose(c, a ANY, b TEXT, d TEXT AS (b || '!'));
CREATE TABLE log(what);
CREATE VIEW front AS SELECT c, a, b, b + 0 AS n FROM plain;
CREATE TRIGGER front_add INSTEAD OF INSERT ON front BEGIN INSERT INTO plain(a, b) VALUES (NEW.a, NEW.b); END;
CREATE TRIGGER front_a INSTEAD OF UPDATE OF a ON front BEGIN INSERT INTO log VALUES (quote(OLD.a) || quote(NEW.a)); END;
CREATE TRIGGER front_b INSTEAD OF UPDATE OF b, n ON front BEGIN UPDATE plain SET b = NEW.b WHERE b IS OLD.b AND NEW.b IS NULL; END;
CREATE TRIGGER front_drop INSTEAD OF DELETE ON front BEGIN INSERT INTO log VALUES (quote(OLD.b)); END;
INSERT INTO plain(a, b) VALUES ('x', 1), ('X', 2), ('1', 1), ('1.0', NULL), ('x', 1);
INSERT INTO keyed(k, a, b) VALUES ('p', 1, 'x '), ('q', 2.5, '1');
INSERT INTO loose(a, b) VALUES (1, 'x'), (1, 'x'), (2, '01');`

func allOf(tables ...string) (can string) {
	for _, name := range tables {
		can += fmt.Sprintf("select:%[1]s,insert:%[1]s,update:%[1]s,delete:%[1]s,", name)
	}
	return can
}

// A member who is granted everything must get from a window what one with read gets from the strand.
func TestAWindowAnswersAsSQLiteDoes(t *testing.T) {
	tables := map[string][]string{"plain": {"id", "a", "b", "c"}, "keyed": {"k", "a", "b"}, "loose": {"c", "a", "b"}, "front": {"c", "a", "b", "n"}}
	r := randomSQL{
		Rand: rand.New(rand.NewPCG(7, 7)), sources: tables, targets: tables,
		values: []string{"'x'", "'X'", "'x '", "'1'", "1", "1.0", "2", "13", "NULL", "x'00'", "''"}, traps: []string{"NOT @", "typeof(@)", "coalesce(@, 1)"},
	}
	for round := range 40 {
		can := allOf("plain", "keyed", "loose", "front") + []string{"", "select:front/b,select:front/a,select:front/n"}[round%2]
		worlds, members := []*testStrand{newStrand(t, openSchema), newStrand(t, openSchema)}, []programs.Env{member("eve", can+",read"), member("eve", can)}
		for range 50 {
			sql := r.pick(r.query(), r.change())
			var got [2]string
			for i, s := range worlds {
				o := s.submit(members[i], script(t, sql+"; SELECT 1"))
				results, _ := programs.DecodeResults(o.Results)
				if got[i] = fmt.Sprint(o.Err); o.Err == nil {
					got[i] = fmt.Sprint(results[0].RowsAffected, results[0].HasLastInsertID, sorted(results[0].Rows))
				}
				for _, name := range []string{"plain", "keyed", "loose", "log"} {
					got[i] += fmt.Sprint("\n", sorted(s.query("SELECT * FROM "+name)))
				}
			}
			if got[0] != got[1] {
				t.Fatalf("%s\nwith read: %.900s\nconfined: %.900s", sql, got[0], got[1])
			}
		}
	}
}

func sorted(rows [][]any) (lines []string) {
	for _, row := range rows {
		lines = append(lines, fmt.Sprintf("%#v", row)[len("[]interface {}"):])
	}
	slices.Sort(lines)
	return lines
}

func TestAConfinedMembersTransaction(t *testing.T) {
	s, eve := twoWorlds(t)[0], member("eve", eveCan+",insert:listings")
	tx := s.begin(eve)
	equal(t, show(s.run(tx, `INSERT INTO dm(id, recipient, body) SELECT 'n1', 'bob', title FROM listings WHERE id = ? RETURNING id`, 1).Rows), "n1")
	_, err := tx.Run(background, stmt(`INSERT INTO dm(id, recipient, body) VALUES ('n2', 'bob', ''), ('n1', 'bob', '')`))
	wantFailure(t, err, failure.Rejected, "UNIQUE")
	s.run(tx, `SAVEPOINT "a ""b"`)
	s.run(tx, `DELETE FROM dm`)
	s.run(tx, `ROLLBACK TO SAVEPOINT 'a "b'`)
	equal(t, s.run(tx, `INSERT INTO listings DEFAULT VALUES`).LastInsertID, int64(2))
	equal(t, show(s.run(tx, `SELECT last_insert_rowid(), changes(), id, body FROM dm WHERE id > 'n'`).Rows), "2|1|n1|eggs")
	equal(t, show(s.run(tx, `SELECT by_id.body FROM dm JOIN by_id USING (id) WHERE id IN ('e1', 'e2') ORDER BY 1`).Rows), "hello hi")
	equal(t, show(s.run(tx, `SELECT name FROM pragma_table_info('plain')`).Rows), "id body")
	equal(t, show(s.run(tx, `PRAGMA user_version`).Rows), "0")
	must(t, s.commit(eve, tx))
	s.want(`SELECT id FROM dms WHERE sender = 'eve' ORDER BY 1`, "e1 n1")

	tx = s.begin(eve)
	s.run(tx, `SELECT count(*) FROM dm`)
	s.run(tx, `DELETE FROM dm`)
	s.exec(`INSERT INTO dms(id, sender, recipient) VALUES ('e3', 'bob', 'eve')`)
	wantFailure(t, s.commit(eve, tx), failure.Conflict, "different rows")
}

func TestARefusalNamesTheMissingCapability(t *testing.T) {
	s, eve := twoWorlds(t)[0], member("eve", eveCan+",insert:listings")
	for sql, want := range map[string]string{
		`SELECT * FROM dms`:                                      "select:dms",
		`SELECT * FROM nothing_at_all`:                           "select:nothing_at_all",
		`SELECT * FROM inbox`:                                    "select:inbox",
		`DELETE FROM inbox WHERE id = 1`:                         "select:inbox",
		`SELECT * FROM by_id`:                                    "add WHERE id = ?",
		`DELETE FROM listings`:                                   "delete:listings",
		`INSERT INTO pins VALUES (1, 'x')`:                       "insert:pins",
		`INSERT INTO listings(id) VALUES (77)`:                   "write",
		`INSERT INTO listings(rowid) VALUES (77)`:                "write",
		`REPLACE INTO listings(id) VALUES (1)`:                   "write",
		`INSERT INTO listings(title) VALUES ('x') RETURNING id`:  "read",
		`INSERT INTO dm(id) VALUES ('x') ON CONFLICT DO NOTHING`: "read",
		`CREATE TEMP TABLE t(x); SELECT 1`:                       "write",
		`CREATE TABLE IF NOT EXISTS dms(x)`:                      "schema",
		`PRAGMA user_version = 3`:                                "schema",
		`EXPLAIN SELECT 1`:                                       "read",
	} {
		wantFailure(t, s.try(eve, sql), failure.Forbidden, want)
	}
}

func TestAWindowHasItsTransactionsLimits(t *testing.T) {
	s, eve := twoWorlds(t)[0], member("eve", eveCan+",select:huge,select:big")
	s.exec(`CREATE VIEW huge AS SELECT zeroblob(1e6) FROM generate_series(1, 100); CREATE TABLE big(n INTEGER PRIMARY KEY)`)
	s.pool.FitMemory(8 << 30)
	for sql, want := range map[string]string{
		`SELECT max(value + 0) FROM generate_series(1, 1e18), listings`:                   "ran for more",
		`SELECT instr(printf('%.*c', 8e6, 'a'), printf('%.*c', 4e6, 'a') || 'b') FROM dm`: "ran for more",
		`SELECT count(*) FROM huge`: "select:VIEW/COLUMN",
		`INSERT INTO dm(body) SELECT zeroblob(1e6) FROM generate_series(1, 1000)`:             "fewer rows",
		"SELECT " + strings.Repeat("randomblob(15e6) || '', ", 30) + "1 FROM listings, plain": "memory",
	} {
		if s.budget.Time = 0; want == "ran for more" { // a slow machine would run out of time before memory
			s.budget.Time = time.Second
		}
		wantFailure(t, s.try(eve, sql), failure.TooLarge, want)
		must(t, s.try(eve, `DELETE FROM dm WHERE 0`))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	equal(t, s.pool.Trial(ctx, s.base(), eve, script(t, `SELECT count(*) FROM listings, generate_series(1, 1e18)`), true, Budget{}).Err, ctx.Err())
	equal(t, s.pool.Memory().Held(), int64(0))

	// A table's indexes serve its comparisons and order, so these read a few of its rows.
	s.budget.Time = 0
	s.exec(`INSERT INTO big SELECT value FROM generate_series(1, 200000)`)
	s.budget.Time = time.Second
	must(t, s.try(eve, strings.Repeat(`SELECT * FROM big ORDER BY n DESC LIMIT 3; SELECT * FROM big a JOIN big b ON b.n = a.n + 1 WHERE a.n = 5;`, 200)))
}

func TestWindowsFollowTheSchemaTheGrantsAndTheStrand(t *testing.T) {
	const view = `CREATE TABLE t(x, secret); CREATE VIEW v AS SELECT x FROM t; INSERT INTO t VALUES `
	a, b := newStrand(t, view+`(1, 'a')`), newStrand(t, view+`(2, 'b')`)
	ask := func(s *testStrand, can, sql string) string {
		base := s.base()
		if s == b {
			base.Strand[0] = 1
		}
		o := a.pool.Trial(background, base, member("eve", can), script(t, sql), true, Budget{})
		if o.Err != nil {
			return string(codeOf(o.Err))
		}
		results, _ := programs.DecodeResults(o.Results)
		return show(results[0].Rows)
	}
	equal(t, ask(a, "select:v,select:t", `SELECT * FROM t`), "1|a")
	equal(t, ask(a, "select:v,insert:t", `SELECT * FROM t`), "forbidden")
	equal(t, ask(a, "select:v", `SELECT * FROM v`), "1")
	equal(t, ask(b, "select:v", `SELECT * FROM v`), "2")
	equal(t, ask(b, "select:v/x", `SELECT * FROM v`), "forbidden")
	equal(t, ask(b, "select", `SELECT * FROM v`), "forbidden")
	b.exec(`DROP VIEW v; CREATE VIEW v AS SELECT x, x + 1 FROM t`)
	equal(t, ask(b, "select:v", `SELECT * FROM v`), "2|3")
	equal(t, ask(a, "select:v", `SELECT * FROM v`), "1")
	b.exec(`PRAGMA legacy_alter_table = ON; ALTER TABLE t RENAME TO u`)
	equal(t, ask(b, "select:v,select:u", `SELECT x FROM u`), "2")
}

func BenchmarkWindow(b *testing.B) {
	s := newStrand(b, `
		CREATE TABLE payments(seq INTEGER PRIMARY KEY, payer TEXT, payee TEXT, amount INT, memo TEXT);
		CREATE INDEX a ON payments(payer); CREATE INDEX b ON payments(payee);
		CREATE TABLE accounts(member TEXT PRIMARY KEY, balance INT) WITHOUT ROWID;
		INSERT INTO accounts SELECT 'm' || value, 0 FROM generate_series(0, 1999);
		INSERT INTO payments SELECT value, 'm' || (value * 7 % 2000), 'm' || (value * 13 % 1999), 1, 'eggs and milk' FROM generate_series(1, 50000);
		CREATE VIEW account AS SELECT * FROM accounts WHERE member = strand_member();
		CREATE VIEW mine AS SELECT * FROM payments WHERE payer = strand_member() OR payee = strand_member();
		CREATE VIEW pay(payee, amount) AS SELECT 1, 1 WHERE 0;
		CREATE TRIGGER pay INSTEAD OF INSERT ON pay BEGIN
			UPDATE accounts SET balance = balance - NEW.amount WHERE member = strand_member();
			UPDATE accounts SET balance = balance + NEW.amount WHERE member = NEW.payee;
			INSERT INTO payments VALUES (NULL, strand_member(), NEW.payee, NEW.amount, '');
		END`)
	base := s.base()
	for _, c := range [][2]string{{"balance", `SELECT balance FROM account`}, {"last20", `SELECT * FROM mine ORDER BY seq DESC LIMIT 20`}, {"pay", `INSERT INTO pay VALUES ('m9', 1)`}} {
		for _, more := range []string{"read", "select"} {
			env, program := member("m5", "select:account,select:mine,insert:pay,"+more), script(b, c[1])
			b.Run(c[0]+"/"+more, func(b *testing.B) {
				for b.Loop() {
					if c[0] == "pay" {
						must(b, s.writer.Run(env, program, Budget{Time: time.Second}).Err)
					} else {
						must(b, s.pool.Trial(background, base, env, program, true, Budget{}).Err)
					}
				}
			})
		}
	}
}

func TestAKeyedTablesRowsAreChangedByTheirValuesOrNotAtAll(t *testing.T) {
	s, eve := newStrand(t, `CREATE TABLE t(k, n); INSERT INTO t VALUES (1, 1), (1, 2), (2, 1)`), member("eve", "select:t/k,update:t")
	must(t, s.try(eve, `UPDATE t SET n = n + 1 WHERE k = 1`))
	s.exec(`CREATE TRIGGER meddle AFTER UPDATE OF k ON t BEGIN UPDATE t SET n = 9; END`)
	wantFailure(t, s.try(eve, `UPDATE t SET k = 3 WHERE k = 1`), failure.Forbidden, "whole table")
	s.want(`SELECT * FROM t`, "1|2 1|3 2|1")
}

func TestAChangeFailsIfItCannotFindAViewsRowsAgain(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id); INSERT INTO t VALUES (1), (2);
		CREATE VIEW shuffled AS SELECT id, iif(id = 1, random(), 0) AS place FROM t;
		CREATE TRIGGER gone INSTEAD OF DELETE ON shuffled BEGIN DELETE FROM t WHERE id = OLD.id; END`)
	eve := member("eve", "select:shuffled,delete:shuffled")
	wantFailure(t, s.try(eve, "DELETE FROM shuffled"), failure.Forbidden, "differ each time")
	tx := s.begin(eve)
	if _, err := tx.Run(background, stmt("DELETE FROM shuffled")); err == nil || s.commit(eve, tx) == nil {
		t.Error("half of the statement could be committed")
	}
	s.want("SELECT count(*) FROM t", "2")
}

// Each kind of column of a view meets each kind of a table's, with the view granted whole, by that column, or both.
func TestAViewsComputedColumnComparesAsItDoesWithRead(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(n INT, r REAL, x TEXT, b, a ANY); CREATE TABLE exact(s ANY) STRICT;
		INSERT INTO t SELECT value, value, value, value, value FROM json_each('[1, "2", 2, 2.5, "2.5", "x", null]');
		INSERT INTO exact VALUES (2), ('1');
		CREATE VIEW v AS SELECT t.*, s, n + 1 AS next, n || '' AS digits, +b AS bare, CAST(n + 1 AS INT) AS typed, 2 AS two FROM t, exact;
		CREATE TRIGGER gone INSTEAD OF DELETE ON v BEGIN INSERT INTO exact VALUES (OLD.next); END`)
	answer := func(can, sql string) string {
		tx := s.begin(member("eve", can+",select:t,select:exact,delete:v"))
		defer tx.Close()
		return fmt.Sprint(sorted(s.run(tx, sql).Rows), s.run(tx, "SELECT count(*) FROM exact").Rows)
	}
	for column := range strings.FieldsSeq("n r x b a s next digits bare typed two") {
		for other := range strings.FieldsSeq("t.n t.r t.x t.b t.a +t.b") {
			for i, sql := range []string{
				"SELECT v.%[1]s, %[2]s FROM t JOIN v ON v.%[1]s = %[2]s",
				"SELECT %[1]s FROM v WHERE %[1]s IN (SELECT %[2]s FROM t)",
				"DELETE FROM v WHERE %[1]s IN (SELECT %[2]s FROM t)",
				"SELECT v.%[1]s, %[2]s, v.%[1]s < %[2]s, %[2]s IN (SELECT %[1]s FROM v) FROM t, v",
			} {
				sql = fmt.Sprintf(sql, column, other)
				grants, want := []string{"select:v", "select:v,select:v/" + column}, answer("read", sql)
				if i < 3 {
					grants = append(grants, "select:v/"+column)
				}
				for _, can := range grants {
					if got := answer(can, sql); got != want {
						t.Errorf("%s\nwith read: %.300s\nwith %s: %.300s", sql, want, can, got)
					}
				}
			}
		}
	}
}

func TestANumberStandsForNoKeyButItsOwnDigits(t *testing.T) {
	s := newStrand(t, `CREATE TABLE n(n INT); INSERT INTO n VALUES (7); CREATE TABLE t(k TEXT); INSERT INTO t VALUES ('7'), ('07');
		CREATE VIEW v AS SELECT * FROM t`)
	for can, want := range map[string]string{"select:v/k": "7", "select:v/k,select:v": "07 7", "read": "07 7"} {
		tx := s.begin(member("eve", can+",select:n"))
		equal(t, show(s.run(tx, "SELECT k FROM n JOIN v ON k = n ORDER BY k").Rows), want)
		tx.Close()
	}
}

func TestDigitsAreBelowATextInANumericColumn(t *testing.T) {
	s := newStrand(t, `CREATE TABLE due(day DATE); INSERT INTO due VALUES ('2027-01-10'); CREATE VIEW days AS SELECT * FROM due;
		CREATE TABLE t(x TEXT); INSERT INTO t VALUES ('1999-12-31'), ('2028-01-01'), ('30'), ('x')`)
	for _, can := range []string{"read", "select:due,select:days,select:t"} {
		tx := s.begin(member("eve", can))
		for _, from := range []string{"due", "days"} {
			equal(t, show(s.run(tx, "SELECT x FROM "+from+" CROSS JOIN t ON x < day ORDER BY x").Rows), "1999-12-31 30")
		}
		tx.Close()
	}
}
