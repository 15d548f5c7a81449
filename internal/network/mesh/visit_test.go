package mesh

import (
	"bytes"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// keeper is a device that takes part in visits. It answers a message that starts with '?' by a reply, one that starts
// with '+' by one that is too large for that, and keeps both in its inbox too.
type keeper struct {
	*device
	kept *atomic.Pointer[[]byte]
}

func (k keeper) Secrets() []byte { return *k.kept.Load() }

func (k keeper) KeepSecrets(secrets []byte) error {
	k.kept.Store(&secrets)
	return nil
}

func (k keeper) Receive(from ids.Device, lane link.Lane, message []byte) {
	<-k.ready
	switch message[0] {
	case '!':
		k.echoes <- received{from, lane, message}
		return
	case '?':
		k.Send(from, link.Message{Lane: link.Urgent, Letter: true, Reply: true, Data: append([]byte("!"), message[1:]...)})
	case '+':
		k.Send(from, link.Message{Lane: link.Urgent, Letter: true, Reply: true, Data: bytes.Repeat([]byte("!"), 20_000)})
	}
	k.inbox <- received{from, lane, message}
}

// parish is two relays, a hub, and a phone that has called it once and has since been started again.
type parish struct {
	*testing.T
	*packetnet.Net
	relays     []*testRelay
	addresses  []string
	hub, phone keeper
	// adapt, if set, changes the options of each start.
	adapt func(name string, o *Options)
}

func inParish(t *testing.T, test func(*parish)) {
	simulate(t, func(t *testing.T) {
		p := &parish{T: t, Net: worldOf(t)}
		for i := range 2 {
			r := startRelay(t, relay.Config{Dir: t.TempDir(), Listen: relayHost(i) + ":0"})
			p.relays, p.addresses = append(p.relays, r), append(p.addresses, r.Address())
		}
		p.SetLink(hubHost, packetnet.Link{Delay: hubDelay})
		p.SetLink(phoneHost(0), packetnet.Link{Delay: phoneDelay})
		p.startHub(nil, level.Latest)
		p.startPhone(nil)
		p.probe()
		p.restartPhone()
		time.Sleep(time.Second)
		for len(p.hub.inbox) > 0 {
			<-p.hub.inbox
		}
		test(p)
	})
}

func (p *parish) start(old keeper, name, host string, secrets []byte, own level.Level) keeper {
	if old.device != nil {
		_ = old.Close()
	}
	k := keeper{&device{id: idOf(name), inbox: make(chan received, 256), echoes: make(chan received, 256), ready: make(chan struct{})}, new(atomic.Pointer[[]byte])}
	k.kept.Store(&secrets)
	o := Options{Listen: host + ":0", RelayedOnly: true, Sockets: socketsOf(p.T), Level: own}
	if p.adapt != nil {
		p.adapt(name, &o)
	}
	var err error
	if k.Mesh, err = New(keyOf(name), k, o); err != nil {
		p.Fatal(err)
	}
	close(k.ready)
	p.Cleanup(func() { _ = k.Close() })
	return k
}

func (p *parish) startHub(secrets []byte, own level.Level) {
	p.hub = p.start(p.hub, "hub", hubHost, secrets, own)
	p.hub.becomeHub(p.addresses, "phone").awaitHomes(p, 2)
}

func (p *parish) startPhone(secrets []byte) {
	p.phone = p.start(p.phone, "phone", phoneHost(0), secrets, level.Latest)
	p.phone.join(p.addresses, false, "hub")
}

func (p *parish) restartPhone() {
	_ = p.phone.Close()
	p.startPhone(p.phone.Secrets())
}

// ask sends a message, has it repeated as a courier would, and returns how long its answer took.
func (p *parish) ask(lane link.Lane, text string) time.Duration {
	p.Helper()
	began := time.Now()
	p.phone.Send(p.hub.id, link.Message{Lane: lane, Letter: true, Data: []byte(text)})
	for wait := link.RepeatAfter(0); wait < timing.GiveUp; wait *= 2 {
		select {
		case <-p.phone.echoes:
			return time.Since(began)
		case <-time.After(time.Until(began.Add(wait))):
			p.phone.Repeat(p.hub.id)
		}
	}
	p.Fatalf("no answer came to %.20q, by %+v", text, p.phone.Path(p.hub.id))
	return 0
}

func (p *parish) probe() time.Duration { return p.ask(link.Early, "?probe") }
func (p *parish) pay() time.Duration   { return p.ask(link.Urgent, "?payment") }

func (p *parish) within(limit, took time.Duration) {
	if p.Helper(); took > limit {
		p.Errorf("it took %v, and the limit is %v", took, limit)
	}
}

func (p *parish) wantHandshakes(n int64) {
	if p.Helper(); p.phone.counted().handshakes != n {
		p.Errorf("the phone has made %d handshakes, and not %d", p.phone.counted().handshakes, n)
	}
}

func (p *parish) wantAtHub(texts ...string) {
	p.Helper()
	var got []string
	for time.Sleep(time.Second); len(p.hub.inbox) > 0; {
		got = append(got, string((<-p.hub.inbox).message))
	}
	if !slices.Equal(got, texts) {
		p.Errorf("the hub got %.40q, and not %.40q", got, texts)
	}
}

func (p *parish) hubRemembers() bool {
	return locked(p.hub.device, func() bool { return len(p.hub.peers.byID)+len(p.hub.peers.byIndex)+len(p.hub.visits.byIndex) > 0 })
}

// home is the relay through which the phone writes first.
func (p *parish) home() *testRelay {
	first := p.phone.Relays(testStrand)[0].Address
	return p.relays[slices.IndexFunc(p.relays, func(r *testRelay) bool { return r.address.Public() == first })]
}

// lose drops the packets to or from the phone, for which a test of their number returns true.
func (p *parish) lose(up bool, which func(n int) bool) {
	n := 0
	p.SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
		if end := map[bool]netip.AddrPort{true: from, false: to}[up]; end.Addr().String() != phoneHost(0) {
			return true
		}
		n++
		return !which(n)
	})
}

