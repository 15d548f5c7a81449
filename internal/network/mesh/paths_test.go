// These tests move many megabytes, which is slow under the race detector.

//go:build !race

package mesh

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

var pathSeeds = flag.Int("path-seeds", 0, "measure transfers on every path, with so many seeds")

const ms, mbit = time.Millisecond, 125_000

// trial is donors that keep a lane to each phone full, through one relay.
type trial struct {
	name           string
	donors, phones int
	lane           link.Lane
	donor, relay   packetnet.Link
	// phone gives a phone's link at some time from the start.
	phone func(seed uint64, at time.Duration) packetnet.Link
	// bystander has another device ask the first donor for echoes, over a link like the phones'. Otherwise a phone asks.
	bystander bool
}

// drawAt is a number from 0 to 1 that is new in each period.
func drawAt(seed uint64, period, at time.Duration) float64 {
	return rand.New(rand.NewPCG(seed, uint64(at/period))).Float64()
}

func wandering(l packetnet.Link, wander func(seed uint64, at time.Duration) time.Duration) func(uint64, time.Duration) packetnet.Link {
	return func(seed uint64, _ time.Duration) packetnet.Link {
		own := l
		own.Wander = func(at time.Time) time.Duration { return wander(seed, time.Duration(at.UnixNano())) }
		return own
	}
}

func profiled(p netlab.Profile) func(uint64, time.Duration) packetnet.Link {
	d := p.Device
	l := packetnet.Link{Delay: d.Delay, Loss: d.Loss, Up: int(d.Up / 8), Down: int(d.Down / 8), Buffer: d.Buffer}
	return wandering(l, func(seed uint64, at time.Duration) time.Duration {
		return time.Duration(netlab.Wander(seed, at) * float64(d.Wander))
	})
}

func steadily(l packetnet.Link) func(uint64, time.Duration) packetnet.Link {
	return func(uint64, time.Duration) packetnet.Link { return l }
}

// run returns the share of the narrowest link that carried messages, and how much longer echoes took than before.
func (tr trial) run(t *testing.T, seed uint64, period time.Duration) (used float64, median, p99 time.Duration) {
	const piece, step = 8000, 20 * ms
	_, addresses := startRelays(t, 1)
	net, donorNames, phoneNames := worldOf(t), numberedNames(tr.donors + tr.phones)[:tr.donors], numberedNames(tr.donors + tr.phones + 1)[tr.donors:]
	start := func(name, ip string, storage bool, peers []string) *device {
		return startDevice(t, name, Options{Listen: ip + ":0", RelayedOnly: true}).join(addresses, storage, peers...).awaitHomes(t, 1)
	}
	setPhones := func(at time.Duration) (down int) {
		for i := range phoneNames {
			l := tr.phone(100*seed+uint64(i), at)
			if net.SetLink(fmt.Sprint("127.0.2.", i+1), l); i < tr.phones {
				down += l.Down
			}
		}
		return down
	}
	setPhones(0)
	net.SetLink("127.0.0.1", tr.relay)
	tr.donor.Delay = 10 * ms
	var donors, phones []*device
	for i, name := range donorNames {
		net.SetLink(fmt.Sprint("127.0.1.", i+1), tr.donor)
		donors = append(donors, start(name, fmt.Sprint("127.0.1.", i+1), true, phoneNames))
	}
	for i, name := range phoneNames {
		phones = append(phones, start(name, fmt.Sprint("127.0.2.", i+1), false, donorNames))
	}
	payer := phones[0]
	if tr.bystander {
		payer = phones[tr.phones]
	}
	calm := payer.openEchoes(donors[0], period)

	var waits []time.Duration
	var paying sync.WaitGroup
	paying.Go(func() { waits = payer.openEchoes(donors[0], period) })
	carried, room, data := 0, 0.0, make([]byte, piece)
	for at := time.Duration(0); at < period; at += step {
		rates := slices.DeleteFunc([]int{setPhones(at), tr.donors * tr.donor.Up, tr.relay.Up}, func(rate int) bool { return rate == 0 })
		room += float64(slices.Min(rates)) * step.Seconds()
		for i, phone := range phones[:tr.phones] {
			for j, donor := range donors { // the flows start a second apart
				for at >= time.Duration(i+j)*time.Second && donor.Unsent(phone.id, tr.lane) < slices.Min(rates)/4 {
					donor.Send(phone.id, link.Message{Lane: tr.lane, Data: data})
				}
			}
			for ; len(phone.inbox) > 0; <-phone.inbox {
				carried += piece
			}
		}
		time.Sleep(step)
	}
	paying.Wait()
	added := func(percent int) time.Duration {
		return (waits[len(waits)*percent/100] - calm[len(calm)*percent/100]).Round(ms)
	}
	return float64(carried) / room, added(50), added(99)
}

// openEchoes asks for an echo every 20 ms, whatever became of the last, and returns the waits in order.
func (d *device) openEchoes(to *device, period time.Duration) []time.Duration {
	const gap, patience = 20 * ms, 5 * time.Second
	waits, began := slices.Repeat([]time.Duration{patience}, int(period/gap)), time.Now()
	for i := range waits {
		time.AfterFunc(time.Duration(i)*gap, func() { d.Send(to.id, link.Message{Lane: link.Urgent, Data: fmt.Append(nil, "?", i)}) })
	}
	over := time.After(period + patience)
	for left := len(waits); left > 0; left-- {
		select {
		case got := <-d.echoes:
			var i int
			_, _ = fmt.Sscanf(string(got.message), "!%d", &i)
			waits[i] = time.Since(began) - time.Duration(i)*gap
		case <-over:
			left = 0
		}
	}
	slices.Sort(waits)
	return waits
}

