package node_test

import (
	"testing"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAHostThatRefusesAGuestWakesNoOther(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host := c.hostedOnly(0)[0]
		host.quota, host.adapt = &node.HostQuota{Strands: 1}, func(config *node.Config) { config.FoldsAll = true }
		host.stop()
		host.start()
		c.devices[0].mustExec(increment)
		founder := c.newFounder()
		first := founder.enlist(host, 0) // which has the host count its strands
		c.awaitFolding(host)
		if first == nil || founder.enlist(host, 0) == nil {
			c.Fatal("the host took the guest")
		}
		if open := host.node.OpenStrands(); open > 0 {
			c.Fatal("strands that are open:", open)
		}
	})
}
