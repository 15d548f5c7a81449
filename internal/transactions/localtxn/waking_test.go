package localtxn_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/transactions/txn"
)

// wakeAfterACredit has the phone sleep through a commit that leaves its balance at 170.
func (w *world) wakeAfterACredit(meanwhile func()) {
	must(w.begin(declared).Finish(w.Context(), false)) // so that it knows the leader
	w.phone.node.Suspend()
	time.Sleep(time.Hour)
	meanwhile()
	w.exec("UPDATE account SET balance = 170 WHERE id = 1")
	time.Sleep(time.Minute)
	w.phone.node.Resume()
}

func (w *world) payFromBalance(o txn.Options) (saw any) {
	must(w.update(o, func(tx *txn.Tx) error {
		saw = must(w.run(tx, balance)).Rows[0][0]
		return errOf(w.run(tx, debit))
	}))
	return saw
}

func TestAWokenPhoneGetsWhatItMissedWithItsReadIndex(t *testing.T) {
	for name, o := range map[string]txn.Options{"fresh": declared, "optimistic": optimistic} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.wakeAfterACredit(func() {})
				w.within(findTrip+commitTrip+trip/4, func() {
					if saw := w.payFromBalance(o); saw != int64(170) {
						w.Errorf("it paid from %v", saw)
					}
				})
				w.want(balance, "[[160]]")
			})
		})
	}
}

func TestAWokenPhoneWhoseLeaderHasGoneStillPays(t *testing.T) {
	simulate(t, func(w *world) {
		w.wakeAfterACredit(func() {
			leader := w.voters[0].Status().Leader
			w.cut.Store(&leader)
		})
		w.within(time.Second, func() {
			if saw := w.payFromBalance(declared); saw != int64(170) {
				w.Errorf("it paid from %v", saw)
			}
		})
		w.sees(w.begin(txn.Options{ReadOnly: true}), balance, "[[160]]")
	})
}

func TestAWokenPhoneAppliesNothingThatNoMajorityVouchesFor(t *testing.T) {
	simulate(t, func(w *world) {
		w.wakeAfterACredit(func() {})
		for _, v := range w.voters {
			if v.node.Device() != v.Status().Leader {
				v.node.Suspend()
			}
		}
		if _, err := w.phone.Transactions().Begin(w.Context(), declared); err == nil {
			w.Error("a fresh transaction began")
		}
		w.sees(w.begin(txn.Options{Freshness: txn.Stale}), balance, "[[100]]")
	})
}

func TestAWokenPhoneNeedNotWaitForEntriesThatAreSlowToCome(t *testing.T) {
	simulate(t, func(w *world) {
		w.wakeAfterACredit(func() { w.starved.Store(true) })
		w.within(findTrip+trip+commitTrip+trip/2, func() {
			if saw := w.payFromBalance(onAVoter); saw != int64(170) {
				w.Errorf("it paid from %v", saw)
			}
		})
	})
}
