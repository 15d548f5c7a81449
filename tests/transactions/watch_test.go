package transactions_test

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// follows checks that a live query comes to show what a read does, within 5 s of a change that alters that.
func follows(b *testkit.BusyStrand, s *strandline.Strand, query string, level strandline.Option, change func()) {
	b.Helper()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	next, stop := iter.Pull2(s.Watch(ctx, strandline.SQL(query), level))
	defer stop()
	before, err, _ := next()
	must(0, err)
	change()
	defer time.AfterFunc(5*time.Second, cancel).Stop()
	after, _, _ := next()
	if want := must(s.Query(b.Context(), strandline.SQL(query), level)); after == nil || fmt.Sprint(after.Rows) != fmt.Sprint(want.Rows) {
		b.Errorf("%s showed %v and then %+v, where a read gives %v", query, before.Rows, after, want.Rows)
	}
}

func TestALiveQueryOutlastsANodeWithNoTransactionToSpare(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *testkit.BusyStrand) {
		founder, phone := b.Voters[0].Strands()[0], b.Payers[0].(load.Embedded).Strand
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		var shown []any
		var watching sync.WaitGroup
		watching.Go(func() {
			for r, err := range phone.Watch(ctx, strandline.SQL("PRAGMA user_version")) {
				if err != nil {
					b.Error(err)
					return
				}
				shown = append(shown, r.Rows[0][0])
			}
		})
		time.Sleep(time.Second)
		var open []*strandline.Tx
		for range engine.MaxOpen {
			open = append(open, must(phone.Begin(ctx, strandline.Stale())))
		}
		must(founder.Exec(ctx, "PRAGMA user_version = 7"))
		time.Sleep(2 * time.Second)
		for _, tx := range open {
			tx.Discard()
		}
		time.Sleep(5 * time.Second)
		cancel()
		if watching.Wait(); fmt.Sprint(shown) != "[0 7]" {
			b.Errorf("the live query showed %v", shown)
		}
	})
}

func TestALiveQueryWakesForAllThatCanChangeIt(t *testing.T) {
	t.Run("with a copy", func(t *testing.T) { wakesForAll(t, true, strandline.Stale()) })
	t.Run("with none", func(t *testing.T) { wakesForAll(t, false, strandline.Fresh()) })
}

func wakesForAll(t *testing.T, keepsCopy bool, level strandline.Option) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *testkit.BusyStrand) {
		founder, phone := b.Voters[0].Strands()[0], b.Payers[0].(load.Embedded).Strand
		if !keepsCopy {
			must(0, phone.DropCopy(b.Context()))
		}
		commit := func(script string) {
			must(founder.Batch(b.Context(), must(strandline.Script(script))))
			must(phone.Query(b.Context(), strandline.SQL("SELECT 1")))
		}
		commit(`CREATE TABLE offers(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT, state TEXT); INSERT INTO offers VALUES (1, 'bicycle', 'open');
			CREATE VIRTUAL TABLE search USING fts5(title, state UNINDEXED, content = offers, content_rowid = id); INSERT INTO search(search) VALUES ('rebuild');
			CREATE VIRTUAL TABLE boxes USING rtree(id, low, high); CREATE TABLE blobs(b)`)
		for _, c := range [][2]string{
			{"SELECT state FROM search('bicycle')", "UPDATE offers SET state = 'sold'"},
			{"SELECT seq FROM sqlite_sequence", "INSERT INTO offers(title) VALUES ('pram')"},
			{"SELECT count(*) FROM boxes_rowid", "INSERT INTO boxes VALUES (2, 0, 1)"},
			{"SELECT count(*) FROM offers JOIN boxes USING (id)", "INSERT INTO boxes VALUES (1, 0, 1)"},
			{"SELECT strand_position()", "INSERT INTO blobs VALUES (1)"},
			{"SELECT strand_position() FROM offers LIMIT 1", "SELECT require(1, 'a commit that writes no table')"},
			{"SELECT * FROM pragma_page_count", "INSERT INTO blobs VALUES (randomblob(1e5))"},
			{"PRAGMA page_count", "INSERT INTO blobs VALUES (randomblob(1e5))"},
			{"PRAGMA user_version", "PRAGMA user_version = 7"},
		} {
			follows(b, phone, c[0], level, func() { commit(c[1]) })
		}
		soon := time.Now().Add(3 * time.Second)
		follows(b, phone, fmt.Sprint("SELECT unixepoch() > ", soon.Unix()), level, func() { time.Sleep(3 * time.Second) })
	})
}

