package recovery_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const tooManyToCarry = `CREATE TABLE messages(body, author TEXT UNIQUE); CREATE INDEX by_author ON messages(author DESC);
	CREATE TABLE replies(author REFERENCES messages(author)); CREATE VIEW authors AS SELECT author FROM messages;
	INSERT INTO messages SELECT zeroblob(1000000), 'a' || value FROM generate_series(1, 34); INSERT INTO replies VALUES ('a1')`

func TestARestoreTakesBackAMigrationOfALargeTable(t *testing.T) {
	// A network lasts a minute, which under the race detector is too short for all. The second migration must follow the first.
	for migrations := range slices.Chunk([]string{
		"ALTER TABLE messages ADD COLUMN seen DEFAULT 0; CREATE INDEX by_seen ON messages(seen); UPDATE messages SET seen = 7, author = 'x' WHERE rowid = 2",
		"ALTER TABLE messages ADD COLUMN seen; SELECT require(count(seen) = 0, 'an old value is back') FROM messages",
		"ALTER TABLE messages RENAME TO posts; ALTER TABLE posts ADD COLUMN seen",
		"ALTER TABLE messages RENAME author TO writer; DELETE FROM messages WHERE rowid = 3",
		"ALTER TABLE messages ADD COLUMN day; DROP INDEX by_author; CREATE INDEX by_author ON messages(author, day)",
		"ALTER TABLE messages RENAME TO posts; ALTER TABLE posts RENAME body TO text; CREATE TABLE other(a, b)",
		"ALTER TABLE messages RENAME TO posts; ALTER TABLE posts RENAME TO Messages",
	}, 2) {
		// The outer one waits for the inner, which is parallel, so that the pairs don't slow each other.
		t.Run("", func(t *testing.T) { t.Run("", func(t *testing.T) { restoresAfter(t, migrations) }) })
	}
}

func restoresAfter(t *testing.T, migrations []string) {
	n, file := testkit.NewNetwork(t), filepath.Join(t.TempDir(), "before.db")
	run := func(script string) { must(n.Root.Batch(n.Ctx, must(strandline.Script(script)))) }
	describe := func() (all string) {
		for _, query := range []string{
			"SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY 1, 2", "SELECT rowid, length(body), author FROM messages", "SELECT * FROM replies",
			"SELECT * FROM authors", "PRAGMA integrity_check",
		} {
			all += fmt.Sprintln(must(n.Root.Query(n.Ctx, strandline.SQL(query))).Rows)
		}
		return all
	}
	run(tooManyToCarry)
	must(n.Root.KeepHistory(n.Ctx, time.Hour))
	must(n.Root.Export(n.Ctx, file))
	want := describe()
	for _, migration := range migrations {
		run(migration + "; DELETE FROM replies")
		if _, err := n.Root.Restore(n.Ctx, file); err != nil {
			t.Fatal("after", migration, "the restore gave", err)
		}
		if got := describe(); got != want {
			t.Fatalf("after %s it restored\n%s\nwant\n%s", migration, got, want)
		}
	}
}

func TestARestoreCarriesMoreRowsThanOneTransactionDoes(t *testing.T) {
	n, file := testkit.NewNetwork(t), filepath.Join(t.TempDir(), "before.db")
	must(n.Root.Batch(n.Ctx, must(strandline.Script(tooManyToCarry))))
	must(n.Root.Export(n.Ctx, file))
	must(n.Root.Batch(n.Ctx, testkit.Statements("DROP TABLE replies", "DROP TABLE messages")))
	must(n.Root.Restore(n.Ctx, file))
	n.Shows(n.Root, "SELECT count(*), sum(length(body)), sum(rowid * substr(author, 2)) FROM messages INDEXED BY by_author", "[[34 34000000 13685]]")
	n.Shows(n.Root, "SELECT * FROM replies, pragma_integrity_check, (SELECT count(*) FROM authors)", "[[a1 ok 34]]")
}

func TestTheWidestTableIsRestored(t *testing.T) {
	n, file := testkit.NewNetwork(t), filepath.Join(t.TempDir(), "before.db")
	create := "CREATE TABLE wide(c0"
	for i := 1; i < 2000; i++ {
		create += fmt.Sprint(", c", i)
	}
	must(n.Root.Batch(n.Ctx, testkit.Statements(create+")", "INSERT INTO wide(rowid, c0, c1999) VALUES (5, 1, 2), (9, 3, 4)")))
	must(n.Root.Export(n.Ctx, file))
	must(n.Root.Exec(n.Ctx, "DELETE FROM wide"))
	must(n.Root.Restore(n.Ctx, file))
	n.Shows(n.Root, "SELECT rowid, c0, c1999 FROM wide", "[[5 1 2] [9 3 4]]")
}

func TestARestoreOfAnotherHistorysFileDoesNotKeepThisOnesLastMigration(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, laptop := w.Context(), w.open(nil)
		first := strandline.Migration{Name: "1.sql", SQL: "CREATE TABLE prices AS SELECT 6 AS cents"}
		own, theirs := strandline.Migration{Name: "2.sql", SQL: "UPDATE prices SET cents = 60"}, strandline.Migration{Name: "3.sql", SQL: "UPDATE prices SET cents = 600"}
		old := must(w.open(nil).Create(ctx, "club", strandline.CreateOptions{}))
		must(old.Migrate(ctx, []strandline.Migration{first}))
		recovered := w.admit(old, laptop, "admin", strandline.JoinOptions{})
		w.cutOff(laptop)
		must(recovered.Recover(ctx, "founder"))
		must(recovered.Migrate(ctx, []strandline.Migration{first, theirs}))
		must(old.Migrate(ctx, []strandline.Migration{first, own}))
		w.apart.Clear()
		time.Sleep(2 * time.Minute)
		histories := must(recovered.Histories(ctx))
		w.succeeds(recovered.Choose(ctx, histories[0].Name))
		w.refusesToRestore(old, histories[1].File, waiver)
		must(old.Restore(ctx, edit(histories[1].File, waiver)))
		w.succeeds(errOf(old.Migrate(ctx, []strandline.Migration{first, theirs})))
	})
}
