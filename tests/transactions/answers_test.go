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

func TestAnErrorCountsOnlyTheCallersStatements(t *testing.T) {
	n := testkit.NewNetwork(t)
	const duplicate = "INSERT INTO accounts(id, balance) VALUES (1, 5)"
	db := n.Root.DB()
	defer db.Close()
	conn := must(db.Conn(n.Ctx))
	defer conn.Close()
	must(conn.ExecContext(n.Ctx, "PRAGMA foreign_keys = OFF"))
	alone := errOf(conn.ExecContext(n.Ctx, duplicate))
	own, drivers := must(n.Root.Begin(n.Ctx, strandline.ForeignKeysOff())), must(conn.BeginTx(n.Ctx, nil))
	defer own.Discard()
	for i, err := range []error{alone, errOf(own.Exec(duplicate)), errOf(drivers.ExecContext(n.Ctx, duplicate))} {
		if e, ok := errors.AsType[*strandline.Error](err); !ok || e.Statement != 1 {
			t.Errorf("way %d gives %#v", i, err)
		}
	}
	n.Is(drivers.Rollback(), nil)
}

func TestALoneStatementThatSQLiteWouldMisreadIsRefused(t *testing.T) {
	n := testkit.NewNetwork(t)
	for _, sql := range []string{"CREATE TABLE vouchers(code TEXT\u00a0PRIMARY\u00a0KEY)", "DELETE FROM notes -- the duplicate\rWHERE id = 3"} {
		n.Is(errOf(n.Root.Batch(n.Ctx, testkit.Statements(sql))), strandline.ErrSQL)
		n.Is(errOf(n.Root.Queue(n.Ctx, testkit.Statements(sql))), strandline.ErrSQL)
		n.Is(errOf(n.Root.Update(n.Ctx, func(tx *strandline.Tx) error { return errOf(tx.Exec(sql)) })), strandline.ErrSQL)
	}
}
