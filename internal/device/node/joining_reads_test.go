package node_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestAHostThatIsBeingAddedIsNotCalledAStranger(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, host := c.devices[0], c.newHost(node.HostQuota{})
		link := admin.hostLink()
		var calls sync.WaitGroup
		defer calls.Wait()
		for after := time.Duration(0); after < 30*oneWay; after += oneWay / 2 {
			for _, level := range []txn.Freshness{strand.Fresh, strand.Stale} {
				calls.Go(func() {
					time.Sleep(after)
					if !host.holdsStrand() {
						return
					}
					if _, err := host.count(level); err != nil && !errors.Is(err, failure.CatchingUp) {
						c.Errorf("after %v, a read of level %v got %v: %v", after, level, failure.From(err).Code, err)
					}
				})
			}
		}
		c.must(admin.node.Enlist(c.Context(), host.node.HostAddress(), link, 0))
	})
}
