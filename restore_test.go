package strandline_test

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
	"github.com/strandline/strandline/internal/engine"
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
func (n *network) contents(p *peer) (all string) {
	for _, query := range []string{
		"SELECT type, name, sql FROM sqlite_schema ORDER BY 1, 2", "SELECT * FROM wallet", "SELECT * FROM said", "SELECT rowid, * FROM child",
		`SELECT oid, quote(rowid), typeof(v), hex(v) FROM "odd ""%s"`, "SELECT * FROM accounts",
		"SELECT rowid, rank FROM words('hello OR later')", "PRAGMA user_version", "PRAGMA integrity_check",
	} {
		all += fmt.Sprintln(must(p.Query(n.ctx, strandline.SQL(query))).Rows)
	}
	return all
}

func TestRestorePutsAnExportBackAndKeepsTheMembers(t *testing.T) {
	for name, megabytes := range map[string]int{"whole": 0, "by the rows that differ": 34} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			ben, file := n.join("ben", "write"), filepath.Join(t.TempDir(), "yesterday.db")
			must(n.root.Batch(n.ctx, must(strandline.Script(awkward))))
			must(n.root.Exec(n.ctx, "CREATE TABLE bulk AS SELECT zeroblob(1000000) FROM generate_series(1, "+fmt.Sprint(megabytes)+")"))
			must(ben.Batch(n.ctx, statements("INSERT INTO wallet VALUES (strand_member(), 5)", "INSERT INTO said(author, body) VALUES (strand_member(), 'hello')")))
			want := n.contents(ben)
			must(n.root.Export(n.ctx, file))

			cleo := n.join("cleo", "write")
			last := must(n.root.Batch(n.ctx, must(strandline.Script(mistakes))))
			n.is(errOf(ben.Restore(n.ctx, file)), strandline.ErrForbidden)
			if position := must(n.root.Restore(n.ctx, file)); position != last.Position+1 {
				t.Errorf("restored at %d, after %d", position, last.Position)
			}
			if got := n.contents(cleo); got != want {
				t.Fatalf("restored\n%s\nwant\n%s", got, want)
			}
			n.shows(cleo, "SELECT count(*) FROM bulk", fmt.Sprintf("[[%d]]", megabytes))
			n.shows(cleo, "SELECT name, balance FROM strand_members LEFT JOIN wallet ON member = id ORDER BY 1", "[[ben 5] [cleo <nil>] [root <nil>]]")
			// The rules hold again.
			n.is(errOf(cleo.Exec(n.ctx, "INSERT INTO said(author) VALUES ('ben')")), strandline.ErrRejected)
			n.is(errOf(cleo.Exec(n.ctx, "DELETE FROM said")), strandline.ErrRejected)
			must(cleo.Exec(n.ctx, "INSERT INTO said(author, body) VALUES (strand_member(), 'hello again')"))
			n.shows(ben, "SELECT rowid FROM words('hello')", "[[1] [3]]") // 2 was given to a row that is undone
		})
	}
}

func TestRestoreIsOneCommitAmongPayments(t *testing.T) {
	n := newNetwork(t)
	ben, file := n.join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	must(n.root.Export(n.ctx, file))
	var payers sync.WaitGroup
	for range 4 {
		payers.Go(func() {
			for range 25 {
				must(ben.Batch(n.ctx, statements("UPDATE accounts SET balance = balance - 1 WHERE id = 1", "INSERT INTO notes(body) VALUES ('paid')")))
				n.shows(ben, "SELECT balance + (SELECT count(*) FROM notes) FROM accounts WHERE id = 1", "[[100]]", strandline.Stale())
			}
		})
	}
	for range 3 {
		must(n.root.Restore(n.ctx, file))
	}
	payers.Wait()
}

func TestRestoreRefusesAFileThatWouldDoHarm(t *testing.T) {
	n := newNetwork(t)
	dir := t.TempDir()
	other := must(n.root.node.Create(n.ctx, "other", strandline.CreateOptions{}))
	must(other.Exec(n.ctx, "CREATE TABLE t(x)"))
	must(other.Export(n.ctx, filepath.Join(dir, "another strand's")))
	for name, text := range map[string]string{
		"empty": "", "a picture": "\x89PNG\x00\x01", "cut short": "BEGIN; CREATE TABLE t(x);",
		"an orphan": "CREATE TABLE t(member REFERENCES strand_members(id)); INSERT INTO t VALUES ('nobody');",
	} {
		n.is(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600), nil)
	}
	for name, want := range map[string]error{
		"another strand's": strandline.ErrInvalid, "missing": strandline.ErrInvalid, "empty": strandline.ErrInvalid,
		"a picture": strandline.ErrInvalid, "cut short": strandline.ErrInvalid, "an orphan": strandline.ErrRejected,
	} {
		n.is(errOf(n.root.Restore(n.ctx, filepath.Join(dir, name))), want)
	}
	n.shows(n.root, "SELECT sum(balance) FROM accounts", "[[300]]")
}

