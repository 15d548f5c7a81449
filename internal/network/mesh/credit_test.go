package mesh

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayconn"
)

// toRelay sends a frame as it is, through the device's only relay.
func (d *device) toRelay(f hop.Frame) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.onlyRelay().Send(time.Now(), f)
	d.kick()
}

func (d *device) onlyRelay() *relayconn.Conn {
	for _, p := range d.peers.byID {
		if at := p.relayInUse(); at != nil {
			return at
		}
	}
	panic("it has reached nobody")
}

// A relay gives a silent host no more asks, and an idle host has nothing to say until it is asked.
func TestAnIdleHostIsNotShutOffByAsksThatItDidNotAnswer(t *testing.T) {
	for name, ask := range map[string]func(t *testing.T, host, other *device){
		"a stranger's junk": func(_ *testing.T, host, other *device) {
			for i := range 10 {
				other.toRelay(hop.Frame{Type: hop.TypeCall, Class: hop.Live, ToStorage: true, Device: host.id, Body: []byte{0xff, byte(i)}})
			}
		},
		"calls lost in a moment's outage": func(t *testing.T, host, other *device) {
			worldOf(t).SetFilter(func(_, to netip.AddrPort, _ []byte) bool { return to.Addr().String() != ownHost })
			for range 10 {
				other.Send(host.id, link.Message{Lane: link.Urgent, Data: []byte("pay")})
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(timing.LineWait)
			worldOf(t).SetFilter(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				_, addresses := startRelays(t, 1)
				worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 20 * time.Millisecond})
				host := startDevice(t, "host", onOwnHost).join(addresses, true, "phone").awaitHomes(t, 1)
				other := startDevice(t, "other", relayedOnly).join(addresses, false, "host")
				phone := startDevice(t, "phone", relayedOnly).join(addresses, false, "host")
				for range 8 { // so that not every round can end in a keepalive
					phone.reach(t, host.id, 20*time.Second)
					other.reach(t, host.id, 20*time.Second)
					time.Sleep(time.Second)
					ask(t, host, other)
					time.Sleep(2 * timing.LineWait)
					if took := phone.reach(t, host.id, 20*time.Second); took > timing.LineWait {
						t.Errorf("the host was out of reach for %v", took)
					}
				}
			})
		})
	}
}

func TestAStrangersSessionTakesNoneOfAHostsCredit(t *testing.T) {
	for name, areMembers := range map[string]bool{"members": true, "strangers": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				_, addresses := startRelays(t, 1)
				worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 5 * time.Millisecond})
				host, members := startDevice(t, "host", onOwnHost).join(addresses, true).awaitHomes(t, 1), []string{"phone"}
				var crowd []*device
				for i := range 40 {
					crowd = append(crowd, startDevice(t, fmt.Sprint(i), relayedOnly).join(addresses, false, "host"))
					if crowd[i].reach(t, host.id, time.Second); areMembers {
						members = append(members, fmt.Sprint(i))
					}
				}
				host.join(addresses, true, members...)
				time.Sleep(2 * timing.Visit)

				// A member's call that nobody answers brings the host down to its least pace.
				host.mu.Lock()
				host.calls.incoming = []incomingCall{{caller: idOf("phone"), at: time.Now()}}
				host.mu.Unlock()
				for range 20 {
					locked(host, func() bool { host.kick(); return true })
					time.Sleep(50 * time.Millisecond)
				}
				for _, d := range crowd {
					d.Send(host.id, link.Message{Lane: link.Urgent, Data: []byte("pay")})
				}
				time.Sleep(timing.LineWait)
				if passed := len(host.inbox); (passed == len(crowd)) == areMembers {
					t.Errorf("%d of %d got through", passed, len(crowd))
				}
			})
		})
	}
}

// The fellow may share just one of the host's strands, and anyone who founds a strand can supply one.
func TestAFellowsSlowLinkHoldsNoneOfAHostsVisitorsBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		host := startHub(t, "host", addresses, "server")
		fellow := startDevice(t, "server", onOwnHost).becomeHub(addresses, "host")
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 5 * time.Millisecond})
		fellow.reach(t, host.id, time.Second)
		host.reach(t, fellow.id, time.Second)
		for i := range 300 {
			worldOf(t).SetLink(ownHost, packetnet.Link{Delay: time.Duration(5+min(2*i, 350)) * time.Millisecond})
			host.Send(fellow.id, link.Message{Lane: link.Urgent, Data: []byte("?entries")})
			if time.Sleep(20 * time.Millisecond); locked(host, host.relays.Pressed) {
				t.Fatalf("the host is pressed after %d messages", i)
			}
		}
	})
}
