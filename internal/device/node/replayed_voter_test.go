package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAVoterThatTookADonorsLogKeepsItsVoteThroughACrash(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader, other, lagging := c.devices[0], c.devices[1], c.devices[2]
		lagging.stop()
		leader.mustExec(overwrite)
		time.Sleep(5 * time.Minute)
		var free atomic.Int64 // when the slow link will be, in Unix nanoseconds
		c.net.SetFate(func(_, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			if to != lagging.id || lane != link.Bulk {
				return oneWay, false
			}
			wait := max(time.Until(time.Unix(0, free.Load())), 0) + time.Duration(len(message))*time.Second/15_000
			free.Store(time.Now().Add(wait).UnixNano())
			return oneWay + wait, false
		})
		lagging.start()
		c.eventually("a copy", func() bool { return lagging.strand().Status().CatchUp != nil })
		time.Sleep(5 * time.Second)
		leader.mustExec(increment)
		// A look at its status would sync the log, and so would a later checkpoint.
		for time.Since(time.Unix(0, free.Load())) < 3*time.Second {
			time.Sleep(time.Second)
		}
		leader.wantCount(strand.Fresh, 1) // which has the leader call it
		time.Sleep(2 * time.Second)

		other.stop()
		lagging.killProcess() // which loses what it had not synced
		lagging.start()
		c.eventually("a commit", func() bool { _, err := leader.exec("UPDATE t SET pad = 1"); return err == nil })
		lagging.wantCount(strand.Fresh, 1)
	})
}