// states lists those of a device's outbox, once it has asked for the news.
func (n *network) states(p *peer) (states []strandline.WriteState) {
	must(p.Query(n.ctx, strandline.SQL("SELECT 1")))
	must(p.Status(n.ctx))
	for _, w := range must(p.Outbox()) {
		states = append(states, w.State)
	}
	return states
}

func TestAnUndoneWriteSaysSoAndIsNotSentAgain(t *testing.T) {
	for name, noCopy := range map[string]bool{"with a copy": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			ben, night, noon := n.join("ben", "write"), filepath.Join(t.TempDir(), "night.db"), filepath.Join(t.TempDir(), "noon.db")
			if noCopy {
				n.is(ben.DropCopy(n.ctx), nil)
			}
			note := func(key string) []strandline.Statement {
				return statements("INSERT INTO notes(body) VALUES ('" + key + "')")
			}
			pay := func(key string) error { return errOf(ben.Batch(n.ctx, note(key), strandline.Key(key))) }
			queue := func(key string) strandline.Write {
				return must(ben.Await(n.ctx, must(ben.Queue(n.ctx, note(key), strandline.Key(key)))))
			}
			// What this reads has changed by the time that it is repeated.
			update := func() error {
				return errOf(ben.Update(n.ctx, func(tx *strandline.Tx) error {
					seen, err := tx.Run(n.ctx, strandline.SQL("SELECT count(*) FROM notes"))
					if err != nil {
						return err
					}
					return errOf(tx.Run(n.ctx, strandline.SQL("UPDATE accounts SET balance = ?", seen.Rows[0][0])))
				}, strandline.Key("update")))
			}
			expect := func(outbox, notes string, held, later error) {
				t.Helper()
				if got := fmt.Sprint(n.states(ben)); got != outbox {
					t.Fatalf("the outbox has %s, want %s", got, outbox)
				}
				n.is(pay("held"), held)
				n.is(pay("later"), later)
				n.is(errOf(ben.Withdraw(n.ctx, "later")), later)
				n.shows(ben, "SELECT body FROM notes", notes)
			}

			queue("held")
			exported := must(n.root.Export(n.ctx, night))
			first := queue("later")
			queue("last")
			n.is(update(), nil)
			must(n.root.Export(n.ctx, noon))
			restored := must(n.root.Restore(n.ctx, night))
			n.is(ben.Dismiss(first.ID), nil) // or the outbox would answer the repeat by itself
			if again := queue("later"); again.State != strandline.Undone || again.Position != first.Position || again.Code != strandline.ErrUndone {
				t.Errorf("a queued repeat of %+v gave %+v", first, again)
			}
			n.is(update(), strandline.ErrUndone)
			ben.restart()
			expect("[committed undone undone]", "[[held]]", nil, strandline.ErrUndone)
			status := must(ben.Status(n.ctx))
			if r := status.Restores; status.RestoredAt != restored || len(r) != 1 || r[0].BackTo != exported.Position || r[0].Member != n.root.Member() {
				t.Errorf("the status has %d and %+v", status.RestoredAt, r)
			}
			if findings := fmt.Sprint(ben.Doctor(n.ctx)); !strings.Contains(findings, fmt.Sprint("took the tables back to position ", exported.Position)) {
				t.Errorf("the doctor found %s", findings)
			}

			must(n.root.Restore(n.ctx, noon)) // which undoes the first restore
			expect("[committed committed committed]", "[[held] [later] [last]]", nil, nil)

			edited := must(sqlite3.Open(night))
			n.is(errors.Join(edited.Exec("INSERT INTO notes(body) VALUES ('later')"), edited.Close()), nil)
			must(n.root.Restore(n.ctx, night))
			expect("[maybe_undone maybe_undone maybe_undone]", "[[held] [later]]", strandline.ErrMaybeUndone, strandline.ErrMaybeUndone)

			n.is(errOf(n.root.Remove(n.ctx, "ben")), nil)
			for range 2 { // by the second it knows of its removal
				n.is(pay("later"), strandline.ErrMaybeUndone)
				n.is(pay("new"), strandline.ErrRemoved)
			}
		})
	}
}

