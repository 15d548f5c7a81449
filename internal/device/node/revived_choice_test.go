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
		for range 2 {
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

func TestAWriteThatIsRevivedJustAfterGoingBackIsRejected(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		phone := c.goBackWithAQueuedWrite()
		phone.wantOutcome(phone.reviveAWrite(), outbox.Rejected)
	})
}

func TestAWriteThatIsRevivedFromARecoveredHistoryIsRejectedAfterGoingBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		_, phone := c.freeze()
		without := phone.backUp()
		c.isolate(phone)
		phone.start()
		revived := phone.queue("UPDATE t SET n = 1")
		with := phone.backUp()
		c.net.SetFate(healthy)
		c.devices[0].choose(oldSide)
		phone.startFrom(without)
		time.Sleep(2 * timing.OutageRetry)
		phone.wantOutcome(phone.queue("UPDATE t SET n = 2"), outbox.Committed)
		phone.stop()
		phone.startFrom(with)
		time.Sleep(2 * timing.OutageRetry)
		phone.wantOutcome(revived, outbox.Rejected)
	})
}

func TestADismissedCommitFromBeforeTheForkRejectsNothingAfterGoingBack(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		phones := c.devices[3:5]
		c.must(phones[1].strand().DropCopy(c.Context()))
		c.must(phones[1].node.Reopen(phones[1].strand()))
		for _, phone := range phones {
			c.must(phone.strand().Outbox().Dismiss(c.Context(), phone.settled(phone.queue("UPDATE t SET pad = 1")).ID))
			phone.stop()
			phone.start()
		}
		founder, _ := c.freeze()
		for _, phone := range phones {
			phone.follow(founder)
			phone.wantOutcome(phone.queue(increment), outbox.Committed)
			phone.stop()
			phone.start()
		}
		c.devices[0].choose(oldSide)
		time.Sleep(2 * timing.OutageRetry)
		c.devices[0].awaitFresh(1002)
	})
}