// forge gives a device a packet as a relay could, which says that it comes from a peer.
func (p *parish) forge(to keeper, from ids.Device, packet []byte) {
	to.mu.Lock()
	defer to.mu.Unlock()
	to.receivePacket(time.Now(), route{relay: to.relays.Conn(p.relays[0].address), conn: 1}, hop.Frame{Type: hop.TypeCalled, Device: from, Body: bytes.Clone(packet)})
	to.deliver()
}

const oneTrip = calmTrip + 5*time.Millisecond

func TestAVisitNeedsNoHandshakeReservationOrGoodbyeAndLeavesNothing(t *testing.T) {
	inParish(t, func(p *parish) {
		take := record(p.T)
		p.within(oneTrip, p.probe())
		p.within(oneTrip, p.pay())
		time.Sleep(3 * time.Second)
		p.phone.Suspend()
		packets := slices.DeleteFunc(take(), func(r recorded) bool {
			return r.from.Addr().String() != phoneHost(0) && r.to.Addr().String() != phoneHost(0)
		})
		if len(packets) != 6 { // the first letter and its reply have echoes, since the round trip was not yet known
			p.Errorf("the phone sent and received %d packets", len(packets))
		}
		p.wantHandshakes(0)
		p.wantAtHub("?probe", "?payment")
		if time.Sleep(3 * letter.Life); p.hubRemembers() {
			p.Error("the hub remembers the phone")
		}
	})
}