func TestAWatcherOfTheOutboxHearsOfARestore(t *testing.T) {
	n := newNetwork(t)
	ben, file := n.join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	must(n.root.Export(n.ctx, file))
	must(ben.Await(n.ctx, must(ben.Queue(n.ctx, statements("DELETE FROM accounts")))))
	for writes, err := range ben.WatchOutbox(n.ctx) {
		n.is(err, nil)
		if writes[0].State == strandline.Undone {
			return
		}
		must(n.root.Restore(n.ctx, file))
	}
	t.Error("it never heard")
}

// After a recovery or a rollback, other commits have the positions of those that such an export holds.
func TestAnExportOfAnotherHistorySaysNothingOfWhatItHolds(t *testing.T) {
	n := newNetwork(t)
	file := filepath.Join(t.TempDir(), "export.db")
	paid := must(n.root.Batch(n.ctx, statements("DELETE FROM accounts"), strandline.Key("k")))
	must(n.root.Export(n.ctx, file))
	db := must(sqlite3.Open(file))
	n.is(errors.Join(db.Exec("DROP TABLE strand_export"), db.Close()), nil)
	pages := must(os.ReadFile(file))
	n.is(engine.ExportStream(n.ctx, bytes.NewReader(pages), int64(len(pages)), engine.Mark{Position: paid.Position, Tenure: 1}, file), nil)
	must(n.root.Restore(n.ctx, file))
	n.is(errOf(n.root.Withdraw(n.ctx, "k")), strandline.ErrMaybeUndone)
}

func TestAnOldExportsSearchIndexesAreMendedOrReported(t *testing.T) {
	n := newNetwork(t)
	packed := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("internal/engine/testdata/second-release.db.gz")))))
	file := filepath.Join(t.TempDir(), "old.db")
	n.is(os.WriteFile(file, must(io.ReadAll(packed)), 0o600), nil)
	db := must(sqlite3.Open(file))
	n.is(errors.Join(db.Exec("DROP TABLE fees; DROP TABLE twice; DROP TABLE keyed; DROP TABLE same_prices"), db.Close()), nil)

	old := &peer{Strand: must(n.root.node.Create(n.ctx, "old", strandline.CreateOptions{From: file}))}
	for r, err := range old.Watch(n.ctx, strandline.SQL("SELECT rowid FROM outside('rent')")) {
		if err != nil || fmt.Sprint(r.Rows) != "[[3]]" {
			t.Errorf("a live query gave %v, %v", r, err)
		}
		break
	}
	n.is(errOf(old.Query(n.ctx, strandline.SQL("SELECT rowid FROM bare('rent')"))), strandline.ErrRejected)
	reports := func() int {
		return strings.Count(fmt.Sprint(must(old.Status(n.ctx)).Warnings, old.Doctor(n.ctx)), "search index bare")
	}
	before := reports()
	must(old.Batch(n.ctx, statements("INSERT INTO bare(bare) VALUES ('delete-all')", "INSERT INTO bare(rowid, body) SELECT * FROM docs")))
	n.shows(old, "SELECT rowid FROM bare('rent')", "[[3]]")
	if after := reports(); before != 2 || after != 0 {
		t.Errorf("it was reported %d times before the remedy, and %d after", before, after)
	}
}

func TestADeviceWithNoCopyHearsOfARestoreAsItReads(t *testing.T) {
	n := newNetwork(t)
	ben, file := n.join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	n.is(ben.DropCopy(n.ctx), nil)
	must(n.root.Export(n.ctx, file))
	id := must(ben.Queue(n.ctx, statements("DELETE FROM accounts")))
	must(ben.Await(n.ctx, id))
	must(ben.Status(n.ctx)) // so that its outline is new
	must(n.root.Restore(n.ctx, file))
	n.eventually("the write is undone", func() bool {
		n.shows(ben, "SELECT count(*) FROM accounts", "[[3]]")
		return must(ben.Await(n.ctx, id)).State == strandline.Undone
	})
}

func TestADeviceWithNoCopyHearsOfARestoreAsItWrites(t *testing.T) {
	n := newNetwork(t)
	ben, file := n.join("ben", "write"), filepath.Join(t.TempDir(), "export.db")
	n.is(ben.DropCopy(n.ctx), nil)
	must(n.root.Export(n.ctx, file))
	id := must(ben.Queue(n.ctx, statements("DELETE FROM accounts")))
	must(ben.Await(n.ctx, id))
	must(ben.Status(n.ctx)) // so that its outline is new
	must(n.root.Restore(n.ctx, file))
	for range 300 { // with no pause, after which it would probe the voters
		must(ben.Batch(n.ctx, statements("DELETE FROM accounts")))
		if must(ben.Await(n.ctx, id)).State == strandline.Undone {
			return
		}
	}
	t.Error("the undone write is still shown as committed")
}
