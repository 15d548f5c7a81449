package members_test

import (
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestADeadLinkLeavesARemovedDeviceItsCopy(t *testing.T) {
	n := testkit.NewNetwork(t)
	early := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{}))
	ada := n.Join("ada", "")
	must(n.Root.Remove(n.Ctx, "ada"))
	n.Is(errOf(ada.Node.Join(n.Ctx, early.Link, strandline.JoinOptions{})), strandline.ErrRemoved)
	ada.Restart()
	n.Shows(ada, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale())

	late := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{}))
	ada.Strand = must(ada.Node.Join(n.Ctx, late.Link, strandline.JoinOptions{As: "ada again"}))
	n.Shows(ada, "SELECT name FROM strand_members WHERE id = strand_member()", "[[ada again]]")
}

func TestANameCannotHideAnId(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Node.Create(n.Ctx, n.Root.ID(), strandline.CreateOptions{}))
	if found := must(n.Root.Node.Strand(n.Root.ID())); found.Name() != "market" {
		t.Fatalf("the id of market finds %s", found.Name())
	}
}

func TestTimesSortInOrder(t *testing.T) {
	n := testkit.NewNetwork(t)
	start := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	for i, after := range []time.Duration{0, 500 * time.Millisecond, 550 * time.Millisecond, time.Second} {
		must(n.Root.Exec(n.Ctx, "INSERT INTO notes(id, at) VALUES (?, ?)", i, start.Add(after)))
	}
	n.Shows(n.Root, "SELECT id, strftime('%f', at) FROM notes ORDER BY at", "[[0 05.000] [1 05.500] [2 05.550] [3 06.000]]")
}

func TestAWriteThatExpiredAtTimeZeroIsRejected(t *testing.T) {
	n := testkit.NewNetwork(t)
	id := must(n.Root.Queue(n.Ctx, testkit.Statements("DELETE FROM accounts"), strandline.Expires(time.Unix(0, 0))))
	if w := must(n.Root.Await(n.Ctx, id)); w.State != strandline.Rejected {
		t.Fatalf("the write is %s", w.State)
	}
}

func TestTheDriverKeepsForeignKeysOff(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Batch(n.Ctx, testkit.Statements("CREATE TABLE cards(account REFERENCES accounts ON DELETE CASCADE)", "INSERT INTO cards VALUES (1)")))
	db := n.Root.DB()
	defer db.Close()
	conn := must(db.Conn(n.Ctx))
	defer conn.Close()
	must(conn.ExecContext(n.Ctx, "PRAGMA foreign_keys = off"))
	tx := must(conn.BeginTx(n.Ctx, nil))
	must(tx.ExecContext(n.Ctx, `PRAGMA foreign_keys = on; CREATE TABLE new(id INTEGER PRIMARY KEY, balance); INSERT INTO new SELECT * FROM accounts;
		DROP TABLE accounts; ALTER TABLE new RENAME TO accounts`))
	n.Is(tx.Commit(), nil)
	n.Shows(n.Root, "SELECT count(*) FROM cards", "[[1]]")

	must(conn.ExecContext(n.Ctx, "PRAGMA foreign_keys = on"))
	must(conn.ExecContext(n.Ctx, "DELETE FROM accounts"))
	n.Shows(n.Root, "SELECT count(*) FROM cards", "[[0]]")
}

func TestASecondNodeOnOneFolderIsRefused(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(errOf(strandline.Open(n.Root.Config)), strandline.ErrInvalid)
}

func TestAnImportThatCrashedIsClearedAway(t *testing.T) {
	n := testkit.NewNetwork(t)
	left := filepath.Join(n.Root.Config.Dir, "imports.tmp", "import-1")
	n.Is(os.MkdirAll(left, 0o700), nil)
	n.Root.Restart()
	n.Is(errOf(os.Stat(left)), fs.ErrNotExist)
}

func TestAClosedNodeSaysSo(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(n.Root.Node.Close(), nil)
	n.Is(errOf(n.Root.Exec(n.Ctx, "SELECT 1")), strandline.ErrClosed)
	n.Is(errOf(n.Root.Queue(n.Ctx, testkit.Statements("SELECT 1"))), strandline.ErrClosed)
}