func TestAnyOnePacketOfAVisitMayBeLost(t *testing.T) {
	for name, c := range map[string]struct {
		delay, limit time.Duration
	}{"on a short path": {phoneDelay, 2*oneTrip + link.RepeatAfter(0)}, "on a radio, where it costs no wait": {2 * phoneDelay, 4*(2*phoneDelay+hubDelay) + 10*time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			inParish(t, func(p *parish) {
				p.SetLink(phoneHost(0), packetnet.Link{Delay: c.delay})
				for i := range 8 {
					p.restartPhone()
					p.lose(i < 4, func(n int) bool { return n == 1+i%4 })
					p.within(c.limit, p.probe()+p.pay())
					p.wantHandshakes(0)
					p.wantAtHub("?probe", "?payment")
				}
			})
		})
	}
}

func TestAVisitBecomesASessionWithNoHandshakeOrRoundTrip(t *testing.T) {
	large := "?" + string(make([]byte, letter.MaxMessage))
	for name, stay := range map[string]func(p *parish){
		"for a large request": func(p *parish) { p.probe(); p.within(oneTrip, p.ask(link.Urgent, large)) },
		// The relay holds most of it until the phone has proved its address.
		"for a large reply":       func(p *parish) { p.probe(); p.within(3*oneTrip, p.ask(link.Urgent, "+")) },
		"for a large first reply": func(p *parish) { p.within(3*oneTrip, p.ask(link.Early, "+")) },
		"though the nonce is lost": func(p *parish) {
			p.lose(false, func(n int) bool { return n == 1 })
			p.within(time.Second, p.ask(link.Early, "+"))
		},
		"with no probe": func(p *parish) { p.within(2*oneTrip, p.ask(link.Steady, "?feed")) },
		"once it has had all its letters": func(p *parish) {
			for p.probe(); p.phone.counted().letters < letter.MaxMessages; {
				p.pay()
			}
			p.within(oneTrip, p.pay())
		},
	} {
		t.Run(name, func(t *testing.T) {
			inParish(t, func(p *parish) {
				stay(p)
				p.phone.awaitHomes(p, 1)
				time.Sleep(3 * letter.Life)
				p.hub.Send(p.phone.id, link.Message{Lane: link.Steady, Data: []byte("news")})
				p.phone.next(p)
				if p.wantHandshakes(0); p.hub.counted().handshakes != 1 {
					p.Error("the hub has called the phone")
				}
				p.phone.Suspend()
				if time.Sleep(time.Second); p.hubRemembers() {
					p.Error("the hub remembers the phone")
				}
			})
		})
	}
}

func TestASessionFromAVisitSoonGetsKeysThatNoDayKeyOpens(t *testing.T) {
	inParish(t, func(p *parish) {
		p.ask(link.Steady, "?feed")
		time.Sleep(timing.BriefIdle + time.Second)
		p.pay()
		if time.Sleep(time.Second); locked(p.phone.device, func() bool { return p.phone.peers.byID[p.hub.id].current.resumed }) {
			p.Error("it is still in use")
		}
	})
}

func TestAVisitOutlastsARestartOfItsHostOrRelay(t *testing.T) {
	inParish(t, func(p *parish) {
		p.startHub(p.hub.Secrets(), level.Latest)
		p.within(oneTrip, p.probe())
		p.phone.Suspend()
		home := p.home()
		_ = home.Close()
		startRelay(p.T, home.config)
		time.Sleep(time.Minute)
		p.phone.Resume()
		p.within(oneTrip, p.probe())
		p.within(oneTrip, p.pay())
		p.wantHandshakes(0)
	})
}

func TestAVisitLeavesADeadRelayAtItsFirstRepeat(t *testing.T) {
	inParish(t, func(p *parish) {
		dead := netip.MustParseAddrPort(p.home().address.HostPort)
		p.SetFilter(func(from, to netip.AddrPort, _ []byte) bool { return from != dead && to != dead })
		p.within(link.RepeatAfter(0)+oneTrip, p.probe())
		p.within(oneTrip, p.pay())
		p.wantHandshakes(0)
	})
}

