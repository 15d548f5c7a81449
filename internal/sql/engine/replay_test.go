package engine

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

const bank = `CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK(balance >= 0));
	CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT UNIQUE);
	CREATE TABLE hidden(body TEXT);
	INSERT INTO accounts VALUES(1, 100), (2, 100)`

func TestOnlyWhatWasSeenConflicts(t *testing.T) {
	const debit = `UPDATE accounts SET balance = balance - 60 WHERE id = 1`
	const note = `INSERT INTO notes(body) VALUES('theirs')`
	for _, c := range []struct {
		name, mine, theirs string
		take               func(*Tx, *programs.Result)
		conflict           string
	}{
		{name: "relative update", mine: `UPDATE accounts SET balance = balance - 5`, theirs: debit},
		{name: "guard that holds", mine: `SELECT balance >= 40 FROM accounts WHERE id = 1`, theirs: debit},
		{name: "guard that breaks", mine: `SELECT balance >= 41 FROM accounts WHERE id = 1`, theirs: debit, conflict: "different rows"},
		{name: "raw value", mine: `SELECT balance FROM accounts`, theirs: debit, conflict: "statement 2 (SELECT balance FROM accounts)"},
		{name: "phantom", mine: `SELECT 1 FROM notes WHERE body = 'theirs'`, theirs: note, conflict: "require()"},
		{name: "order", mine: `SELECT id FROM accounts ORDER BY balance DESC, id`, theirs: debit, conflict: "different rows"},
		{name: "type", mine: `SELECT iif(balance = 100, 1, 1.0) FROM accounts`, theirs: debit, conflict: "different rows"},
		{name: "columns", mine: `SELECT * FROM notes`, theirs: `ALTER TABLE notes ADD x`, conflict: "different rows"},
		{name: "constraint", mine: debit, theirs: debit, conflict: "now fails (CHECK constraint failed"},
		{name: "unread row id", mine: `INSERT INTO notes(body) VALUES('mine')`, theirs: note},
		{name: "row id", mine: `INSERT INTO notes(body) VALUES('mine')`, theirs: note, take: (*Tx).TookLastInsertID, conflict: "row id 2, not 1"},
		{name: "returning", mine: `INSERT INTO notes(body) VALUES('mine') RETURNING id`, theirs: note, conflict: "different rows"},
		{name: "unread count", mine: `DELETE FROM notes`, theirs: note},
		{name: "count", mine: `DELETE FROM notes`, theirs: note, take: (*Tx).TookRowsAffected, conflict: "changes 1 rows, not 0"},
		{name: "same count", mine: `UPDATE accounts SET balance = 0`, theirs: debit, take: (*Tx).TookRowsAffected},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStrand(t, bank)
			tx := s.begin(admin)
			s.run(tx, `INSERT INTO hidden VALUES('mine')`)
			r := s.run(tx, c.mine)
			s.run(tx, `SELECT 1`)
			if c.take != nil {
				c.take(tx, r)
			}
			s.exec(c.theirs)
			err := s.commit(admin, tx)
			if c.conflict == "" {
				must(t, err)
				s.want(`SELECT * FROM hidden`, "mine")
				return
			}
			wantFailure(t, err, failure.Conflict, c.conflict)
			equal(t, failure.From(err).Statement, 2)
			s.want(`SELECT * FROM hidden`, "")
		})
	}
}

func TestErrorsAreValidated(t *testing.T) {
	s := newStrand(t, bank)
	tx := s.begin(admin)
	_, err := tx.Run(background, stmt(`UPDATE accounts SET balance = balance - 150 WHERE id = 1`))
	wantFailure(t, err, failure.Rejected, "CHECK constraint failed")
	s.run(tx, `INSERT INTO notes(body) VALUES('declined')`)

	equal(t, s.submit(admin, tx.Program(false)), Outcome{})
	s.want(`SELECT body FROM notes`, "")
	must(t, s.commit(admin, tx))
	s.want(`SELECT body FROM notes`, "declined")

	s.exec(`DELETE FROM notes; UPDATE accounts SET balance = 200`)
	wantFailure(t, s.submit(admin, tx.Program(false)).Err, failure.Conflict, "now succeeds")
}

