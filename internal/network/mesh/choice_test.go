package mesh

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// In a region each machine has a link of its own. A phone's round trip to the hub takes a little over calmTrip.
const (
	hubHost              = "127.0.2.1"
	hubDelay, phoneDelay = 10 * time.Millisecond, 20 * time.Millisecond
	calmTrip             = 2 * (hubDelay + phoneDelay)
)

func relayHost(i int) string { return fmt.Sprint("127.0.1.", i+1) }
func phoneHost(i int) string { return fmt.Sprint("127.0.3.", i+1) }

type region struct {
	*testing.T
	*packetnet.Net
	relays []string
	hub    *device
	phones []*device
}

func startRegion(t *testing.T, relays, phones int) *region {
	r, names := &region{T: t, Net: worldOf(t)}, numberedNames(phones)
	for i := range relays {
		r.relays = append(r.relays, startRelay(t, relay.Config{Dir: t.TempDir(), Listen: relayHost(i) + ":0"}).Address())
	}
	r.hub = r.start("hub", hubHost, hubDelay).becomeHub(r.relays, names...)
	for i, name := range names {
		r.phones = append(r.phones, r.start(name, phoneHost(i), phoneDelay).join(r.relays, false, "hub"))
		r.phones[i].knowsHub(r.hub)
	}
	return r
}

func (r *region) start(name, host string, delay time.Duration) *device {
	r.SetLink(host, packetnet.Link{Delay: delay})
	return startDevice(r.T, name, Options{Listen: host + ":0", RelayedOnly: true})
}

// relayOf returns the host of the relay through which a phone reaches the hub.
func (r *region) relayOf(phone *device) string {
	host, _, _ := strings.Cut(phone.Path(r.hub.id).Via, ":")
	return host
}

// ask waits for the echo of one message.
func (d *device) ask(t *testing.T, to *device) time.Duration {
	began := time.Now()
	d.Send(to.id, link.Message{Lane: link.Urgent, Data: []byte("?")})
	select {
	case <-d.echoes:
	case <-time.After(10 * time.Second):
		t.Errorf("no echo came, by %+v", d.Path(to.id))
	}
	return time.Since(began)
}

// slowest has every phone ask the hub for a while, with a pause after each answer, and returns the longest wait.
func (r *region) slowest(while, pause time.Duration) time.Duration {
	var asking sync.WaitGroup
	longest := make([]time.Duration, len(r.phones))
	for i, phone := range r.phones {
		asking.Go(func() {
			for began := time.Now(); time.Since(began) < while; time.Sleep(pause) {
				longest[i] = max(longest[i], phone.ask(r.T, r.hub))
			}
		})
	}
	asking.Wait()
	return slices.Max(longest)
}

func (r *region) moves() (n int64) {
	for _, phone := range r.phones {
		n += phone.counted().routes
	}
	return n
}

// between returns a filter that drops a share of the packets between two hosts.
func between(a, b string, loss float64) func(from, to netip.AddrPort, _ []byte) bool {
	random := rand.New(rand.NewPCG(1, 2))
	return func(from, to netip.AddrPort, _ []byte) bool {
		ends := []string{from.Addr().String(), to.Addr().String()}
		return !slices.Contains(ends, a) || !slices.Contains(ends, b) || random.Float64() >= loss
	}
}

func TestASessionLeavesARelayThatTurnsSlowOrLossy(t *testing.T) {
	for name, fault := range map[string]packetnet.Link{
		"a little slower": {Delay: 15 * time.Millisecond},
		"much slower":     {Delay: 200 * time.Millisecond},
		"unsteady":        {Jitter: 40 * time.Millisecond},
		"a little loss":   {Loss: 0.03},
		"much loss":       {Loss: 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startRegion(t, 2, 6)
				r.slowest(3*time.Second, 0)
				r.SetLink(r.relayOf(r.phones[0]), fault)
				r.slowest(10*time.Second, 0)
				if wait := r.slowest(10*time.Second, 0); wait > calmTrip*11/10 {
					t.Errorf("10 s into the fault, a round trip still took %v", wait)
				}
			})
		})
	}
}

