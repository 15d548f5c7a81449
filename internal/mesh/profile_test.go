package mesh

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
)

// These benchmarks time the network's part in a payment. Run them with -benchtime 1x.

type profile struct {
	name            string
	device, storage time.Duration // one way
	loss            float64
}

var profiles = []profile{
	{"broadband", 20 * time.Millisecond, 10 * time.Millisecond, 0},
	{"mobile", 40 * time.Millisecond, 15 * time.Millisecond, 0.01},
}

// start returns two relays' addresses as devices use them, and as storage does.
func (p profile) start(b *testing.B) (forDevices, forStorage []string) {
	relays, _ := startRelays(b, 2)
	for _, r := range relays {
		forDevices = append(forDevices, startWire(b, r).set(func(w *wire) { w.delay, w.loss = p.device, p.loss }).address)
		forStorage = append(forStorage, startWire(b, r).set(func(w *wire) { w.delay = p.storage }).address)
	}
	return forDevices, forStorage
}

// BenchmarkColdCall times the first answer for a device with no socket.
func BenchmarkColdCall(b *testing.B) {
	for _, p := range profiles {
		b.Run(p.name, func(b *testing.B) {
			far, near := p.start(b)
			leader := startDevice(b, "leader", relayedOnly).join(near, true).awaitHomes(b, 2)
			waits := make([]time.Duration, 1000)
			var phones sync.WaitGroup
			for i := range 20 {
				phone := startDevice(b, fmt.Sprint(i), relayedOnly).join(far, false, "leader")
				phones.Go(func() {
					for n := i; n < len(waits); n += 20 {
						phone.Suspend()
						began := time.Now()
						phone.Resume()
						phone.Send(leader.id, link.Message{Lane: link.Early, Data: []byte("?")})
						<-phone.echoes
						waits[n] = time.Since(began)
					}
				})
			}
			phones.Wait()
			reportWaits(b, waits)
		})
	}
}

type handlerFunc func(ids.Device, link.Lane, []byte)

func (h handlerFunc) Receive(from ids.Device, lane link.Lane, message []byte) { h(from, lane, message) }

// BenchmarkBusyStrand times a request and its answer, while each device also gets a feed of 400 entries a second.
func BenchmarkBusyStrand(b *testing.B) {
	const devices, entriesPerSecond, entryBytes, seconds = 10, 400, 400, 30
	for _, p := range profiles {
		b.Run(p.name, func(b *testing.B) {
			far, near := p.start(b)
			var mu sync.Mutex
			var waits, lags []time.Duration
			var names []string
			began := time.Now()
			stamped := func(kind byte, size int) []byte {
				return binary.BigEndian.AppendUint64(append(make([]byte, 0, size), kind), uint64(time.Since(began)))[:size]
			}
			note := handlerFunc(func(_ ids.Device, lane link.Lane, m []byte) {
				mu.Lock()
				defer mu.Unlock()
				sent, into := time.Duration(binary.BigEndian.Uint64(m[1:])), &waits
				if lane == link.Steady {
					into = &lags
				}
				if sent > 10*time.Second {
					*into = append(*into, time.Since(began)-sent)
				}
			})
			for i := range devices {
				names = append(names, fmt.Sprint(i))
			}
			leader := startDevice(b, "leader", relayedOnly).join(near, true, names...).awaitHomes(b, 2)
			var phones []*Mesh
			for _, name := range names {
				m, _ := New(keyOf(name), note, Options{Listen: "127.0.0.1:0", RelayedOnly: true})
				m.SetCircle(testStrand, link.Circle{Relays: far, Peers: []ids.Device{leader.id}})
				phones = append(phones, m)
			}
			random := rand.New(rand.NewPCG(1, 1))
			for tick := time.Tick(time.Second / entriesPerSecond); time.Since(began) < seconds*time.Second; <-tick {
				for i, entry := 0, stamped(0, entryBytes); i < devices; i++ {
					leader.Send(phones[i].keys.self, link.Message{Lane: link.Steady, Data: entry})
					if random.IntN(40) == 0 {
						phones[i].Send(leader.id, link.Message{Lane: link.Urgent, Data: stamped('?', 300)})
					}
				}
			}
			time.Sleep(2 * time.Second)
			for _, m := range phones {
				m.Close()
			}
			slices.Sort(lags)
			b.ReportMetric(lags[len(lags)*99/100].Seconds()*1000, "feed-p99-ms")
			reportWaits(b, waits)
		})
	}
}
