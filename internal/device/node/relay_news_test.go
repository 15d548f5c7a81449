package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// foundWith starts a strand on the first relay, and returns its voters.
func (w *world) foundWith(voters int) []*device {
	all := []*device{w.found(w.newNode(w.relays[0]))}
	for len(all) < voters {
		all = append(all, w.admit(all[0], w.newNode(), "admin,storage"))
	}
	w.awaitVoters(voters, all...)
	w.restartWith(all[0]) // so that only the list keeps it at that relay
	all[0].commitsWithin(soon)
	return all
}

// admitWithoutCopy adds a phone that no feed could tell of a change.
func (w *world) admitWithoutCopy(by *device) *device {
	phone := w.newNode()
	s, err := phone.node.JoinWithoutCopy(w.Context(), w.link(by, "write"), "")
	w.must(err)
	w.must(s.WaitReady(w.Context()))
	return phone
}

func (d *device) lists(relays ...*worldRelay) bool {
	return slices.Equal(d.strand().Membership().GetRelays(), addressesOf(relays...))
}

func TestADeviceThatWasOutOfReachHearsOfAChangeOfRelays(t *testing.T) {
	for _, voters := range []int{1, 3} {
		for _, away := range []time.Duration{time.Minute, 8 * time.Minute} {
			t.Run(fmt.Sprint(voters, " voters, ", away), func(t *testing.T) {
				runWorld(t, 2, func(w *world) {
					old, admin := w.relays[0], w.foundWith(voters)[0]
					phone := w.admitWithoutCopy(admin)
					w.block(w.hosts[phone], w.hosts[phone], true)
					w.list(admin, w.relays[1], old)
					time.Sleep(away)
					w.block(w.hosts[phone], w.hosts[phone], false)
					time.Sleep(2 * away)
					old.kill()
					phone.commitsWithin(soon)
				})
			})
		}
	}
}

func TestAChangeOfRelaysIsMadeKnownThoughItsLeaderCrashes(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			runWorld(t, 2, func(w *world) {
				old, all := w.relays[0], w.foundWith(voters)
				phone := w.admitWithoutCopy(all[0])
				leader := all[slices.IndexFunc(all, func(d *device) bool { return d.id == all[0].strand().Status().Leader })]
				w.block(w.hosts[phone], w.hosts[phone], true)
				w.list(leader, w.relays[1], old)
				time.Sleep(oneWay * 10)
				if w.powerOff(leader); voters == 1 {
					leader.start()
				}
				w.block(w.hosts[phone], w.hosts[phone], false)
				time.Sleep(30 * time.Second)
				old.kill()
				phone.commitsWithin(soon)
			})
		})
	}
}

func TestVotersLeaveAFormerRelayOnceEveryMemberHasHeard(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, admin := w.relays[0], w.foundWith(3)[0]
		w.admitWithoutCopy(admin)
		w.list(admin, w.relays[1], old)
		if time.Sleep(3 * time.Minute); old.server.Load().Connections > 0 {
			w.Errorf("the relay has %+v", old.server.Load())
		}
	})
}

// The phone hears of the second change by its feed alone.
func TestNobodyGoesOnCallingARelayThatWasRemoved(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		kept, removed, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phone := w.admit(admin, w.newNode(), "write")
		time.Sleep(time.Minute)
		w.kill(admin) // it forgets its subscribers
		admin.start()
		admin.commitsWithin(soon)
		w.list(admin, removed, nil)
		time.Sleep(time.Minute)
		w.kill(phone)
		w.must(admin.op(roster.RemoveRelay(removed.address)))
		time.Sleep(time.Second)
		if relays := admin.node.Network().Relays(ids.Strand{}); len(relays) != 1 {
			w.Errorf("the voter's status has %+v", relays)
		}
		time.Sleep(time.Hour)
		phone.start()
		w.eventually("the phone has the list", func() bool { return phone.lists(kept) })
		admin.stop()
		time.Sleep(3 * time.Minute)
		if _, err := phone.exec(increment); err == nil || removed.server.Load().Connections > 0 {
			w.Errorf("with no voter it got %v, and the relay has %+v", err, removed.server.Load())
		}
	})
}