// Most pings find such a relay running, above all those that follow an answer.
func TestASessionLeavesARelayThatIsStoppedMoreAndMore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const period, longest, ramp = 170 * time.Millisecond, 85 * time.Millisecond, 6 * time.Second
		r := startRegion(t, 2, 6)
		r.slowest(8*time.Second, 0)
		began := time.Now()
		r.SetLink(r.relayOf(r.phones[0]), packetnet.Link{Wander: func(now time.Time) time.Duration {
			since := now.Sub(began)
			return max(min(since/(ramp/longest), longest)-since%period, 0)
		}})
		r.slowest(10*time.Second, 0)
		if wait := r.slowest(5*time.Second, 0); wait > calmTrip*11/10 {
			t.Errorf("10 s into the fault, a round trip still took %v", wait)
		}
	})
}

func TestAPhoneOnAnUnsteadyLinkSeldomDoubtsItsRelay(t *testing.T) {
	for name, l := range map[string]packetnet.Link{
		"lte": {Delay: 32 * time.Millisecond, Jitter: 13 * time.Millisecond, Loss: 0.01},
		"3g":  {Delay: 100 * time.Millisecond, Jitter: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const wakings = 200
				r := startRegion(t, 4, 1)
				phone := r.phones[0]
				phone.Suspend()
				r.SetLink(phoneHost(0), l)
				phone.Changed()
				for range wakings {
					time.Sleep(time.Minute)
					phone.Resume()
					phone.ask(t, r.hub)
					phone.ask(t, r.hub)
					time.Sleep(time.Second)
					phone.Suspend()
				}
				extra := phone.dials() - wakings
				if t.Log(extra, r.Traffic(phoneHost(0))); extra > wakings/3 {
					t.Errorf("it dialled %d more relays than its home", extra)
				}
			})
		})
	}
}

func TestAQuietSessionLeavesASlowRelayAfterOneSlowAnswer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const pause = 4 * time.Second
		r := startRegion(t, 2, 1)
		r.slowest(3*pause, pause)
		r.SetLink(r.relayOf(r.phones[0]), packetnet.Link{Delay: 25 * time.Millisecond})
		r.slowest(pause, pause)
		if wait := r.slowest(time.Minute, pause); wait > calmTrip*11/10 {
			t.Errorf("a later answer took %v", wait)
		}
	})
}

// The phone's own leg is sound, so it has only the hub's word that the relay is at fault.
func TestASessionLeavesARelayThatIsBadOnlyForItsPeer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 2, 1)
		r.slowest(3*time.Second, 0)
		r.SetFilter(between(hubHost, r.relayOf(r.phones[0]), 0.1))
		r.slowest(10*time.Second, 0)
		if wait := r.slowest(10*time.Second, 0); wait > calmTrip*11/10 {
			t.Errorf("10 s into the fault, a round trip still took %v", wait)
		}
	})
}

func TestAWakingPhoneGetsPastASlowHome(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startRegion(t, 3, 1)
				phone := r.phones[0]
				wake := func() time.Duration {
					time.Sleep(time.Second)
					phone.Suspend()
					time.Sleep(time.Minute)
					phone.Resume()
					return phone.ask(t, r.hub) + phone.ask(t, r.hub)
				}
				wake()
				calm := wake()
				r.SetLink(r.relayOf(phone), packetnet.Link{Delay: delay})
				waits := []time.Duration{wake(), wake(), wake(), wake()}
				if t.Log(calm, waits); waits[0] > 600*time.Millisecond || slices.Max(waits[1:]) > calm*3/2 {
					t.Errorf("a probe and a payment took %v, and then %v", calm, waits)
				}
			})
		})
	}
}

