package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestACrowdsBacklogsAreSpreadOutAndPaymentsPassThem(t *testing.T) {
	const phones, writes = 12, 20
	run(t, 3, phones, func(c *cluster) {
		crowd, last := c.devices[3:], make([]string, phones)
		for i, phone := range crowd {
			phone.node.Suspend()
			for range writes {
				last[i] = phone.queue(increment)
			}
		}
		began, paid, settled := time.Now(), make([]time.Duration, phones), make([]time.Duration, phones)
		var returning sync.WaitGroup
		for i, phone := range crowd {
			phone.node.Resume()
			returning.Go(func() {
				if _, err := phone.exec(increment); err != nil {
					c.Error(err)
				}
				paid[i] = time.Since(began)
				if w := phone.settled(last[i]); w.State != outbox.Committed {
					c.Errorf("settled as %+v", w)
				}
				settled[i] = time.Since(began)
			})
		}
		returning.Wait()
		if slices.Max(paid) > time.Second/2 || slices.Max(settled) < time.Second || slices.Max(settled) > 2*time.Second {
			c.Errorf("paid after %v, and settled after %v", paid, settled)
		}
		c.devices[0].wantCount(strand.Fresh, phones*(writes+1))
	})
}

func TestAMemberPaysWhileASlowLeaderRunsItsBacklog(t *testing.T) {
	const capacity, writes = 100, 200
	run(t, 1, 1, func(c *cluster) {
		phone, last := c.devices[1], ""
		c.devices[0].slowTo(capacity)
		phone.mustExec(increment)
		phone.node.Suspend()
		for range writes {
			last = phone.queue(increment)
		}
		phone.node.Resume()
		time.Sleep(time.Second / 2)
		began := time.Now()
		phone.mustExec(increment)
		paid := time.Since(began)
		if w := phone.settled(last); w.State != outbox.Committed || paid > time.Second/5 || time.Since(began) < time.Second {
			c.Errorf("paid after %v, and settled as %v after %v", paid, w.State, time.Since(began))
		}
		c.devices[0].wantCount(strand.Fresh, writes+2)
	})
}
