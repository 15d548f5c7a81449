package localtxn_test

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestNoDefaultTransactionIsAheadOfTheNextStaleRead(t *testing.T) {
	for name, o := range map[string]txn.Options{"fresh": declared, "optimistic": optimistic} {
		t.Run(name, func(t *testing.T) {
			farBehind(t, func(w *world) {
				var shown uint64
				pay := func(tx *txn.Tx) error {
					_, err := w.run(tx, balance)
					shown = max(shown, tx.Stamp().Position)
					return cmp.Or(err, errOf(w.run(tx, debit)))
				}
				w.wantCode(errOf(w.update(o, pay)), failure.CatchingUp)
				if at := w.begin(txn.Options{Freshness: txn.Stale}).Stamp().Position; at < shown {
					w.Errorf("a stale read is at %d, after a transaction at %d", at, shown)
				}
				w.starved.Store(false)
				must(w.update(o, pay))
				w.want(balance, "[[60]]")
			})
		})
	}
}

func TestAnOptimisticPaymentFromFarBehindCommitsIfWhatItReadHolds(t *testing.T) {
	farBehind(t, func(w *world) {
		w.within(findTrip+commitTrip+trip/2, func() {
			must(w.update(optimistic, func(tx *txn.Tx) error {
				w.sees(tx, "SELECT balance FROM account WHERE id = 2", "[[100]]")
				return errOf(w.run(tx, credit))
			}))
		})
	})
}

const claim = "UPDATE account SET balance = 0 WHERE id = 1 AND balance > 0"

var everyLevel = map[string]txn.Options{"fresh": declared, "stale": {Freshness: txn.Stale}, "optimistic": optimistic, "remote": onAVoter}

func TestAnEffectThatIsTakenAfterTheCommitIsTheCommits(t *testing.T) {
	for name, o := range everyLevel {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				tx := w.begin(o)
				claimed, order := must(w.run(tx, claim)), must(w.run(tx, "INSERT INTO orders VALUES (NULL, 'mine')"))
				w.exec(claim, "INSERT INTO orders VALUES (NULL, 'theirs')")
				must(tx.Finish(w.Context(), true))
				id, _, err := tx.LastInsertID(w.Context(), order)
				if count := must(tx.RowsAffected(w.Context(), claimed)); count != 0 || id != 2 || err != nil {
					w.Errorf("it was told of %d rows, and of row id %d, %v", count, id, err)
				}
			})
		})
	}
}

func TestAnEffectThatNobodyValidatedIsAnError(t *testing.T) {
	for name, o := range everyLevel {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				tx, undone := w.begin(o), w.begin(o)
				w.sees(tx, balance, "[[100]]")
				claimed, tried := must(w.run(tx, claim)), must(w.run(undone, claim))
				w.exec(claim)
				w.wantCode(errOf(tx.Finish(w.Context(), true)), failure.Conflict)
				w.wantCode(errOf(tx.RowsAffected(w.Context(), claimed)), failure.Invalid)
				// A rollback leaves what was true of a snapshot that needs no validation.
				must(undone.Finish(w.Context(), false))
				if count, err := undone.RowsAffected(w.Context(), tried); o.Freshness == txn.Chained {
					w.wantCode(err, failure.Invalid)
				} else if count != 1 {
					w.Errorf("after a rollback it was told of %d rows, %v", count, err)
				}
			})
		})
	}
}

func TestAnEffectFromBeforeALostSessionIsCheckedAsItIsTaken(t *testing.T) {
	simulate(t, func(w *world) {
		tx := w.begin(onAVoter)
		credited, claimed := must(w.run(tx, credit)), must(w.run(tx, claim))
		w.exec(claim, "INSERT INTO noise VALUES (1)")
		time.Sleep(time.Minute)
		w.sees(tx, "SELECT count(*) FROM noise", "[[1]]")
		must(tx.RowsAffected(w.Context(), credited))
		w.wantCode(errOf(tx.RowsAffected(w.Context(), claimed)), failure.Conflict)
	})
}

