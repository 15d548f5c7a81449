package recovery_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const awkward = `
CREATE TABLE wallet(member TEXT PRIMARY KEY REFERENCES strand_members(id), balance INT, twice AS (2 * balance)) WITHOUT ROWID;
CREATE TABLE said(id INTEGER PRIMARY KEY AUTOINCREMENT, author TEXT CHECK (author = strand_member()), body TEXT COLLATE NOCASE UNIQUE);
CREATE TABLE "odd ""%s"(rowid, v COLLATE NOCASE);
CREATE TABLE child(said REFERENCES said ON DELETE CASCADE);
CREATE INDEX by_author ON said(author);
CREATE VIRTUAL TABLE words USING fts5(body, content=said, content_rowid=id);
CREATE VIEW total AS SELECT sum(balance) FROM wallet;
CREATE TRIGGER said AFTER INSERT ON said BEGIN INSERT INTO words(rowid, body) VALUES (new.id, new.body); INSERT INTO child VALUES (new.id); END;
CREATE TRIGGER kept BEFORE DELETE ON said BEGIN SELECT RAISE(ABORT, 'append only'); END;
INSERT INTO "odd ""%s" VALUES (1, 1), (1, 1.0), (x'', ''), (2, 'case'), (NULL, 'a' || char(0) || 'b'); DELETE FROM "odd ""%s" WHERE oid = 1;
PRAGMA user_version = 7;`

const mistakes = `
UPDATE wallet SET balance = 0; DROP TRIGGER kept; DROP VIEW total; DROP INDEX by_author; DROP TABLE notes;
INSERT INTO said(author, body) VALUES (strand_member(), 'later'); UPDATE "odd ""%s" SET v = 'CASE' WHERE v = 'case';
UPDATE "odd ""%s" SET v = 1 WHERE v = 1; ALTER TABLE accounts ADD COLUMN extra INT; CREATE VIRTUAL TABLE more USING fts5(x); PRAGMA user_version = 8;`

// contents describes everything but the bulk.
func contents(n *testkit.Network, p *testkit.Peer) (all string) {
	for _, query := range []string{
		"SELECT type, name, sql FROM sqlite_schema ORDER BY 1, 2", "SELECT * FROM wallet", "SELECT * FROM said", "SELECT rowid, * FROM child",
		`SELECT oid, quote(rowid), typeof(v), hex(v) FROM "odd ""%s"`, "SELECT * FROM accounts",
		"SELECT rowid, rank FROM words('hello OR later')", "PRAGMA user_version", "PRAGMA integrity_check",
	} {
		all += fmt.Sprintln(must(p.Query(n.Ctx, strandline.SQL(query))).Rows)
	}
	return all
}

func TestRestorePutsAnExportBackAndKeepsTheMembers(t *testing.T) {
	for name, megabytes := range map[string]int{"whole": 0, "by the rows that differ": 34} {
		t.Run(name, func(t *testing.T) {
			n := testkit.NewNetwork(t)
			ben, file := n.Join("ben", "write"), filepath.Join(t.TempDir(), "yesterday.db")
			must(n.Root.Batch(n.Ctx, must(strandline.Script(awkward))))
			must(n.Root.Exec(n.Ctx, "CREATE TABLE bulk AS SELECT zeroblob(1000000) FROM generate_series(1, "+fmt.Sprint(megabytes)+")"))
			must(ben.Batch(n.Ctx, testkit.Statements("INSERT INTO wallet VALUES (strand_member(), 5)", "INSERT INTO said(author, body) VALUES (strand_member(), 'hello')")))
			want := contents(n, ben)
			must(n.Root.Export(n.Ctx, file))

			cleo := n.Join("cleo", "write")
			last := must(n.Root.Batch(n.Ctx, must(strandline.Script(mistakes))))
			n.Is(errOf(ben.Restore(n.Ctx, file)), strandline.ErrForbidden)
			if position := must(n.Root.Restore(n.Ctx, file)); position != last.Position+1 {
				t.Errorf("restored at %d, after %d", position, last.Position)
			}
			if got := contents(n, cleo); got != want {
				t.Fatalf("restored\n%s\nwant\n%s", got, want)
			}
			n.Shows(cleo, "SELECT count(*) FROM bulk", fmt.Sprintf("[[%d]]", megabytes))
			n.Shows(cleo, "SELECT name, balance FROM strand_members LEFT JOIN wallet ON member = id ORDER BY 1", "[[ben 5] [cleo <nil>] [root <nil>]]")
			// The rules hold again.
			n.Is(errOf(cleo.Exec(n.Ctx, "INSERT INTO said(author) VALUES ('ben')")), strandline.ErrRejected)
			n.Is(errOf(cleo.Exec(n.Ctx, "DELETE FROM said")), strandline.ErrRejected)
			must(cleo.Exec(n.Ctx, "INSERT INTO said(author, body) VALUES (strand_member(), 'hello again')"))
			n.Shows(ben, "SELECT rowid FROM words('hello')", "[[1] [3]]") // 2 was given to a row that is undone
		})
	}
}