// The phone slept through the voter's removal.
func TestAFormerVoterCannotNameARelayToAHiddenDevice(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		listed, trap, voters := w.relays[0], w.relays[1], w.foundWith(3)
		hidden, former, id := w.admitWithoutCopy(voters[0]), voters[2], voters[0].strand().ID()
		hidden.stop()
		voters[0].remove(former)
		w.awaitVoters(2, voters[:2]...)
		former.stop()
		w.restartWith(former, listed)
		hidden.start()
		summons := &wire.Summons{Relays: addressesOf(listed, trap)}
		for range 10 {
			former.node.Network().SetCircle(ids.Strand{1}, link.Circle{Relays: addressesOf(listed), Peers: []ids.Device{hidden.id}})
			former.node.Network().Send(hidden.id, link.Message{Lane: link.Urgent, Data: wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Summons{Summons: summons}})})
			time.Sleep(time.Second)
		}
		if !hidden.lists(listed) || trap.server.Load().Connections > 0 {
			w.Errorf("it lists %v, and the former voter's relay has %+v", hidden.strand().Membership().GetRelays(), trap.server.Load())
		}
		hidden.commitsWithin(soon)
	})
}

// The ticket leaves out the councils since its sender's removal.
func TestAFormerVotersTicketDoesNotUnmaskAnEmptiedDevice(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		listed, trap, former := w.relays[0], w.relays[1], w.foundWith(1)[0]
		hidden, id := w.admit(former, w.newNode(), "write"), former.strand().ID()
		r, err := former.strand().Roster()
		w.must(err)
		ticket := &wire.Ticket{Name: "s", Relays: addressesOf(listed, trap), Consent: r.Devices.Get(hidden.id).Consent, Councils: []*wire.Council{former.strand().Membership().GetCouncil()}}
		hidden.empty()
		w.handOver(former).stop()
		w.restartWith(former, listed)
		w.restartWith(hidden, listed)
		w.eventually("it takes the ticket", func() bool {
			former.node.Network().SetCircle(ids.Strand{1}, link.Circle{Relays: addressesOf(listed), Peers: []ids.Device{hidden.id}})
			former.node.Network().Send(hidden.id, link.Message{Lane: link.Urgent, Data: wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Ticket{Ticket: ticket}})})
			return len(hidden.node.Strands()) == 1
		})
		if time.Sleep(soon); trap.server.Load().Connections > 0 {
			w.Errorf("the former voter's relay has %+v", trap.server.Load())
		}
	})
}

// The outline is from before the change, and arrives after the leader's word of it.
func TestALateOutlineDoesNotBringBackAFormerListOfRelays(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const late = 500 * time.Millisecond
		admin, phone := c.devices[0], c.newDevice()
		address := func(host string) string {
			return relayaddr.Address{HostPort: host + ":1", Key: ids.Device{host[0]}, Weight: 1}.String()
		}
		c.must(admin.op(roster.AddRelay(address("first"))))
		s, err := phone.node.JoinWithoutCopy(c.Context(), admin.invite("write"), "")
		c.must(err)
		c.must(s.WaitReady(c.Context()))
		time.Sleep(time.Minute)
		var isOutline bool // the network asks each message's fate, and then whether it strays
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, data []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			isOutline = wire.Unmarshal(data, e) == nil && e.GetReply().GetBody() != nil
			return oneWay, false
		})
		c.net.SetStray(func(ids.Device) (time.Duration, bool) { return late, isOutline })
		renewed := make(chan error, 1)
		go func() { renewed <- s.RenewOutline(c.Context()) }()
		time.Sleep(late / 4)
		c.must(admin.op(roster.AddRelay(address("second"))))
		c.must(<-renewed)
		if relays := s.Membership().GetRelays(); len(relays) != 2 {
			c.Errorf("it lists %v", relays)
		}
	})
}

// Both calls reach the phone together, and the second names the list that it still has.
func TestAChangeOfRelaysThatIsUndoneAtOnceLeavesTheTrueList(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		kept, mistaken, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phone := w.admitWithoutCopy(admin)
		phone.commitsWithin(soon)
		time.Sleep(time.Second)
		w.block(w.hosts[phone], w.hosts[phone], true)
		w.list(admin, mistaken, nil)
		time.Sleep(time.Second / 2)
		w.list(admin, nil, mistaken)
		time.Sleep(time.Second / 2)
		w.block(w.hosts[phone], w.hosts[phone], false)
		if time.Sleep(time.Minute); !phone.lists(kept) {
			w.Errorf("it lists %v", phone.strand().Membership().GetRelays())
		}
	})
}
