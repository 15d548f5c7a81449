package doctor_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const endlessWrite = "UPDATE accounts SET balance = (SELECT count(*) FROM generate_series(1, 1e18))"

func TestTheDoctorPassesOnlyAVoterThatCommitsCanCountOn(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		w.Admit(w.Open(), "storage")
		third := w.Open()
		expect := func(when string, problem bool, doctor func(context.Context) []strandline.Finding) {
			t.Helper()
			findings := doctor(w.Context())
			if problem != slices.ContainsFunc(findings, func(f strandline.Finding) bool { return f.Severity == strandline.Problem }) {
				t.Errorf("%s, the doctor finds %v", when, findings)
			}
		}
		w.Lose(third, func(_ link.Lane, e *wire.Envelope) bool { return e.GetPeer() != nil })
		stored := w.Admit(third, "storage")
		expect("before its first vote", true, stored.Doctor)
		w.Lose(nil, nil)
		time.Sleep(time.Minute)
		expect("once it votes", false, stored.Doctor)

		w.Lose(third, func(_ link.Lane, e *wire.Envelope) bool { return e.GetStanding() == nil })
		must(w.Strand.Exec(w.Context(), "INSERT INTO t VALUES (1)"))
		time.Sleep(time.Hour)
		expect("while it is idle and behind", true, third.Doctor)
		expect("while it is behind", true, stored.Doctor)
		w.Lose(nil, nil)
		time.Sleep(time.Minute)
		expect("once it has caught up", false, stored.Doctor)
	})
}

func TestASuspendedOnlyVoterCommitsNothing(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx := w.Context()
		w.Founder.Suspend()
		must(w.Strand.Queue(ctx, testkit.Statements("INSERT INTO t VALUES (1)")))
		for what, err := range map[string]error{
			"a write":       errOf(w.Strand.Exec(ctx, "INSERT INTO t VALUES (2)")),
			"a fresh read":  errOf(w.Strand.Query(ctx, strandline.SQL("SELECT * FROM t"))),
			"a remote read": errOf(w.Strand.Query(ctx, strandline.SQL("SELECT * FROM t"), strandline.Remote())),
		} {
			if !errors.Is(err, strandline.ErrNoQuorum) || !strings.Contains(err.Error(), "suspended") {
				t.Errorf("%s gives %v", what, err)
			}
		}
		if err := w.Founder.SyncOnce(ctx); err != nil {
			t.Fatal(err)
		}
		if rows := must(w.Strand.Query(ctx, strandline.SQL("SELECT group_concat(x) FROM t"), strandline.Stale())).Rows; rows[0][0] != "1" {
			t.Errorf("the table holds %v", rows)
		}
		w.Founder.Resume()
		must(w.Strand.Exec(ctx, "INSERT INTO t VALUES (3)"))
	})
}

// It goes by the order of events. The slow read's write has five seconds of processor time.
func TestAReadWithQueuedWritesEndsByItsDeadlineBehindASlowOne(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write")
	n.Shows(ada, testkit.FirstBalance, "[[100]]")
	ada.Node.Suspend()
	must(ada.Queue(n.Ctx, testkit.Statements(endlessWrite)))
	patient, stop := context.WithCancel(n.Ctx)
	var slow sync.WaitGroup
	slow.Go(func() {
		if _, err := ada.Query(patient, strandline.SQL(testkit.FirstBalance), strandline.WithQueued()); !errors.Is(err, context.Canceled) {
			t.Errorf("the slow read ended first, with %v", err)
		}
	})
	for range 5 { // most of which begin after the slow one has
		hasty, cancel := context.WithTimeout(n.Ctx, 50*time.Millisecond)
		n.Is(errOf(ada.Query(hasty, strandline.SQL(testkit.FirstBalance), strandline.WithQueued())), context.DeadlineExceeded)
		cancel()
	}
	stop()
	slow.Wait()
}

func TestALargeWriteOvertakesTwoRunaways(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, others := n.Join("ada", "write"), []*testkit.Peer{n.Join("ben", "write"), n.Join("eve", "write")}
	for _, other := range others {
		must(other.Queue(n.Ctx, testkit.Statements(endlessWrite)))
	}
	time.Sleep(500 * time.Millisecond) // for both to go on trial
	must(ada.Exec(n.Ctx, "UPDATE accounts SET balance = length(?) WHERE id = 1", strings.Repeat("x", 100_000)))
	for _, other := range others {
		if must(other.Status(n.Ctx)).Queued == 0 {
			t.Error("the write waited until a runaway had been rejected")
		}
	}
}
