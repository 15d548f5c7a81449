package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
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
				for r, _ := founder.strand().Roster(); len(r.Devices) < 2; r, _ = founder.strand().Roster() {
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
