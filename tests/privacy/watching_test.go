package privacy_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// Each row has its commit's position, so the final table says what every query should have shown at every position.
const posts = `CREATE TABLE posts(at INT, recipient TEXT, body TEXT); CREATE TABLE notices(at INT, recipient TEXT, body TEXT);
	CREATE VIEW post AS SELECT * FROM posts WHERE recipient = strand_member();
	CREATE TRIGGER send INSTEAD OF INSERT ON post BEGIN
		INSERT INTO posts VALUES (strand_position(), NEW.recipient, hex(randomblob(30))); SELECT strand_notify(NEW.recipient) WHERE random() > 0;
		INSERT INTO notices SELECT strand_position(), NULL, hex(randomblob(30)) WHERE random() % 4 = 0;
	END`

// watcher records what one live query has shown.
type watcher struct {
	table, recipient string
	mu               sync.Mutex
	shown            []*strandline.Result
}

func (w *watcher) watch(ctx context.Context, t *testing.T, s *strandline.Strand) {
	for r, err := range s.Watch(ctx, strandline.SQL("SELECT at, body FROM "+w.table+" ORDER BY at")) {
		if err != nil && ctx.Err() == nil {
			t.Errorf("a live query gave %v", err)
		} else if err == nil {
			w.mu.Lock()
			w.shown = append(w.shown, r)
			w.mu.Unlock()
		}
	}
}

func (w *watcher) check(t *testing.T, admin *strandline.Strand) {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := must(admin.Query(t.Context(), strandline.SQL(`SELECT at, body FROM (SELECT * FROM posts UNION ALL SELECT * FROM notices)
		WHERE coalesce(recipient, '') = ? ORDER BY at`, w.recipient))).Rows
	for i, r := range w.shown {
		want := slices.DeleteFunc(slices.Clone(all), func(row []any) bool { return row[0].(int64) > int64(r.Position) })
		if fmt.Sprint(r.Rows) != fmt.Sprint(want) || i > 0 && r.Position < w.shown[i-1].Position {
			t.Fatalf("at %d, %s showed %d rows, and had %d", r.Position, w.table, len(r.Rows), len(want))
		}
	}
	if len(w.shown) < 10 || len(w.shown[len(w.shown)-1].Rows) != len(all) {
		t.Errorf("after %d results, %s lacks some of its %d rows", len(w.shown), w.table, len(all))
	}
}

func TestConfinedMembersWatchOnlyWhatHasCommittedWhileVotersAndPhonesComeAndGo(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testkit.InSmallWorld(t, func(w *testkit.SmallWorld) { watchThroughFaults(w, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func watchThroughFaults(w *testkit.SmallWorld, random *rand.Rand) {
	must(w.Strand.Batch(w.Context(), must(strandline.Script(posts))))
	voters := []*strandline.Node{w.Founder, w.Open(), w.Open()}
	for _, n := range voters[1:] {
		w.Admit(n, "read,storage")
	}
	time.Sleep(5 * time.Second)
	var cut atomic.Value
	cut.Store("")
	w.Net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
		return 10 * time.Millisecond, from.String() == cut.Load() || to.String() == cut.Load()
	})

	watching, stopWatching := context.WithCancel(w.Context())
	var phones []*strandline.Node
	var members []*strandline.Strand
	var watchers []*watcher
	var watches, writes sync.WaitGroup
	for range 4 {
		n := w.Open()
		s := w.Admit(n, "select:post,select:notices,insert:post")
		phones, members = append(phones, n), append(members, s)
		for _, one := range []*watcher{{table: "post", recipient: s.Member()}, {table: "notices"}} {
			watchers = append(watchers, one)
			watches.Go(func() { one.watch(watching, w.T, s) })
		}
	}
	time.Sleep(time.Second) // only after its first result does a live query wait out an outage
	end := time.Now().Add(time.Minute)
	for i, s := range members {
		writes.Go(func() {
			for turn := i; time.Now().Before(end); turn++ {
				_, _ = s.Exec(w.Context(), "INSERT INTO post(recipient) VALUES (?)", members[turn%len(members)].Member()) // the table says which committed
				time.Sleep(300 * time.Millisecond)
			}
		})
	}
	for time.Now().Before(end) {
		sleeper := phones[random.IntN(len(phones))]
		cut.Store(voters[random.IntN(len(voters))].Device())
		sleeper.Suspend()
		time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
		cut.Store("")
		sleeper.Resume()
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	}
	writes.Wait()
	time.Sleep(5 * time.Second)
	stopWatching()
	watches.Wait()
	for _, one := range watchers {
		one.check(w.T, w.Strand)
	}
}
