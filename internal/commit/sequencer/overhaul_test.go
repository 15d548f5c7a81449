package sequencer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/restore"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// chat has rows of every size up to three pages, free pages among them, and a schema of several pages.
var chat = `CREATE TABLE account(id INTEGER PRIMARY KEY, name UNIQUE, balance DEFAULT 0); INSERT INTO account(id) VALUES (0), (1), (2), (3), (4), (5), (6);
	CREATE TABLE pay(id INTEGER PRIMARY KEY AUTOINCREMENT, payer REFERENCES account, note);
	CREATE TABLE chat(id INTEGER PRIMARY KEY AUTOINCREMENT, author, body, old);
	CREATE INDEX by_author ON chat(author, id); CREATE INDEX by_body ON chat(substr(body, 1, 1500));
	INSERT INTO chat SELECT value, value % 7, value || printf('%.*c', value * 7919 % 9000, char(97 + value % 26)), printf('%.*c', value % 200, '.') || 'hushed' FROM generate_series(1, 170);
	DELETE FROM chat WHERE id % 11 = 0; CREATE TABLE wide(a DEFAULT '` + strings.Repeat("x", 9000) + `')`

const rebuild = `CREATE TABLE new(id INTEGER PRIMARY KEY AUTOINCREMENT, author NOT NULL, body); INSERT INTO new SELECT id, author, body FROM chat;
	DROP TABLE chat; ALTER TABLE new RENAME TO chat; CREATE INDEX by_body ON chat(substr(body, 1, 1200)); PRAGMA user_version = 3`

// referring also has the accounts' keys checked.
var referring = "PRAGMA foreign_keys = OFF;" + strings.Replace(rebuild, "NOT NULL", "NOT NULL REFERENCES account", 1)

// site is a strand whose entries commit one by one, under a leader that can crash.
type site struct {
	*soleLeader
	t        *testing.T
	s        *Sequencer
	sequence uint64
	answers  map[uint64]*wire.Verdict
	// committed is called after each entry.
	committed func()
}

func newSite(t *testing.T, change func(*Options)) *site {
	l := newSoleLeader(t)
	l.options.OverhaulFrom, l.options.Temp = 16, dbfile.TempSpace{Dir: t.TempDir()}
	l.options.Short = func(error) {}
	granting := &grantingRoom{most: MaxStrandPages}
	if l.options.Room, l.options.Disks, l.options.Transients = granting, granting, granting; change != nil {
		change(&l.options)
	}
	return &site{soleLeader: l, t: t, s: l.found(0, strings.ReplaceAll(chat, "generate_series(1, 170)", series)), answers: map[uint64]*wire.Verdict{}, committed: func() {}}
}

const series = "(WITH RECURSIVE n(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM n WHERE value < 170) SELECT value FROM n)"

type grantingRoom struct{ most uint32 }

func (r *grantingRoom) MaxPages() uint32                  { return r.most }
func (r *grantingRoom) OwnPages() uint32                  { return r.most }
func (*grantingRoom) Refresh(context.Context, quota.Want) {}
func (*grantingRoom) Withdraw(quota.Want)                 {}
func (*grantingRoom) MakeWay(context.Context, uint32)     {}

func (w *site) send(sequence uint64, script string, deadlineMs int64) {
	var statements []programs.Statement
	for rest := script; strings.TrimSpace(rest) != ""; {
		end := sqltext.CutStatement(rest).End
		statements, rest = append(statements, programs.Statement{SQL: rest[:end]}), rest[end:]
	}
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	w.check(err)
	w.sendProgram(sequence, program, deadlineMs)
}

func (w *site) run(program []byte) error {
	w.sequence++
	w.sendProgram(w.sequence, program, 0)
	return w.await(w.sequence).GetFailure().Err()
}

func (w *site) sendProgram(sequence uint64, program []byte, deadlineMs int64) {
	tx := &wire.Transaction{Sequence: sequence, Program: program}
	w.s.Submit(founder, &wire.Submit{Incarnation: sequence, JoinedAt: 1, Patient: true, Transactions: []*wire.Transaction{tx}, DeadlineMs: deadlineMs, DeadlineTerm: w.s.Term})
}

func (w *site) submit(script string) uint64 {
	w.sequence++
	w.send(w.sequence, script, 0)
	return w.sequence
}

