package mesh

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

// Pings pass such a relay. The other one may have had a fault of its own, which is over, but which the devices remember.
func TestPaymentsLeaveARelayThatLosesOnlyLargePackets(t *testing.T) {
	const pause, large, from, until = 500 * time.Millisecond, 400, 8 * time.Second, 30 * time.Second
	for _, earlier := range []time.Duration{0, 300 * time.Millisecond} {
		for _, way := range []string{"in", "out"} {
			t.Run(fmt.Sprint("on the way ", way, ", after a delay of ", earlier), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					r := startRegion(t, 2, 24)
					for _, delay := range []time.Duration{0, earlier, 0} {
						r.SetLink(relayHost(1), packetnet.Link{Delay: delay})
						r.slowest(10*time.Second, pause)
					}
					lossy, random := netip.MustParseAddr(relayHost(0)), rand.New(rand.NewPCG(1, 0))
					r.SetFilter(func(from, to netip.AddrPort, packet []byte) bool {
						return map[string]netip.AddrPort{"in": to, "out": from}[way].Addr() != lossy || len(packet) < large || random.IntN(3) == 0
					})
					var late, all atomic.Int32
					var paying sync.WaitGroup
					start := time.Now()
					for _, phone := range r.phones {
						paying.Go(func() {
							for ; time.Since(start) < until; time.Sleep(pause) {
								began := time.Now()
								phone.Send(r.hub.id, link.Message{Lane: link.Urgent, Data: append([]byte("?"), make([]byte, large)...)})
								select {
								case <-phone.echoes:
								case <-time.After(10 * time.Second):
								}
								if began.Sub(start) > from {
									if all.Add(1); time.Since(began) > time.Second {
										late.Add(1)
									}
								}
							}
						})
					}
					paying.Wait()
					if t.Logf("%d of %d took over a second", late.Load(), all.Load()); late.Load()*100 > all.Load() {
						t.Fail()
					}
				})
			})
		}
	}
}
