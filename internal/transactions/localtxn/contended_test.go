package localtxn_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// together runs n fresh transactions at once, as an ORM would, each until it commits. It returns the conflicts.
func (w *world) together(n int, fn func(*txn.Tx)) (conflicts int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for range n {
		all.Go(func() {
			for {
				tx := must(w.phone.Transactions().Begin(w.Context(), txn.Options{}))
				fn(tx)
				if stamp := tx.Stamp(); stamp.Stale || stamp.Provisional {
					w.Errorf("a fresh transaction was stamped %+v", stamp)
				}
				_, err := tx.Finish(w.Context(), true)
				if !errors.Is(err, failure.Conflict) {
					must(0, err)
					return
				}
				mu.Lock()
				conflicts++
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return conflicts
}

const opening = "SELECT count(*) > 0 FROM account"

func TestCheckoutsThatReadBackTheirIDsShareARound(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, opening)
		w.within(8*commitTrip, func() {
			conflicts := w.together(30, func(tx *txn.Tx) {
				must(w.run(tx, opening))
				id := w.insert(tx, "INSERT INTO orders VALUES (NULL, '')")
				item := must(w.run(tx, "INSERT INTO items(orders) VALUES (?) RETURNING id", id)).Rows[0][0]
				must(w.run(tx, "UPDATE orders SET note = ? WHERE id = ?", item, id))
			})
			if conflicts > 3 {
				w.Errorf("%d conflicts", conflicts)
			}
		})
		w.want("SELECT count(*), max(items.id) FROM orders JOIN items ON items.id = note AND orders = orders.id AND orders = items.id", "[[30 30]]")
	})
}

func TestAStatementWaitsForPendingWritesThatWouldChangeItsAnswer(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, opening)
		var seen sync.Map
		conflicts := w.together(8, func(tx *txn.Tx) {
			must(w.run(tx, opening))
			had := must(w.run(tx, balance)).Rows[0][0].(int64)
			seen.Store(had, tx.Stamp().Position)
			must(w.run(tx, "UPDATE account SET balance = ? WHERE id = 1", had-10))
		})
		if w.want(balance, "[[20]]"); conflicts > 0 {
			w.Errorf("%d conflicts", conflicts)
		}
		// Each balance was shown only at the position of the commit that left it.
		first, _ := seen.Load(int64(100))
		for had, position := range seen.Range {
			if want := first.(uint64) + uint64(100-had.(int64))/10; position != want {
				w.Errorf("%d was shown at %d, want %d", had, position, want)
			}
		}
	})
}

// After it has been shown a speculated id, such a transaction can't wait. Its retry must not follow others again.
func TestATransactionThatCountsAfterItsInsertStillCommits(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, opening)
		conflicts := w.together(8, func(tx *txn.Tx) {
			must(w.run(tx, opening))
			id := w.insert(tx, "INSERT INTO orders VALUES (NULL, '')")
			if count, err := w.run(tx, "SELECT count(*) FROM orders"); err != nil {
				w.wantCode(err, failure.Conflict)
			} else if must(w.run(tx, "UPDATE orders SET note = ? WHERE id = ?", count.Rows[0][0], id)); count.Rows[0][0] != id {
				w.Errorf("it was shown row %d among %v", id, count.Rows)
			}
		})
		if w.want("SELECT count(*) FROM orders WHERE id = note", "[[8]]"); conflicts > 8 {
			w.Errorf("%d conflicts", conflicts)
		}
	})
}

func TestOtherTransactionsOfAContendedDeviceDoNotLineUp(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, opening)
		var busy sync.WaitGroup
		busy.Go(func() {
			w.together(8, func(tx *txn.Tx) { must(w.run(tx, opening)); must(w.run(tx, balance)); must(w.run(tx, debit)) })
		})
		for range 4 {
			w.within(commitTrip, func() { must(w.run(w.begin(txn.Options{}), balance)) })
		}
		busy.Wait()
	})
}

func TestAFreshGuardWaitsForTheDevicesPaymentThatWouldFlipIt(t *testing.T) {
	simulate(t, func(w *world) {
		// race spends the whole balance twice, the second time while the first payment is in flight.
		race := func() (conflicts int) {
			w.exec("UPDATE account SET balance = 10 WHERE id = 1")
			var started atomic.Int32
			return w.together(2, func(tx *txn.Tx) {
				if started.Add(1) == 2 {
					time.Sleep(trip / 2)
				}
				if must(w.run(tx, "SELECT balance >= 10 FROM account WHERE id = 1")).Rows[0][0] == int64(1) {
					must(w.run(tx, debit))
				}
			})
		}
		if first, second := race(), race(); first != 1 || second != 0 {
			w.Errorf("%d conflicts, and then %d; want 1, which teaches the device, and then none", first, second)
		}
		w.want(balance, "[[0]]")
	})
}

func TestNewcomersDoNotStarveThoseInLine(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(txn.Options{}, opening)
		var clients sync.WaitGroup
		end := time.Now().Add(20 * time.Second)
		for range 16 {
			clients.Go(func() {
				for time.Now().Before(end) {
					tx := must(w.phone.Transactions().Begin(w.Context(), txn.Options{}))
					for _, sql := range []string{opening, "SELECT balance FROM account WHERE id = 2", credit} {
						if _, err := w.run(tx, sql); errors.Is(err, failure.Overloaded) {
							w.Error(err)
						}
					}
					_, _ = tx.Finish(w.Context(), true) // a conflict is no starvation
				}
			})
		}
		clients.Wait()
	})
}

func TestATransactionLinesUpOnlyAtTheStatementThatConflicts(t *testing.T) {
	for name, o := range map[string]txn.Options{"fresh": {}, "optimistic": {Freshness: txn.Chained, First: statements(opening)[0]}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.contend(o, opening) // at the second statement
				var all sync.WaitGroup
				w.within(5*commitTrip, func() {
					for range 8 {
						all.Go(func() {
							tx := w.begin(o)
							must(w.run(tx, opening))
							time.Sleep(60 * time.Millisecond) // which would lose it a place
							w.insert(tx, "INSERT INTO orders VALUES (NULL, '')")
							if _, err := tx.Finish(w.Context(), true); err != nil {
								w.Error(err)
							}
						})
					}
					all.Wait()
				})
				w.want("SELECT count(*), max(id) FROM orders", "[[8 8]]")
			})
		})
	}
}