// step commits an entry, or takes an answer.
func (w *site) step() {
	select {
	case commit := <-w.proposed:
		commit()
		w.committed()
	case v := <-w.verdicts:
		w.answers[v.GetSequence()] = v
	}
}

func (w *site) await(sequence uint64) *wire.Verdict {
	for w.answers[sequence] == nil {
		w.step()
	}
	return w.answers[sequence]
}

// crash loses the entries that have not committed.
func (w *site) crash() {
	w.s.Stop()
	w.s.Wait()
	for len(w.proposed) > 0 {
		<-w.proposed
	}
	for len(w.verdicts) > 0 {
		<-w.verdicts
	}
	o := w.s.Options
	o.Term++
	w.s = w.lead(o)
	w.s.Warm()
}

func (w *site) file() (raw []byte, progress engine.Progress) {
	head, err := w.s.Replica.Head()
	w.check(err)
	defer head.Release()
	var all bytes.Buffer
	w.check(dbfile.WritePages(w.t.Context(), head, &all))
	return all.Bytes(), engine.ProgressOf(head)
}

func (w *site) progress() engine.Progress {
	head, err := w.s.Replica.Head()
	w.check(err)
	defer head.Release()
	return engine.ProgressOf(head)
}

func (w *site) settle() {
	for w.progress() != (engine.Progress{}) {
		w.step()
	}
}

// plainly has plain SQLite run a script on a file. It returns a digest of the schema and rows but for the payments, and their count.
func (w *site) plainly(raw []byte, script string) (digest string, payments int64) {
	path := filepath.Join(w.options.Temp.Dir, "plain.db")
	w.check(os.WriteFile(path, raw, 0o600))
	db, err := sqlite3.Open(path)
	w.check(err)
	defer os.Remove(path)
	defer db.Close()
	w.check(fts5.Register(db))
	w.check(db.Exec("PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF; BEGIN;" + script + "; COMMIT"))
	query := func(sql string) (rows []string) {
		s, _, err := db.Prepare(sql)
		for w.check(err); s.Step(); {
			var row strings.Builder
			for i := range s.ColumnCount() {
				row.WriteString(s.ColumnText(i) + " ")
			}
			rows = append(rows, strings.TrimSpace(row.String()))
		}
		w.check(s.Close())
		return rows
	}
	if found := query("PRAGMA integrity_check"); found[0] != "ok" {
		w.t.Fatal(found)
	}
	const own = ` FROM sqlite_schema WHERE tbl_name NOT GLOB 'strand_*' AND tbl_name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB 'found_*' AND tbl_name NOT IN ('pay', 'account')`
	sum := sha256.New()
	fmt.Fprint(sum, query("SELECT name, sql"+own+" ORDER BY name"), query("PRAGMA user_version"), query("SELECT * FROM sqlite_sequence WHERE name != 'pay' ORDER BY 1"))
	if ahead := query("SELECT max(id) - ifnull((SELECT seq FROM sqlite_sequence WHERE name = 'pay'), 0) FROM pay"); ahead[0] != "0" && ahead[0] != "" {
		w.t.Fatal("the payments' counter is off by", ahead)
	}
	for _, table := range query("SELECT name" + own + " AND type = 'table' ORDER BY name") {
		fmt.Fprint(sum, query("SELECT * FROM "+table+" ORDER BY 1"))
	}
	_, err = fmt.Sscan(query("SELECT count(*) FROM pay")[0], &payments)
	w.check(err)
	return fmt.Sprintf("%x", sum.Sum(nil)[:6]), payments
}

const payment = "INSERT INTO pay(payer, note) VALUES (1, randomblob(3000)); UPDATE account SET balance = balance + 1"

func TestAnOverhaulIsAtomicWhileItRebuilds(t *testing.T) { isAtomicAtEveryEntry(t, referring, false) }

func TestAnOverhaulIsAtomicWhileItDrops(t *testing.T) {
	isAtomicAtEveryEntry(t, "CREATE TABLE copy AS SELECT * FROM chat; DROP TABLE chat; DROP TABLE copy; DROP TABLE wide", false)
}

func TestAnOverhaulIsAtomicWhileItDropsAColumn(t *testing.T) {
	isAtomicAtEveryEntry(t, "ALTER TABLE chat DROP COLUMN old; UPDATE chat SET body = upper(body) WHERE id % 3", false)
}

