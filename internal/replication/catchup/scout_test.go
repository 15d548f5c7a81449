// These tests move many megabytes, which is slow under the race detector.

//go:build !race

package catchup

import (
	"testing"
	"time"
)

func (u *uplink) setRate(rate float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.rate = rate
}

func TestACopyFindsTheOneFastDonorAmongSlowOnes(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		slow, slower, fast := w.add().commit(4000, 0), w.add().commit(4000, 0), w.add().commit(4000, 0)
		slow.uplink.rate, slower.uplink.rate, fast.uplink.rate = 30e3, 10e3, 2e6
		w.add().mustReach(fast, 40*time.Second, Options{Trusted: list(slow, slower, fast)})
	})
}

func TestACopyLeavesADonorThatTurnsSlow(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		first, second := w.add().commit(6000, 0), w.add().commit(6000, 0)
		first.uplink.rate, second.uplink.rate = 100e3, 100e3
		time.AfterFunc(30*time.Second, func() { first.uplink.setRate(10e3) })
		w.add().mustReach(second, 160*time.Second, Options{Trusted: list(first, second)})
	})
}

func TestACopyThatItsOwnLinkLimitsStaysAndWastesLittle(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		first, second, third, phone := w.add().commit(6000, 0), w.add().commit(6000, 0), w.add().commit(6000, 0), w.add()
		phone.downlink.rate = 30e3
		time.AfterFunc(scoutEvery, func() { phone.downlink.setRate(80e3) }) // just as the first race begins
		phone.mustReach(first, 180*time.Second, Options{Trusted: list(first, second, third)})
		if wasted := second.bytes.Load() + third.bytes.Load(); wasted == 0 || wasted > first.bytes.Load()/25 {
			t.Errorf("its rivals sent %d bytes, and the donor %d", wasted, first.bytes.Load())
		}
	})
}
