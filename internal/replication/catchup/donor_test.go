package catchup

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

func (d *device) serve(from byte, r *catchuppb.Request) (*catchuppb.Reply, error) {
	r.Version = version
	request, _ := proto.Marshal(r)
	encoded, err := d.donor.Serve(context.Background(), ids.Device{0xff, from}, strand, d.holdings(), request)
	reply := new(catchuppb.Reply)
	return reply, errors.Join(err, proto.Unmarshal(encoded, reply))
}

func (d *device) ask(from byte, r *catchuppb.Request) *catchuppb.Reply {
	reply, err := d.serve(from, r)
	ok(d.world.t, err)
	return reply
}

func (d *device) pins() int {
	d.donor.mu.Lock()
	defer d.donor.mu.Unlock()
	return len(d.donor.pins[strand])
}

func openRequest(remaining uint32) *catchuppb.Request {
	return &catchuppb.Request{Remaining: remaining, Kind: &catchuppb.Request_Open{Open: &catchuppb.Open{}}}
}

func getRequest(state *catchuppb.State, count int) *catchuppb.Request {
	return &catchuppb.Request{State: state, Kind: &catchuppb.Request_Get{Get: &catchuppb.Get{Pages: make([]uint32, count)}}}
}

func TestLargeTransfersWaitAndSmallOnesDont(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(10, 0)
		var last uint32
		for phone := range byte(200) {
			refusal := donor.ask(phone, openRequest(1e5)).GetRefusal()
			if (refusal == nil) != (phone < leastSeats) || refusal != nil && refusal.GetRetryAfterMs() < last+100 {
				t.Fatalf("phone %d: %v, after a wait of %d ms for the one before", phone, refusal, last)
			}
			last = refusal.GetRetryAfterMs()
		}
		state := donor.ask(200, openRequest(smallTransfer)).GetOffer().GetState()
		taken := 0
		for donor.ask(200, getRequest(state, maxGet)).GetPages() != nil && taken <= standingPages {
			taken += maxGet
		}
		if taken != standingPages {
			t.Errorf("a receiver that claims to be nearly done took %d pages without a seat", taken)
		}
		if time.Sleep(seatTimeout); donor.ask(5, openRequest(1e5)).GetOffer() == nil {
			t.Error("silent receivers kept their seats")
		}
	})
}

func TestPinsAreSharedAndReleased(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add()
		for phone := range byte(100) {
			donor.commit(10, 1).ask(phone, openRequest(0))
		}
		if pins := donor.pins(); pins != sharePinsFrom {
			t.Errorf("100 receivers hold %d pins", pins)
		}
		donor.donor.Drop(strand, ids.Device{0xff, 0})
		if index, _ := donor.donor.OldestPin(strand); index != 2 {
			t.Errorf("the oldest pin is %d after its receiver was dropped", index)
		}
		time.Sleep(visitTimeout + timing.Sweep)
		donor.donor.mu.Lock()
		defer donor.donor.mu.Unlock()
		if d := donor.donor; len(d.pins)+len(d.visits) > 0 || d.sweeper != nil {
			t.Error("an idle donor still holds something")
		}
	})
}

func TestDropCutsRequestsThatAreWaiting(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(10, 0)
		state := donor.ask(1, openRequest(0)).GetOffer().GetState()
		donor.budget.core <- struct{}{}
		time.AfterFunc(time.Second, func() {
			donor.donor.Drop(strand, ids.Device{0xff, 1})
			<-donor.budget.core
		})
		if reply, err := donor.serve(1, getRequest(state, 1)); err == nil || reply.GetPages() != nil {
			t.Errorf("a dropped device got %v", reply)
		}
		if reason := donor.ask(1, getRequest(state, 1)).GetRefusal().GetReason(); reason != catchuppb.Refusal_GONE {
			t.Errorf("its next request: %v", reason)
		}
	})
}

// FuzzServe checks that no request from a member breaks the donor or draws a large reply.
func FuzzServe(f *testing.F) {
	donor := newWorld(f).add().logging().commit(300, 0)
	state := donor.ask(0, openRequest(0)).GetOffer().GetState()
	compare := &catchuppb.Compare{FirstGroup: 1<<32 - 1, Digests: make([]byte, 3*pages.DigestSize)}
	for _, r := range []*catchuppb.Request{
		openRequest(0), getRequest(state, maxGet), getRequest(state, maxGet+1), getRequest(nil, 1),
		{Kind: &catchuppb.Request_Tail{Tail: &catchuppb.Tail{Offset: 5, Length: 100}}},
		{Kind: &catchuppb.Request_Tail{Tail: &catchuppb.Tail{Offset: 1<<64 - 1, Length: 100}}},
		{State: state, Kind: &catchuppb.Request_Compare{Compare: compare}},
		{Kind: &catchuppb.Request_Get{Get: &catchuppb.Get{Pages: []uint32{1, 1<<32 - 1}, Prefixes: []uint64{0, 0}}}},
	} {
		r.Version = version
		request, _ := proto.Marshal(r)
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		donor.donor.Drop(strand, ids.Device{0xff})
		_, err := donor.serve(0, openRequest(0))
		ok(t, err)
		reply, err := donor.donor.Serve(t.Context(), ids.Device{0xff}, strand, donor.holdings(), request)
		if err != nil && !errors.Is(err, errBadRequest) || len(reply) > maxGet*wirePage {
			t.Errorf("%d bytes, error %v", len(reply), err)
		}
	})
}

