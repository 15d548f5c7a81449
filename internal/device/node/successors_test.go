package node_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

func (r *worldRelay) retireTo(successor *worldRelay) {
	r.kill()
	r.successor = successor.address
	r.start()
}

func TestAStrandFollowsASuccessorThatItListsAtADeadAddress(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, heir := w.relays[0], w.relays[1]
		admin := w.found(w.newNode(old, heir))
		heir.kill()
		moved := heir.copy()
		old.retireTo(moved)
		if time.Sleep(2 * time.Minute); !admin.lists(moved) {
			w.Fatal("the strand lists", admin.strand().Membership().GetRelays())
		}
		w.admit(admin, w.newNode(), "write").commitsWithin(soon)
	})
}

func TestRelaysThatNameEachOtherChangeNothing(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		admin := w.foundWith(1)[0]
		before := admin.strand().Status().Position
		w.relays[1].retireTo(w.relays[0])
		w.relays[0].retireTo(w.relays[1])
		if time.Sleep(2 * time.Minute); admin.strand().Status().Position != before {
			w.Error("the strand made", admin.strand().Status().Position-before, "commits")
		}
	})
}

func TestAnIdlePhoneWithNoCopyRemembersASuccessor(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, heir, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phone := w.admitWithoutCopy(admin)
		phone.stop()
		old.retireTo(heir)
		time.Sleep(time.Hour) // the leader gives up calling
		phone.start()
		time.Sleep(time.Minute)
		phone.stop()
		old.kill()
		phone.start()
		phone.commitsWithin(soon)
	})
}

// The new relay works for everyone but the phone. The admin puts the old one back once the leader has stopped calling.
func TestADeviceThatCanUseNoneOfANewListFallsBackOnTheOld(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, unusable, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phones := []*device{w.admitWithoutCopy(admin), w.admit(admin, w.newNode(), "write")}
		for _, phone := range phones {
			w.block(w.hosts[phone], unusable.host, true)
		}
		w.list(admin, unusable, old)
		for _, phone := range phones {
			w.eventually("it has the new list", func() bool { return phone.lists(unusable) })
			phone.stop()
		}
		w.list(admin, old, nil)
		time.Sleep(time.Hour)
		for _, phone := range phones {
			phone.start()
			phone.commitsWithin(soon)
		}
	})
}

func TestADeviceForgetsAFormerRelayOnceAListedOneHasServedIt(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, next, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phone := w.admitWithoutCopy(admin)
		w.list(admin, next, old)
		time.Sleep(5 * time.Minute)
		w.restartWith(phone)
		phone.commitsWithin(soon)
		time.Sleep(time.Minute)
		next.kill()
		for range 3 {
			if _, err := phone.exec(increment); err == nil || old.server.Load().Connections > 0 {
				w.Fatalf("with no relay it got %v, and the former one has %+v", err, old.server.Load())
			}
		}
	})
}

func TestARemovedDeviceAsksForAVerdictAtItsOwnRelay(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		old, next, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phone := w.admit(admin, w.newNode(), "write")
		admin.remove(phone)
		phone.awaitRemoval()
		w.list(admin, next, old)
		old.kill()
		phone.queue(increment)
		w.restartWith(phone, next)
		if time.Sleep(time.Minute); phone.strand().Outbox().Waiting() > 0 || slices.Contains(phone.strand().Relays(), next.address) {
			w.Fatalf("%d writes have no verdict, and it lists %v", phone.strand().Outbox().Waiting(), phone.strand().Relays())
		}
		w.must(phone.node.Forget(phone.strand()))
	})
}

func TestACheckOnASlowLinkTellsAWorkingRelayFromADeadOne(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		working, dead, admin := w.relays[0], w.relays[1], w.newNode(w.relays...)
		w.packets.SetLink(w.hosts[admin].String(), packetnet.Link{Delay: 2 * time.Second})
		time.Sleep(2 * time.Minute)
		dead.kill()
		if admin.node.Network().CheckRelay(w.Context(), dead.address, link.AnyWay) == nil {
			w.Error("a relay that has just died passed")
		}
		w.must(admin.node.Network().CheckRelay(w.Context(), working.address, link.AnyWay))
	})
}

// The voter can reach the successor, but a newcomer can't, so the strand keeps the retired relay.
func TestStorageStaysAtARetiredRelayForAsLongAsThatIsListed(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		w.tap = func(n link.Network) link.Network { return failingChecks{n} }
		old, heir, admin := w.relays[0], w.relays[1], w.foundWith(1)[0]
		phone := w.admitWithoutCopy(admin)
		w.block(w.hosts[phone], heir.host, true)
		old.retireTo(heir)
		for range 5 {
			time.Sleep(7 * time.Minute)
			phone.commitsWithin(5 * time.Second)
		}
	})
}

type failingChecks struct{ link.Network }

func (failingChecks) CheckRelay(context.Context, string, link.Way) error {
	return errors.New("no answer")
}
