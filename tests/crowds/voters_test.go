//go:build !race

package crowds_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

// Each host can reach a wide relay of its own, and the thin one that they share. So that alone carries the entries,
// and it can't refuse the visitors who come by the others.
func TestAnOverloadEndsWithItsLoadThoughVotersHaveOnlyOneThinRelay(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const usual, tooMany, thin, wide = 15, 80, 100_000, 1_000_000
		p := newPaydayOn(t, []int{thin, wide, wide, wide}, 10)
		relayOf := func(ip string) int {
			return slices.IndexFunc(p.relays, func(address string) bool { return strings.HasPrefix(address, ip+":") })
		}
		isCut := func(host, relay netip.AddrPort) bool {
			h, r := slices.Index(p.hostIPs[:], host.Addr().String()), relayOf(relay.Addr().String())
			return h >= 0 && r > 0 && r != h+1
		}
		p.packets.SetFilter(func(from, to netip.AddrPort, _ []byte) bool { return !isCut(from, to) && !isCut(to, from) })
		time.Sleep(100 * time.Second) // until the relays have forgotten those hosts

		peak := p.offer(tooMany, 6*time.Second)
		p.offer(usual, 8*time.Second) // the last of the peak's payers wait for six
		after := p.offer(usual, 6*time.Second)
		p.paying.Wait()
		if t.Logf("%.2f paid within a second at the peak, and %.2f after it", peak(), after()); peak() > 0.7 {
			t.Error("the peak must be too much")
		}
		if after() < 0.8 {
			t.Error("the overload has outlasted its load")
		}
	})
}