func TestALiveQueryDropsAQueuedWriteThatHasExpired(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write")
	ada.Node.Suspend()
	must(ada.Queue(n.Ctx, spend(30), strandline.Expires(time.Now().Add(2*time.Second))))
	for r, err := range ada.Watch(n.Ctx, strandline.SQL(testkit.FirstBalance), strandline.WithQueued()) {
		if n.Is(err, nil); r.Rows[0][0] == int64(100) {
			return
		}
	}
	t.Error("it still counts the write")
}

func TestALiveQuerySaysWhenItNoLongerLacksOwnWrites(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		b.LostFeed.Store(true)
		must(device.Exec(ctx, "UPDATE flag SET n = 1"))
		var lacks []bool
		for r, err := range device.Watch(ctx, strandline.SQL("PRAGMA user_version")) {
			lacks = append(lacks, must(r, err).LacksOwnWrites)
			b.LostFeed.Store(false)
		}
		if fmt.Sprint(lacks) != "[true false]" {
			b.Errorf("the live query's results lacked the write: %v", lacks)
		}
	})
}

// Drizzle's migrate() begins like this.
func TestAStaleReadAfterAWriteThatChangedNothingIsCurrentOrSaysSo(t *testing.T) {
	for _, lost := range []bool{false, true} {
		testkit.OnePayer(t, func(b *testkit.BusyStrand, device, leader *strandline.Strand) {
			b.SlowFeed.Store(true)
			b.LostFeed.Store(lost)
			must(leader.Exec(b.Context(), "UPDATE flag SET n = 1"))
			must(device.Exec(b.Context(), "CREATE TABLE IF NOT EXISTS flag(n)"))
			r := must(device.Query(b.Context(), strandline.SQL("SELECT n FROM flag"), strandline.Stale()))
			if old := r.Rows[0][0] == int64(0); old != lost || r.LacksOwnWrites != lost {
				b.Errorf("with the feed lost %v, it read %v with %+v", lost, r.Rows, r.Stamp)
			}
		})
	}
}

// freezing stops, for a minute, the next goroutine that asks it for a value, as a running query does.
type freezing struct {
	context.Context //nolint:containedctx // it is one
	armed           atomic.Bool
}

func (f *freezing) Value(key any) any {
	if f.armed.Swap(false) {
		time.Sleep(time.Minute)
	}
	return f.Context.Value(key)
}

func TestALiveQueryGoesOnSoonAfterItHasStoodStill(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *testkit.BusyStrand) {
		founder, ctx := b.Voters[0].Strands()[0], &freezing{Context: b.Context()}
		next, stop := iter.Pull2(founder.Watch(ctx, strandline.SQL("PRAGMA user_version")))
		defer stop()
		show := func(version int) time.Duration {
			must(founder.Exec(b.Context(), fmt.Sprint("PRAGMA user_version = ", version)))
			began := time.Now()
			r, err, _ := next()
			if must(0, err); r.Rows[0][0] != int64(version) {
				b.Fatalf("it showed %v for %d", r.Rows, version)
			}
			return time.Since(began)
		}
		show(1)
		if ctx.armed.Store(true); show(2) < time.Minute {
			b.Fatal("the query did not stand still")
		}
		if late := show(3); late > 5*time.Second {
			b.Errorf("it showed the next change after %v", late)
		}
	})
}
