package catchup

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
)

func TestARetiredDonorIsLeftOnlyForOneThatCanBeAsked(t *testing.T) {
	for _, byLog := range []bool{false, true} {
		simulate(t, func(t *testing.T, w *world) {
			phone, old, heir := &follower{device: w.add().commit(500, 0)}, w.add().commit(500, 0), w.add().commit(500, 0)
			if byLog {
				old.logging()
				heir.logging()
			}
			old.commits(200, 500, 2).uplink.rate = 12_000
			heir.commits(200, 500, 2)
			var listed atomic.Pointer[[]ids.Device]
			listed.Store(&[]ids.Device{old.id})
			time.AfterFunc(time.Second, func() { listed.Store(new([]ids.Device)) })
			var before atomic.Int64
			time.AfterFunc(12*time.Second, func() { before.Store(old.bytes.Load()) })
			time.AfterFunc(17*time.Second, func() {
				if old.bytes.Load() == before.Load() {
					t.Errorf("by log %t: the only donor within reach was left", byLog)
				}
				listed.Store(&[]ids.Device{heir.id})
			})
			phone.mustReach(heir, 25*time.Second, Options{
				Trusted: func() []ids.Device { return *listed.Load() }, Retired: func(d ids.Device) bool { return d == old.id }, Replica: phone,
			})
			if heir.bytes.Load() == 0 {
				t.Errorf("by log %t: the heir sent nothing", byLog)
			}
		})
	}
}

func TestACopyGoesBackToARetiredDonorThatWasSilentForAMoment(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, old, heir := w.add(), w.add().commit(500, 0), w.add().commit(500, 0)
		old.uplink.rate = 100_000
		heir.dead.Store(true)
		var listed atomic.Pointer[[]ids.Device]
		listed.Store(&[]ids.Device{old.id})
		time.AfterFunc(time.Second, func() { old.dead.Store(true); listed.Store(&[]ids.Device{heir.id}) })
		time.AfterFunc(10*time.Second, func() { old.dead.Store(false) })
		phone.mustReach(old, time.Minute, Options{
			Trusted: func() []ids.Device { return *listed.Load() }, Retired: func(d ids.Device) bool { return d == old.id },
		})
	})
}

func TestACopyGoesBackToARetiredDonorIfItsHeirIsDeadOrSlower(t *testing.T) {
	for _, byLog := range []bool{false, true} {
		for _, dies := range []bool{false, true} {
			t.Run(fmt.Sprintf("by log %t, dies %t", byLog, dies), func(t *testing.T) {
				simulate(t, func(t *testing.T, w *world) {
					phone, old, heir := &follower{device: w.add().commit(500, 0)}, w.add().commit(500, 0), w.add().commit(500, 0)
					if byLog {
						old.logging()
						heir.logging()
					}
					old.commits(200, 500, 2).uplink.rate = 40_000
					heir.commits(200, 500, 2).uplink.rate = 4_000
					if dies {
						heir.uplink.rate = 40_000
						time.AfterFunc(8*time.Second, func() { heir.dead.Store(true) })
					}
					var listed atomic.Pointer[[]ids.Device]
					listed.Store(&[]ids.Device{old.id})
					time.AfterFunc(time.Second, func() { listed.Store(&[]ids.Device{heir.id}) })
					phone.mustReach(old, 70*time.Second, Options{
						Trusted: func() []ids.Device { return *listed.Load() }, Retired: func(d ids.Device) bool { return d == old.id }, Replica: phone,
					})
					if heir.bytes.Load() == 0 {
						t.Error("the heir was not tried")
					}
				})
			})
		}
	}
}
