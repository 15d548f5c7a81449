package localtxn_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// leaveBehind commits statements that can't reach the phone's replica, and returns that one's position.
func (w *world) leaveBehind(sql ...string) uint64 {
	old := must(w.begin(declared).Finish(w.Context(), false)).Position
	w.starved.Store(true)
	w.exec(append(sql, "INSERT INTO noise VALUES (1)")...)
	return old
}

func (w *world) wantStamp(tx *txn.Tx, want txn.Stamp) {
	w.Helper()
	if got := tx.Stamp(); got != want {
		w.Errorf("the stamp is %+v, want %+v", got, want)
	}
}

func TestAReplicaThatIsFarBehindPaysIfWhatItReadsHasNotChanged(t *testing.T) {
	simulate(t, func(w *world) {
		old := w.leaveBehind(credit, "INSERT INTO orders(note) VALUES ('missed')")
		w.within(500*time.Millisecond, func() {
			tx := w.begin(declared)
			w.sees(tx, balance, "[[100]]")
			if id := w.insert(tx, "INSERT INTO orders(note) VALUES (hex(randomblob(4)) || unixepoch('subsec')) RETURNING note"); id != 2 {
				w.Errorf("it was given row id %d", id)
			}
			w.wantStamp(tx, txn.Stamp{Position: old, Behind: true})
			_, _, err := tx.FinishWith(w.Context(), statements(debit, credit))
			must(0, err)
		})
		w.want("SELECT balance FROM account", "[[90] [120]]")
	})
}

func TestAnAnswerThatHasChangedIsNeverShownAheadOfTheReplica(t *testing.T) {
	for name, c := range map[string]struct{ missed, asks string }{
		"a row":        {debit, balance},
		"a count":      {debit, "UPDATE account SET balance = 0 WHERE balance = 100"},
		"a new error":  {"UPDATE account SET balance = 0", debit},
		"an old error": {"CREATE TABLE later(n)", "SELECT * FROM later"},
		"the position": {credit, "SELECT strand_position() > 0"},
	} {
		for _, earlier := range [][]string{nil, {"SELECT 1"}} {
			t.Run(name, func(t *testing.T) {
				simulate(t, func(w *world) {
					old := w.leaveBehind(c.missed)
					tx := w.begin(declared)
					for _, sql := range earlier {
						must(w.run(tx, sql))
					}
					w.wantCode(errOf(w.run(tx, c.asks)), failure.CatchingUp)
					w.wantCode(errOf(w.run(tx, "SELECT 1")), failure.CatchingUp)
					w.wantStamp(tx, txn.Stamp{Position: old, Behind: true})
					if _, receipt, err := tx.FinishWith(w.Context(), statements("INSERT INTO noise VALUES (2)")); err == nil || receipt.FailedAt > old {
						w.Errorf("its commit gave %+v and %v", receipt, err)
					}
					w.want("SELECT count(*) FROM noise", "[[1]]")
				})
			})
		}
	}
}

func TestAnAnswerThatHasChangedComesWithTheReplica(t *testing.T) {
	simulate(t, func(w *world) {
		old := w.leaveBehind(credit)
		tx := w.begin(declared)
		w.sees(tx, balance, "[[100]]")
		w.exec(debit) // which its snapshot doesn't show
		time.AfterFunc(time.Second, func() { w.starved.Store(false) })
		w.sees(tx, "SELECT sum(balance) FROM account", "[[210]]")
		w.wantStamp(tx, txn.Stamp{Position: old + 1})
		if at := w.begin(txn.Options{Freshness: txn.Stale}).Stamp().Position; at <= old {
			w.Errorf("a stale read went back to %d", at)
		}
		w.sees(tx, balance, "[[100]]")
		must(w.run(tx, debit))
		w.wantCode(errOf(tx.Finish(w.Context(), true)), failure.Conflict)
	})
}

func TestAnswersFromAnOldReplicaHoldAtOnePosition(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(credit)
		tx := w.begin(declared)
		w.sees(tx, balance, "[[100]]")
		// Now the second balance is the replica's again, but the first is not.
		w.exec(debit, "UPDATE account SET balance = 100 WHERE id = 2")
		w.wantCode(errOf(w.run(tx, "SELECT balance FROM account WHERE id = 2")), failure.CatchingUp)
	})
}

func TestATransactionThatOnlyReadAnOldReplicaEndsAtItsPosition(t *testing.T) {
	simulate(t, func(w *world) {
		old := w.leaveBehind(credit)
		tx := w.begin(declared)
		w.sees(tx, balance, "[[100]]")
		if at := must(tx.Finish(w.Context(), true)).Position; at != old {
			w.Errorf("it ended at %d, and the replica is at %d", at, old)
		}
	})
}