func one(name string, lane link.Lane, phone func(uint64, time.Duration) packetnet.Link) trial {
	return trial{name: name, donors: 1, phones: 1, lane: lane, phone: phone}
}

var (
	lte, threeG = profiled(netlab.LTE), profiled(netlab.ThreeG)

	knownPaths = []trial{
		one("lte", link.Bulk, lte), one("3g", link.Bulk, threeG), one("lte feed", link.Steady, lte), one("3g feed", link.Steady, threeG),
		one("steady", link.Bulk, steadily(packetnet.Link{Delay: 20 * ms, Down: 20 * mbit, Buffer: time.Second})),
		{name: "lte bystander", donors: 1, phones: 1, lane: link.Bulk, phone: lte, bystander: true},
		{name: "3g bystander", donors: 1, phones: 1, lane: link.Bulk, phone: threeG, bystander: true},
		{name: "ten donors", donors: 10, phones: 1, lane: link.Bulk, phone: lte},
		{name: "full donor", donors: 1, phones: 4, lane: link.Bulk, phone: profiled(netlab.Broadband), donor: packetnet.Link{Up: 20 * mbit, Buffer: time.Second}, bystander: true},
		{name: "full donor lte", donors: 1, phones: 4, lane: link.Bulk, phone: lte, donor: packetnet.Link{Up: 20 * mbit, Buffer: time.Second}, bystander: true},
		{name: "full relay", donors: 3, phones: 3, lane: link.Bulk, phone: profiled(netlab.Broadband), relay: packetnet.Link{Up: 16 * mbit, Buffer: time.Second}, bystander: true},
	}

	// otherPaths are of kinds that the rules were not designed on.
	otherPaths = []trial{
		one("wifi stalls", link.Bulk, wandering(packetnet.Link{Delay: 3 * ms, Down: 40 * mbit, Buffer: 300 * ms}, func(seed uint64, at time.Duration) time.Duration {
			return min(time.Duration(float64(ms)/drawAt(seed, 30*ms, at)), 150*ms)
		})),
		one("slotted", link.Bulk, wandering(packetnet.Link{Delay: 15 * ms, Down: 20 * mbit, Buffer: 500 * ms}, func(_ uint64, at time.Duration) time.Duration {
			return 20*ms - at%(20*ms)
		})),
		one("low orbit", link.Bulk, wandering(packetnet.Link{Delay: 12 * ms, Down: 30 * mbit, Loss: 0.005, Buffer: 200 * ms}, func(seed uint64, at time.Duration) time.Duration {
			return time.Duration(drawAt(seed, 7*time.Second, at)*float64(25*ms) + drawAt(seed, 10*ms, at)*float64(4*ms))
		})),
		one("fading cell", link.Bulk, func(seed uint64, at time.Duration) packetnet.Link {
			l := lte(seed, at)
			l.Down = int(3 * mbit * math.Pow(8, drawAt(seed, 2*time.Second, at)))
			return l
		}),
		one("geostationary", link.Bulk, steadily(packetnet.Link{Delay: 300 * ms, Down: 10 * mbit, Loss: 0.005, Buffer: time.Second})),
		one("shallow", link.Bulk, steadily(packetnet.Link{Delay: 30 * ms, Down: 20 * mbit, Buffer: 4 * ms})),
		one("lossy", link.Bulk, steadily(packetnet.Link{Delay: 30 * ms, Down: 10 * mbit, Loss: 0.1, Buffer: 200 * ms})),
		one("edge", link.Bulk, wandering(packetnet.Link{Delay: 200 * ms, Down: mbit / 4, Loss: 0.02, Buffer: 4 * time.Second}, func(seed uint64, at time.Duration) time.Duration {
			return time.Duration(drawAt(seed, 500*ms, at) * float64(250*ms))
		})),
	}
)

func TestTransfersFillWanderingPathsAndSparePayments(t *testing.T) {
	for _, c := range []struct {
		name   string
		used   float64
		median time.Duration
	}{{"lte", 0.75, 40 * ms}, {"3g", 0.6, 250 * ms}, {"3g feed", 0.6, 250 * ms}, {"full donor", 0.7, 10 * ms}} {
		t.Run(c.name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				tr := knownPaths[slices.IndexFunc(knownPaths, func(tr trial) bool { return tr.name == c.name })]
				used, median, _ := tr.run(t, 1, 15*time.Second)
				t.Logf("%s: it used %.2f of the link, and the median echo took %v longer", c.name, used, median)
				if used < c.used || median > c.median {
					t.Fail()
				}
			})
		})
	}
}

// This is how the tables in journal/filling-the-path.md were made.
func TestMeasurePaths(t *testing.T) {
	if *pathSeeds == 0 {
		t.Skip("it needs -path-seeds")
	}
	for kind, trials := range map[string][]trial{"known": knownPaths, "other": otherPaths} {
		for _, tr := range trials {
			for seed := range uint64(*pathSeeds) {
				t.Run(fmt.Sprint(kind, "/", tr.name, "/", seed), func(t *testing.T) {
					simulate(t, func(t *testing.T) {
						used, median, p99 := tr.run(t, seed, 30*time.Second)
						t.Logf("%s: used %.2f, median %d, p99 %d", tr.name, used, median/ms, p99/ms)
					})
				})
			}
		}
	}
}