func TestRestoreIsOneCommitAmongPayments(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, file := n.Join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	must(n.Root.Export(n.Ctx, file))
	var payers sync.WaitGroup
	for range 4 {
		payers.Go(func() {
			for range 25 {
				must(ben.Batch(n.Ctx, testkit.Statements("UPDATE accounts SET balance = balance - 1 WHERE id = 1", "INSERT INTO notes(body) VALUES ('paid')")))
				n.Shows(ben, "SELECT balance + (SELECT count(*) FROM notes) FROM accounts WHERE id = 1", "[[100]]", strandline.Stale())
			}
		})
	}
	for range 3 {
		must(n.Root.Restore(n.Ctx, file))
	}
	payers.Wait()
}

func TestRestoreRefusesAFileThatWouldDoHarm(t *testing.T) {
	n := testkit.NewNetwork(t)
	dir := t.TempDir()
	other := must(n.Root.Node.Create(n.Ctx, "other", strandline.CreateOptions{}))
	must(other.Exec(n.Ctx, "CREATE TABLE t(x)"))
	must(other.Export(n.Ctx, filepath.Join(dir, "another strand's")))
	for name, text := range map[string]string{
		"empty": "", "a picture": "\x89PNG\x00\x01", "cut short": "BEGIN; CREATE TABLE t(x);",
		"an orphan": "CREATE TABLE t(member REFERENCES strand_members(id)); INSERT INTO t VALUES ('nobody');",
	} {
		n.Is(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600), nil)
	}
	for name, want := range map[string]error{
		"another strand's": strandline.ErrInvalid, "missing": strandline.ErrInvalid, "empty": strandline.ErrInvalid,
		"a picture": strandline.ErrInvalid, "cut short": strandline.ErrInvalid, "an orphan": strandline.ErrRejected,
	} {
		n.Is(errOf(n.Root.Restore(n.Ctx, filepath.Join(dir, name))), want)
	}
	n.Shows(n.Root, "SELECT sum(balance) FROM accounts", "[[300]]")
}

// states lists those of a device's outbox, once it has asked for the news.
func states(n *testkit.Network, p *testkit.Peer) (states []strandline.WriteState) {
	must(p.Query(n.Ctx, strandline.SQL("SELECT 1")))
	must(p.Status(n.Ctx))
	for _, w := range must(p.Outbox()) {
		states = append(states, w.State)
	}
	return states
}

