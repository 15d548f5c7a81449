package localtxn_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

var (
	declared   = txn.Options{Declared: true}
	onAVoter   = txn.Options{Freshness: txn.Remote, Declared: true}
	optimistic = txn.Options{Freshness: txn.Chained}
)

// farBehind wakes a phone that has missed hundreds of commits, which left its balance at 70, and never lets it catch up.
func farBehind(t *testing.T, test func(*world)) {
	simulate(t, func(w *world) {
		w.phone.node.Suspend()
		w.starved.Store(true)
		for range 300 {
			w.exec("INSERT INTO noise VALUES (1)")
		}
		w.exec("UPDATE account SET balance = 70 WHERE id = 1")
		w.phone.node.Resume()
		test(w)
	})
}

func (w *world) within(limit time.Duration, fn func()) {
	w.Helper()
	began := time.Now()
	if fn(); time.Since(began) > limit {
		w.Errorf("it took %v, want %v at most", time.Since(began), limit)
	}
}

// findTrip is what a device that has just woken spends on finding the voters, which also gives a read index.
const findTrip = trip

func TestARemotePaymentNeverWaitsForACatchUp(t *testing.T) {
	pay := func(w *world, o txn.Options) {
		var saw any
		_, err := w.update(o, func(tx *txn.Tx) error {
			saw = must(w.run(tx, balance)).Rows[0][0]
			return errors.Join(errOf(w.run(tx, debit)), errOf(w.run(tx, credit)))
		})
		if err != nil || saw != int64(70) {
			w.Errorf("it saw %v, and ended with %v", saw, err)
		}
	}
	for name, way := range map[string]func(*world){
		"retried": func(w *world) { pay(w, onAVoter) },
		"stepwise": func(w *world) {
			tx := w.begin(onAVoter)
			w.sees(tx, balance, "[[70]]")
			if stamp := tx.Stamp(); !stamp.Remote || stamp.Stale || stamp.Position == 0 {
				w.Errorf("it was stamped %+v", stamp)
			}
			results, _, err := tx.FinishWith(w.Context(), statements(debit+" RETURNING balance", credit))
			if err != nil || results[0].Rows[0][0] != int64(60) || results[1].RowsAffected != 1 {
				w.Errorf("the commit gave %v, %v", results, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			farBehind(t, func(w *world) {
				w.within(findTrip+trip+commitTrip+trip/2, func() { way(w) })
				w.want("SELECT balance FROM account", "[[60] [110]]")
				local := w.begin(txn.Options{Freshness: txn.Stale})
				w.sees(local, balance, "[[100]]")
				if stamp := local.Stamp(); !stamp.LacksOwnWrites {
					w.Errorf("the local replica's read was stamped %+v", stamp)
				}
			})
		})
	}
}

func TestAGuardedUpdateNeedsNoVoterWhileItsGuardHolds(t *testing.T) {
	farBehind(t, func(w *world) {
		guarded := func(least int) (int, error) {
			return w.update(optimistic, func(tx *txn.Tx) error {
				if must(w.run(tx, "SELECT balance >= ? FROM account WHERE id = 1", least)).Rows[0][0] == int64(0) {
					return failure.Rejected
				}
				return errOf(w.run(tx, debit))
			})
		}
		outdated := w.begin(optimistic)
		w.sees(outdated, balance, "[[100]]")
		w.wantCode(errOf(outdated.Finish(w.Context(), false)), failure.Conflict) // which shows the phone that it is behind
		w.within(commitTrip+trip/2, func() { must(guarded(10)) })
		time.AfterFunc(time.Second, func() { w.starved.Store(false) })
		w.wantCode(errOf(guarded(90)), failure.Rejected) // though its replica said 100
		w.want(balance, "[[60]]")
	})
}

func TestARemoteTransactionKeepsItsSnapshotAndIsValidated(t *testing.T) {
	farBehind(t, func(w *world) {
		raw, counted, numbered, guarded := w.begin(onAVoter), w.begin(onAVoter), w.begin(onAVoter), w.begin(onAVoter)
		w.sees(raw, balance, "[[70]]")
		must(counted.RowsAffected(w.Context(), must(w.run(counted, "DELETE FROM noise"))))
		w.insert(numbered, "INSERT INTO orders VALUES (NULL, 'mine')")
		w.sees(guarded, "SELECT balance >= 10 FROM account WHERE id = 1", "[[1]]")
		w.wantCode(errOf(w.run(guarded, "UPDATE account SET balance = -1")), failure.Rejected)
		id := must(w.run(guarded, "INSERT INTO noise VALUES (uuid7()) RETURNING n")).Rows[0][0].(string)
		w.exec(debit, "INSERT INTO noise VALUES (2)", "INSERT INTO orders VALUES (NULL, 'theirs')")
		w.sees(raw, balance, "[[70]]")
		must(w.run(raw, debit))
		for _, tx := range []*txn.Tx{raw, counted, numbered} {
			w.wantCode(errOf(tx.Finish(w.Context(), true)), failure.Conflict)
		}
		must(guarded.Finish(w.Context(), true))
		w.want("SELECT count(*) FROM noise WHERE n = '"+id+"'", "[[1]]")
	})
}

func TestARemoteTransactionOutlivesItsSession(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"expired": func(*world) { time.Sleep(time.Minute) },
		"evicted": func(w *world) {
			for range 20 {
				w.sees(w.begin(onAVoter), "SELECT 2", "[[2]]")
			}
		},
		"leader gone": func(w *world) {
			leader := w.voters[0].Status().Leader
			w.cut.Store(&leader)
			time.Sleep(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			farBehind(t, func(w *world) {
				sound, outdated, reader := w.begin(onAVoter), w.begin(onAVoter), w.begin(onAVoter)
				w.sees(reader, "SELECT count(*) FROM orders", "[[0]]")
				must(w.run(sound, debit))
				w.sees(outdated, "SELECT count(*) FROM orders", "[[0]]")
				w.exec("INSERT INTO orders VALUES (NULL, '')")
				lose(w)
				w.sees(sound, balance, "[[60]]")
				must(sound.Finish(w.Context(), true))
				w.wantCode(errOf(w.run(reader, balance)), failure.SnapshotExpired)
				w.wantCode(errOf(reader.Finish(w.Context(), true)), failure.SnapshotExpired)
				w.wantCode(errOf(w.run(outdated, debit)), failure.Conflict)
				w.wantCode(errOf(outdated.Finish(w.Context(), true)), failure.Conflict)
				w.want(balance, "[[60]]")
			})
		})
	}
}

