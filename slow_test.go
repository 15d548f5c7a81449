package strandline_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

const counting = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "

func TestAnEndlessMigrationStallsNobodyElse(t *testing.T) {
	n := newNetwork(t)
	ada, bob := n.join("ada", "write,schema"), n.join("bob", "")
	ctx, cancel := context.WithCancel(n.ctx)
	ended := make(chan error, 1)
	go func() { ended <- errOf(ada.Exec(ctx, "CREATE TABLE never AS "+counting+"SELECT max(i) FROM n")) }()
	// The migration may run for two minutes, and the test has one.
	for range 20 {
		must(bob.Exec(n.ctx, "INSERT INTO notes(body) VALUES ('meanwhile')"))
		time.Sleep(25 * time.Millisecond)
	}
	cancel()
	n.is(<-ended, strandline.ErrUnknownOutcome)
}

// slowQuery returns one that takes this machine at least three times the leader's first budget, even at its quickest.
func slowQuery(n *network) string {
	for rows := 5000; ; rows *= 2 {
		query, quickest := fmt.Sprint(counting, "SELECT max(i) FROM (SELECT i FROM n LIMIT ", rows, ")"), time.Hour
		for range 3 {
			began := time.Now()
			must(n.root.Query(n.ctx, strandline.SQL(query), strandline.Stale()))
			quickest = min(quickest, time.Since(began))
		}
		if quickest > 150*time.Millisecond {
			return query
		}
	}
}

func TestSlowWritesAreJudgedAfterTheirMembersEarlierOnes(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "write,schema")
	slowly := slowQuery(n)
	ada.node.Suspend()
	must(ada.Queue(n.ctx, statements("CREATE TABLE sums(n UNIQUE)")))
	first := must(ada.Queue(n.ctx, statements(slowly, "INSERT INTO sums VALUES (1)")))
	again := must(ada.Queue(n.ctx, statements(slowly, "INSERT INTO sums VALUES (1)")))
	ada.node.Resume()
	for id, want := range map[string]strandline.WriteState{first: strandline.Committed, again: strandline.Rejected} {
		if w, _ := ada.Await(n.ctx, id); w.State != want {
			t.Errorf("a write is %+v, not %s", w, want)
		}
	}
	n.shows(n.root, "SELECT n FROM sums", "[[1]]")
}
