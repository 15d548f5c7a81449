package catchup

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
)

// fetchAll has so many new phones fetch from a donor for a while, and returns when each finished, if it did.
func (w *world) fetchAll(phones int, donor *device, within time.Duration, prepare func(*device)) (took []time.Duration) {
	var mu sync.Mutex
	var fetches sync.WaitGroup
	var crowd []*device
	for range phones {
		crowd = append(crowd, w.addOn(vfs.NewMem(), "data"))
	}
	began := time.Now()
	for _, phone := range crowd {
		prepare(phone)
		fetches.Go(func() {
			if _, err := phone.fetch(within, Options{Trusted: list(donor)}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began))
			}
		})
	}
	fetches.Wait()
	return took
}

func TestAFullLinkSeatsFew(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const count, length = 2500, 50 * time.Second
		w.jitter = 2 * time.Millisecond
		donor := w.addOn(vfs.NewMem(), "data").commit(count, 0)
		donor.uplink.rate, donor.lanes = 500_000, new(lanes)
		seated, looks := 0, 0
		stop := every(100*time.Millisecond, func() {
			donor.donor.mu.Lock()
			defer donor.donor.mu.Unlock()
			seated, looks = seated+len(donor.donor.seats.taken), looks+1
		})
		finished := w.fetchAll(20, donor, length, func(*device) {})
		stop()
		// The link needs 11 s for each.
		used, seats := float64(donor.bytes.Load())/donor.uplink.rate/length.Seconds(), float64(seated)/float64(looks)
		if t.Log(seats, finished); used < 0.9 || seats > leastSeats+0.3 || len(finished) < 3 {
			t.Errorf("%.2f of the link was used by %.2f seats, and phones finished after %v", used, seats, finished)
		}
	})
}

func TestShortTransfersAndStorageDontWaitBehindACrowd(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(10, 0)
		for phone := range byte(10) {
			donor.ask(phone, openRequest(1e5))
		}
		if donor.ask(10, openRequest(5e4)).GetOffer() != nil || donor.ask(11, openRequest(5e3)).GetOffer() == nil {
			t.Error("only a much shorter transfer should go ahead")
		}
		pressing := donor.holdings()
		pressing.Pressing = true
		if reply, err := donor.donor.serve(t.Context(), visitor{strand: strand}, pressing, newJob(pressing, openRequest(1e5))); reply.GetOffer() == nil {
			t.Errorf("a storage member got %v, %v", reply, err)
		}
	})
}

// occupy keeps a donor's seats taken.
func (d *device) occupy() (stop func()) {
	sit := func() {
		for phone := range byte(2*leastSeats + 2) {
			d.ask(phone, openRequest(smallTransfer+1))
		}
	}
	sit()
	return every(seatTimeout/100, sit)
}

func TestAWaitingPhoneSendsLittleAndNothingAsBulk(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, donor := w.add().commit(200, 0), w.add().commit(200, 0).commit(3000, 0)
		defer donor.occupy()()
		failures := 0
		_, err := phone.fetch(trialTime-time.Millisecond, Options{Trusted: list(donor), Failed: func() { failures++ }})
		if err == nil || phone.bulkRequests.Load() > 0 || donor.bytes.Load() > 100 || failures > 0 {
			t.Errorf("%d bulk requests, %d bytes of replies, %d failures, error %v", phone.bulkRequests.Load(), donor.bytes.Load(), failures, err)
		}
	})
}

func TestAWaitingPhoneTakesItsPagesFromThePeerThatItIsReferredTo(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, laptop, donor := w.add().commit(200, 0), w.add().commit(200, 0).commit(3000, 0), w.add().commit(200, 0).commit(3000, 0)
		donor.subscribers = []*device{laptop}
		defer donor.occupy()()
		var peers atomic.Pointer[[]ids.Device]
		peers.Store(new([]ids.Device))
		phone.mustReach(donor, 5*time.Second, Options{
			Trusted: list(donor), Untrusted: func() []ids.Device { return *peers.Load() }, Referred: func(d []ids.Device) { peers.Store(&d) },
		})
		if sent := donor.bytes.Load(); sent > 50*wirePage {
			t.Errorf("storage sent %d bytes", sent)
		}
	})
}

func TestAnIdleLinkSeatsMoreSlowPhones(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones, count, phoneRate = 16, 1500, 100_000
		donor := w.add().commit(count, 0)
		took := w.fetchAll(phones, donor, time.Hour, func(phone *device) { phone.downlink.rate = phoneRate })
		if alone := count * wirePage * time.Second / phoneRate; len(took) < phones || took[phones-1] > 2*alone {
			t.Errorf("one phone alone needs %v, and they finished after %v", alone, took)
		}
	})
}

