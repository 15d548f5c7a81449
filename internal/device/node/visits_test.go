package node_test

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/strands/strand"
)

// On broadband a probe takes 60 ms, and a commit 100 more.
const wokenPayment = 165 * time.Millisecond

// village is three voters, and a phone that has paid before, on broadband's delays.
type village struct {
	*world
	voters []*device
	phone  *device
	// atPhone counts the packets that it sends and is sent.
	atPhone atomic.Int64
}

func runVillage(t *testing.T, test func(v *village)) {
	runWorld(t, 3, func(w *world) {
		v := &village{world: w}
		v.voters, v.phone = w.foundWithPayee(3)
		for _, r := range w.relays {
			w.packets.SetLink(r.host.String(), packetnet.Link{})
		}
		for _, d := range v.voters {
			w.packets.SetLink(w.hosts[d].String(), packetnet.Link{Delay: 10 * time.Millisecond})
		}
		w.packets.SetLink(w.hosts[v.phone].String(), packetnet.Link{Delay: 20 * time.Millisecond})
		w.packets.SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
			if from.Addr() == w.hosts[v.phone] || to.Addr() == w.hosts[v.phone] {
				v.atPhone.Add(1)
			}
			return w.passes(from.Addr(), to.Addr())
		})
		v.phone.mustExec(increment)
		time.Sleep(time.Second)
		v.phone.node.Suspend()
		time.Sleep(time.Minute)
		test(v)
	})
}

// pay wakes the phone for 3 s beyond its payment, and returns the wait and its packets.
func (v *village) pay() (took time.Duration, packets int64, err error) {
	v.atPhone.Store(0)
	v.phone.node.Resume()
	began := time.Now()
	_, err = v.phone.strand().Submit(v.Context(), strand.Request{Program: v.phone.program(increment)})
	took = time.Since(began)
	time.Sleep(3 * time.Second)
	v.phone.node.Suspend()
	return took, v.atPhone.Load(), err
}

// restartPhone leaves it knowing only what it has saved.
func (v *village) restartPhone() {
	v.phone.node.Resume()
	v.restartWith(v.phone)
	v.phone.node.Suspend()
}

func (v *village) followers() []*device {
	leader := v.voters[0].strand().Status().Leader
	return slices.DeleteFunc(slices.Clone(v.voters), func(d *device) bool { return d.id == leader })
}

func TestAWokenPhonePaysInAFewPacketsAndAsQuicklyWithAFollowerDead(t *testing.T) {
	runVillage(t, func(v *village) {
		// It may ask all three voters, and these are no hubs, so each may be at another relay.
		if took, packets, err := v.pay(); err != nil || took > wokenPayment || packets > 2*3+2 {
			v.Errorf("from sleep it took %v and %d packets: %v", took, packets, err)
		}
		for _, dead := range v.followers() {
			v.kill(dead)
			v.restartPhone()
			if took, packets, err := v.pay(); err != nil || took > wokenPayment || packets > 16 {
				v.Errorf("with %s dead it took %v and %d packets: %v", dead.name, took, packets, err)
			}
			dead.start()
			time.Sleep(time.Minute)
		}
		v.voters[0].wantCount(strand.Fresh, 5)
	})
}

func TestAWokenPhoneOnARadioWaitsForNoLostPacket(t *testing.T) {
	runVillage(t, func(v *village) {
		const radio = 40 * time.Millisecond
		host := v.hosts[v.phone]
		v.packets.SetLink(host.String(), packetnet.Link{Delay: radio})
		for lost := -1; lost <= 16; lost++ { // the first two have it learn its link and the quickest voters
			n := 0
			v.packets.SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
				if from.Addr() != host && to.Addr() != host {
					return true
				}
				n++
				return n != lost
			})
			if took, _, err := v.pay(); err != nil || lost > 0 && took > wokenPayment+2*radio+5*time.Millisecond {
				v.Errorf("without packet %d it took %v: %v", lost, took, err)
			}
		}
	})
}

func TestNoQuorumIsFinalForAWokenPhone(t *testing.T) {
	runVillage(t, func(v *village) {
		dead := v.followers()
		for _, d := range dead {
			v.kill(d)
		}
		if took, _, err := v.pay(); !errors.Is(err, failure.NoQuorum) || took > 5*time.Second {
			v.Errorf("after %v: %v", took, err)
		}
		for _, d := range dead {
			d.start()
		}
		v.phone.node.Resume()
		time.Sleep(time.Minute)
		v.phone.wantCount(strand.Fresh, 2)
	})
}

func TestAWokenPhoneOnAWildLinkPaysOnceForEachPayment(t *testing.T) {
	runVillage(t, func(v *village) {
		v.packets.SetLink(v.hosts[v.phone].String(), packetnet.Link{Delay: 20 * time.Millisecond, Jitter: 150 * time.Millisecond, Loss: 0.1, Duplicate: 0.1})
		paid := 0
		for i := range 60 {
			if i%3 == 0 {
				v.restartPhone()
			}
			if _, _, err := v.pay(); err != nil {
				v.Errorf("payment %d: %v", i, err)
			} else {
				paid++
			}
		}
		v.voters[0].wantCount(strand.Fresh, int64(2+paid))
	})
}

func TestARemovedPhonesGrantsAreOfNoUse(t *testing.T) {
	runVillage(t, func(v *village) {
		v.voters[0].remove(v.phone)
		if _, _, err := v.pay(); !errors.Is(err, failure.Removed) {
			v.Error(err)
		}
		v.voters[0].wantCount(strand.Fresh, 2)
	})
}
