package localtxn_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// The leader's first answer is so late that the phone has asked it again, after a commit.
// The transaction must go on with the snapshot from which that first answer came.
func TestATransactionThatAskedAVoterTwiceKeepsOneSnapshot(t *testing.T) {
	simulate(t, func(w *world) {
		var leader atomic.Pointer[ids.Device]
		var opens, answers atomic.Int32
		arrival := time.Now().Add(3500 * time.Millisecond) // by when it has asked each other voter in vain
		w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			must(0, wire.Unmarshal(message, e))
			if e.GetCall().GetStep().GetOpen() {
				if leader.CompareAndSwap(nil, &to); to != *leader.Load() {
					return 0, true
				}
				opens.Add(1)
			}
			if len(e.GetReply().GetBody()) > 0 && opens.Load() > 0 && answers.Add(1) <= 2 {
				return time.Until(arrival) + time.Duration(answers.Load())*100*time.Millisecond, false // the second arrives just after the first
			}
			return w.fate(from, to, lane, message)
		})
		time.AfterFunc(time.Second/2, func() { w.exec(debit, credit) })
		tx := w.begin(txn.Options{Freshness: txn.Remote, ReadOnly: true})
		w.sees(tx, balance, "[[100]]")
		w.sees(tx, "SELECT balance FROM account WHERE id = 2", "[[100]]")
		if opens.Load() != 2 {
			w.Errorf("the leader was asked %d times, want 2", opens.Load())
		}
	})
}