func TestACrowdOfSmallJoinsIsSoonOver(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones = 200
		w.roundTrip = 10 * time.Millisecond
		took := w.fetchAll(phones, w.add().commit(inlinePages+20, 0), time.Minute, func(*device) {})
		if t.Log(took[len(took)-1]); len(took) < phones || took[phones-1] > 8*time.Second {
			t.Errorf("%d phones finished, the last after %v", len(took), took[len(took)-1])
		}
	})
}

func TestManySmallTransfersPassALongQueue(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones = 100
		donor := w.add().commit(inlinePages+70, 0)
		defer every(time.Second, func() {
			for phone := range byte(250) {
				donor.ask(phone, openRequest(1e5))
			}
		})()
		time.Sleep(time.Second + time.Millisecond)
		if took := w.fetchAll(phones, donor, 4*time.Second, func(*device) {}); len(took) < phones {
			t.Errorf("only %d finished", len(took))
		}
	})
}

// Delays that come and go by themselves, as on a radio or a starved processor, are no queue of the transfer's making.
func TestJitterDoesNotStarveATransfer(t *testing.T) {
	for _, worst := range []time.Duration{200 * time.Millisecond, 1600 * time.Millisecond} {
		simulate(t, func(t *testing.T, w *world) {
			const count, base = 1500, 110 * time.Millisecond
			a, b := w.add().commit(count, 0), w.add().commit(count, 0)
			a.uplink.rate, b.uplink.rate, w.roundTrip = 200_000, 200_000, base
			defer every(300*time.Millisecond, func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.roundTrip = base + time.Duration(math.Pow(w.rng.Float64(), 2)*float64(worst))
			})()
			began, ideal := time.Now(), count*wirePage*time.Second/200_000
			w.add().mustReach(a, time.Hour, Options{Trusted: list(a, b)})
			sent := float64(a.bytes.Load()+b.bytes.Load()) / (count * wirePage)
			if t.Log(time.Since(began), sent); time.Since(began) > 3*ideal || sent > 1.2 {
				t.Errorf("with up to %v of jitter; the link needs %v", worst, ideal)
			}
		})
	}
}

func TestPhonesAreServedInTheOrderInWhichTheyCame(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones, count = 9, smallTransfer + 200
		donor := w.add().commit(count, 0)
		donor.uplink.rate, donor.lanes = 1e6, new(lanes)
		var crowd []*device
		for range phones {
			crowd = append(crowd, w.addOn(vfs.NewMem(), "data"))
		}
		var finished atomic.Int32
		var fetches sync.WaitGroup
		for came, phone := range crowd {
			fetches.Go(func() {
				_, err := phone.fetch(time.Hour, Options{Trusted: list(donor)})
				// Those that are seated together may finish in any order.
				if rank := int(finished.Add(1)) - 1; err != nil || rank > came+leastSeats {
					t.Errorf("phone %d finished after %d others, with error %v", came, rank, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		fetches.Wait()
	})
}

func TestPhonesAreSeatedInTheOrderInWhichTheyCame(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor, due, seated := w.add().commit(10, 0), make([]time.Time, 100), 0
		for ; seated < len(due); time.Sleep(50 * time.Millisecond) {
			for came := range due {
				if time.Now().Before(due[came]) {
					continue
				}
				refusal := donor.ask(byte(came), openRequest(1e5)).GetRefusal()
				if due[came] = time.Now().Add(time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond); refusal != nil {
					continue
				}
				// Seats that are free together may be taken in any order.
				if came > seated+2*leastSeats || came < seated-2*leastSeats {
					t.Errorf("phone %d was seated after %d others", came, seated)
				}
				due[came], seated = time.Now().Add(forever), seated+1
			}
		}
	})
}

func TestNoSeatIsKeptForAPhoneThatHasLeft(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(smallTransfer+1, 0)
		for phone := range byte(250) {
			donor.ask(phone, openRequest(1e5))
		}
		time.Sleep(seatTimeout)
		w.add().mustReach(donor, maxVacancy+2*time.Second, Options{Trusted: list(donor)})
	})
}

func TestTinyTransfersNeedNoSeat(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones = allSeats + 10
		took := w.fetchAll(phones, w.add().commit(tinyTransfer, 0), 7*w.roundTrip, func(*device) {})
		if len(took) < phones {
			t.Errorf("only %d finished", len(took))
		}
	})
}
