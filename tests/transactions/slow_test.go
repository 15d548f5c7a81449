package transactions_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const counting = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "

func TestAnEndlessMigrationStallsNobodyElse(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, bob := n.Join("ada", "write,schema"), n.Join("bob", "")
	ctx, cancel := context.WithCancel(n.Ctx)
	ended := make(chan error, 1)
	go func() { ended <- errOf(ada.Exec(ctx, "CREATE TABLE never AS "+counting+"SELECT max(i) FROM n")) }()
	// The migration may run for two minutes, and the test has one.
	for range 20 {
		must(bob.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('meanwhile')"))
		time.Sleep(25 * time.Millisecond)
	}
	cancel()
	n.Is(<-ended, strandline.ErrUnknownOutcome)
}

// slowQuery returns one that takes this machine at least three times the leader's first budget, even at its quickest.
func slowQuery(n *testkit.Network) string {
	for rows := 5000; ; rows *= 2 {
		query, quickest := fmt.Sprint(counting, "SELECT max(i) FROM (SELECT i FROM n LIMIT ", rows, ")"), time.Hour
		for range 3 {
			began := time.Now()
			must(n.Root.Query(n.Ctx, strandline.SQL(query), strandline.Stale()))
			quickest = min(quickest, time.Since(began))
		}
		if quickest > 150*time.Millisecond {
			return query
		}
	}
}

func TestSlowWritesAreJudgedAfterTheirMembersEarlierOnes(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write,schema")
	slowly := slowQuery(n)
	ada.Node.Suspend()
	must(ada.Queue(n.Ctx, testkit.Statements("CREATE TABLE sums(n UNIQUE)")))
	first := must(ada.Queue(n.Ctx, testkit.Statements(slowly, "INSERT INTO sums VALUES (1)")))
	again := must(ada.Queue(n.Ctx, testkit.Statements(slowly, "INSERT INTO sums VALUES (1)")))
	ada.Node.Resume()
	for id, want := range map[string]strandline.WriteState{first: strandline.Committed, again: strandline.Rejected} {
		if w, _ := ada.Await(n.Ctx, id); w.State != want {
			t.Errorf("a write is %+v, not %s", w, want)
		}
	}
	n.Shows(n.Root, "SELECT n FROM sums", "[[1]]")
}