func TestEndedTransactionNeverCommits(t *testing.T) {
	s := newStrand(t, bank)
	tx := s.begin(admin)
	s.run(tx, `INSERT INTO notes(body) VALUES('a')`)
	_, err := tx.Run(background, stmt(`INSERT OR ROLLBACK INTO notes(body) VALUES('a')`))
	wantFailure(t, err, failure.Rejected, "UNIQUE")
	wantFailure(t, tx.Err(), failure.Rejected, "UNIQUE")
	_, err = tx.Run(background, stmt(`INSERT INTO notes(body) VALUES('b')`))
	wantFailure(t, err, failure.Rejected, "UNIQUE")
	must(t, s.submit(admin, tx.Program(false)).Err)
	wantFailure(t, s.commit(admin, tx), failure.Rejected, "rolled back")

	// A forged record that carries on after the rollback would run outside any transaction.
	_ = tx.End(nil)
	wantFailure(t, s.commit(admin, tx), failure.Rejected, "rolled back")
	tx.AddStep(`INSERT INTO notes(body) VALUES('b')`, []byte{0, 0}, []byte{0, 0}, false)
	wantFailure(t, s.commit(admin, tx), failure.Rejected, "rolled back")
	s.want(`SELECT * FROM notes`, "")
}

func TestOneShotResults(t *testing.T) {
	s := newStrand(t, bank)
	statements := []programs.Statement{
		stmt(`INSERT INTO hidden VALUES(?)`, "x"),
		stmt(`UPDATE accounts SET balance = balance + ? RETURNING balance`, int64(1)),
		{SQL: `SELECT ?, ?, :a AS a, @a AS b, $c AS c`, Args: []any{nil, 1.5}, Named: map[string]any{"a": []byte{}, "$c": "", "spare": int64(1)}},
	}
	program := oneShot(t, statements...)
	decoded, err := programs.DecodeOneShot(program)
	must(t, err)
	equal(t, decoded, statements)

	o := s.submit(admin, program)
	must(t, o.Err)
	results, err := programs.DecodeResults(o.Results)
	must(t, err)
	equal(t, results, []programs.Result{
		{Statement: 1, RowsAffected: 1, LastInsertID: 1, HasLastInsertID: true},
		{Statement: 2, RowsAffected: 2, LastInsertID: 1, Columns: []programs.Column{{Name: "balance", DeclType: "INT"}}, Rows: [][]any{{int64(101)}, {int64(101)}}},
		{Statement: 3, LastInsertID: 1, Columns: []programs.Column{{Name: "?"}, {Name: "?"}, {Name: "a"}, {Name: "b"}, {Name: "c"}},
			Rows: [][]any{{nil, 1.5, []byte{}, []byte{}, ""}}},
	})
}

func TestANameWithItsPrefixOutranksOneWithout(t *testing.T) {
	o := newStrand(t, bank).submit(admin, oneShot(t, programs.Statement{
		SQL: `SELECT :a, @a, $1, :1`, Named: map[string]any{"a": "any", ":a": "exact", "1": "any", ":1": "exact"},
	}))
	must(t, o.Err)
	results, err := programs.DecodeResults(o.Results)
	must(t, err)
	equal(t, results[0].Rows, [][]any{{"exact", "any", "any", "exact"}})
}

