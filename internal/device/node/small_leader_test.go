package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

// ledByASmallHost leaves the strand to some small hosts and a majority of large ones. A small one leads, and runs SQL as slowly as given.
func (c *cluster) ledByASmallHost(small int, slowness time.Duration) {
	admin := c.devices[0]
	for i := range 2*small + 1 {
		quota := node.HostQuota{Bytes: 1 << 30}
		if i < small {
			quota.Bytes = 2 << 20
		}
		host := c.newHost(quota)
		if i < small {
			host.stop()
			host.cores = &sequencer.Cores{Count: 1, Work: func() { time.Sleep(slowness) }}
			host.start()
		}
		c.must(admin.enlist(host, 0))
		c.eventually("a vote", func() bool { return slices.Contains(admin.strand().Status().Storage, host.id) }) // seats are in this order
	}
	c.must(admin.op(roster.Grant(admin.id.String(), caps.MustParse("admin"))))
	c.awaitVoters(2*small+1, c.devices[1:]...)
	c.eventually("a small host leads", func() bool {
		admin.mustExec(increment)
		time.Sleep(100 * time.Millisecond)
		leader := c.leader()
		if leader.quota.Bytes == 1<<30 {
			leader.strand().Resign()
			return false
		}
		return true
	})
	time.Sleep(time.Minute)
}

func TestSmallVotersDoNotPassALargeWriteToEachOther(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		c.ledByASmallHost(2, 0)
		c.devices[0].mustExec(grow(6 << 20))
	})
}

func TestASmallLeaderPassesOnALargeWriteThatTookLongToRun(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		c.ledByASmallHost(1, 1900*time.Millisecond) // by then no other voter has spoken lately
		c.devices[0].mustExec(grow(6 << 20))
	})
}
