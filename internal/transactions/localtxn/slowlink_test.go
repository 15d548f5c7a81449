package localtxn_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
)

var readOnAVoter = txn.Options{Freshness: txn.Remote, ReadOnly: true}

const photoBytes = 700_000

// slowForPhotos makes each message of a photo's size take a while, and counts them.
func (w *world) slowForPhotos(takes time.Duration) *atomic.Int32 {
	copies := new(atomic.Int32)
	w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		delay, lost := w.fate(from, to, lane, message)
		if len(message) < photoBytes {
			return delay, lost
		}
		copies.Add(1)
		return takes, lost
	})
	return copies
}

// keepsItsSnapshot changes what a transaction has read, and then sees that it is still shown that after fn.
func (w *world) keepsItsSnapshot(fn func(*txn.Tx)) {
	w.Helper()
	tx := w.begin(readOnAVoter)
	w.sees(tx, balance, "[[100]]")
	w.exec(debit)
	fn(tx)
	w.sees(tx, balance, "[[100]]")
}

func TestASlowUploadIsNoSilence(t *testing.T) {
	photo := strings.Repeat("x", photoBytes)
	t.Run("as it opens a session", func(t *testing.T) {
		simulate(t, func(w *world) {
			copies := w.slowForPhotos(40 * time.Second)
			if _, err := w.run(w.begin(readOnAVoter), "SELECT length(?)", photo); err != nil || copies.Load() != 1 {
				w.Errorf("%d copies ended in %v", copies.Load(), err)
			}
		})
	})
	t.Run("within one", func(t *testing.T) {
		simulate(t, func(w *world) {
			w.slowForPhotos(6 * time.Second)
			w.keepsItsSnapshot(func(tx *txn.Tx) { w.wantNone(errOf(w.run(tx, "SELECT length(?)", photo))) })
		})
	})
}

func (w *world) wantNone(err error) {
	w.Helper()
	if err != nil {
		w.Error(err)
	}
}

func TestASlowDownloadIsNoSilence(t *testing.T) {
	simulate(t, func(w *world) {
		copies := w.slowForPhotos(20 * time.Second)
		w.keepsItsSnapshot(func(tx *txn.Tx) { w.wantNone(errOf(w.run(tx, "SELECT zeroblob(?)", photoBytes))) })
		if copies.Load() != 1 {
			w.Errorf("the result was sent %d times", copies.Load())
		}
	})
}

func TestAnotherVoterIsAskedWhenOneDiesAmidALargeResult(t *testing.T) {
	simulate(t, func(w *world) {
		var died atomic.Bool
		w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			if len(message) > photoBytes && died.CompareAndSwap(false, true) {
				time.AfterFunc(12*time.Second, func() { w.cut.Store(&from) })
				return 55 * time.Second, false
			}
			return w.fate(from, to, lane, message)
		})
		w.within(timing.Call, func() { w.wantNone(errOf(w.run(w.begin(readOnAVoter), "SELECT zeroblob(8000000)"))) })
	})
}

func TestALongRoundTripIsNoSilence(t *testing.T) {
	simulate(t, func(w *world) {
		phone := w.phone.node.Device()
		w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			if from == phone || to == phone {
				return 650 * time.Millisecond, false
			}
			return w.fate(from, to, lane, message)
		})
		w.keepsItsSnapshot(func(*txn.Tx) {})
	})
}

func TestALargeValueCostsNoSessionItsSnapshot(t *testing.T) {
	simulate(t, func(w *world) {
		w.keepsItsSnapshot(func(tx *txn.Tx) { w.sees(tx, "SELECT length(randomblob(12000000))", "[[12000000]]") })
	})
}

func TestAStepThatWaitsForItsTurnIsPromisedAndServed(t *testing.T) {
	simulate(t, func(w *world) {
		voter, phone, proxy := w.voters[0].Transactions(), w.phone.node.Device(), programs.NewProxy(programs.Env{})
		server, history := localtxn.SecondServer(voter)
		defer server.Close()
		heard := time.Now()
		promise := func(time.Duration) {
			if time.Since(heard) >= time.Second {
				w.Errorf("it was silent for %v", time.Since(heard))
			}
			heard = time.Now()
		}
		must(proxy.Add(programs.Statement{SQL: balance}))
		must(server.Step(w.Context(), phone, &wire.Step{Session: 1, Open: true, History: history, Program: proxy.Request(true)}, promise))
		server.Occupy(phone, protocol.MaxTime)
		w.wantNone(errOf(server.Step(w.Context(), phone, &wire.Step{Session: 1, Program: proxy.Request(false)}, promise)))
		promise(0)
	})
}
