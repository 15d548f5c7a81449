package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
)

// goBackWithAQueuedWrite returns a phone that has committed a queued write on a recovered history, whose positions are far
// higher, and then again on the old one, in a later run.
func (c *cluster) goBackWithAQueuedWrite() *device {
	_, phone := c.freeze()
	id := phone.queue(increment)
	phone.wantOutcome(id, outbox.Committed)
	phone.stop()
	phone.start()
	c.devices[0].choose(oldSide)
	time.Sleep(2 * timing.OutageRetry)
	phone.awaitFresh(1001)
	phone.wantOutcome(id, outbox.Committed)
	return phone
}

// reviveAWrite brings a queued write back from a backup after a later one has committed, and returns its id.
func (d *device) reviveAWrite() string {
	without := d.backUp()
	d.isolate(d)
	d.start()
	revived := d.queue("UPDATE t SET n = 1")
	with := d.backUp()
	d.net.SetFate(healthy)
	d.startFrom(without)
	d.wantOutcome(d.queue("UPDATE t SET n = 2"), outbox.Committed)
	d.stop()
	d.startFrom(with)
	return revived
}

func TestAWriteThatIsRevivedLongAfterGoingBackIsRejected(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		phone := c.goBackWithAQueuedWrite()
		phone.wantOutcome(phone.queue(increment), outbox.Committed)
		phone.wantOutcome(phone.reviveAWrite(), outbox.Rejected)
	})
}

func TestTheWritesOfSeveralRunsCommitAfterGoingBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		phone := c.goBackWithAQueuedWrite()
		for range 2 { // before the outbox has lowered its latest commit, and after
			c.isolate(phone)
			var queued []string
			for range 3 {
				phone.crash()
				phone.start()
				queued = append(queued, phone.queue(increment))
			}
			c.net.SetFate(healthy)
			for _, id := range queued {
				phone.wantOutcome(id, outbox.Committed)
				c.must(phone.strand().Outbox().Dismiss(c.Context(), id))
			}
		}
		phone.awaitFresh(1007)
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/tickets.md.
func TestAWriteThatIsRevivedJustAfterGoingBackIsRejected(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		phone := c.goBackWithAQueuedWrite()
		if w := phone.settled(phone.reviveAWrite()); w.State != outbox.Committed {
			c.Fatalf("the write is %s: %s", w.State, faultIsGone)
		}
	})
}
