package mesh

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
)

// BenchmarkEcho has a leader answer 40 devices through one relay. An operation is a request and its answer.
func BenchmarkEcho(b *testing.B) {
	for _, window := range []int{1, 8} {
		b.Run(fmt.Sprint("window=", window), func(b *testing.B) {
			_, relays := startRelays(b, 1)
			var names []string
			devices := make(chan *device, 40)
			for i := range cap(devices) {
				names = append(names, fmt.Sprint(i))
				devices <- startDevice(b, names[i], relayedOnly).join(relays, false, "leader")
			}
			leader := startDevice(b, "leader", relayedOnly).join(relays, true, names...).awaitHomes(b, 1)
			request := append([]byte("?"), make([]byte, 255)...)
			b.SetParallelism(max(cap(devices)/runtime.GOMAXPROCS(0), 1))
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				d := <-devices
				for waiting := 0; pb.Next(); {
					d.Send(leader.id, link.Message{Lane: link.Urgent, Data: request})
					if waiting++; waiting == window {
						<-d.echoes
						waiting--
					}
				}
			})
		})
	}
}

func BenchmarkBulk(b *testing.B) {
	_, relays := startRelays(b, 1)
	from, to := pair(b, relays, relayedOnly)
	message := make([]byte, 1<<20)
	b.SetBytes(int64(len(message)))
	for range 4 {
		from.Send(to.id, link.Message{Lane: link.Bulk, Data: message})
	}
	for b.Loop() {
		from.Send(to.id, link.Message{Lane: link.Bulk, Data: message})
		<-to.inbox
	}
}

func BenchmarkSetCircle(b *testing.B) {
	_, relays := startRelays(b, 12)
	d, peers := startDevice(b, "server", relayedOnly), make([]ids.Device, 20)
	for i := 0; b.Loop(); i++ {
		strand := ids.Strand{1, byte(i % 100), byte(i / 100 % 100)}
		for j := range peers {
			peers[j] = ids.Device{byte(j), strand[1], strand[2]}
		}
		d.SetCircle(strand, link.Circle{Relays: relays, Peers: peers, Storage: true})
	}
}

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p90-ms": 0.9, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}
