package catchup

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// A third of the donor's uplink carries a busy strand's feed. The brisk manner would queue over 20 ms.
func TestACommittingDonorKeepsItsQueueShort(t *testing.T) {
	for _, jitter := range []time.Duration{0, 2 * time.Millisecond} {
		simulate(t, func(t *testing.T, w *world) {
			const length, liveShare, perTick = 30 * time.Second, 1.0 / 3, 4
			w.jitter = jitter
			donor := w.addOn(vfs.NewMem(), "data").commit(5000, 0)
			donor.uplink.rate = 20e6 / 8
			var waits []time.Duration
			random := rand.New(rand.NewPCG(1, 2))
			donor.donor.Committing()
			stop := every(10*time.Millisecond, func() {
				donor.donor.Committing()
				waits = append(waits, donor.uplink.send(0))
				for at := random.ExpFloat64(); at < perTick; at += random.ExpFloat64() {
					donor.uplink.send(int(donor.uplink.rate * liveShare / 100 / perTick))
				}
			})
			finished := w.fetchAll(20, donor, length, func(*device) {})
			stop()
			slices.Sort(waits)
			used, p99 := float64(donor.bytes.Load())/(donor.uplink.rate*(1-liveShare)*length.Seconds()), waits[len(waits)*99/100]
			t.Logf("jitter %v: used %.2f, queue p50 %v p90 %v p99 %v; finished %v", jitter, used, waits[len(waits)/2], waits[len(waits)*9/10], p99, finished)
			if used < 0.7 || p99 > 17*time.Millisecond || len(finished) == 0 {
				t.Error("phones should use the spare bandwidth, a few at a time, and hardly queue")
			}
		})
	}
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
