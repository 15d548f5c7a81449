package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
)

func TestADismissedCommitOfTheChosenHistoryRejectsNoLaterWrite(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		c.isolate(admin)
		admin.mustRecover(voter)
		dismissed := phone.queue("UPDATE t SET n = 1000")
		phone.wantOutcome(dismissed, outbox.Committed)
		c.must(phone.strand().Outbox().Dismiss(c.Context(), dismissed))
		c.isolate(voter)
		phone.stop()
		phone.start()
		phone.follow(admin)
		id := phone.queue(increment)
		phone.wantOutcome(id, outbox.Committed)
		phone.stop()
		phone.start()
		c.net.SetFate(healthy)
		voter.isFrozen(1000)
		admin.choose(oldSide)
		time.Sleep(2 * timing.OutageRetry)
		phone.wantOutcome(id, outbox.Committed)
		phone.awaitFresh(1001)
	})
}