func TestAPhoneWhoseGrantIsOfNoUseCallsAndGetsAnother(t *testing.T) {
	for name, spoil := range map[string]func(p *parish){
		"the host has lost its keys": func(p *parish) { p.startHub(nil, level.Latest) },
		"the key has been erased": func(p *parish) {
			secrets := letter.ParseSecrets(p.hub.id, p.hub.Secrets())
			secrets.Keys.Renew(time.Now().Add(letter.KeyLife))
			p.startHub(secrets.Marshal(), level.Latest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inParish(t, func(p *parish) {
				spoil(p)
				p.within(2*oneTrip, p.probe())
				p.wantHandshakes(1)
				p.restartPhone()
				p.within(oneTrip, p.probe())
				p.wantHandshakes(0)
			})
		})
	}
}

func TestAPhoneStopsWritingToAHostThatReadsNoLetters(t *testing.T) {
	inParish(t, func(p *parish) {
		p.startHub(nil, level.Ledger-1)
		p.within(2*time.Second, p.probe())
		p.restartPhone()
		if p.within(oneTrip, p.probe()); p.phone.counted().letters > 0 {
			p.Error("it wrote again")
		}
	})
}

func TestAVisitRenewsItsGrantEachDayAndTheHostErasesOldKeys(t *testing.T) {
	inParish(t, func(p *parish) {
		first := p.phone.Secrets()
		visitAfter := func(days int) {
			_, _ = p.hub.Close(), p.phone.Close()
			for _, r := range p.relays {
				_ = r.Close()
			}
			time.Sleep(time.Duration(days) * 24 * time.Hour)
			for i, r := range p.relays {
				p.relays[i] = startRelay(p.T, r.config)
			}
			p.startHub(p.hub.Secrets(), level.Latest)
			p.restartPhone()
			p.probe()
			time.Sleep(time.Second)
		}
		visitAfter(20)
		visitAfter(20)
		if p.wantHandshakes(0); len(letter.ParseSecrets(p.hub.id, p.hub.Secrets()).Keys) != 2 {
			p.Error("the first key is still on the hub's disk")
		}
		p.startPhone(first)
		p.probe()
		p.wantHandshakes(1)
	})
}

func TestAStrangersLetterIsNotRead(t *testing.T) {
	inParish(t, func(p *parish) {
		p.hub.join(p.addresses, true)
		p.probe()
		p.wantHandshakes(1) // and so has a stranger's limits
	})
}

// oldFirstLetter is one that the phone could have written a while ago, and a relay have kept.
func (p *parish) oldFirstLetter() []byte {
	return locked(p.phone.device, func() []byte {
		v := letter.Begin(time.Now(), p.phone.secrets.Hosts[p.hub.id].Grant, p.phone.greeting(p.hub.id, time.Now()))
		return v.Write(time.Now(), link.Message{Letter: true, Data: []byte("old probe")}, false)
	})
}

func TestAReplayedFirstLetterDisplacesNoVisitOrSession(t *testing.T) {
	inParish(t, func(p *parish) {
		old := p.oldFirstLetter()
		p.probe()
		p.forge(p.hub, p.phone.id, old)
		p.within(oneTrip, p.pay())
		p.ask(link.Steady, "?feed")
		time.Sleep(3 * letter.Life)
		p.forge(p.hub, p.phone.id, old)
		p.within(oneTrip, p.pay())
		p.wantAtHub("?probe", "?payment", "?feed", "?payment")
	})
}

func TestAReplayedFirstLetterSwallowsNothingThatAPhoneIsSentUnasked(t *testing.T) {
	inParish(t, func(p *parish) {
		old := p.oldFirstLetter()
		time.Sleep(unreservedFor)
		p.forge(p.hub, p.phone.id, old)
		p.hub.Send(p.phone.id, link.Message{Lane: link.Urgent, Data: []byte("summons")})
		began := time.Now()
		p.phone.next(p)
		p.within(time.Second, time.Since(began))
	})
}

