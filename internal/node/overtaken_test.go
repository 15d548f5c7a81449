package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/strand"
)

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bug-overtaken-replica-drops-commits.md.
func TestAReplicaThatARolledBackStrandHasOvertakenSavesItsCommits(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		image := voter.image()
		phone.awaitFresh(0)
		id := phone.queue(increment)
		phone.settled(id)
		phone.wantCount(strand.Fresh, 1)
		phone.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		for range 20 { // so much that the phone copies pages
			voter.mustExec("UPDATE t SET pad = randomblob(2000000)")
		}
		time.Sleep(time.Minute)
		phone.start()
		phone.eventually("a read", func() bool { _, err := phone.count(strand.Fresh); return err == nil })
		phone.wantIncrementLost()
		if w := phone.settled(id); w.State != outbox.Committed || len(phone.abandoned()) > 0 {
			c.Errorf("the write is %+v, and it has saved %v: %s", w, phone.abandoned(), faultIsGone)
		}
	})
}
