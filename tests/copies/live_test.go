package copies_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// liveWorld has three voters, and a phone that keeps no copy.
type liveWorld struct {
	*testkit.SmallWorld
	voters []*strandline.Node
	phone  *strandline.Node
	remote *strandline.Strand
}

func inLiveWorld(t *testing.T, test func(*liveWorld)) {
	testkit.InSmallWorld(t, func(small *testkit.SmallWorld) {
		w := &liveWorld{SmallWorld: small, voters: []*strandline.Node{small.Founder, small.Open(), small.Open()}, phone: small.Open()}
		w.Admit(w.voters[1], "write,storage")
		w.Admit(w.voters[2], "write,storage")
		time.Sleep(10 * time.Second)
		invitation := must(w.Strand.Invite(w.Context(), strandline.InviteOptions{Name: "ada"}))
		w.remote = must(w.phone.Join(w.Context(), invitation.Link, strandline.JoinOptions{NoCopy: true}))
		test(w)
	})
}

func (w *liveWorld) insert() { must(w.Strand.Exec(w.Context(), "INSERT INTO t VALUES (1)")) }

// watching is what a live query has yielded so far.
type watching struct {
	*testing.T
	stop    func()
	mu      sync.Mutex
	results []*strandline.Result
	err     error
}

const count = "SELECT count(*) FROM t"

func (w *liveWorld) watch(query string) *watching {
	defer time.Sleep(time.Second)
	return w.startWatching(query)
}

func (w *liveWorld) startWatching(query string) *watching {
	ctx, stop := context.WithCancel(w.Context())
	seen := &watching{T: w.T, stop: stop}
	go func() {
		for r, err := range w.remote.Watch(ctx, strandline.SQL(query)) {
			seen.mu.Lock()
			if seen.err = err; err == nil {
				seen.results = append(seen.results, r)
			}
			seen.mu.Unlock()
		}
	}()
	return seen
}

// after waits, and then checks the first value of each result, and how the query has ended.
func (s *watching) after(wait time.Duration, want string, end error) {
	s.Helper()
	time.Sleep(wait)
	s.mu.Lock()
	defer s.mu.Unlock()
	var values []any
	for i, r := range s.results {
		if values = append(values, r.Rows[0][0]); i > 0 && r.Position < s.results[i-1].Position {
			s.Errorf("the position went back to %d", r.Position)
		}
	}
	if fmt.Sprint(values) != want || !errors.Is(s.err, end) {
		s.Fatalf("it has shown %v and ended with %v, want %s and %v", values, s.err, want, end)
	}
}

const promptly = 200 * time.Millisecond

func TestLiveQueriesWithNoCopyAreSentOnlyWhatHasChanged(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		counted, large, wrong := w.watch(count), w.watch("SELECT 1, zeroblob(100000)"), w.watch("SELECT nonsense")
		var replies, bytes atomic.Int64
		w.Lose(w.phone, func(_ link.Lane, e *wire.Envelope) bool {
			if body := e.GetReply().GetBody(); body != nil {
				replies.Add(1)
				bytes.Add(int64(len(body)))
			}
			return false
		})
		for range 60 {
			must(w.Strand.Exec(w.Context(), "PRAGMA user_version = 1"))
			time.Sleep(time.Second)
		}
		w.insert()
		counted.after(promptly, "[0 1]", nil)
		large.after(0, "[1]", nil)
		wrong.after(0, "[]", strandline.ErrSQL)
		counted.stop()
		large.stop()
		time.Sleep(5 * time.Minute)
		if replies.Load() > 6 || bytes.Load() > 200 {
			t.Errorf("one change took %d replies, of %d bytes", replies.Load(), bytes.Load())
		}
	})
}

func TestWhatIsNoQueryEndsOnlyItsOwnWatch(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		counted := w.watch(count)
		for _, text := range []string{"", "-- nothing", "SELECT 1; SELECT 2", "DELETE FROM t", "BEGIN", "ROLLBACK", "SELECT ?", "SELECT require(0, 'no')"} {
			w.watch(text).stop()
			counted.after(0, "[0]", nil)
		}
		w.insert()
		counted.after(promptly, "[0 1]", nil)
	})
}

