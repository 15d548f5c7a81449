package localtxn_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const refusalLimit = 5 * time.Second

func (w *world) cutOffPhone() { w.cut.Store(new(w.phone.node.Device())) }

// contend makes the phone conflict until it chains its transactions.
func (w *world) contend(o txn.Options, opening string) {
	for range 12 {
		tx := w.begin(o)
		must(w.run(tx, opening))
		must(w.run(tx, "SELECT count(*) + 2 FROM noise"))
		must(w.run(tx, credit))
		w.exec("INSERT INTO noise VALUES (1)")
		w.wantCode(errOf(tx.Finish(w.Context(), true)), failure.Conflict)
	}
}

func TestOneSearchForAMajorityIsAllThatACallWaitsFor(t *testing.T) {
	for name, ending := range map[string]error{"a payment": nil, "a decline": errors.New("declined")} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.cutOffPhone()
				time.Sleep(time.Minute)
				w.within(refusalLimit, func() {
					_, err := w.update(optimistic, func(tx *txn.Tx) error {
						return errors.Join(errOf(w.run(tx, balance)), errOf(w.run(tx, debit)), ending)
					})
					w.wantCode(err, failure.NoQuorum)
				})
			})
		})
	}
	t.Run("on a voter", func(t *testing.T) {
		farBehind(t, func(w *world) {
			tx := w.begin(onAVoter)
			w.sees(tx, balance, "[[70]]")
			w.cutOffPhone()
			w.within(refusalLimit, func() { w.wantCode(errOf(w.run(tx, balance)), failure.NoQuorum) })
		})
	})
}

func TestTheLineIsRefusedWhileItsChainIsInDoubt(t *testing.T) {
	simulate(t, func(w *world) {
		w.contend(optimistic, balance)
		inDoubt, done := w.begin(optimistic), make(chan error)
		must(w.run(inDoubt, debit))
		w.cutOffPhone()
		go func() { done <- errOf(inDoubt.Finish(w.Context(), true)) }()
		time.Sleep(trip)
		w.within(refusalLimit, func() { w.wantCode(errOf(w.phone.Transactions().Begin(w.Context(), optimistic)), failure.NoQuorum) })
		w.wantCode(<-done, failure.UnknownOutcome)
	})
}

func TestTheLineWaitsForOneSearchThoughItsChainsCallersGiveUp(t *testing.T) {
	for name, returns := range map[string]bool{"the majority stays away": false, "it returns": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.contend(optimistic, balance)
				inDoubt, done := w.begin(optimistic), make(chan error)
				must(w.run(inDoubt, debit))
				w.cutOffPhone()
				impatient, cancel := context.WithTimeout(w.Context(), 2*time.Second)
				defer cancel()
				go func() { done <- errOf(inDoubt.Finish(impatient, true)) }()
				if returns {
					time.AfterFunc(2500*time.Millisecond, func() { w.cut.Store(nil) })
				}
				time.Sleep(trip)
				w.within(refusalLimit, func() {
					_, err := w.update(optimistic, func(tx *txn.Tx) error { return errOf(w.run(tx, credit)) })
					if !returns {
						w.wantCode(err, failure.NoQuorum)
					} else if err != nil {
						w.Error(err)
					}
				})
				w.wantCode(<-done, failure.UnknownOutcome)
			})
		})
	}
}

func TestAColdOptimisticTransactionIsValidatedAsItEnds(t *testing.T) {
	simulate(t, func(w *world) {
		time.Sleep(time.Minute)
		tx := w.begin(optimistic)
		w.sees(tx, balance, "[[100]]")
		time.Sleep(2 * trip)
		w.exec(debit)
		w.wantCode(errOf(tx.Finish(w.Context(), false)), failure.Conflict)
	})
}
