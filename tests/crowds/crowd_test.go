//go:build !race

package crowds_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
)

// With twelve relays a host's packets come singly, and it can read about 180 payments' worth a second.
func TestBusyHostsBehindTwelveRelaysCarryACrowdAndRecover(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const usual, tooMany, down = 100, 250, 4 * time.Second
		p := newPaydayOf(t, 12, 0, 36) // so that the crowd never runs out of phones
		var stalledUntil atomic.Int64
		stall := func(now time.Time) time.Duration { return max(time.Unix(0, stalledUntil.Load()).Sub(now), 0) }
		for _, ip := range p.hostIPs {
			p.packets.SetLink(ip, packetnet.Link{Delay: 5 * time.Millisecond, PacketCost: 2600 * time.Microsecond, Wander: stall})
		}
		shares := map[string]func() float64{"at first": p.offer(usual, 3*time.Second)}
		recovers := func(from string) {
			p.offer(usual, 5*time.Second)
			shares["after "+from] = p.offer(usual, 2*time.Second)
			p.offer(usual, time.Second) // or the next fault would catch the last of those
		}

		p.offer(tooMany, 3*time.Second)
		crowd := p.offer(tooMany, 5*time.Second)
		recovers("the crowd")

		p.paying.Go(func() { p.restart[0](down) })
		p.offer(usual, down)
		recovers("a restart")

		stalledUntil.Store(time.Now().Add(2 * time.Second).UnixNano())
		p.offer(usual, 2*time.Second)
		recovers("a stall")
		p.offer(usual, 12*time.Second)
		shares["20 s after the stall"] = p.offer(usual, 2*time.Second)

		p.paying.Wait()
		if t.Logf("%.2f of the crowd paid within a second", crowd()); crowd()*tooMany < 0.8*usual || crowd() > 0.9 {
			t.Error("the crowd must be too large, and most of the usual number must pay")
		}
		for when, share := range shares {
			if t.Logf("%.2f paid within a second %s", share(), when); share() < 0.9 {
				t.Error("that is too few")
			}
		}
	})
}
