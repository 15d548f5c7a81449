package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/strand"
)

func TestAWriteCancelledBeforeItLeftTheDeviceNeverCommits(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		c.isolate(phone)
		time.Sleep(time.Minute)
		box := phone.strand().Outbox()
		id, err := box.Add(phone.program(increment), "", time.Time{})
		c.must(err)
		time.Sleep(100 * time.Millisecond) // the outbox is now looking for the leader
		_, err = box.Cancel(c.Context(), id)
		c.must(err)

		c.net.SetFate(healthy)
		c.must(box.Drain(c.Context()))
		if write, err := box.Get(id); err != nil || write.State != outbox.Rejected {
			c.Errorf("the write is %s (%v)", write.State, err)
		}
		phone.wantCount(strand.Fresh, 0)
	})
}
