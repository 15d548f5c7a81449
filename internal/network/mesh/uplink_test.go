package mesh

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

// A tenth of the link goes to a feed, which comes in bursts.
func TestBulkMakesWayForBurstsOfTheFeed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const uplink, piece, burst, period = 2_500_000, 20_000, 12_000, 20 * time.Second
		phones, readers, random := numberedNames(9)[:3], numberedNames(9)[3:], rand.New(rand.NewPCG(1, 0))
		_, addresses := startRelays(t, 1)
		worldOf(t).SetLink(ownHost, packetnet.Link{Up: uplink, Delay: 30 * time.Millisecond})
		storage := startDevice(t, "storage", onOwnHost).join(addresses, true, append(numberedNames(9), "busy")...).awaitHomes(t, 1)
		busy := startDevice(t, "busy", relayedOnly).join(addresses, false, "storage")
		var behind, fed []*device
		for _, name := range phones {
			behind = append(behind, startDevice(t, name, relayedOnly).join(addresses, false, "storage").awaitHomes(t, 1))
		}
		for _, name := range readers {
			fed = append(fed, startDevice(t, name, relayedOnly).join(addresses, false, "storage").awaitHomes(t, 1))
		}
		run := func(period time.Duration) (p90 time.Duration, used float64) {
			var waits []time.Duration
			for end := time.Now().Add(period); time.Now().Before(end); {
				for _, d := range behind {
					for storage.Unsent(d.id, link.Bulk) < uplink {
						storage.Send(d.id, link.Message{Lane: link.Bulk, Data: make([]byte, piece)})
					}
					for ; len(d.inbox) > 0; <-d.inbox {
						used += piece / period.Seconds() / uplink
					}
				}
				time.AfterFunc(time.Duration(random.Int64N(int64(300*time.Millisecond))), func() {
					for _, d := range fed {
						storage.Send(d.id, link.Message{Lane: link.Steady, Data: make([]byte, burst)})
					}
				})
				waits = append(waits, busy.waits(t, storage, 300*time.Millisecond)...)
			}
			slices.Sort(waits)
			return waits[len(waits)*9/10], used
		}
		calm := busy.waits(t, storage, time.Second)[0]
		run(period / 4)
		p90, used := run(period)
		if t.Logf("one echo in ten queued over %v, and bulk had %.2f of the link", p90-calm, used); p90-calm > 18*time.Millisecond || used < 0.76 {
			t.Fail()
		}
	})
}
