package copies_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// queryThatTakes returns one that takes this machine between once and about twice that time.
func queryThatTakes(n *testkit.Network, least time.Duration) string {
	for rows := 1000; ; rows *= 2 {
		query, quickest := fmt.Sprint("SELECT sum(value) FROM generate_series(1, ", rows, ")"), time.Hour
		for range 5 {
			began := time.Now()
			must(n.Root.Query(n.Ctx, strandline.SQL(query), strandline.Stale()))
			quickest = min(quickest, time.Since(began))
		}
		if quickest > least {
			return query
		}
	}
}

func TestARemoteTransactionThatHasWorkedLongOutlivesItsSession(t *testing.T) {
	const budget = 300 * time.Millisecond
	usual := sequencer.Budget
	t.Cleanup(func() { sequencer.Budget = usual })
	sequencer.Budget.Time = budget
	// A network makes its test parallel, and no other may run under this budget.
	t.Run("alone", func(t *testing.T) { outliveSession(t, budget) })
}

func outliveSession(t *testing.T, budget time.Duration) {
	n := testkit.NewNetwork(t)
	phone, slow := n.JoinWithoutCopy("phone", "write"), queryThatTakes(n, budget/30)
	workAndLoseSession := func() *strandline.Tx {
		tx := must(phone.Begin(n.Ctx))
		t.Cleanup(tx.Discard)
		must(tx.Exec("CREATE TEMP TABLE scratch(n)"))
		for range 50 {
			must(tx.Query(slow))
			must(tx.Exec("INSERT INTO scratch VALUES (random()) RETURNING n")).RowsAffected()
		}
		must(tx.Exec("DELETE FROM notes WHERE body = 'later'")).RowsAffected()
		for range 20 {
			other := must(phone.Begin(n.Ctx))
			defer other.Discard()
			must(other.Query("SELECT 1"))
		}
		return tx
	}
	if result, err := workAndLoseSession().Query("SELECT count(*) FROM scratch"); err != nil || result.Rows[0][0] != int64(50) {
		t.Fatalf("got %v, %v", result, err)
	}
	outdated := workAndLoseSession()
	must(phone.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('later')"))
	n.Is(errOf(outdated.Query("SELECT 1")), strandline.ErrConflict)
}