func TestALiveQueryWithNoCopyFollowsTheTime(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		due := w.watch(fmt.Sprint("SELECT unixepoch() >= ", time.Now().Unix()+4))
		due.after(0, "[0]", nil)
		due.after(5*time.Second, "[0 1]", nil)
	})
}

func TestALiveQueryWithNoCopyOutlastsItsVoter(t *testing.T) {
	for fault, limit := range map[string]time.Duration{"dead": 6 * time.Second, "cut off from the others": 25 * time.Second} {
		t.Run(fault, func(t *testing.T) {
			inLiveWorld(t, func(w *liveWorld) {
				counted, leader := w.watch(count), must(w.Strand.Status(w.Context())).Leader
				w.Net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					ends := []string{from.String(), to.String()}
					return 10 * time.Millisecond, slices.Contains(ends, leader) && (fault == "dead" || !slices.Contains(ends, w.phone.Device()))
				})
				others := slices.DeleteFunc(w.voters, func(n *strandline.Node) bool { return n.Device() == leader })
				if len(others) != 2 {
					t.Fatalf("no voter is %q", leader)
				}
				time.Sleep(2 * time.Second)
				must(others[0].Strands()[0].Exec(w.Context(), "INSERT INTO t VALUES (1)"))
				counted.after(limit, "[0 1]", nil)
			})
		})
	}
}

func TestALiveQueryWithNoCopyOutlastsSleepAndOutagesButNotRemoval(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		counted := w.watch(count)
		w.phone.Suspend()
		w.insert()
		w.watch(count).after(time.Hour, "[]", strandline.ErrNoQuorum)
		w.phone.Resume()
		counted.after(time.Second, "[0 1]", nil)

		w.Lose(w.phone, func(link.Lane, *wire.Envelope) bool { return true })
		w.insert()
		counted.after(10*time.Minute, "[0 1]", nil)
		w.Lose(nil, nil)
		counted.after(10*time.Second, "[0 1 2]", nil)

		must(w.Strand.Remove(w.Context(), "ada"))
		w.insert()
		counted.after(5*time.Second, "[0 1 2]", strandline.ErrRemoved)
	})
}

func TestALiveQueryMovesToTheCopyThatItsDeviceFetches(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		counted := w.watch(count)
		must(0, w.remote.FetchCopy())
		w.insert()
		counted.after(5*time.Second, "[0 1]", nil)
		w.insert()
		counted.after(time.Second, "[0 1 2]", nil)
		if before, after := counted.results[0].Stamp, counted.results[2].Stamp; !before.Remote || before.Stale || after.Remote {
			t.Errorf("the stamps are %+v and %+v", before, after)
		}
	})
}

func TestLiveQueriesGoOnWhileAFetchedCopyIsPausedAndItIsNoOlder(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		must(w.Strand.Exec(w.Context(), "CREATE TABLE photos AS SELECT randomblob(1000000) FROM generate_series(1, 12)"))
		w.phone.NetworkChanged(true)
		counted := w.watch(count)
		must(0, w.remote.FetchCopy())
		later := w.watch(count)
		later.after(4*time.Second, "[0]", nil)
		w.insert()
		counted.after(time.Second, "[0 1]", nil)
		later.after(0, "[0 1]", nil)

		w.phone.NetworkChanged(false)
		must(0, w.remote.WaitReady(w.Context(), nil))
		if r := must(w.remote.Query(w.Context(), strandline.SQL(count), strandline.Stale())); r.Rows[0][0] != int64(1) {
			t.Errorf("the copy went back to %v", r.Rows)
		}
		w.insert()
		counted.after(time.Second, "[0 1 2]", nil)
	})
}

