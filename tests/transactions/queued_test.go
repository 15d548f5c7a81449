package transactions_test

import (
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func spend(amount int) []strandline.Statement {
	return []strandline.Statement{strandline.SQL("UPDATE accounts SET balance = balance - ? WHERE id = 1", amount)}
}

func TestAnOfflineReadCanIncludeQueuedWrites(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write,schema")
	must(ada.Batch(n.Ctx, spend(1), strandline.Key("paid")))
	n.Shows(ada, testkit.FirstBalance, "[[99]]")
	ada.Node.Suspend()
	next, stop := iter.Pull2(ada.Watch(n.Ctx, strandline.SQL(testkit.FirstBalance), strandline.WithQueued()))
	defer stop()
	watched := func(want string) {
		t.Helper()
		if r, err, _ := next(); err != nil || fmt.Sprint(r.Rows, r.Queued) != want {
			t.Fatalf("the live query gives %+v and %v, want %s", r, err, want)
		}
	}
	watched("[[99]] 0")

	must(ada.Queue(n.Ctx, spend(30)))
	watched("[[69]] 1")
	must(ada.Queue(n.Ctx, spend(500))) // which would be rejected
	must(ada.Queue(n.Ctx, spend(1), strandline.Key("paid")))
	must(ada.Queue(n.Ctx, spend(7), strandline.Expires(time.Now().Add(-time.Minute))))
	must(ada.Queue(n.Ctx, testkit.Statements("CREATE TABLE later(v)", "INSERT INTO later VALUES (5)")))
	if r := n.Shows(ada, "SELECT balance, v FROM accounts, later WHERE id = 1", "[[69 5]]", strandline.WithQueued()); r.Queued != 2 || !r.Stale {
		t.Errorf("the read is stamped %+v", r.Stamp)
	}
	n.Shows(ada, testkit.FirstBalance, "[[99]]", strandline.Stale())
	n.Is(errOf(ada.Query(n.Ctx, strandline.SQL("SELECT * FROM later"), strandline.Stale())), strandline.ErrSQL)
	n.Is(errOf(ada.Queue(n.Ctx, testkit.Statements("UPDATE accounts SET balance = WHERE id = 1"))), strandline.ErrSQL)

	ada.Node.Resume()
	n.Eventually("the outbox has settled", func() bool { return must(ada.Status(n.Ctx)).Queued == 0 })
	n.Shows(ada, testkit.FirstBalance, "[[69]]")
	if r := n.Shows(ada, testkit.FirstBalance, "[[69]]", strandline.WithQueued()); r.Queued != 0 {
		t.Errorf("the read still includes %d writes", r.Queued)
	}
}

// Each write is counted once, whether it waits, has committed unheard, or has yet to reach the replica.
func TestQueuedWritesCountOnceAsTheyCommit(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write")
	var others sync.WaitGroup
	others.Go(func() {
		for range 100 {
			must(n.Root.Exec(n.Ctx, "UPDATE accounts SET balance = balance + 1 WHERE id = 2"))
		}
	})
	defer others.Wait()
	for left := 99; left >= 0; left-- {
		must(ada.Queue(n.Ctx, spend(1)))
		for range 3 {
			n.Shows(ada, testkit.FirstBalance, fmt.Sprintf("[[%d]]", left), strandline.WithQueued())
		}
	}
}

func TestWritesRecordThePositionsThatTheyAreGiven(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write")
	const record = "INSERT INTO notes(id, body) VALUES (strand_position(), ?)"
	var writers sync.WaitGroup
	for i, p := range []*testkit.Peer{n.Root, ada, ada, ada} {
		writers.Go(func() {
			for j := range 20 {
				body := fmt.Sprint(i, "-", j)
				var position strandline.Position
				if j%2 == 0 {
					position = must(p.Exec(n.Ctx, record, body)).Position
				} else {
					position = must(p.Update(n.Ctx, func(tx *strandline.Tx) error { return errOf(tx.Exec(record, body)) }))
				}
				if r := must(p.Query(n.Ctx, strandline.SQL("SELECT id FROM notes WHERE body = ?", body))); r.Rows[0][0] != int64(position) {
					t.Errorf("the commit at %d recorded %v", position, r.Rows)
				}
			}
		})
	}
	writers.Wait()
}

// A write that commits and is dismissed while a read waits is in the answer, or the answer says that it may not be.
func TestADismissedWriteDoesNotVanishFromARead(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write")
	var spent atomic.Int64
	var reader sync.WaitGroup
	for range 4 {
		reader.Go(func() {
			for before := int64(0); before < 100 && !t.Failed(); before = spent.Load() {
				r := must(ada.Query(n.Ctx, strandline.SQL(testkit.FirstBalance), strandline.WithQueued()))
				if r.Rows[0][0].(int64) > 100-before && !r.LacksOwnWrites {
					t.Errorf("%v is left after %d were spent, stamped %+v", r.Rows, before, r.Stamp)
				}
				if runtime.GOMAXPROCS(0) == 1 { // Go would hardly ever read the sockets, since its one thread is never idle
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	for range 100 {
		id := must(ada.Queue(n.Ctx, spend(1)))
		spent.Add(1)
		must(ada.Await(n.Ctx, id))
		n.Is(ada.Dismiss(id), nil)
	}
	reader.Wait()
}