func TestSessionsNeitherReturnToAFitfulRelayNorGatherAtTheNearest(t *testing.T) {
	simulate(t, func(t *testing.T) {
		// A displaced session goes to the nearest relay a little over half the time. Of a dozen, all might by chance.
		r := startRegion(t, 4, 120)
		for i := 1; i < 4; i++ {
			r.SetLink(relayHost(i), packetnet.Link{Delay: 15 * time.Millisecond})
		}
		time.Sleep(20 * time.Minute) // for that to become usual
		const pause = 500 * time.Millisecond
		r.slowest(3*time.Second, pause)
		sessions := func(relay int) int64 {
			return int64(len(slices.DeleteFunc(slices.Clone(r.phones), func(d *device) bool { return r.relayOf(d) != relayHost(relay) })))
		}
		fitful := slices.MaxFunc([]int{1, 2, 3}, func(a, b int) int { return int(sessions(a) - sessions(b)) })
		displaced, atNearest, before := sessions(fitful), sessions(0), r.moves()
		for range 4 {
			for _, delay := range []time.Duration{50 * time.Millisecond, 15 * time.Millisecond} {
				r.SetLink(relayHost(fitful), packetnet.Link{Delay: delay})
				r.slowest(4*time.Second, pause)
			}
		}
		if moves, gained := r.moves()-before, sessions(0)-atNearest; moves != displaced || gained*10 > displaced*9 || atNearest > 70 {
			t.Errorf("%d sessions made %d moves, and the nearest relay gained %d on top of %d", displaced, moves, gained, atNearest)
		}
	})
}

func TestAPeerOrAnOwnLinkThatTurnsSlowMovesNoSession(t *testing.T) {
	for host, dials := range map[string]int64{hubHost: 0, phoneHost(0): 1} {
		t.Run(host, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startRegion(t, 4, 1)
				r.slowest(3*time.Second, 0)
				moves, dialled := r.moves(), r.phones[0].dials()
				for added := 10 * time.Millisecond; added <= 100*time.Millisecond; added += 10 * time.Millisecond {
					r.SetLink(host, packetnet.Link{Delay: phoneDelay + added})
					r.slowest(3*time.Second, 0)
				}
				if moves, dialled = r.moves()-moves, r.phones[0].dials()-dialled; moves > 0 || dialled > dials {
					t.Errorf("%d moves and %d dials", moves, dialled)
				}
			})
		})
	}
}

func TestAWakingPhoneKeepsToItsHomeIfTheNextRelayAilsToo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 2, 1)
		phone := r.phones[0]
		r.slowest(5*time.Second, 0)
		home := r.relayOf(phone)
		r.SetLink(phoneHost(0), packetnet.Link{Delay: 3 * phoneDelay})
		r.slowest(5*time.Second, 0)
		phone.Suspend()
		time.Sleep(time.Minute)
		phone.Resume()
		if phone.ask(t, r.hub); r.relayOf(phone) != home {
			t.Error("it went to the other relay")
		}
	})
}

func TestAnIdleDeviceSendsNoMoreBesideASlowRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 2, 1)
		r.slowest(time.Second, 0)
		idle := func() int {
			before := r.Traffic(phoneHost(0)).Packets
			time.Sleep(5 * time.Minute)
			return r.Traffic(phoneHost(0)).Packets - before
		}
		home := r.relayOf(r.phones[0])
		time.Sleep(time.Minute)
		calm := idle()
		r.SetLink(home, packetnet.Link{Delay: 40 * time.Millisecond})
		if slow := idle(); slow > calm+1 {
			t.Errorf("it sent %d packets, and then %d", calm, slow)
		}
	})
}

