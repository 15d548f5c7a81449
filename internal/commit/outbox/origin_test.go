package outbox

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// traveller is an outbox whose device's history, position and clocks can be set.
type traveller struct {
	*testing.T
	*Outbox
	follows, knows atomic.Uint64
	strandMs, skew atomic.Int64
}

func newTraveller(t *testing.T) *traveller {
	r := &traveller{T: t, Outbox: openOffline(t)}
	r.follows.Store(1)
	r.restart()
	return r
}

func (r *traveller) restart() {
	r.Close()
	options := r.Options
	options.History, options.Known = r.follows.Load, r.knows.Load
	options.Now = func() time.Time { return time.Now().Add(time.Duration(r.skew.Load())) }
	options.StrandTime = func() (time.Time, bool) { return time.UnixMilli(r.strandMs.Load()), r.strandMs.Load() != 0 }
	var err error
	r.Outbox, err = Open(options)
	noError(r.T, err)
	r.Cleanup(r.Close)
}

func (r *traveller) queue(key string) {
	_, err := r.Add(r.Context(), []byte("pay"), key, time.Time{})
	noError(r.T, err)
}

// last returns the last write as it would be sent.
func (r *traveller) last() *wire.Transaction {
	_, m, err := r.oldest(&[]uint64{r.ordinal}, func() {})
	noError(r.T, err)
	return m.GetTransactions()[0]
}

func (r *traveller) wantAfter(history, position uint64) {
	r.Helper()
	if got := r.last().GetMadeAfter(); !proto.Equal(got, &wire.Moment{History: history, Position: position}) {
		r.Errorf("it was made after %v, want position %d of history %d", got, position, history)
	}
}

func (r *traveller) move(to, shared uint64, meanwhile func()) {
	resume, err := r.Recheck(0)
	noError(r.T, err)
	noError(r.T, r.LeaveHistory(Move{Left: r.follows.Load(), Entered: to, Shared: shared, Last: shared, Holds: func(uint64) uint64 { return 0 }}))
	meanwhile()
	r.follows.Store(to)
	resume()
}

func TestAWritesPositionIsNeverRaised(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newTraveller(t)
		r.knows.Store(50)
		r.queue("rent")
		r.knows.Store(90)
		r.Heard(95)
		r.restart()
		r.wantAfter(1, 50)
		r.move(2, 70, func() {})
		r.wantAfter(2, 50)
		r.move(3, 40, func() {})
		r.wantAfter(3, 40)
		r.move(4, 30, func() { r.queue("fee") })
		r.wantAfter(4, 30)
		resume, err := r.RollBack()
		noError(t, err)
		resume()
		r.restart()
		r.wantAfter(4, 0)
	})
}

func TestAnEarlierReleasesEntryIsPlacedByItsStoredPosition(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newTraveller(t)
		noError(t, r.insert(&wire.QueuedWrite{Ordered: true, QueuedAfter: 50, Transaction: &wire.Transaction{Sequence: 1, Key: "rent", Program: []byte("pay")}}))
		r.knows.Store(90)
		r.wantAfter(1, 50)
		r.move(2, 40, func() {})
		r.wantAfter(2, 40)
	})
}

// A leader below level 4 goes by dates.
func TestNoClockOfTheDevicesMakesAWriteLookYounger(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, skew := range []time.Duration{-year, 0, year} {
		bubble.Test(t, func(t *testing.T) {
			r, heard := newTraveller(t), time.Now().UnixMilli()
			r.strandMs.Store(heard)
			r.NoteTime()
			time.Sleep(time.Hour)
			r.strandMs.Store(0)
			r.skew.Store(int64(skew))
			r.restart()
			r.queue("rent")
			time.Sleep(year)
			r.skew.Store(0)
			r.strandMs.Store(time.Now().UnixMilli())
			r.restart()
			if tx := r.last(); tx.GetQueuedMs() != heard || tx.GetWaitedMs() != 0 || tx.GetWaitedAtMostMs() != 0 {
				t.Errorf("with a clock that was %v off, it is sent as %v", skew, tx)
			}
		})
	}
}

func TestADoubtIsNotAmendedByARepeatOnAHistoryThatWasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, tx := newTraveller(t), &wire.Transaction{Key: "rent", Program: []byte("pay")}
		id, err := r.Settle(t.Context(), ID{7, 1}, tx)
		noError(t, err)
		r.NoteVerdict(t.Context(), tx, &wire.Verdict{Position: 50})
		r.move(2, 40, func() {})
		ordinals, m, err := r.oldest(&r.doubts, func() {})
		noError(t, err)
		unrun := &wire.Verdict{Failure: wire.FailureOf(failure.New(failure.NoQuorum, "it never will"))}
		noError(t, r.record(&r.doubts, ordinals, m, []courier.Answer{{Verdict: unrun}}))
		if w, err := r.Get(id); w.State != Rejected || err != nil {
			t.Errorf("the doubt is %+v, %v", w, err)
		}
	})
}
