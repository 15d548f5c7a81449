// These tests move many megabytes, which is slow under the race detector.

//go:build !race

package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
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

// Each donor here wins a race, and is as slow as the others once it has the transfer.
func TestACopyDoesNotGoBackAndForthBetweenDonorsThatOnlyStartFast(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		first, second, phone := w.add().commit(6000, 0), w.add().commit(6000, 0), w.add()
		var moves atomic.Int32
		var anchor atomic.Pointer[device]
		call := func(ctx context.Context, peer ids.Device, lane link.Lane, encoded []byte) ([]byte, error) {
			request, donor := new(catchuppb.Request), w.devices[peer]
			ok(t, proto.Unmarshal(encoded, request))
			if asked := request.GetGet().GetPages(); len(asked) > 1 && asked[len(asked)-1] == asked[0]+uint32(len(asked)-1) {
				if donor.uplink.setRate(30e3); anchor.Swap(donor) != donor {
					moves.Add(1)
				}
			} else if anchor.Load() != donor {
				donor.uplink.setRate(300e3)
			}
			return phone.call(ctx, peer, lane, encoded)
		}
		_, err := Fetch(t.Context(), phone.pages, Options{Trusted: list(first, second), Call: call})
		if err != nil || moves.Load() > 6 {
			t.Errorf("it took %d donors in turn: %v", moves.Load(), err)
		}
	})
}

func TestACopyThatPaysForItsBytesRunsNoRace(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		slow, fast := w.add().commit(2000, 0), w.add().commit(2000, 0)
		slow.uplink.rate, fast.uplink.rate = 30e3, 2e6
		w.add().mustReach(slow, 180*time.Second, Options{Trusted: list(slow, fast), Metered: func() bool { return true }})
		if wasted := fast.bytes.Load(); wasted > 0 {
			t.Errorf("a rival sent %d bytes", wasted)
		}
	})
}
