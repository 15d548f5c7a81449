package api_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// Each writer sets a balance to a mark of its own, and a one-shot keeps spoiling their chains. It runs until a provisional rollback fails.
func TestRollbackTellsOfPendingWritesThatFailed(t *testing.T) {
	db := startBank(t).DB("bank", client.Optimistic)
	ctx, told := context.WithCancel(t.Context())
	defer told()
	var committed, trusted sync.Map
	var clients sync.WaitGroup
	loop := func(step func(n int64) error) {
		clients.Go(func() {
			for n := int64(0); ctx.Err() == nil; n++ {
				if err := step(n); err != nil && !errors.Is(err, failure.Conflict) {
					t.Error(err)
					told()
				}
			}
		})
	}
	const writers, firstMark = 16, 1000
	loop(func(n int64) error {
		return errOf(db.Exec(t.Context(), "UPDATE accounts SET balance = ? WHERE id = 1", n%firstMark))
	})
	for w := range int64(writers) {
		loop(func(n int64) error {
			tx := db.BeginImmediate()
			reply, err := tx.Exec(t.Context(), "SELECT balance FROM accounts WHERE id = 1")
			if err != nil {
				return err
			}
			if mark := firstMark + n*writers + w; n%2 == 0 {
				if _, err = tx.Commit(t.Context(), client.SQL("UPDATE accounts SET balance = ? WHERE id = 1", mark)); err == nil {
					committed.Store(mark, true)
				}
			} else if err = tx.Rollback(t.Context()); err == nil {
				trusted.Store(reply.Rows()[0][0], true)
			} else if reply.Provisional {
				told()
			}
			return err
		})
	}
	clients.Wait()
	for saw := range trusted.Range {
		if _, ok := committed.Load(saw); !ok && saw.(int64) >= firstMark {
			t.Errorf("a rollback succeeded after seeing %d, which was never committed", saw)
		}
	}
}

// This is how an application written for SQLite declines a payment.
func TestRollbackTellsOfADeclineThatNoLongerHolds(t *testing.T) {
	db := startBank(t).DB("bank", client.Optimistic)
	const withdraw = "UPDATE accounts SET balance = balance - 150 WHERE id = 1"
	for _, credited := range []bool{false, true} {
		tx := db.BeginImmediate()
		if _, err := tx.Exec(t.Context(), withdraw); !errors.Is(err, failure.Rejected) {
			t.Fatal("the withdrawal gave", err)
		}
		if credited {
			if _, err := db.Exec(t.Context(), "UPDATE accounts SET balance = 200 WHERE id = 1"); err != nil {
				t.Fatal(err)
			}
		}
		if err := tx.Rollback(t.Context()); errors.Is(err, failure.Conflict) != credited || err != nil && !credited {
			t.Errorf("credited: %v, and the rollback gave %v", credited, err)
		}
	}
}
