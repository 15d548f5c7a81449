package mesh

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
)

// visited is a phone, on its own address, that has a session with a host through one of three relays.
type visited struct {
	host, phone  *device
	inUse, other *testRelay
}

func newVisited(t *testing.T) (v visited) {
	relays, addresses := startRelays(t, 3)
	v.host = startDevice(t, "host", relayedOnly).join(addresses, true, "phone").awaitHomes(t, 1)
	v.phone = startDevice(t, "phone", onOwnHost).join(addresses, false, "host")
	worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 20 * time.Millisecond})
	for range 3 { // by when it has settled on a relay
		v.phone.reach(t, v.host.id, time.Second)
		time.Sleep(2 * time.Second)
	}
	for _, r := range relays {
		if r.address.Public() == v.phone.Path(v.host.id).Via {
			v.inUse = r
		} else {
			v.other = r
		}
	}
	return v
}

func (v visited) say(r *testRelay, wait time.Duration) {
	v.phone.fromRelay(r, hop.Frame{Type: hop.TypeWait, Device: v.host.id, Body: hop.WaitBody(wait)})
}

// count counts the phone's packets from now on. One relay passes nothing to the host, though it answers the phone's pings.
func (v visited) count(t *testing.T, liar *testRelay) *atomic.Int64 {
	var sent atomic.Int64
	worldOf(t).SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
		if from.Addr().String() == ownHost {
			sent.Add(1)
		}
		return from.String() != liar.address.HostPort || to.Addr().String() == ownHost
	})
	return &sent
}

func TestWaitMeansSilenceByEveryRouteAndLosesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		v := newVisited(t)
		v.say(v.other, time.Second)
		v.phone.reach(t, v.host.id, 100*time.Millisecond) // only the relay in use is heeded
		time.Sleep(time.Second)
		v.say(v.inUse, 1500*time.Millisecond)
		began := time.Now()
		v.phone.Send(v.host.id, link.Message{Lane: link.Urgent, Data: []byte("pay")})
		if time.Sleep(1400 * time.Millisecond); v.host.Heard(v.phone.id).After(began) || !v.phone.BusyUntil(v.host.id).After(time.Now()) {
			t.Errorf("it was heard at %v, and takes the host for busy until %v", v.host.Heard(v.phone.id), v.phone.BusyUntil(v.host.id))
		}
		if time.Sleep(200 * time.Millisecond); len(v.host.inbox) != 1 {
			t.Error("the message did not follow the wait")
		}
	})
}

func TestADeviceThatWaitsStillAcknowledges(t *testing.T) {
	simulate(t, func(t *testing.T) {
		v := newVisited(t)
		v.say(v.inUse, 1500*time.Millisecond)
		v.phone.Send(v.host.id, link.Message{Lane: link.Urgent, Data: []byte("pay")})
		v.host.Send(v.phone.id, link.Message{Lane: link.Bulk, Data: make([]byte, 100_000)})
		if time.Sleep(time.Second); len(v.phone.inbox) != 1 || v.host.Delivering(v.phone.id, link.Bulk) {
			t.Error("the copy was held up")
		}
	})
}

func TestALyingRelayHoldsADeviceUpOnlyBriefly(t *testing.T) {
	for name, wait := range map[string]time.Duration{"slow": 0, "a short wait": 300 * time.Millisecond, "the longest wait": time.Hour} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				v := newVisited(t)
				sent, began := v.count(t, v.inUse), time.Now()
				v.say(v.inUse, wait)
				v.phone.Send(v.host.id, link.Message{Lane: link.Urgent, Data: []byte("pay")})
				for len(v.host.inbox) == 0 {
					if v.say(v.inUse, wait); time.Since(began) > timing.RelayWord+time.Second {
						t.Fatal("it is still held")
					}
				}
				if time.Since(began) < timing.SlowResend || sent.Load() > 10 {
					t.Errorf("it took %v and %d packets", time.Since(began), sent.Load())
				}
			})
		})
	}
}