func TestAnUndoneWriteSaysSoAndIsNotSentAgain(t *testing.T) {
	for name, noCopy := range map[string]bool{"with a copy": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			n := testkit.NewNetwork(t)
			ben, night, noon := n.Join("ben", "write"), filepath.Join(t.TempDir(), "night.db"), filepath.Join(t.TempDir(), "noon.db")
			if noCopy {
				n.Is(ben.DropCopy(n.Ctx), nil)
			}
			note := func(key string) []strandline.Statement {
				return testkit.Statements("INSERT INTO notes(body) VALUES ('" + key + "')")
			}
			pay := func(key string) error { return errOf(ben.Batch(n.Ctx, note(key), strandline.Key(key))) }
			queue := func(key string) strandline.Write {
				return must(ben.Await(n.Ctx, must(ben.Queue(n.Ctx, note(key), strandline.Key(key)))))
			}
			// What this reads has changed by the time that it is repeated.
			update := func() error {
				return errOf(ben.Update(n.Ctx, func(tx *strandline.Tx) error {
					seen, err := tx.Run(n.Ctx, strandline.SQL("SELECT count(*) FROM notes"))
					if err != nil {
						return err
					}
					return errOf(tx.Run(n.Ctx, strandline.SQL("UPDATE accounts SET balance = ?", seen.Rows[0][0])))
				}, strandline.Key("update")))
			}
			expect := func(outbox, notes string, held, later error) {
				t.Helper()
				if got := fmt.Sprint(states(n, ben)); got != outbox {
					t.Fatalf("the outbox has %s, want %s", got, outbox)
				}
				n.Is(pay("held"), held)
				n.Is(pay("later"), later)
				n.Is(errOf(ben.Withdraw(n.Ctx, "later")), later)
				n.Shows(ben, "SELECT body FROM notes", notes)
			}

			queue("held")
			exported := must(n.Root.Export(n.Ctx, night))
			first := queue("later")
			queue("last")
			n.Is(update(), nil)
			must(n.Root.Export(n.Ctx, noon))
			restored := must(n.Root.Restore(n.Ctx, night))
			n.Is(ben.Dismiss(first.ID), nil) // or the outbox would answer the repeat by itself
			if again := queue("later"); again.State != strandline.Undone || again.Position != first.Position || again.Code != strandline.ErrUndone {
				t.Errorf("a queued repeat of %+v gave %+v", first, again)
			}
			n.Is(update(), strandline.ErrUndone)
			ben.Restart()
			expect("[committed undone undone]", "[[held]]", nil, strandline.ErrUndone)
			status := must(ben.Status(n.Ctx))
			if r := status.Restores; status.RestoredAt != restored || len(r) != 1 || r[0].BackTo != exported.Position || r[0].Member != n.Root.Member() {
				t.Errorf("the status has %d and %+v", status.RestoredAt, r)
			}
			if findings := fmt.Sprint(ben.Doctor(n.Ctx)); !strings.Contains(findings, fmt.Sprint("took the tables back to position ", exported.Position)) {
				t.Errorf("the doctor found %s", findings)
			}

			must(n.Root.Restore(n.Ctx, noon)) // which undoes the first restore
			expect("[committed committed committed]", "[[held] [later] [last]]", nil, nil)

			edited := must(sqlite3.Open(night))
			n.Is(errors.Join(edited.Exec("INSERT INTO notes(body) VALUES ('later')"), edited.Close()), nil)
			must(n.Root.Restore(n.Ctx, night))
			expect("[maybe_undone maybe_undone maybe_undone]", "[[held] [later]]", strandline.ErrMaybeUndone, strandline.ErrMaybeUndone)

			n.Is(errOf(n.Root.Remove(n.Ctx, "ben")), nil)
			for range 2 { // by the second it knows of its removal
				n.Is(pay("later"), strandline.ErrMaybeUndone)
				n.Is(pay("new"), strandline.ErrRemoved)
			}
		})
	}
}

func TestAWatcherOfTheOutboxHearsOfARestore(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, file := n.Join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	must(n.Root.Export(n.Ctx, file))
	must(ben.Await(n.Ctx, must(ben.Queue(n.Ctx, testkit.Statements("DELETE FROM accounts")))))
	for writes, err := range ben.WatchOutbox(n.Ctx) {
		n.Is(err, nil)
		if writes[0].State == strandline.Undone {
			return
		}
		must(n.Root.Restore(n.Ctx, file))
	}
	t.Error("it never heard")
}

