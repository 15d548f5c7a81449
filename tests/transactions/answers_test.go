package transactions_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAWithdrawalWhoseAnswerIsLostIsInDoubt(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		node := w.Open()
		phone := w.Admit(node, "write")
		for _, patience := range []time.Duration{time.Second, time.Hour} {
			key := patience.String()
			w.Lose(node, func(_ link.Lane, e *wire.Envelope) bool { return e.GetVerdicts() != nil })
			ctx, cancel := context.WithTimeout(w.Context(), patience)
			_, lost := phone.Withdraw(ctx, key)
			cancel()
			w.Lose(nil, nil)
			_, err := phone.Batch(w.Context(), testkit.Statements("INSERT INTO t VALUES (1)"), strandline.Key(key))
			if !errors.Is(lost, strandline.ErrUnknownOutcome) || !errors.Is(err, strandline.ErrRejected) || len(must(phone.Outbox())) > 0 {
				w.Errorf("the withdrawal gave %v, and a write under its key %v", lost, err)
			}
		}
	})
}

func TestAFreshUpdateWithNoCopyIsToldOfAFailedWriteAtOnce(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(errOf(n.JoinWithoutCopy("ada", "write").Update(n.Ctx, func(tx *strandline.Tx) error {
		_, err := tx.Exec("INSERT INTO accounts(id, balance) VALUES (1, 5)")
		n.Is(err, strandline.ErrRejected)
		return err
	}, strandline.Fresh())), strandline.ErrRejected)
}

func TestAnEmptyTransactionWithNoCopyHasAPosition(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, nothing := n.JoinWithoutCopy("ada", "write"), func(*strandline.Tx) error { return nil }
	read := must(ada.Query(n.Ctx, strandline.SQL("SELECT 1"))).Position
	view, update, commit := must(ada.View(n.Ctx, nothing)).Position, must(ada.Update(n.Ctx, nothing)), must(must(ada.Begin(n.Ctx)).Commit(n.Ctx))
	if min(view, update, commit) < read {
		t.Errorf("after a read at %d they are at %d, %d and %d", read, view, update, commit)
	}
}

func TestALiveQueryShowsAChangeThatItsReceiverForesaw(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		must(w.Strand.Exec(ctx, "INSERT INTO t VALUES (1)"))
		for r, err := range w.Strand.Watch(ctx, strandline.SQL("SELECT x, CAST(x AS BLOB) FROM t")) {
			row := must(r, err).Rows[0]
			if row[0] == int64(2) {
				return
			}
			row[0], row[1].([]byte)[0] = int64(2), '2'
			must(w.Strand.Exec(ctx, "UPDATE t SET x = 2"))
		}
		w.Error("the commit was never shown")
	})
}