func TestAnOverhaulIsAtomicWhileItUpdatesInPlace(t *testing.T) {
	isAtomicAtEveryEntry(t, "CREATE VIEW v AS SELECT 1; UPDATE chat SET old = replace(old, 'hushed', 'public'); UPDATE chat SET body = body || body WHERE id < 130; REINDEX", true)
}

func TestAnOverhaulIsAtomicWhileItReusesPages(t *testing.T) {
	isAtomicAtEveryEntry(t, `CREATE TABLE k(body, id, PRIMARY KEY(body, id)) WITHOUT ROWID; INSERT INTO k SELECT body, id FROM chat; DROP TABLE chat;
		CREATE TABLE a(x); CREATE TABLE b AS SELECT * FROM k; SAVEPOINT s; DELETE FROM k; INSERT INTO a SELECT body || 'hushed' FROM b; ROLLBACK TO s; ANALYZE`, true)
}

func TestAnOverhaulIsAtomicWhileItRenames(t *testing.T) {
	isAtomicAtEveryEntry(t, "ALTER TABLE pay RENAME TO paid; ALTER TABLE paid RENAME TO pay; ALTER TABLE chat RENAME TO talk; ALTER TABLE talk DROP COLUMN old", true)
}

func TestAnOverhaulIsAtomicWhileItFillsASearchIndex(t *testing.T) {
	isAtomicAtEveryEntry(t, `CREATE VIRTUAL TABLE found USING fts5(body); INSERT INTO found SELECT body FROM chat; DROP TABLE chat`, false)
}

// Every entry leaves a sound database with the old rows or the new, whenever the leader crashes, while payments take and free pages.
// On the real clock, a slow machine would get more entries of progress, and so more checks and more crashes, without end.
func isAtomicAtEveryEntry(t *testing.T, script string, usesPayments bool) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w, random := newSite(t, nil), rand.New(rand.NewPCG(1, uint64(len(script))))
		raw, _ := w.file()
		before, _ := w.plainly(raw, "")
		after, _ := w.plainly(raw, script)
		switched, wasParked, entries := false, false, 0
		w.committed = func() {
			raw, progress := w.file()
			now, _ := w.plainly(raw, "")
			if switched = switched || now == after; now != after && (switched || now != before) {
				t.Fatalf("an entry has left other rows than plain SQLite would: %+v", progress)
			}
			entries, wasParked = entries+1, wasParked || progress.Parked > 0
		}
		migration, paid := w.submit(script), int64(0)
		for life := 1; !switched || w.progress() != (engine.Progress{}); life += 1 + life/2 {
			for entries = 0; entries < life && (!switched || w.progress() != (engine.Progress{})); {
				if random.IntN(3) > 0 {
					w.step()
				} else if f := w.await(w.submit(payment)).GetFailure(); f == nil {
					paid++
				} else if !usesPayments {
					t.Fatal("a payment got", f)
				}
			}
			w.crash()
			delete(w.answers, migration)
			w.send(migration, script, 0)
		}
		if v := w.await(migration); v.GetFailure() != nil || !wasParked {
			t.Fatal("the verdict is", v, "and pages were parked:", wasParked)
		}
		raw, _ = w.file()
		if _, payments := w.plainly(raw, ""); payments != paid {
			t.Error(payments, "payments are there, of", paid)
		}
		if bytes.Contains(raw, []byte("hushed")) {
			t.Error("deleted text is still in a page")
		}
	})
}

// untilCopying returns once some of an overhaul's pages are in the strand.
func (w *site) untilCopying() {
	for w.progress().Total == 0 {
		w.step()
	}
}

func TestAWriteThatAnOverhaulWouldLoseIsToldWhyAndNotRun(t *testing.T) {
	bubble.Test(t, turnWritesAway)
}

