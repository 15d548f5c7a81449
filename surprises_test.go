package strandline_test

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
)

func TestADeadLinkLeavesARemovedDeviceItsCopy(t *testing.T) {
	n := newNetwork(t)
	early := must(n.root.Invite(n.ctx, strandline.InviteOptions{}))
	ada := n.join("ada", "")
	must(n.root.Remove(n.ctx, "ada"))
	n.is(errOf(ada.node.Join(n.ctx, early.Link, strandline.JoinOptions{})), strandline.ErrRemoved)
	ada.restart()
	n.shows(ada, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale())

	late := must(n.root.Invite(n.ctx, strandline.InviteOptions{}))
	ada.Strand = must(ada.node.Join(n.ctx, late.Link, strandline.JoinOptions{As: "ada again"}))
	n.shows(ada, "SELECT name FROM strand_members WHERE id = strand_member()", "[[ada again]]")
}

func TestANameCannotHideAnId(t *testing.T) {
	n := newNetwork(t)
	must(n.root.node.Create(n.ctx, n.root.ID(), strandline.CreateOptions{}))
	if found := must(n.root.node.Strand(n.root.ID())); found.Name() != "market" {
		t.Fatalf("the id of market finds %s", found.Name())
	}
}

func TestTimesSortInOrder(t *testing.T) {
	n := newNetwork(t)
	start := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	for i, after := range []time.Duration{0, 500 * time.Millisecond, 550 * time.Millisecond, time.Second} {
		must(n.root.Exec(n.ctx, "INSERT INTO notes(id, at) VALUES (?, ?)", i, start.Add(after)))
	}
	n.shows(n.root, "SELECT id, strftime('%f', at) FROM notes ORDER BY at", "[[0 05.000] [1 05.500] [2 05.550] [3 06.000]]")
}

func TestAWriteThatExpiredAtTimeZeroIsRejected(t *testing.T) {
	n := newNetwork(t)
	id := must(n.root.Queue(n.ctx, statements("DELETE FROM accounts"), strandline.Expires(time.Unix(0, 0))))
	if w := must(n.root.Await(n.ctx, id)); w.State != strandline.Rejected {
		t.Fatalf("the write is %s", w.State)
	}
}

func TestTheDriverKeepsForeignKeysOff(t *testing.T) {
	n := newNetwork(t)
	must(n.root.Batch(n.ctx, statements("CREATE TABLE cards(account REFERENCES accounts ON DELETE CASCADE)", "INSERT INTO cards VALUES (1)")))
	db := n.root.DB()
	defer db.Close()
	conn := must(db.Conn(n.ctx))
	defer conn.Close()
	must(conn.ExecContext(n.ctx, "PRAGMA foreign_keys = off"))
	tx := must(conn.BeginTx(n.ctx, nil))
	must(tx.ExecContext(n.ctx, `PRAGMA foreign_keys = on; CREATE TABLE new(id INTEGER PRIMARY KEY, balance); INSERT INTO new SELECT * FROM accounts;
		DROP TABLE accounts; ALTER TABLE new RENAME TO accounts`))
	n.is(tx.Commit(), nil)
	n.shows(n.root, "SELECT count(*) FROM cards", "[[1]]")

	must(conn.ExecContext(n.ctx, "PRAGMA foreign_keys = on"))
	must(conn.ExecContext(n.ctx, "DELETE FROM accounts"))
	n.shows(n.root, "SELECT count(*) FROM cards", "[[0]]")
}

func TestASecondNodeOnOneFolderIsRefused(t *testing.T) {
	n := newNetwork(t)
	n.is(errOf(strandline.Open(n.root.config)), strandline.ErrInvalid)
}

func TestAnImportThatCrashedIsClearedAway(t *testing.T) {
	n := newNetwork(t)
	left := filepath.Join(n.root.config.Dir, "imports.tmp", "import-1")
	n.is(os.MkdirAll(left, 0o700), nil)
	n.root.restart()
	n.is(errOf(os.Stat(left)), fs.ErrNotExist)
}

