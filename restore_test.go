package strandline_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/strandline/strandline"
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