func turnWritesAway(t *testing.T) {
	w := newSite(t, nil)
	migration := w.submit(referring)
	w.untilCopying()
	for _, script := range []string{
		"INSERT INTO chat(author) VALUES (1)", "UPDATE chat SET author = 9 WHERE id = 1", "CREATE TABLE other(a)", "PRAGMA user_version = 9",
		"DELETE FROM account WHERE id = 3", "UPDATE account SET id = 9 WHERE id = 3", "UPDATE account SET name = 'x' WHERE id = 3", "REPLACE INTO account(id) VALUES (3)",
	} {
		w.sequence++
		w.send(w.sequence, script, w.s.ClockMs()+4*sweepEvery.Milliseconds())
		v := <-w.verdicts // no entry commits meanwhile
		if f := v.GetFailure(); !v.GetRefused() || !f.Is(failure.Overloaded) || !strings.Contains(f.GetMessage(), "MB, and uses account, chat") {
			t.Errorf("%s got %v", script, v)
		}
	}
	patient := w.submit("INSERT INTO chat(author) VALUES (1)")
	w.sequence++
	w.send(w.sequence, payment, w.s.ClockMs()+4*sweepEvery.Milliseconds())
	if f := (<-w.verdicts).GetFailure(); !strings.Contains(f.GetMessage(), "large migration") {
		t.Error("a payment behind its member's write got", f)
	}
	if first, second := w.await(migration), w.await(patient); first.GetFailure() != nil || second.GetPosition() <= first.GetPosition() {
		t.Error("the migration got", first, "and a write that could wait got", second)
	}
}

func TestAnOverhaulRunsAgainIfATableHasChangedBeforeItLooks(t *testing.T) {
	for _, c := range []struct {
		late, script string
		fails        bool
	}{
		{"INSERT INTO account(id) VALUES (9)", rebuild + "; CREATE TABLE counted AS SELECT count(*) FROM account", false},
		{payment, "CREATE TABLE copy AS SELECT *, body FROM chat; CREATE TABLE counted AS SELECT * FROM sqlite_sequence", false},
		{payment, rebuild + "; ALTER TABLE pay RENAME TO paid; CREATE TABLE pay(id INTEGER PRIMARY KEY AUTOINCREMENT)", false},
		{"DELETE FROM account WHERE id = 3", referring, true},
	} {
		t.Run(c.script[len(c.script)-20:], func(t *testing.T) {
			overtake(t, strings.Replace(c.late, "randomblob", "zeroblob", 1), c.script, c.fails)
		})
	}
}

// overtake commits a write once a script's first run has begun.
func overtake(t *testing.T, late, script string, fails bool) {
	reached, resume := make(chan struct{}), make(chan struct{})
	var looks int
	w := newSite(t, func(o *Options) {
		o.Temp.Room = func() int64 {
			if looks++; looks == 1 {
				close(reached)
				<-resume
			}
			return 1 << 40
		}
	})
	raw, _ := w.file()
	want, _ := w.plainly(raw, late+";"+script)
	if fails {
		want, _ = w.plainly(raw, late)
	}
	migration := w.submit(script)
	for waiting := true; waiting; {
		select {
		case commit := <-w.proposed:
			commit()
		case <-reached:
			waiting = false
		}
	}
	f := w.await(w.submit(late)).GetFailure()
	if close(resume); f != nil {
		t.Fatal(f)
	}
	f = w.await(migration).GetFailure()
	raw, _ = w.file()
	if got, _ := w.plainly(raw, ""); got != want || f.Is(failure.Rejected) != fails {
		t.Error("the migration has missed an earlier commit, or failed:", f)
	}
}

func TestAnOverhaulThatCannotCommitWritesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		more   string
		change func(*Options)
		want   failure.Code
	}{
		"the voters lack disk":  {"", func(o *Options) { o.Disks = &grantingRoom{most: 400} }, failure.DiskFull},
		"the voters lack quota": {"", func(o *Options) { o.Room = &grantingRoom{most: 400 - adminOverdraft} }, failure.DiskFull},
		"the leader lacks disk": {"", func(o *Options) { o.Temp.Room = func() int64 { return pages.Size } }, failure.DiskFull},
		"it fails at its end":   {"; INSERT INTO chat(author) VALUES (NULL)", nil, failure.Rejected},
		"it leaves an orphan":   {"; PRAGMA foreign_keys = OFF; DELETE FROM account WHERE id = 1", nil, failure.Rejected},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSite(t, c.change)
			w.await(w.submit("INSERT INTO pay(payer) VALUES (1)"))
			raw, _ := w.file()
			w.committed = func() {
				if w.progress().Parked > 0 {
					t.Fatal("pages have been written")
				}
			}
			if f := w.await(w.submit(rebuild + c.more)).GetFailure(); !f.Is(c.want) {
				t.Error("it got", f)
			}
			w.settle()
			before, _ := w.plainly(raw, "")
			raw, _ = w.file()
			if now, _ := w.plainly(raw, ""); now != before || w.await(w.submit("DELETE FROM chat WHERE id = 1")).GetFailure() != nil {
				t.Error("the rows have changed, or can't be written")
			}
		})
	}
}