func TestOneShotIsAtomic(t *testing.T) {
	s := newStrand(t, bank)
	for sql, want := range map[string]failure.Error{
		`SELECT require(0, 'over_limit')`:                    {Code: failure.Rejected, Message: "over_limit"},
		`SELECT require(NULL, 'null')`:                       {Code: failure.Rejected, Message: "null"},
		`INSERT OR FAIL INTO notes(body) VALUES('b'), ('a')`: {Code: failure.Rejected, Message: "UNIQUE"},
		`SELEC 1`:  {Code: failure.SQL, Message: "syntax error"},
		`SELECT ?`: {Code: failure.SQL, Message: "1 parameters but was given 0"},
	} {
		o := s.writer.Run(admin, script(t, `INSERT INTO notes(body) VALUES('a');`+sql), Budget{})
		wantFailure(t, o.Err, want.Code, want.Message)
		equal(t, []any{failure.From(o.Err).Statement, o.Wrote, s.writer.Dirty(), len(s.cut())}, []any{2, false, 0, 0})
	}
	s.exec(`INSERT INTO notes(body) VALUES('a')`)
}

func TestRowIDIsOfferedOnlyIfDeclared(t *testing.T) {
	s := newStrand(t, bank+`; CREATE TABLE keyed(k INTEGER PRIMARY KEY) WITHOUT ROWID; CREATE TABLE other(k INT PRIMARY KEY)`)
	tx := s.begin(admin)
	for _, c := range []struct {
		sql  string
		want bool
	}{
		{`INSERT INTO notes(body) VALUES('a')`, true},
		{`INSERT INTO notes(body) VALUES('a') ON CONFLICT DO UPDATE SET body = 'b'`, false},
		{`INSERT INTO hidden VALUES('a')`, false},
		{`INSERT INTO keyed VALUES(1)`, false},
		{`INSERT INTO other VALUES(1)`, false},
		{`UPDATE notes SET body = 'c'`, false},
	} {
		if got := s.run(tx, c.sql).HasLastInsertID; got != c.want {
			t.Errorf("%s: HasLastInsertID = %v", c.sql, got)
		}
	}
}

func TestClockAndRandomnessSurviveReplay(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(a DEFAULT CURRENT_TIMESTAMP, b DEFAULT (random()), c DEFAULT (uuid7()), d DEFAULT (randomblob(9)))`)
	tx := s.begin(admin)
	equal(t, show(s.run(tx, `SELECT date(), time(), datetime('now', '+1 day'), unixepoch('subsec') * 1000 % 1000, strftime('%Y', 'NOW'),
		julianday() = julianday('2030-05-06 07:08:09.25'), timediff('now', '2030-05-06'), CURRENT_DATE, CURRENT_TIME`).Rows),
		"2030-05-06|07:08:09|2030-05-07 07:08:09|250|2030|1|+0000-00-00 07:08:09.250|2030-05-06|07:08:09")
	seen := s.run(tx, `INSERT INTO t DEFAULT VALUES RETURNING *`).Rows

	leader := admin
	leader.Seed = [32]byte{2}
	for _, skew := range []time.Duration{-programs.MaxClockAhead - time.Second, programs.MaxClockBehind + time.Second} {
		leader.Now = testTime.Add(skew)
		wantFailure(t, s.commit(leader, tx), failure.Conflict, "used the time")
	}
	leader.Now = testTime.Add(programs.MaxClockBehind)
	must(t, s.commit(leader, tx))
	equal(t, s.query(`SELECT * FROM t`), seen)

	must(t, s.try(leader, `INSERT INTO t DEFAULT VALUES`))
	s.want(`SELECT max(a), count(DISTINCT b), count(DISTINCT c), count(DISTINCT d) FROM t`, "2030-05-06 07:18:09|2|2|2")

	// A transaction that never looked at the clock may be any age.
	tx = s.begin(admin)
	s.run(tx, `DELETE FROM t`)
	leader.Now = testTime.Add(1000 * time.Hour)
	must(t, s.commit(leader, tx))
}

func TestOneShotCannotChooseItsTime(t *testing.T) {
	s := newStrand(t, "")
	forged := programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagClock, Now: testTime}
	wantFailure(t, s.submit(admin, forged.Append(nil)).Err, failure.SQL, "malformed")
}