func TestAForgedUnknownHasNoPaymentSentAgain(t *testing.T) {
	inParish(t, func(p *parish) {
		p.probe()
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("payment")})
		time.Sleep(time.Millisecond)
		p.forge(p.phone, p.hub.id, locked(p.phone.device, func() []byte { return letter.Disown(p.phone.peers.byID[p.hub.id].visit.ID()) }))
		p.probe()
		p.wantHandshakes(0)
		p.wantAtHub("?probe", "payment", "?probe")
	})
}

func TestASlowHostKeepsItsVisitorAtOneRelayAndBoundsItsPackets(t *testing.T) {
	inParish(t, func(p *parish) {
		p.probe()
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("payment")})
		for range 60 { // far more than any courier asks for
			time.Sleep(timing.FirstResend)
			p.phone.Repeat(p.hub.id)
		}
		if sent := p.phone.counted().letters; sent > 7 || p.phone.dials() != 1 {
			p.Errorf("the phone wrote %d letters, through %d relays", sent, p.phone.dials())
		}
		p.wantHandshakes(0)
		p.wantAtHub("?probe", "payment")
	})
}

func TestAnOldFirstLetterWakesNoStrandAndShowsNobodyToBeThere(t *testing.T) {
	inParish(t, func(p *parish) {
		old := p.oldFirstLetter()
		p.phone.Suspend()
		p.forge(p.hub, p.phone.id, old)
		if p.wantAtHub("old probe"); !p.hub.Heard(p.phone.id).IsZero() {
			p.Error("the phone counts as heard")
		}
		time.Sleep(2 * time.Minute)
		p.forge(p.hub, p.phone.id, old)
		p.wantAtHub()
	})
}

func TestAWrongClockCostsAVisitOneRoundTrip(t *testing.T) {
	inParish(t, func(p *parish) {
		p.phone.mu.Lock()
		p.phone.calls.stamp = uint64(time.Now().Add(time.Hour).UnixNano())
		p.phone.mu.Unlock()
		p.within(2*oneTrip, p.probe())
		p.within(oneTrip, p.pay())
		p.wantHandshakes(0)
	})
}

func TestAFirstLetterThatARelayHasHeldBackDivertsNoVerdict(t *testing.T) {
	inParish(t, func(p *parish) {
		p.phone.Send(p.hub.id, link.Message{Letter: true, Data: []byte("?probe")})
		time.Sleep(time.Millisecond)
		held := locked(p.phone.device, func() []byte {
			return p.phone.peers.byID[p.hub.id].visit.Write(time.Now(), link.Message{Letter: true, Data: []byte("probe")}, false)
		})
		<-p.phone.echoes
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("payment")})
		time.Sleep(oneTrip)
		p.forge(p.hub, p.phone.id, held)
		p.hub.Send(p.phone.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("verdict")})
		p.phone.next(p)
	})
}

func TestAMadeUpLetterDoesNotShowWhoIsAMember(t *testing.T) {
	inParish(t, func(p *parish) {
		madeUp := p.oldFirstLetter()
		madeUp[len(madeUp)-1]++
		var drawn [2]int64
		for i, from := range []ids.Device{p.phone.id, idOf("stranger")} {
			before := p.hub.counted().sentBytes
			p.forge(p.hub, from, madeUp)
			locked(p.hub.device, func() bool { p.hub.kick(); return true })
			time.Sleep(time.Millisecond)
			drawn[i] = p.hub.counted().sentBytes - before
		}
		if drawn[0] != drawn[1] || drawn[0] == 0 {
			p.Errorf("a member's drew %d bytes, and a stranger's %d", drawn[0], drawn[1])
		}
	})
}

func TestAHostThatFallsSilentInAVisitIsNotCalled(t *testing.T) {
	inParish(t, func(p *parish) {
		p.probe()
		p.SetLink(hubHost, packetnet.Link{Delay: 2 * time.Second})
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("payment")})
		for range 15 {
			time.Sleep(link.RepeatAfter(0))
			p.phone.Repeat(p.hub.id)
		}
		p.wantHandshakes(0)
	})
}
