package mesh

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

func TestARelayThatReplaysAReplyKeepsNoVisitor(t *testing.T) {
	inParish(t, func(p *parish) {
		p.probe()
		home := p.home()
		reply := locked(p.hub.device, func() []byte {
			return p.hub.peers.byID[p.phone.id].reception.Reply(time.Now(), link.Message{Letter: true, Data: []byte("standing")})
		})
		replay := func() bool {
			p.phone.receivePacket(time.Now(), route{relay: p.phone.relays.Conn(home.address), conn: 1}, hop.Frame{Type: hop.TypeSend, Body: bytes.Clone(reply)})
			return true
		}
		locked(p.phone.device, replay)
		liar := netip.MustParseAddrPort(home.address.HostPort)
		p.SetFilter(func(from, to netip.AddrPort, _ []byte) bool { return from != liar && to != liar })
		for after := oneTrip; after < timing.GiveUp; after += oneTrip {
			defer time.AfterFunc(after, func() { locked(p.phone.device, replay) }).Stop()
		}
		p.within(2*link.RepeatAfter(0)+oneTrip, p.pay())
	})
}

func TestAWrongClockCostsManyStrandsOneRoundTripToo(t *testing.T) {
	inParish(t, func(p *parish) {
		p.phone.mu.Lock()
		p.phone.calls.stamp = uint64(time.Now().Add(time.Hour).UnixNano())
		p.phone.mu.Unlock()
		for i := range letter.MaxMessages {
			p.phone.Send(p.hub.id, link.Message{Letter: true, Data: fmt.Append(nil, "?probe ", i)})
		}
		if time.Sleep(2 * oneTrip); len(p.phone.echoes) != letter.MaxMessages {
			p.Errorf("%d probes have been answered", len(p.phone.echoes))
		}
		p.wantHandshakes(0)
	})
}

func TestABurstOfProbesThatIsLostNeedsOnlyOneRepeat(t *testing.T) {
	inParish(t, func(p *parish) {
		p.probe()
		p.lose(true, func(int) bool { return true })
		for i := range letter.MaxMessages - 1 {
			p.phone.Send(p.hub.id, link.Message{Letter: true, Data: fmt.Append(nil, "?probe ", i)})
		}
		time.Sleep(link.RepeatAfter(0))
		p.SetFilter(nil)
		p.phone.Repeat(p.hub.id)
		if time.Sleep(2 * oneTrip); len(p.phone.echoes) != letter.MaxMessages-1 {
			p.Errorf("%d probes have been answered", len(p.phone.echoes))
		}
	})
}

func TestAReplyCountsThoughThePhoneHasCalledMeanwhile(t *testing.T) {
	inParish(t, func(p *parish) {
		const oneWay = 1500 * time.Millisecond
		p.SetLink(phoneHost(0), packetnet.Link{Delay: oneWay})
		p.within(2*oneWay+oneTrip, p.probe())
		for time.Sleep(time.Millisecond); len(p.phone.echoes) > 0; {
			<-p.phone.echoes
		}
		p.phone.Send(p.hub.id, link.Message{Lane: link.Urgent, Letter: true, Data: []byte("payment")})
		time.Sleep(oneWay + oneTrip)
		payments := 0
		for len(p.hub.inbox) > 0 {
			if string((<-p.hub.inbox).message) == "payment" {
				payments++
			}
		}
		if payments != 1 {
			p.Errorf("the hub has got the payment %d times", payments)
		}
	})
}

func TestAnOldCallWakesNoStrandOnceItsCallerIsForgotten(t *testing.T) {
	inParish(t, func(p *parish) {
		old := locked(p.phone.device, func() []byte {
			now, queue := time.Now(), new(session.Queue)
			queue.Budget = &p.phone.budget
			queue.Push(now, link.Message{Data: []byte("old probe")}, 1000)
			s := session.New(1, 0)
			call, _ := session.NewCall(p.phone.key, p.hub.id, p.phone.greeting(p.hub.id, now), s.FirstFrames(now, queue))
			s.Dial(now, call)
			packet, _ := s.Next(now, nil, nil, 0)
			return packet
		})
		p.ask(link.Steady, "?feed")
		p.phone.Suspend()
		time.Sleep(2 * time.Minute)
		p.forge(p.hub, p.phone.id, old)
		if p.wantAtHub("?feed"); !p.hub.Heard(p.phone.id).IsZero() {
			p.Error("the phone counts as heard")
		}
	})
}

// The phone has heard the host, but by no greeting that a call's stamp is measured against.
func TestAHostsOldCallIsNotFreshToAPhoneThatHasOnlyVisitedIt(t *testing.T) {
	inParish(t, func(p *parish) {
		p.probe()
		p.forge(p.phone, p.hub.id, callFrom(p.T, "hub", p.phone.device, session.Greeting{Index: 1, Run: 1, Stamp: 1}))
		if time.Sleep(time.Millisecond); len(p.phone.inbox) > 0 {
			p.Error("its message was delivered")
		}
		p.within(2*oneTrip, p.pay())
	})
}

func TestASessionFromAVisitIsResetByAHostThatHasRestarted(t *testing.T) {
	inParish(t, func(p *parish) {
		p.ask(link.Steady, "?feed")
		p.startHub(p.hub.Secrets(), level.Latest)
		p.within(2*time.Second, p.probe())
	})
}

func TestTheRelayMakesAReplysEcho(t *testing.T) {
	inParish(t, func(p *parish) {
		take := record(p.T)
		const size = 500 // which no keepalive has
		p.ask(link.Early, "?"+string(make([]byte, size)))
		time.Sleep(oneTrip)
		fromHub, toPhone := 0, 0
		for _, r := range take() {
			switch {
			case len(r.data) < size:
			case r.from.Addr().String() == hubHost:
				fromHub++
			case r.to.Addr().String() == phoneHost(0):
				toPhone++
			}
		}
		if fromHub != 1 || toPhone != 2 {
			p.Errorf("the hub sent %d packets, and the phone got %d", fromHub, toPhone)
		}
	})
}

func TestAStallIsNotTakenForAVisitsRoundTrip(t *testing.T) {
	inParish(t, func(p *parish) {
		p.SetLink(phoneHost(0), packetnet.Link{Delay: 2 * time.Second})
		p.phone.Send(p.hub.id, link.Message{Letter: true, Data: []byte("?probe")})
		time.Sleep(2 * timing.EchoGap)
		p.SetLink(phoneHost(0), packetnet.Link{Delay: phoneDelay})
		<-p.phone.echoes
		p.within(link.RepeatAfter(0), link.RepeatAfter(p.phone.Delay(p.hub.id)))
	})
}