func TestASearchEndsOnceNobodyWaits(t *testing.T) {
	for name, leave := range map[string]func(*testing.T, visited){
		"absent": func(_ *testing.T, v visited) { _ = v.host.Close() },
		"silent": func(t *testing.T, _ visited) { worldOf(t).SetLink("127.0.0.1", packetnet.Link{Loss: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				v, awaited := newVisited(t), new(atomic.Bool)
				leave(t, v)
				awaited.Store(true)
				v.phone.Send(v.host.id, link.Message{Lane: link.Early, Data: []byte("probe"), Awaited: awaited})
				if time.Sleep(300 * time.Millisecond); !v.phone.Delivering(v.host.id, link.Early) {
					t.Error("it was given up while somebody waited")
				}
				awaited.Store(false)
				if time.Sleep(timing.MaxResendGap); v.phone.Delivering(v.host.id, link.Early) {
					t.Error("it is still being delivered")
				}
			})
		})
	}
}

func TestADeviceThatAFullRelayRefusesTriesOneOtherAndThenWaits(t *testing.T) {
	for name, allFull := range map[string]bool{"one is full": false, "all are": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				v, world := newVisited(t), worldOf(t)
				var asks atomic.Int64
				world.SetFilter(func(from, to netip.AddrPort, packet []byte) bool {
					if from.Addr().String() != ownHost || !allFull && to.String() != v.inUse.address.HostPort {
						return true
					}
					if len(packet) > 500 {
						asks.Add(1)
					}
					up, _ := hop.ParseUp(packet)
					go world.Inject(to, from, hop.Refusal{Reason: hop.Busy, RetrySeconds: 1, Counter: up.Counter}.Append(nil, up.Conn))
					return false
				})
				v.phone.Send(v.host.id, link.Message{Lane: link.Urgent, Data: make([]byte, 500)})
				if time.Sleep(450 * time.Millisecond); (len(v.host.inbox) == 0) != allFull {
					t.Errorf("%d messages have arrived", len(v.host.inbox))
				}
				time.Sleep(timing.Search)
				if busy := v.phone.BusyUntil(v.host.id).After(time.Now()); allFull && (!busy || asks.Load() > 12) {
					t.Errorf("it asked %d times, and busy = %v", asks.Load(), busy)
				}
			})
		})
	}
}

func TestAHostThatDiesWhileItIsSaidToBeSlowIsSoonBusyNoLonger(t *testing.T) {
	inParish(t, func(p *parish) {
		p.SetLink(hubHost, packetnet.Link{Loss: 1})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Early, Letter: true, Data: []byte("?probe")})
		time.Sleep(time.Millisecond)
		p.phone.fromRelay(p.home(), hop.Frame{Type: hop.TypeWait, Device: p.hub.id, Body: hop.WaitBody(0)})
		for i := range 2 * 4 { // these stand for the crowd, by which a relay finds that a host is silent
			time.Sleep(50 * time.Millisecond)
			p.phone.Send(p.hub.id, link.Message{Lane: link.Early, Letter: true, Data: []byte{'?', byte(i)}})
		}
		if time.Sleep(4 * phoneDelay); p.phone.BusyUntil(p.hub.id).After(time.Now()) {
			p.Error("it still counts as busy")
		}
	})
}

func TestAVisitorThatFullRelaysIgnoreWaitsAndTriesNothingElse(t *testing.T) {
	inParish(t, func(p *parish) {
		var sent atomic.Int64
		refused := map[netip.AddrPort]bool{}
		p.SetFilter(func(from, to netip.AddrPort, packet []byte) bool {
			if from.Addr().String() != phoneHost(0) {
				return true
			}
			if up, _ := hop.ParseUp(packet); !refused[to] {
				go p.Inject(to, from, hop.Refusal{Reason: hop.Busy, RetrySeconds: 1, Counter: up.Counter}.Append(nil, up.Conn))
			}
			refused[to] = true
			sent.Add(1)
			return false
		})
		for i := range 40 {
			if i%10 == 0 {
				p.phone.Send(p.hub.id, link.Message{Lane: link.Early, Letter: true, Key: 1, Data: []byte("?probe")})
			}
			time.Sleep(link.RepeatAfter(0))
			p.phone.Repeat(p.hub.id)
			calls := locked(p.phone.device, func() bool { return p.phone.peers.byID[p.hub.id].mustCall })
			if busy := p.phone.BusyUntil(p.hub.id).After(time.Now()); calls || !busy {
				p.Fatalf("after %d repeats, calling = %v and busy = %v", i, calls, busy)
			}
		}
		if sent.Load() > 20 {
			p.Errorf("it sent %d packets in 8 s", sent.Load())
		}
		p.SetFilter(nil)
		time.Sleep(timing.RelayWord)
		p.within(time.Second, p.probe())
	})
}