// After a recovery or a rollback, other commits have the positions of those that such an export holds.
func TestAnExportOfAnotherHistorySaysNothingOfWhatItHolds(t *testing.T) {
	n := testkit.NewNetwork(t)
	file := filepath.Join(t.TempDir(), "export.db")
	paid := must(n.Root.Batch(n.Ctx, testkit.Statements("DELETE FROM accounts"), strandline.Key("k")))
	must(n.Root.Export(n.Ctx, file))
	db := must(sqlite3.Open(file))
	n.Is(errors.Join(db.Exec("DROP TABLE strand_export"), db.Close()), nil)
	pages := must(os.ReadFile(file))
	n.Is(engine.ExportStream(n.Ctx, bytes.NewReader(pages), int64(len(pages)), engine.Mark{Position: paid.Position, Tenure: 1}, file), nil)
	n.Is(errOf(n.Root.Restore(n.Ctx, file)), strandline.ErrInvalid)
	must(n.Root.Restore(n.Ctx, edit(file, waiver)))
	n.Is(errOf(n.Root.Withdraw(n.Ctx, "k")), strandline.ErrMaybeUndone)
}

func TestAnOldExportsSearchIndexesAreMendedOrReported(t *testing.T) {
	n := testkit.NewNetwork(t)
	packed := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("../../internal/sql/engine/testdata/second-release.db.gz")))))
	file := filepath.Join(t.TempDir(), "old.db")
	n.Is(os.WriteFile(file, must(io.ReadAll(packed)), 0o600), nil)
	db := must(sqlite3.Open(file))
	n.Is(errors.Join(db.Exec("DROP TABLE fees; DROP TABLE twice; DROP TABLE keyed; DROP TABLE same_prices"), db.Close()), nil)

	old := &testkit.Peer{Strand: must(n.Root.Node.Create(n.Ctx, "old", strandline.CreateOptions{From: file}))}
	for r, err := range old.Watch(n.Ctx, strandline.SQL("SELECT rowid FROM outside('rent')")) {
		if err != nil || fmt.Sprint(r.Rows) != "[[3]]" {
			t.Errorf("a live query gave %v, %v", r, err)
		}
		break
	}
	n.Is(errOf(old.Query(n.Ctx, strandline.SQL("SELECT rowid FROM bare('rent')"))), strandline.ErrRejected)
	reports := func() int {
		return strings.Count(fmt.Sprint(must(old.Status(n.Ctx)).Warnings, old.Doctor(n.Ctx)), "search index bare")
	}
	before := reports()
	must(old.Batch(n.Ctx, testkit.Statements("INSERT INTO bare(bare) VALUES ('delete-all')", "INSERT INTO bare(rowid, body) SELECT * FROM docs")))
	n.Shows(old, "SELECT rowid FROM bare('rent')", "[[3]]")
	if after := reports(); before != 2 || after != 0 {
		t.Errorf("it was reported %d times before the remedy, and %d after", before, after)
	}
}

func TestADeviceWithNoCopyHearsOfARestoreAsItReads(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, file := n.Join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	n.Is(ben.DropCopy(n.Ctx), nil)
	must(n.Root.Export(n.Ctx, file))
	id := must(ben.Queue(n.Ctx, testkit.Statements("DELETE FROM accounts")))
	must(ben.Await(n.Ctx, id))
	must(ben.Status(n.Ctx)) // so that its outline is new
	must(n.Root.Restore(n.Ctx, file))
	n.Eventually("the write is undone", func() bool {
		n.Shows(ben, "SELECT count(*) FROM accounts", "[[3]]")
		return must(ben.Await(n.Ctx, id)).State == strandline.Undone
	})
}

func TestADeviceWithNoCopyHearsOfARestoreAsItWrites(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, file := n.Join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	n.Is(ben.DropCopy(n.Ctx), nil)
	must(n.Root.Export(n.Ctx, file))
	id := must(ben.Queue(n.Ctx, testkit.Statements("DELETE FROM accounts")))
	must(ben.Await(n.Ctx, id))
	must(ben.Status(n.Ctx)) // so that its outline is new
	must(n.Root.Restore(n.Ctx, file))
	for range 300 { // with no pause, after which it would probe the voters
		must(ben.Batch(n.Ctx, testkit.Statements("DELETE FROM accounts")))
		if must(ben.Await(n.Ctx, id)).State == strandline.Undone {
			return
		}
	}
	t.Error("the undone write is still shown as committed")
}