func TestADeferredWriteThatFailsIsReportedByTheNextAttempt(t *testing.T) {
	const overdraw = "UPDATE account SET balance = balance - 80 WHERE id = 1"
	for name, after := range map[string]func(*world, *txn.Tx, *programs.Result) error{
		"then a commit": func(*world, *txn.Tx, *programs.Result) error { return nil },
		"then a query":  func(w *world, tx *txn.Tx, _ *programs.Result) error { return errOf(w.run(tx, balance)) },
		"then its count": func(w *world, tx *txn.Tx, r *programs.Result) error {
			_, _ = tx.RowsAffected(w.Context(), r)
			return nil
		},
		"then a refusal": func(*world, *txn.Tx, *programs.Result) error { return errors.New("it rests on that success") },
	} {
		t.Run(name, func(t *testing.T) {
			farBehind(t, func(w *world) {
				attempts, err := w.update(onAVoter, func(tx *txn.Tx) error {
					r, err := w.run(tx, overdraw)
					if errors.Is(err, failure.Rejected) {
						return errOf(w.run(tx, "INSERT INTO orders VALUES (NULL, 'declined')"))
					}
					return after(w, tx, r)
				})
				if err != nil || attempts != 2 {
					w.Errorf("%d attempts ended in %v", attempts, err)
				}
				w.want("SELECT note, ("+balance+") FROM orders", "[[declined 70]]")
			})
		})
	}
}

func TestRemoteStatementsStopAtTheFirstFailure(t *testing.T) {
	farBehind(t, func(w *world) {
		const overdraw = "UPDATE account SET balance = -1"
		tx := w.begin(onAVoter)
		results, err := tx.RunAll(w.Context(), statements(debit, balance, overdraw, debit))
		if w.wantCode(err, failure.Rejected); len(results) != 2 || results[1].Rows[0][0] != int64(60) {
			w.Errorf("the results were %v", results)
		}
		w.sees(tx, balance, "[[60]]")
		if d := must(tx.Describe(w.Context(), "SELECT note FROM orders WHERE id = :id")); d.Columns[0].Name != "note" || d.Params[0] != ":id" {
			w.Errorf("the description was %+v", d)
		}
		_, _, err = tx.FinishWith(w.Context(), statements(credit, overdraw))
		if w.wantCode(err, failure.Rejected); failure.From(err).Statement != 2 {
			w.Errorf("it blamed statement %d", failure.From(err).Statement)
		}
		w.want("SELECT balance FROM account", "[[70] [100]]")
	})
}

func TestARemovedDevicesSessionEnds(t *testing.T) {
	farBehind(t, func(w *world) {
		tx := w.begin(onAVoter)
		w.sees(tx, balance, "[[70]]")
		must(w.voters[0].Submit(w.Context(), strand.Request{Op: roster.Remove(w.phone.Member())}))
		w.wantCode(errOf(w.run(tx, balance)), failure.Removed)
	})
}

func TestACurrentReplicaRunsItsOwnTransactions(t *testing.T) {
	simulate(t, func(w *world) {
		for range 20 {
			w.exec(credit)
			if tx := w.begin(declared); tx.Stamp().Remote {
				w.Fatal("the transaction went to a voter")
			}
		}
	})
}

func TestRetriesEnd(t *testing.T) {
	simulate(t, func(w *world) {
		w.within(timing.Call+5*time.Second, func() {
			_, err := w.update(optimistic, func(tx *txn.Tx) error {
				must(w.run(tx, "SELECT balance FROM account WHERE id = 2"))
				w.exec(credit)
				return errOf(w.run(tx, debit))
			})
			w.wantCode(err, failure.Conflict)
		})
	})
}