func TestNoDecisionStandsOnACountThatNeverCame(t *testing.T) {
	simulate(t, func(w *world) {
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		_, err := w.phone.Transactions().Retry(ctx, onAVoter, func(tx *txn.Tx) (txn.Receipt, error) {
			r := must(w.run(tx, debit))
			cancel()
			if count, err := tx.RowsAffected(ctx, r); err == nil {
				w.Errorf("it was told of %d rows", count)
			}
			return tx.Finish(ctx, false)
		})
		if !errors.Is(err, context.Canceled) {
			w.Errorf("its refusal ended with %v", err)
		}
	})
}

func TestARemoteTransactionThatReadItsPositionCannotMove(t *testing.T) {
	simulate(t, func(w *world) {
		tx := w.begin(txn.Options{Freshness: txn.Remote, ReadOnly: true})
		must(w.run(tx, "SELECT strand_position()"))
		w.exec(debit)
		time.Sleep(time.Minute)
		w.wantCode(errOf(w.run(tx, balance)), failure.SnapshotExpired)
	})
}

func TestAnEffectFromBeforeALocalMoveIsThatOfTheNewSnapshot(t *testing.T) {
	for name, o := range map[string]txn.Options{"fresh": {}, "optimistic": {Freshness: txn.Chained, First: statements(claim)[0]}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.contend(o, claim) // so that it lines up at its second statement
				tx := w.begin(o)
				claimed := must(w.run(tx, claim))
				w.exec(claim, "INSERT INTO orders VALUES (NULL, 'theirs')")
				w.begin(txn.Options{ReadOnly: true})
				w.sees(tx, "SELECT note FROM orders", "[[theirs]]")
				if count := must(tx.RowsAffected(w.Context(), claimed)); count != 0 {
					w.Errorf("beside the winner's order, it was told of %d rows", count)
				}
			})
		})
	}
}

func TestAnEffectFromBeforeAMoveInTheSameCallIsThatOfTheNewSnapshot(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, claim) // so that it lines up at its second statement
		tx := w.begin(txn.Options{})
		w.exec(claim, "INSERT INTO orders VALUES (NULL, 'theirs')")
		w.begin(txn.Options{ReadOnly: true})
		results := must(tx.RunAll(w.Context(), statements(claim, "SELECT note FROM orders")))
		if count, orders := must(tx.RowsAffected(w.Context(), results[0])), results[1].Rows; count != 0 || len(orders) != 1 {
			w.Errorf("beside the orders %v, it was told of %d rows", orders, count)
		}
	})
}

func TestACommitWhoseEffectsAreLostIsStillAcknowledged(t *testing.T) {
	simulate(t, func(w *world) {
		commit := func() (position uint64, countErr error) {
			tx := w.begin(txn.Options{Key: wire.AutomaticKey + "whose results are not stored"})
			r := must(w.run(tx, credit))
			return must(tx.Finish(w.Context(), true)).Position, errOf(tx.RowsAffected(w.Context(), r))
		}
		first := must(commit())
		for range 60 { // which push them out of the leader's memory, and beyond what it reads back from its log
			w.exec("INSERT INTO noise VALUES (1) RETURNING zeroblob(250000)")
			w.exec("INSERT INTO noise VALUES (1) RETURNING zeroblob(250000)")
		}
		again, err := commit()
		if w.wantCode(err, failure.Invalid); again != first {
			w.Errorf("the repeat is at %d, want %d", again, first)
		}
	})
}

func TestADeclineThatRestsOnAnIDGivenInAdvanceIsValidated(t *testing.T) {
	const order = "INSERT INTO orders VALUES (NULL, '')"
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, opening)
		first, second := w.begin(txn.Options{}), w.begin(txn.Options{})
		must(w.run(first, opening))
		must(w.run(second, opening))
		w.sees(first, balance, "[[100]]")
		w.insert(first, order)
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { w.exec(debit) })
		others.Go(func() {
			time.Sleep(10 * time.Millisecond) // so that the second is in line, and joins its chain
			w.wantCode(errOf(first.Finish(w.Context(), true)), failure.Conflict)
		})
		w.sees(second, balance, "[[100]]") // which waits for the first
		if id := w.insert(second, order); id != 2 {
			w.Fatalf("it was given id %d, and so followed nobody", id)
		}
		w.wantCode(errOf(second.Finish(w.Context(), false)), failure.Conflict)
	})
}
