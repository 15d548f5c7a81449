package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Its join commits at some point of the sweep, so it sleeps with no verdict, with no copy, or with part of one.
func TestAJoinerThatSleepsAtAnyMomentFindsLaterVoters(t *testing.T) {
	for _, after := range []time.Duration{0, 50 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				founder, phone := w.found(w.newNode(w.relays...)), w.newNode()
				founder.mustExec("UPDATE t SET pad = randomblob(200000)")
				w.slowDown(phone)
				l, joiner := w.link(founder, "write"), phone.node
				go func() { _, _ = joiner.Join(w.Context(), l, "phone") }() // it is cut short
				for r, _ := founder.strand().Roster(); r.Devices.Len() < 2; r, _ = founder.strand().Roster() {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(after)
				if phone.strand().Status().Ready {
					w.Fatal("the copy is whole already")
				}
				w.powerOff(phone)
				w.handOver(founder)
				phone.start()
				phone.commitsWithin(soon)
			})
		})
	}
}

func TestAnEmptiedSleeperFindsLaterVoters(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		founder := w.found(w.newNode(w.relays...))
		phone := w.admit(founder, w.newNode(w.relays...), "write")
		time.Sleep(time.Minute)
		phone.empty()
		w.handOver(founder)
		phone.start()
		phone.commitsWithin(soon)
	})
}

func TestARemovedSleeperLearnsOfItFromLaterVoters(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		founder := w.found(w.newNode(w.relays...))
		phone := w.admit(founder, w.newNode(), "write")
		phone.stop()
		founder.remove(phone)
		w.handOver(founder)
		phone.start()
		w.eventually("it is told", func() bool { _, err := phone.exec(increment); return errors.Is(err, failure.Removed) })
	})
}

func TestADeadLinkWhoseVotersHaveGoneSaysWhatIsWrongWithIt(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		founder := w.found(w.newNode(w.relays...))
		l := w.link(founder, "write")
		w.handOver(founder) // which cancels its links
		if _, err := w.newNode().node.Join(w.Context(), l, "late"); !errors.Is(err, failure.InviteInvalid) {
			w.Fatal(err)
		}
	})
}

// It has no replica by which to tell that it has caught up.
func TestADeviceWithNoCopyLearnsTheListAndDropsItsHints(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, fresh := w.relays[0], w.relays[1]
		admin, phone := w.found(w.newNode(old)), w.newNode(fresh)
		s, err := phone.node.JoinWithoutCopy(w.Context(), w.link(admin, "write"), "phone")
		w.must(err)
		w.must(s.WaitReady(w.Context()))
		phone.node.Suspend()
		w.list(admin, fresh, old)
		w.restartWith(admin)
		time.Sleep(2 * time.Minute)
		phone.node.Resume()
		phone.commitsWithin(soon)
		if time.Sleep(2 * time.Minute); old.server.Load().Connections > 0 {
			w.Fatal("it still lists", s.Membership().GetRelays())
		}
	})
}
