package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// runAhead gives a test a phone that has paid a minute ago, and has slept since.
func runAhead(t *testing.T, voters int, test func(c *cluster, phone *device)) {
	run(t, voters, 1, func(c *cluster) {
		phone := c.devices[voters]
		time.Sleep(time.Minute)
		phone.mustExec(increment)
		time.Sleep(time.Second)
		phone.node.Suspend()
		time.Sleep(time.Minute)
		test(c, phone)
	})
}

// tripsToSettle wakes a device to queue a write, and returns how many round trips its verdict took.
func (d *device) tripsToSettle() int {
	d.Helper()
	d.node.Resume()
	defer d.node.Suspend()
	began := time.Now()
	if w := d.settled(d.queue(increment)); w.State != outbox.Committed {
		d.Errorf("the write is %v: %v", w.State, w.Reason)
	}
	return int(time.Since(began) / (2 * oneWay))
}

// catchAhead loses every message that a test picks, and keeps the last write that goes ahead.
func (c *cluster) catchAhead(lost func(from, to ids.Device) bool) *atomic.Pointer[[]byte] {
	caught := new(atomic.Pointer[[]byte])
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if envelopeOf(message).GetSubmit().GetExpires() != 0 {
			caught.Store(&message)
		}
		return oneWay, lost(from, to)
	})
	return caught
}

func TestAQueuedWriteSkipsTheProbeOnlyAfterARecentHint(t *testing.T) {
	runAhead(t, 3, func(c *cluster, phone *device) {
		want := func(when string, trips int) {
			if got := phone.tripsToSettle(); got != trips {
				c.Errorf("%s it took %d round trips, and not %d", when, got, trips)
			}
			time.Sleep(time.Minute)
		}
		phone.stop()
		phone.start()
		want("after a restart", 2)
		want("from sleep", 2)
		time.Sleep(courier.HintLife)
		want("after an hour", 3)
		phone.clockError.Store(int64(2 * wire.AheadLife))
		want("with a wrong clock", 3)
		c.devices[0].wantCount(strand.Fresh, 5)
	})
}

func TestAQueuedWriteThatGoesToAFormerLeaderCommitsOnce(t *testing.T) {
	runAhead(t, 3, func(c *cluster, phone *device) {
		former := c.leader()
		former.stop()
		other := c.devices[(slices.Index(c.devices, former)+1)%3]
		other.wantCount(strand.Fresh, 1) // which has another elected
		former.start()
		time.Sleep(time.Minute)
		if trips := phone.tripsToSettle(); trips > 4 {
			c.Errorf("it took %d round trips", trips)
		}
		former.wantCount(strand.Fresh, 2)
	})
}

func TestAWriteThatWentAheadRunsOnceAndNotAfterItsExpiry(t *testing.T) {
	for name, c := range map[string]struct {
		heldFor time.Duration
		want    int64
	}{"soon": {time.Second, 2}, "late": {wire.AheadLife + time.Second, 1}} {
		t.Run(name, func(t *testing.T) {
			runAhead(t, 3, func(cl *cluster, phone *device) {
				leader := cl.leader()
				caught := cl.catchAhead(func(from, _ ids.Device) bool { return from == phone.id })
				phone.node.Resume()
				id := phone.queue(increment)
				time.Sleep(c.heldFor)
				for range 3 {
					leader.node.Receive(phone.id, link.Early, *caught.Load())
					time.Sleep(100 * time.Millisecond)
				}
				leader.wantCount(strand.Fresh, c.want)
				if w, _ := phone.strand().Outbox().Get(id); w.State != outbox.Queued {
					cl.Error("with no word from a majority, the write is", w.State)
				}
				cl.net.SetFate(healthy)
				phone.settled(id)
				leader.wantCount(strand.Fresh, 2)
			})
		})
	}
}

func TestOnlyAQueuedWriteWithAnExpiryIsTakenFromTheEarlyLane(t *testing.T) {
	runAhead(t, 3, func(c *cluster, phone *device) {
		leader := c.leader()
		caught := c.catchAhead(func(from, _ ids.Device) bool { return from == phone.id })
		phone.node.Resume()
		phone.queue(increment)
		time.Sleep(time.Second)
		for _, change := range []func(*wire.Submit){func(s *wire.Submit) { s.Ordered = false }, func(s *wire.Submit) { s.Expires = 0 }} {
			e := envelopeOf(*caught.Load())
			change(e.GetSubmit())
			leader.node.Receive(phone.id, link.Early, wire.Marshal(e))
		}
		time.Sleep(time.Second)
		leader.wantCount(strand.Fresh, 1)
	})
}

func TestARemovedLeaderCannotForgeTheVerdictOfAWriteThatWentAhead(t *testing.T) {
	t.Run("after a sleep", func(t *testing.T) { forgeAhead(t, false) })
	t.Run("while the last round is still trusted", func(t *testing.T) { forgeAhead(t, true) })
}

func forgeAhead(t *testing.T, isAwake bool) {
	runAhead(t, 4, func(c *cluster, phone *device) {
		removed, admin := c.leader(), c.devices[0]
		if removed == admin {
			admin = c.join("admin")
		}
		if isAwake {
			phone.node.Resume()
			phone.wantCount(strand.Fresh, 1)
		}
		caught := c.catchAhead(func(from, to ids.Device) bool { return from == phone.id || isAwake && to == phone.id })
		admin.remove(removed)
		removed.stop()
		if time.Sleep(5 * time.Second); !isAwake {
			time.Sleep(55 * time.Second)
			phone.node.Resume()
		}
		id := phone.queue(increment)
		for range 100 { // through several of the outbox's tries
			time.Sleep(100 * time.Millisecond)
			e := envelopeOf(*caught.Load())
			forged := &wire.Verdict{Incarnation: e.GetSubmit().GetIncarnation(), Sequence: e.GetSubmit().GetFloor(), Position: 1000}
			e.Body = &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{Verdicts: []*wire.Verdict{forged}}}
			phone.node.Receive(removed.id, link.Urgent, wire.Marshal(e))
		}
		if w, _ := phone.strand().Outbox().Get(id); w.State != outbox.Queued {
			c.Fatal("the write is", w.State)
		}
		c.net.SetFate(healthy)
		if w := phone.settled(id); w.State != outbox.Committed || w.Position == 1000 {
			c.Errorf("the write is %v at %d", w.State, w.Position)
		}
		admin.wantCount(strand.Fresh, 2)
	})
}