func TestTheLogIsHeldBetweenReadingAHeadAndPinningIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(10, 0)
		overtaken := Holdings{Head: func() *store.Snapshot {
			head := donor.pages.Head()
			if needed, pinned := donor.commit(10, 1).donor.OldestPin(strand); !pinned || needed > head.Mark().Index {
				t.Errorf("the log may be trimmed past state %d, which is about to be offered", head.Mark().Index)
			}
			return head
		}}
		_, err := donor.donor.serve(t.Context(), visitor{strand: strand}, overtaken, newJob(overtaken, openRequest(0)))
		ok(t, err)
		if needed, _ := donor.donor.OldestPin(strand); needed != 1 {
			t.Errorf("the log is held after %d, want 1", needed)
		}
	})
}

func TestPagesGoUncompressedOnlyWhenWorkersAreScarce(t *testing.T) {
	for _, c := range []struct{ scarce, backlogged bool }{{false, false}, {true, false}, {true, true}} {
		simulate(t, func(t *testing.T, w *world) {
			const count = 1000
			w.jitter = hurryAfter // or requests would keep in step with the worker
			donor := w.add().commit(count, 0)
			donor.backlogged = c.backlogged
			if c.scarce {
				defer every(time.Millisecond, func() {
					donor.budget.core <- struct{}{}
					time.Sleep(4 * hurryAfter)
					<-donor.budget.core
				})()
			}
			w.add().mustReach(donor, time.Minute, Options{Trusted: list(donor)})
			if sent := donor.bytes.Load(); (c.scarce && !c.backlogged) != (sent > count*wirePage*11/10) {
				t.Errorf("%+v: %d bytes were sent", c, sent)
			}
		})
	}
}

// Each joiner needs a state that holds its own redemption, so they can't share one.
func TestFinishedJoinersDontKeepOthersFromAPin(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add()
		for phone := range byte(3 * maxPins) {
			open := openRequest(0)
			open.GetOpen().AtLeast = donor.commit(10, 1).mark().Index
			if reply := donor.ask(phone, open); reply.GetOffer() == nil || donor.pins() > maxPins {
				t.Fatalf("phone %d got %v, with %d pins", phone, reply, donor.pins())
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestADonorWithNoSpareTimeFinishesTransfersAndBeginsOnlyThoseThatAreAwaited(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(10, 0)
		state := donor.ask(1, openRequest(0)).GetOffer().GetState()
		donor.budget.lag = noRoomAfter
		if donor.ask(1, getRequest(state, 1)).GetPages() == nil {
			t.Error("a transfer was dropped half done")
		}
		first := openRequest(0)
		if first.GetOpen().Empty = true; donor.ask(2, first).GetOffer() == nil {
			t.Error("a joiner was put off")
		}
		var last uint32
		for phone := range byte(200) {
			refusal := donor.ask(3+phone, openRequest(0)).GetRefusal()
			if refusal.GetReason() != catchuppb.Refusal_BUSY || refusal.GetRetryAfterMs() <= last {
				t.Fatalf("phone %d got %v, after a wait of %d ms for the one before", phone, refusal, last)
			}
			last = refusal.GetRetryAfterMs()
		}
		if donor.budget.lag = 0; donor.ask(3, openRequest(0)).GetOffer() == nil {
			t.Error("a phone was put off though there was time")
		}
	})
}

// Recycled pages are poisoned in tests.
func TestAPinKeepsOnlyItsOwnPagesFromBeingRecycled(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(1, 0)
		lent := func() (*pages.Page, pages.Page) {
			head := donor.pages.Head()
			defer head.Release()
			return head.Lend(0), *head.Lend(0)
		}
		pinned, pinnedWas := lent()
		donor.ask(0, openRequest(0))
		donor.commit(1, 1)
		later, laterWas := lent()
		if donor.commit(1, 1); donor.pins() != 1 || *pinned != pinnedWas || *later == laterWas {
			t.Errorf("with %d pins, the pinned page is intact: %t; and a later one: %t", donor.pins(), *pinned == pinnedWas, *later == laterWas)
		}
	})
}

// A store makes the snapshots of its idle strands compact, and recycles their pages.
func TestASlowCopyFromAHostOfManyStrandsGetsThePinnedPages(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const count, others = 12, 600
		donor := w.add().commit(count, 0)
		useOthers := func() {
			for i := range others {
				other, err := donor.store.Pages(ids.Strand{2, byte(i), byte(i >> 8)})
				ok(t, err)
				other.Advance(store.Mark{}, pages.Changes{Count: 1, Pages: map[uint32]*pages.Page{0: {1}}})
			}
		}
		type copying struct {
			state *catchuppb.State
			sum   pages.Checksum
		}
		var copies []copying
		for step := range 3 * count {
			if step < 2*count {
				copies = append(copies, copying{state: donor.ask(byte(step), openRequest(1)).GetOffer().GetState()})
			}
			if step%3 != 0 {
				useOthers()
			}
			if donor.commit(count, step%4); step%10 == 9 {
				_, err := donor.pages.Checkpoint()
				ok(t, err)
			}
			if step%2 == 0 {
				useOthers()
			}
			for i := max(step-count+1, 0); i < len(copies); i++ {
				c, n, request := &copies[i], uint32(step-i), getRequest(copies[i].state, 1)
				request.GetGet().Pages[0] = n
				page, err := pages.Decompress(nil, donor.ask(byte(i), request).GetPages().GetContents(), pages.Size)
				ok(t, err)
				c.sum += pages.Term(n, pages.Hash((*pages.Page)(page)))
			}
			time.Sleep(20 * time.Second)
		}
		for i, c := range copies {
			if uint64(c.sum) != c.state.GetChecksum() {
				t.Errorf("copy %d has pages that are not its state's", i)
			}
		}
	})
}