func TestALetterThatWasHeldLeavesAsTheWaitEnds(t *testing.T) {
	inParish(t, func(p *parish) {
		const wait = 700 * time.Millisecond
		p.probe()
		p.phone.fromRelay(p.home(), hop.Frame{Type: hop.TypeWait, Device: p.hub.id, Body: hop.WaitBody(wait)})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("?payment")})
		if time.Sleep(wait); len(p.phone.echoes) != 0 {
			p.Error("it did not wait")
		}
		if time.Sleep(2 * oneTrip); len(p.phone.echoes) != 1 {
			p.Error("it waits for a repeat as well")
		}
	})
}

// Its relay has just said that the host is pressed, so each needless ask takes somebody's turn.
func TestAHeldLetterStaysOnceNobodyWaitsForIt(t *testing.T) {
	inParish(t, func(p *parish) {
		const wait = 700 * time.Millisecond
		p.probe()
		before, awaited := p.lettersSent(), new(atomic.Bool)
		awaited.Store(true)
		p.phone.fromRelay(p.home(), hop.Frame{Type: hop.TypeWait, Device: p.hub.id, Body: hop.WaitBody(wait)})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Early, Letter: true, Data: []byte("?probe"), Awaited: awaited})
		time.Sleep(wait / 2)
		awaited.Store(false)
		if time.Sleep(wait); p.lettersSent() != before {
			p.Errorf("it sent %d letters for a payment that was over", p.lettersSent()-before)
		}
	})
}

func TestAnAnswerThatComesDuringAWaitLeavesNothingToRepeat(t *testing.T) {
	inParish(t, func(p *parish) {
		const wait = 700 * time.Millisecond
		p.probe()
		p.SetLink(phoneHost(0), packetnet.Link{Delay: wait / 4})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("?payment")})
		time.Sleep(link.RepeatAfter(0))
		p.phone.fromRelay(p.home(), hop.Frame{Type: hop.TypeWait, Device: p.hub.id, Body: hop.WaitBody(wait)})
		p.phone.Repeat(p.hub.id)
		<-p.phone.echoes
		time.Sleep(wait)
		if repeats := locked(p.phone.device, func() int { return p.phone.peers.byID[p.hub.id].visit.Repeats() }); repeats > 0 {
			p.Errorf("it made %d repeats of a letter that had been answered", repeats)
		}
	})
}

func TestACopyThatStandsAsideSendsNoHeldLetter(t *testing.T) {
	inParish(t, func(p *parish) {
		const wait = 700 * time.Millisecond
		time.Sleep(2 * unreservedFor)
		p.probe()
		p.start(keeper{}, "phone", phoneHost(1), nil, level.Latest).join(p.addresses, false, "hub")
		time.Sleep(time.Second)
		p.phone.fromRelay(p.home(), hop.Frame{Type: hop.TypeWait, Device: p.hub.id, Body: hop.WaitBody(wait)})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("?payment")})
		time.Sleep(wait / 2)
		before := p.lettersSent()
		p.phone.StandAside(testStrand)
		if time.Sleep(wait); p.lettersSent() != before {
			p.Error("it spoke, so its host may now send to it and not to the other copy")
		}
	})
}

func (p *parish) lettersSent() int64 {
	return locked(p.phone.device, func() int64 { return p.phone.counts.letters })
}