func TestARestoreInPartsOutlastsAChangeOfLeaderAndACommit(t *testing.T) {
	w, ctx, path := newSite(t, nil), t.Context(), filepath.Join(t.TempDir(), "export.db")
	raw, _ := w.file()
	want, _ := w.plainly(raw, "")
	head, err := w.s.Replica.Head()
	w.check(err)
	w.check(engine.Export(ctx, head, path))
	head.Release()
	w.await(w.submit(rebuild))
	file, err := restore.Open(ctx, path, dbfile.TempSpace{Dir: t.TempDir()})
	w.check(err)
	defer file.Close()
	file.PartBytes = 8 << 10
	var last error
	var sent []int
	for attempt, meanwhile := range []func(){func() { w.await(w.submit(payment)) }, w.crash, func() {}} {
		head, err := w.s.Replica.Head()
		w.check(err)
		program, err := file.Program(ctx, head, head.Position)
		head.Release()
		w.check(err)
		sent = append(sent, 0)
		w.check(file.SendParts(program, last, func(part []byte) error { sent[attempt]++; return w.run(part) }))
		meanwhile()
		if last = w.run(program); engine.IsOvertaken(last) != (attempt < 2) {
			t.Fatal("attempt", attempt, "gave", last)
		}
	}
	w.settle()
	raw, _ = w.file()
	if got, payments := w.plainly(raw, ""); got != want || payments != 0 || last != nil {
		t.Error("the rows are not the export's, with", payments, "payments, after", last)
	}
	if sent[1] >= sent[0] || sent[2] < sent[0] {
		t.Error("the attempts sent", sent, "parts")
	}
}

// Voters refuse an entry that takes a strand far past their room, and would do so under every later leader.
func TestAnOverhaulStopsIfOtherWritesTakeItsRoom(t *testing.T) {
	room := &grantingRoom{most: 1650}
	w := newSite(t, func(o *Options) { o.Room = room })
	migration := w.submit("CREATE TABLE more AS SELECT zeroblob(5000000)")
	w.untilCopying()
	w.committed = func() {
		if size := w.s.Replica.Pages().Count(); size > w.s.roomFor(caps.Of(caps.Admin)) {
			t.Fatal("the strand has grown to", size, "pages")
		}
	}
	paid := w.await(w.submit("INSERT INTO pay(note) VALUES (zeroblob(600000))")).GetFailure()
	if migrated := w.await(migration).GetFailure(); !paid.Is(failure.DiskFull) && !migrated.Is(failure.DiskFull) || paid != nil && migrated != nil {
		t.Error("the payment got", paid, "and the migration", migrated)
	}
}

func TestAnOverhaulKeepsASearchIndexInQuarantine(t *testing.T) {
	w, ctx, path := newSite(t, nil), t.Context(), filepath.Join(t.TempDir(), "export.db")
	head, err := w.s.Replica.Head()
	w.check(err)
	defer head.Release()
	w.check(engine.Export(ctx, head, path))
	db, err := sqlite3.Open(path)
	w.check(err)
	w.check(errors.Join(fts5.Register(db), db.Exec(`CREATE TABLE copy AS SELECT * FROM chat;
		CREATE VIRTUAL TABLE found USING fts5(body, content='', prefix=2); INSERT INTO found(found, rank) VALUES ('secure-delete', 1);
		INSERT INTO found(rowid, body) VALUES (1, 'one'), (2, 'two'); INSERT INTO found(found, rowid, body) VALUES ('delete', 1, 'one')`), db.Close()))
	file, err := restore.Open(ctx, path, dbfile.TempSpace{Dir: t.TempDir()})
	w.check(err)
	defer file.Close()
	file.PartBytes = 64 << 10
	program, err := file.Program(ctx, head, head.Position)
	w.check(err)
	w.check(errors.Join(file.SendParts(program, nil, w.run), w.run(program)))
	if f := w.await(w.submit("SELECT rowid FROM found('two')")).GetFailure(); !strings.Contains(f.GetMessage(), "the search index found may hold") {
		t.Error("a search got", f)
	}
	if f := w.await(w.submit("INSERT INTO found(found) VALUES ('delete-all'); SELECT rowid FROM found('two'); SELECT count(*) FROM copy")).GetFailure(); f != nil {
		t.Error("its cure got", f)
	}
}
