package node_test

import (
	"testing"
	"time"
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