func TestTheDriverTakesAWrappedScript(t *testing.T) {
	n := testkit.NewNetwork(t)
	db := n.Root.DB()
	defer db.Close()
	must(db.ExecContext(n.Ctx, "BEGIN; DELETE FROM accounts WHERE id = 1; COMMIT;"))
	n.Shows(n.Root, "SELECT count(*) FROM accounts", "[[2]]")
}

func TestAMistypedDataSourceMakesNoDevice(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "typo")
	if _, err := sql.Open("strandline", dir+"?strand=market"); !errors.Is(err, strandline.ErrNotFound) || errOf(os.Stat(dir)) == nil {
		t.Fatalf("got %v, or the folder was made", err)
	}
}

func TestRunawayRemoteReadsWaitBehindTheirOwn(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, ben := n.Join("ada", "read"), n.Join("ben", "read")
	const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"
	outcomes := make(chan error, 10)
	for range cap(outcomes) {
		go func() { outcomes <- errOf(ada.Query(n.Ctx, strandline.SQL(endless), strandline.Remote())) }()
	}
	n.Is(<-outcomes, strandline.ErrOverloaded)
	n.Shows(ben, "SELECT count(*) FROM accounts", "[[3]]", strandline.Remote())
}

func TestATransactionFindsTheTableThatItsDeviceJustMade(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "admin")
	for i := range 50 {
		must(ada.Exec(n.Ctx, fmt.Sprintf("CREATE TABLE t%d(n)", i)))
		tx := must(ada.Begin(n.Ctx, strandline.Optimistic()))
		_, err := tx.Exec(fmt.Sprintf("INSERT INTO t%d VALUES (1)", i))
		n.Is(err, nil)
		must(tx.Commit(n.Ctx))
	}
}

func TestARemoteTransactionIgnoresOptimism(t *testing.T) {
	n := testkit.NewNetwork(t)
	tx := must(n.Root.Begin(n.Ctx, strandline.Remote(), strandline.Chained()))
	read := must(tx.Query("SELECT count(*) FROM accounts"))
	if position := must(tx.Commit(n.Ctx)); position != read.Position {
		t.Fatalf("it read at %d and committed at %d", read.Position, position)
	}
}

func TestAnExportIgnoresOptimism(t *testing.T) {
	n := testkit.NewNetwork(t)
	if stamp := must(n.Root.Export(n.Ctx, filepath.Join(t.TempDir(), "market.db"), strandline.Chained())); stamp.Stale {
		t.Fatal("the export is stale")
	}
}

// Close may come between a write's entry into the outbox and its sync.
func TestAWriteThatQueueRefusedIsNotInTheOutbox(t *testing.T) {
	n := testkit.NewNetwork(t)
	var refused sync.Map
	for round := range 3 {
		var started, writers sync.WaitGroup
		for writer := range 16 {
			started.Add(1)
			writers.Go(func() {
				for i := range 1000 {
					key := fmt.Sprint(round, writer, i)
					_, err := n.Root.Queue(n.Ctx, testkit.Statements("SELECT 1"), strandline.Key(key))
					if i == 0 {
						started.Done()
					}
					if err != nil {
						refused.Store(key, err)
						return
					}
				}
			})
		}
		started.Wait()
		_ = n.Root.Node.Close()
		writers.Wait()
		n.Root.Restart()
	}
	for _, w := range must(n.Root.Outbox()) {
		if err, ok := refused.Load(w.Key); ok {
			t.Errorf("write %s is %s, though Queue said: %v", w.ID, w.State, err)
		}
	}
}

// Joining again opens another outbox on the same records.
func TestAStrandFromBeforeARejoinQueuesNothing(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "")
	must(n.Root.Remove(n.Ctx, "ada"))
	must(ada.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	n.Is(errOf(ada.Queue(n.Ctx, testkit.Statements("DELETE FROM notes"))), strandline.ErrClosed)
}
