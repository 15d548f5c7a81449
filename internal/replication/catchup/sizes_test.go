package catchup

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// keepAsking has some receivers, numbered from first, ask for so many pages for as long as they are let.
func (d *device) keepAsking(first, count int, pages uint32) (stop func()) {
	ask := func() {
		for phone := range count {
			d.ask(byte(first+phone), openRequest(pages))
		}
	}
	ask()
	return every(seatTimeout/10, ask)
}

func TestACopyWaitsOnlyForOthersOfItsOwnSize(t *testing.T) {
	for name, test := range map[string]struct {
		seated, waiting uint32
		own             int
	}{
		"large copies fill the seats that huge ones leave": {seated: 500_000, waiting: 50_000, own: 600},
		"huge copies queue behind middling ones":           {seated: 1100, waiting: 500_000, own: 1100},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				donor := w.add().commit(test.own, 0)
				leave := donor.keepAsking(0, leastSeats, test.seated)
				defer donor.keepAsking(leastSeats, 200, test.waiting)()
				if test.seated == uint32(test.own) {
					time.AfterFunc(time.Second, leave)
				} else {
					defer leave()
				}
				time.Sleep(time.Millisecond)
				w.add().mustReach(donor, 6*time.Second, Options{Trusted: list(donor)})
			})
		})
	}
}

// Each is over after a few round trips, and would leave the link idle.
func TestACrowdOfMiddlingCopiesIsSoonOver(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones = 100
		took := w.fetchAll(phones, w.add().commit(smallTransfer+100, 0), time.Minute, func(*device) {})
		if t.Log(took[len(took)-1]); len(took) < phones || took[phones-1] > 15*time.Second {
			t.Errorf("%d phones finished, the last after %v", len(took), took[len(took)-1])
		}
	})
}

func TestTransfersThatRunTogetherAreSentToDifferentRelays(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor, ways := w.add().commit(smallTransfer+100, 0), make([]atomic.Int32, leastSeats)
		var fetches sync.WaitGroup
		for i, phone := range []*device{w.add(), w.add(), w.add()} {
			fetches.Go(func() {
				spread := func(_ ids.Device, way int) { ways[i].CompareAndSwap(0, 1<<way) } // a number is given out again once its transfer ends
				if _, err := phone.fetch(time.Minute, Options{Trusted: list(donor), Spread: spread}); err != nil {
					t.Error(err)
				}
			})
		}
		fetches.Wait()
		if all := ways[0].Load() | ways[1].Load() | ways[2].Load(); all != 0b111 {
			t.Errorf("the transfers took the ways %b", all)
		}
	})
}