func TestATransactionMovesToAReplicaThatHasCaughtUp(t *testing.T) {
	simulate(t, func(w *world) {
		old := w.leaveBehind(credit)
		tx := w.begin(declared)
		must(w.run(tx, debit))
		w.starved.Store(false)
		w.sees(w.begin(txn.Options{ReadOnly: true}), "SELECT count(*) FROM noise", "[[1]]")
		ctx, cancel := context.WithTimeout(w.Context(), trip/2)
		defer cancel()
		must(tx.RunAll(ctx, statements(credit)))
		w.sees(tx, "SELECT balance FROM account", "[[90] [120]]")
		w.wantStamp(tx, txn.Stamp{Position: old + 1})
		must(tx.Finish(w.Context(), true))
		w.want("SELECT balance FROM account", "[[90] [120]]")
	})
}

func TestAPauseCostsATransactionFromBehindNoSnapshot(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(credit)
		tx := w.begin(declared)
		w.sees(tx, balance, "[[100]]")
		w.starved.Store(false)
		time.Sleep(time.Minute)
		w.exec(debit)
		time.Sleep(time.Second)
		w.begin(txn.Options{ReadOnly: true}).Close()
		w.sees(tx, "SELECT sum(balance) FROM account", "[[210]]")
	})
}

func TestManyTransactionsFromBehindKeepTheirSnapshots(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(credit)
		time.AfterFunc(4*time.Second, func() { w.starved.Store(false) })
		var open []*txn.Tx
		for range 20 {
			open = append(open, w.begin(declared))
			w.sees(open[len(open)-1], balance, "[[100]]")
		}
		w.exec(debit)
		w.begin(txn.Options{ReadOnly: true}).Close()
		for _, tx := range open {
			w.sees(tx, balance, "[[100]]")
			tx.Close()
		}
		old := w.leaveBehind(credit) // their places are free again
		w.wantStamp(w.begin(declared), txn.Stamp{Position: old, Behind: true})
	})
}

func TestATransactionThatEndedWaitingForTheReplicaWaitsNoMore(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(debit)
		tx := w.begin(declared)
		w.wantCode(errOf(w.run(tx, balance)), failure.CatchingUp)
		w.within(trip, func() { w.wantCode(errOf(tx.Describe(w.Context(), balance)), failure.CatchingUp) })
	})
}

func TestALostSessionShowsNothingThatTheOldReplicaLacks(t *testing.T) {
	simulate(t, func(w *world) {
		old := w.leaveBehind()
		tx := w.begin(declared)
		must(tx.RunAll(w.Context(), statements("SAVEPOINT a", debit, "ROLLBACK TO a")))
		w.exec(credit)
		time.Sleep(5 * time.Minute)
		w.sees(tx, balance, "[[100]]")
		w.wantStamp(tx, txn.Stamp{Position: old, Behind: true})
		w.wantCode(errOf(w.run(tx, "SELECT sum(balance) FROM account")), failure.CatchingUp)
	})
}

func TestEveryWayToBeginPaysFromAReplicaThatIsFarBehind(t *testing.T) {
	for _, level := range []txn.Freshness{txn.Optimistic, txn.Chained} {
		simulate(t, func(w *world) {
			old := w.leaveBehind(credit)
			w.begin(declared).Close() // which shows the phone that it is behind
			tx := w.begin(txn.Options{Freshness: level})
			w.sees(tx, balance, "[[100]]")
			w.wantStamp(tx, txn.Stamp{Position: old, Stale: true, Behind: true})
			must(w.run(tx, debit))
			must(tx.Finish(w.Context(), true))
			w.want(balance, "[[90]]")
			w.wantCode(errOf(w.run(w.begin(txn.Options{Freshness: level}), balance)), failure.CatchingUp)
		})
	}
}

func TestAnUpdateIsRetriedFromAReplicaThatIsFarBehind(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind("INSERT INTO orders(note) VALUES ('missed')")
		var id int64
		attempts, err := w.update(optimistic, func(tx *txn.Tx) error {
			id = w.insert(tx, "INSERT INTO orders(note) VALUES ('mine')")
			return nil
		})
		if err != nil || attempts != 2 || id != 2 {
			w.Errorf("%d attempts gave row id %d and %v", attempts, id, err)
		}
	})
}

func TestANinthTransactionFromBehindWaitsOnlyForAnotherToEnd(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(credit)
		var last *txn.Tx
		for range 8 {
			last = w.begin(declared)
			w.sees(last, balance, "[[100]]")
		}
		w.wantCode(errOf(w.phone.Transactions().Begin(w.Context(), declared)), failure.CatchingUp)
		var others sync.WaitGroup
		for range 20 {
			others.Go(func() {
				tx, err := w.phone.Transactions().Begin(w.Context(), declared)
				if err != nil {
					w.Error(err)
					return
				}
				defer tx.Close()
				w.sees(tx, balance, "[[100]]")
			})
		}
		time.Sleep(time.Second)
		last.Close()
		others.Wait()
	})
}
