package mesh

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

// Catch-up keeps its donor's bulk lane full and leaves the rest to the network, which nobody has told the link's rate.
func TestBulkYieldsOnUnknownLinks(t *testing.T) {
	for _, l := range []struct {
		megabits, flows, bytes int
		roundTrip, delay       time.Duration
		// payloadShare is the part of the link of which bulk must get four fifths. Where much is in flight, it
		// does so only if the packets' headers are left out.
		payloadShare float64
	}{
		{2, 1, 8e6, 60 * time.Millisecond, 45 * time.Millisecond, 1},
		{10, 1, 17e6, 200 * time.Millisecond, 30 * time.Millisecond, 0.92},
		{10, 1, 17e6, 2 * time.Millisecond, 25 * time.Millisecond, 1},
		{100, 1, 42e6, 60 * time.Millisecond, 25 * time.Millisecond, 0.92},
		{16, 3, 24e6, 60 * time.Millisecond, 45 * time.Millisecond, 1},
	} {
		t.Run(fmt.Sprintf("%d Mbit, %v", l.megabits, l.roundTrip), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const piece = 50_000
				uplink, names := l.megabits*125_000, numberedNames(l.flows)
				wires, addresses := startWires(t, 1)
				wires[0].set(func(w *wire) { w.delay = l.roundTrip / 4 })
				storage := startDevice(t, "storage", onOwnHost).join(addresses, true, append(names, "busy")...).awaitHomes(t, 1)
				busy := startDevice(t, "busy", relayedOnly).join(addresses, false, "storage")
				var behind []*device
				for _, name := range names {
					behind = append(behind, startDevice(t, name, relayedOnly).join(addresses, false, "storage").awaitHomes(t, 1))
				}
				capUplink(t, ownHost, uplink)
				calm, period := busy.waits(t, storage, time.Second)[0], time.Duration(l.bytes)*time.Second/time.Duration(uplink)
				var waits []time.Duration
				for end := time.Now().Add(period); time.Now().Before(end); {
					for _, d := range behind {
						for storage.Unsent(d.id, link.Bulk) < uplink {
							storage.Send(d.id, link.Message{Lane: link.Bulk, Data: make([]byte, piece)})
						}
					}
					waits = append(waits, busy.waits(t, storage, 100*time.Millisecond)...)
				}
				slices.Sort(waits)
				queued, used := waits[len(waits)*95/100]-calm, 0.0
				for _, d := range behind {
					used += float64(len(d.inbox)) * piece / float64(l.bytes) / l.payloadShare
				}
				if t.Logf("one echo in twenty queued over %v, and bulk had %.2f of the link", queued, used); queued > l.delay || used < 0.8 {
					t.Fail()
				}
			})
		})
	}
}

func TestLongTransfersWithAHubSpreadOverTheRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 4)
		names, used := numberedNames(12), map[string]int{}
		hub := startHub(t, "hub", addresses, names...)
		const requests = 32
		for way, name := range names {
			phone := startDevice(t, name, relayedOnly).join(addresses, false, "hub")
			for range requests {
				phone.Send(hub.id, link.Message{Lane: link.Bulk, Data: []byte("more pages")})
				phone.Spread(hub.id, way)
				time.Sleep(100 * time.Millisecond)
			}
			used[hub.Path(phone.id).Via]++
		}
		if slices.Max(slices.Collect(maps.Values(used))) != len(names)/len(addresses) || len(hub.inbox) != len(names)*requests {
			t.Errorf("the relays had %v phones, and carried %d requests", used, len(hub.inbox))
		}
	})
}

// The flows start a second apart, so the later ones first see the path with a queue in it.
func TestBulkFlowsShareALinkEvenlyAndKeepItsQueueShort(t *testing.T) {
	for _, l := range []struct {
		megabits, flows int
		delay           time.Duration
	}{{4, 5, 30 * time.Millisecond}, {16, 3, 15 * time.Millisecond}} {
		t.Run(fmt.Sprint(l.megabits, " Mbit"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const piece, period = 20_000, 20 * time.Second
				uplink, names := l.megabits*125_000, numberedNames(l.flows)
				_, addresses := startRelays(t, 1)
				worldOf(t).SetLink(ownHost, packetnet.Link{Up: uplink, Delay: 30 * time.Millisecond})
				storage := startDevice(t, "storage", onOwnHost).join(addresses, true, append(names, "busy")...).awaitHomes(t, 1)
				busy := startDevice(t, "busy", relayedOnly).join(addresses, false, "storage")
				calm := busy.waits(t, storage, time.Second)[0]
				var behind []*device
				run := func(period time.Duration) (waits []time.Duration, got []int) {
					got = make([]int, len(behind))
					for end := time.Now().Add(period); time.Now().Before(end); {
						for i, d := range behind {
							for storage.Unsent(d.id, link.Bulk) < uplink {
								storage.Send(d.id, link.Message{Lane: link.Bulk, Data: make([]byte, piece)})
							}
							for ; len(d.inbox) > 0; <-d.inbox {
								got[i] += piece
							}
						}
						waits = append(waits, busy.waits(t, storage, 100*time.Millisecond)...)
					}
					slices.Sort(waits)
					return waits, got
				}
				for _, name := range names {
					behind = append(behind, startDevice(t, name, relayedOnly).join(addresses, false, "storage").awaitHomes(t, 1))
					run(time.Second)
				}
				run(3 * time.Second)
				waits, got := run(period)
				total := 0
				for _, bytes := range got {
					total += bytes
				}
				queued, used := waits[len(waits)*99/100]-calm, float64(total)/period.Seconds()/float64(uplink)
				t.Logf("one echo in 100 queued over %v, and bulk had %.2f of the link: %v", queued, used, got)
				if queued > l.delay || used < 0.8 || 2*l.flows*slices.Min(got) < total {
					t.Fail()
				}
			})
		})
	}
}
