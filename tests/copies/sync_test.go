package copies_test

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func syncFor(n *strandline.Node, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return n.SyncOnce(ctx)
}

func TestSyncOnceSearchesForTheTimeThatItHas(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		phone := w.Open()
		s := w.Admit(phone, "write")
		phone.Suspend()
		must(s.Queue(w.Context(), testkit.Statements("INSERT INTO t VALUES (1)")))
		w.Lose(phone, func(link.Lane, *wire.Envelope) bool { return true })
		for _, limit := range []time.Duration{10 * time.Second, time.Hour} {
			began := time.Now()
			if err := syncFor(phone, limit); !errors.Is(err, strandline.ErrNoQuorum) || time.Since(began) > min(limit, 25*time.Second) {
				t.Errorf("given %v, it gave %v after %v", limit, err, time.Since(began))
			}
		}
		time.AfterFunc(12*time.Second, func() { w.Lose(nil, nil) })
		if err := syncFor(phone, 25*time.Second); err != nil || must(s.Outbox())[0].State != strandline.Committed {
			t.Errorf("it gave %v, and left %+v", err, must(s.Outbox()))
		}
	})
}

func TestSyncOnceFetchesWhileAWriteIsHeldUpAndSaysWhy(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		host, phone, ctx := e.Open(&node.HostQuota{Bytes: 3_000_000}), e.Open(nil), e.Context()
		must(0, e.Voter.AddHost(ctx, host.HostAddress()))
		e.AwaitVoters(2)
		s := must(phone.Join(ctx, e.Link(strandline.InviteOptions{Can: "admin"}), strandline.JoinOptions{}))
		phone.Suspend()
		must(s.Queue(ctx, testkit.Statements("CREATE TABLE photo AS SELECT randomblob(5000000)")))
		must(e.Voter.Exec(ctx, "PRAGMA user_version = 7"))
		time.Sleep(time.Minute)
		if err := syncFor(phone, 9*time.Second); !errors.Is(err, strandline.ErrDiskFull) || !errors.Is(err, context.DeadlineExceeded) {
			t.Error("it gave", err)
		}
		if r := must(s.Query(ctx, strandline.SQL("PRAGMA user_version"), strandline.Stale())); r.Rows[0][0] != int64(7) {
			t.Error("it fetched nothing")
		}
	})
}

func TestAReadWithQueuedWritesLoadsNoneThatTheCopyHas(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		const writes, size = 16, 1 << 20
		for range writes {
			write := strandline.SQL("INSERT INTO t VALUES (length(?))", make([]byte, size))
			must(w.Strand.Await(w.Context(), must(w.Strand.Queue(w.Context(), []strandline.Statement{write}))))
		}
		time.Sleep(time.Second)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r := must(w.Strand.Query(w.Context(), strandline.SQL(count), strandline.WithQueued()))
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; r.Rows[0][0] != int64(writes) || took > writes*size/2 {
			t.Errorf("it counted %v, and took %d bytes", r.Rows, took)
		}
	})
}

func TestRemoteListsNeedNoCurrentCopy(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		phone := w.Open()
		s := w.Admit(phone, "admin")
		w.Lose(phone, func(lane link.Lane, e *wire.Envelope) bool { return e.GetFeed() != nil || lane == link.Bulk })
		w.Admit(w.Open(), "read")
		if members, err := s.Members(w.Context(), strandline.Remote()); err != nil || len(members) != 3 {
			t.Errorf("it listed %v, %v", members, err)
		}
	})
}