func TestALossyDirectPathIsLeftForARelayAndNotSoonTriedAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, relays := startRelays(t, 1)
		worldOf(t).SetLink(phoneHost(0), packetnet.Link{Delay: phoneDelay})
		a := startDevice(t, "a", Options{Listen: phoneHost(0) + ":0"}).join(relays, false, "x")
		x := startDevice(t, "x", Options{Listen: hubHost + ":0"}).join(relays, true, "a").awaitHomes(t, 1)
		goDirect(t, a, x)
		worldOf(t).SetFilter(between(phoneHost(0), hubHost, 0.1))
		a.waits(t, x, 10*time.Second)
		moves := a.counted().routes
		if waits := a.waits(t, x, 40*time.Second); slices.Max(waits) > 3*phoneDelay || a.counted().routes > moves {
			t.Errorf("a round trip took %v, with %d moves", slices.Max(waits), a.counted().routes-moves)
		}
	})
}

// This test and the next use the real clock, so they don't run beside the simulations, which take every core.
func TestUDPThatAnswersPingsButCarriesNoDataGivesWayToTCP(t *testing.T) {
	relays, addresses := startRelays(t, 1)
	w := passOnlyTCP(t, relays[0]).set(func(w *wire) { w.silent, w.largest = false, 1000 })
	a := startDevice(t, "a", relayedOnly).join([]string{w.address}, false, "b").awaitHomes(t, 1)
	b := startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
	eventually(t, time.Minute, "a large message comes", func() bool {
		if a.reach(t, b.id, 10*time.Second); !b.Delivering(a.id, link.Bulk) {
			b.Send(a.id, link.Message{Lane: link.Bulk, Data: make([]byte, 1<<20)})
		}
		return len(a.inbox) > 0
	})
}

func TestLossyUDPGivesWayOnlyToTCPThatIsSound(t *testing.T) {
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, streamLoss := range []float64{0, 0.2} {
		cases.Go(func() { t.Run(fmt.Sprint(streamLoss), func(t *testing.T) { sendByLossyUDP(t, streamLoss) }) })
	}
}

func sendByLossyUDP(t *testing.T, streamLoss float64) {
	relays, addresses := startRelays(t, 1)
	w := passOnlyTCP(t, relays[0]).set(func(w *wire) { w.silent = false })
	a := startDevice(t, "a", relayedOnly).join([]string{w.address}, false, "b").awaitHomes(t, 1)
	b := startDevice(t, "b", relayedOnly).join(addresses, false, "a").awaitHomes(t, 1)
	w.set(func(w *wire) { w.loss, w.streamLoss, w.streamed = 0.2, streamLoss, 0 })
	sendAndCount := func() (streamed int) {
		a.Send(b.id, link.Message{Lane: link.Urgent, Data: make([]byte, 500), Deadline: time.Now().Add(time.Second)})
		time.Sleep(10 * time.Millisecond)
		w.set(func(w *wire) { streamed = w.streamed })
		return streamed
	}
	const handshakeAndTrial = 12_000
	if streamLoss == 0 {
		eventually(t, time.Minute, "TCP carries the messages", func() bool { return sendAndCount() > handshakeAndTrial })
		return
	}
	eventually(t, time.Minute, "it tries TCP", func() bool { return sendAndCount() > 0 })
	for range 300 {
		if streamed := sendAndCount(); streamed > handshakeAndTrial {
			t.Fatalf("TCP carried %d bytes", streamed)
		}
	}
}

func TestAHubKeepsOneTimerForASlowRelayAndNotOneForEachPhone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const phones = 40
		r := startRegion(t, 1, phones)
		r.slowest(10*time.Second, 100*time.Millisecond)
		r.SetLink(relayHost(0), packetnet.Link{Delay: 50 * time.Millisecond})
		r.slowest(3*time.Second, 100*time.Millisecond)
		time.Sleep(time.Second)
		r.hub.mu.Lock()
		defer r.hub.mu.Unlock()
		timers := 0
		for _, p := range r.hub.schedule.timers {
			if p.turn.at.Equal(p.current.choice.reviewAt) {
				timers++
			}
		}
		if timers == 0 || timers > phones/4 {
			t.Errorf("it has %d", timers)
		}
	})
}