func TestACopyIsNotReadUntilItHasWhatALiveQueryShowed(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		must(w.Strand.Exec(w.Context(), "CREATE TABLE photos AS SELECT randomblob(1000000) FROM generate_series(1, 4)"))
		counted := w.watch(count)
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		go func() {
			for ctx.Err() == nil {
				_, _ = w.Strand.Exec(ctx, "INSERT INTO t VALUES (1)")
			}
		}()
		w.Net.SetFate(func(_, to ids.Device, lane link.Lane, _ []byte) (time.Duration, bool) {
			if to.String() == w.phone.Device() && lane != link.Urgent {
				return time.Second, false
			}
			return 10 * time.Millisecond, false
		})
		must(0, w.remote.FetchCopy())
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(5 * time.Millisecond) {
			counted.mu.Lock()
			shown := counted.results[len(counted.results)-1].Position
			counted.mu.Unlock()
			if r, err := w.remote.Query(ctx, strandline.SQL(count), strandline.Stale()); err == nil && r.Position < shown {
				t.Fatalf("a read went back from %d to %d", shown, r.Position)
			} else if err == nil {
				return
			} else if strings.Contains(err.Error(), "restored") {
				t.Fatal("a device that was never restored says:", err)
			}
		}
		t.Error("the copy was never read")
	})
}

func TestLiveQueriesWithNoCopyEachHaveTheLimitOnAResult(t *testing.T) {
	inLiveWorld(t, func(w *liveWorld) {
		const large = "SELECT count(*), %d, zeroblob(count(*) * 3000000) FROM t UNION ALL SELECT 0, 0, zeroblob(3000000) FROM t, generate_series(1, 11)"
		watches := []*watching{w.watch(fmt.Sprintf(large, 1)), w.watch(fmt.Sprintf(large, 2)), w.watch(count)}
		w.insert()
		for _, watch := range watches {
			watch.after(3*time.Second, "[0 1]", nil)
		}
	})
}

func TestALiveQueryThatAVoterHasNoRoomToSortHoldsUpNoOther(t *testing.T) {
	temporary := filepath.Join(t.TempDir(), "missing")
	t.Setenv("TMPDIR", temporary)
	inLiveWorld(t, func(w *liveWorld) {
		sorted := w.watch("SELECT count(b) FROM (SELECT zeroblob(500000 + x) AS b FROM t, generate_series(1, 48) ORDER BY -value LIMIT 99)")
		counted := w.watch(count)
		w.insert()
		counted.after(2*time.Second, "[0 1]", nil)
		sorted.after(0, "[0]", nil)
		must(0, os.Mkdir(temporary, 0o700))
		sorted.after(2*time.Second, "[0 48]", nil)
	})
}

// It needs the real clock, since SQL takes no time on the virtual one.
func TestLiveQueriesWithNoCopyEachHaveTheLimitOnTime(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write")
	const slow, each = "SELECT size, ?, count(*) FROM work, generate_series(0, size) WHERE value % 7 = 0", time.Second
	must(n.Root.Exec(n.Ctx, "CREATE TABLE work AS SELECT 1000000 AS size"))
	sample := time.Hour
	for range 3 {
		began := time.Now()
		must(n.Root.Query(n.Ctx, strandline.SQL(slow, 0), strandline.Stale()))
		sample = min(sample, time.Since(began))
	}
	var watches []func() (*strandline.Result, error, bool)
	for i := range 8 {
		next, stop := iter.Pull2(ada.Watch(t.Context(), strandline.SQL(slow, i)))
		defer stop()
		watches = append(watches, next)
	}
	for _, size := range []int64{1, int64(1000000 * each / sample), 2, 3} {
		must(n.Root.Exec(t.Context(), "UPDATE work SET size = ?", size))
		for i, next := range watches {
			if r, err, _ := next(); err != nil || r.Rows[0][0] != size {
				t.Fatalf("at a size of %d, query %d gave %+v, %v", size, i, r, err)
			}
		}
	}
}

func TestADeviceThatWatchesManyStrandsOfOneVoterCanStillRead(t *testing.T) {
	testkit.InSmallWorld(t, func(small *testkit.SmallWorld) {
		w, ctx := &liveWorld{SmallWorld: small, phone: small.Open()}, small.Context()
		for i := range 260 {
			w.Strand = must(w.Founder.Create(ctx, fmt.Sprint("s", i), strandline.CreateOptions{}))
			w.remote = must(w.phone.Join(ctx, must(w.Strand.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{NoCopy: true}))
			w.startWatching("PRAGMA user_version")
		}
		last := w.watch("PRAGMA user_version")
		must(w.Strand.Exec(ctx, "PRAGMA user_version = 7"))
		last.after(promptly, "[0 7]", nil)
		must(w.remote.Query(ctx, strandline.SQL("SELECT 1")))
	})
}