func TestAClosedNodeSaysSo(t *testing.T) {
	n := newNetwork(t)
	n.is(n.root.node.Close(), nil)
	n.is(errOf(n.root.Exec(n.ctx, "SELECT 1")), strandline.ErrClosed)
	n.is(errOf(n.root.Queue(n.ctx, statements("SELECT 1"))), strandline.ErrClosed)
}

func TestTheDriverTakesAWrappedScript(t *testing.T) {
	n := newNetwork(t)
	db := n.root.DB()
	defer db.Close()
	must(db.ExecContext(n.ctx, "BEGIN; DELETE FROM accounts WHERE id = 1; COMMIT;"))
	n.shows(n.root, "SELECT count(*) FROM accounts", "[[2]]")
}

func TestAMistypedDataSourceMakesNoDevice(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "typo")
	if _, err := sql.Open("strandline", dir+"?strand=market"); !errors.Is(err, strandline.ErrNotFound) || errOf(os.Stat(dir)) == nil {
		t.Fatalf("got %v, or the folder was made", err)
	}
}

func TestRunawayRemoteReadsWaitBehindTheirOwn(t *testing.T) {
	n := newNetwork(t)
	ada, ben := n.join("ada", "read"), n.join("ben", "read")
	const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"
	outcomes := make(chan error, 10)
	for range cap(outcomes) {
		go func() { outcomes <- errOf(ada.Query(n.ctx, strandline.SQL(endless), strandline.Remote())) }()
	}
	n.is(<-outcomes, strandline.ErrOverloaded)
	n.shows(ben, "SELECT count(*) FROM accounts", "[[3]]", strandline.Remote())
}

func TestATransactionFindsTheTableThatItsDeviceJustMade(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "admin")
	for i := range 50 {
		must(ada.Exec(n.ctx, fmt.Sprintf("CREATE TABLE t%d(n)", i)))
		tx := must(ada.Begin(n.ctx, strandline.Optimistic()))
		_, err := tx.Exec(fmt.Sprintf("INSERT INTO t%d VALUES (1)", i))
		n.is(err, nil)
		must(tx.Commit(n.ctx))
	}
}

func TestARemoteTransactionIgnoresOptimism(t *testing.T) {
	n := newNetwork(t)
	tx := must(n.root.Begin(n.ctx, strandline.Remote(), strandline.Chained()))
	read := must(tx.Query("SELECT count(*) FROM accounts"))
	if position := must(tx.Commit(n.ctx)); position != read.Position {
		t.Fatalf("it read at %d and committed at %d", read.Position, position)
	}
}

func TestAnExportIgnoresOptimism(t *testing.T) {
	n := newNetwork(t)
	if stamp := must(n.root.Export(n.ctx, filepath.Join(t.TempDir(), "market.db"), strandline.Chained())); stamp.Stale {
		t.Fatal("the export is stale")
	}
}

// Close may come between a write's entry into the outbox and its sync.
func TestAWriteThatQueueRefusedIsNotInTheOutbox(t *testing.T) {
	n := newNetwork(t)
	var refused sync.Map
	for round := range 3 {
		var started, writers sync.WaitGroup
		for writer := range 16 {
			started.Add(1)
			writers.Go(func() {
				for i := range 1000 {
					key := fmt.Sprint(round, writer, i)
					_, err := n.root.Queue(n.ctx, statements("SELECT 1"), strandline.Key(key))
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
		_ = n.root.node.Close()
		writers.Wait()
		n.root.restart()
	}
	for _, w := range must(n.root.Outbox()) {
		if err, ok := refused.Load(w.Key); ok {
			t.Errorf("write %s is %s, though Queue said: %v", w.ID, w.State, err)
		}
	}
}

// Joining again opens another outbox on the same records.
func TestAStrandFromBeforeARejoinQueuesNothing(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "")
	must(n.root.Remove(n.ctx, "ada"))
	must(ada.node.Join(n.ctx, must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	n.is(errOf(ada.Queue(n.ctx, statements("DELETE FROM notes"))), strandline.ErrClosed)
}
