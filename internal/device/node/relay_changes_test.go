package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// soon is how long a member may take to find voters that it can reach.
const soon = 20 * time.Second

func TestAnEmptiedDeviceFindsItsTicketsAtAnyOfItsRelays(t *testing.T) {
	for name, late := range map[string]bool{"that answers": false, "that answers late": true} {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 3, func(w *world) {
				phone := w.newNode()
				old := w.rankedFor(phone)[map[bool]int{false: 2, true: 0}[late]]
				w.restartWith(phone, old)
				w.admit(w.found(w.newNode(old)), phone, "write")
				time.Sleep(time.Minute)
				phone.empty()
				w.block(w.hosts[phone], old.host, late)
				w.restartWith(phone, w.relays...)
				if late {
					time.Sleep(time.Minute)
					w.block(w.hosts[phone], old.host, false)
				}
				phone.commitsWithin(3 * time.Minute)
			})
		})
	}
}

func TestAStrandStaysWholeWhileTwoCopiesOfItsRelayRun(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		old := w.relays[0]
		admin := w.found(w.newNode(old))
		phone, sleeper := w.admit(admin, w.newNode(), "write"), w.admit(admin, w.newNode(), "write")
		sleeper.stop()
		moved := old.copy()
		w.list(admin, moved, nil)
		phone.commitsWithin(time.Second)
		time.Sleep(5 * time.Second)
		w.restartWith(phone)
		phone.commitsWithin(time.Second)
		sleeper.start() // the voter's own relay is still the old copy
		sleeper.commitsWithin(time.Second)

		moved.kill()
		moved.start()
		phone.commitsWithin(soon)
		old.kill()
		for range 60 {
			phone.commitsWithin(time.Second)
			time.Sleep(time.Second)
		}
		sleeper.commitsWithin(soon)
	})
}

// The old copy still answers, so nothing makes the phone's connection fail.
func TestADeviceLeavesARetiredCopyOfARelayForOneThatServes(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, unreached := w.relays[0], w.relays[1]
		admin := w.found(w.newNode(old))
		phone := w.admit(admin, w.newNode(), "write")
		moved := old.copy()
		w.block(w.hosts[phone], moved.host, true)
		w.list(admin, moved, nil)
		time.Sleep(time.Minute)
		w.restartWith(admin)
		unreached.kill()
		old.kill()
		old.successor = unreached.address
		old.start()
		time.Sleep(time.Minute)
		w.block(w.hosts[phone], moved.host, false)
		phone.commitsWithin(findingTime(time.Minute))
	})
}

// The voter withdraws its records at the old address and files them at the new, and both lead to one relay.
func TestARecordOutlastsAChangeOfItsRelaysAddress(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		old := w.relays[0]
		admin := w.found(w.newNode(old))
		sleeper := w.admit(admin, w.newNode(), "write")
		sleeper.stop()
		heir := w.handOver(admin)
		old.kill()
		moved := old.copy()
		w.restartWith(heir, moved)
		heir.commitsWithin(soon)
		w.list(heir, moved, nil)
		time.Sleep(time.Minute)
		w.restartWith(sleeper, moved)
		sleeper.commitsWithin(soon)
	})
}

func TestARestartedRelayGetsAnIdleStrandsRecordsBack(t *testing.T) {
	runWorld(t, 3, func(w *world) {
		voter := w.newNode()
		ranked := w.rankedFor(voter)
		founder := w.found(w.newNode(ranked[2]))
		sleeper := w.admit(founder, w.newNode(), "write")
		sleeper.stop()
		w.admit(founder, voter, "admin,storage")
		w.awaitVoters(2, voter)
		voter.remove(founder)
		founder.stop()
		w.list(voter, ranked[0], nil)
		w.list(voter, ranked[1], nil)
		time.Sleep(10 * time.Minute)
		ranked[2].kill()
		ranked[2].start()
		sleeper.start()
		sleeper.commitsWithin(2 * soon)
	})
}

func TestAPhoneThatCanUseNeitherOfAVotersHomesFindsItAtAnotherRelay(t *testing.T) {
	runWorld(t, 6, func(w *world) {
		voter := w.found(w.newNode(w.relays...))
		phone := w.admit(voter, w.newNode(), "write")
		for _, r := range w.rankedFor(voter)[:5] {
			w.block(w.hosts[phone], r.host, true)
		}
		time.Sleep(10 * time.Minute)
		w.restartWith(phone)
		phone.commitsWithin(soon)
	})
}

// The voter has forgotten its subscribers, and the old relay goes as soon as it is off the list.
func TestARunningDeviceHearsOfEachChangeOfRelays(t *testing.T) {
	joins := map[string]func(w *world, admin, phone *device){
		"with a copy": func(w *world, admin, phone *device) { w.admit(admin, phone, "write") },
		"with none": func(w *world, admin, phone *device) {
			s, err := phone.node.JoinWithoutCopy(w.Context(), w.link(admin, "write"), "phone")
			w.must(err)
			w.must(s.WaitReady(w.Context()))
		},
	}
	for name, join := range joins {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 3, func(w *world) {
				admin, phone := w.found(w.newNode(w.relays[0])), w.newNode()
				join(w, admin, phone)
				for i, old := range w.relays[:2] {
					time.Sleep(time.Minute)
					w.kill(admin)
					w.restartWith(admin)
					admin.commitsWithin(soon)
					w.list(admin, w.relays[i+1], old)
					time.Sleep(2 * time.Second)
					old.kill()
				}
				phone.commitsWithin(soon)
			})
		})
	}
}

// Every member has a copy of the proof that a ticket needs.
func TestAFellowsTicketDoesNotUnmaskAnEmptiedDevice(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		listed, trap := w.relays[0], w.relays[1]
		voter := w.found(w.newNode(listed))
		hidden, nosy := w.admit(voter, w.newNode(), "write"), w.admit(voter, w.newNode(), "read")
		r, err := nosy.strand().Roster()
		w.must(err)
		id := nosy.strand().ID()
		ticket := &wire.Ticket{Name: "s", Relays: addressesOf(listed, trap), Consent: r.Devices.Get(hidden.id).Consent, Councils: []*wire.Council{voter.strand().Membership().GetCouncil()}}
		voter.stop()
		hidden.empty()
		w.restartWith(hidden, listed)
		w.eventually("it takes the ticket", func() bool {
			nosy.node.Network().Send(hidden.id, link.Message{Lane: link.Urgent, Data: wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Ticket{Ticket: ticket}})})
			return len(hidden.node.Strands()) == 1
		})
		if _, err := hidden.exec(increment); err == nil || trap.server.Load().Connections > 0 {
			w.Fatalf("with no voter it got %v, and the member's relay has %+v", err, trap.server.Load())
		}
		voter.start()
		hidden.commitsWithin(soon)
	})
}

// The voter has another relay, and so lets this one rest for minutes.
func TestAPhoneFindsItsVoterSoonAfterTheirOnlySharedRelayReturns(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		shared, voter := w.relays[0], w.found(w.newNode(w.relays...))
		phone := w.admit(voter, w.newNode(), "write")
		w.block(w.hosts[phone], w.relays[1].host, true)
		for _, outage := range []time.Duration{11 * time.Minute, 23 * time.Minute, 37 * time.Minute} {
			shared.kill()
			time.Sleep(outage)
			shared.start()
			phone.commitsWithin(time.Minute)
			time.Sleep(3 * time.Minute)
			phone.commitsWithin(5 * time.Second)
		}
	})
}
