package node_test

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/device/node"
)

func TestAddingAHostThatIsTooOldToVoteSaysSo(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 1 << 30})
		host.install(level.Strict - 1)
		if err := admin.enlist(host, 0); !errors.Is(err, failure.UpgradeRequired) {
			c.Fatal("it gave", err)
		}
		host.install(level.Latest)
		c.must(admin.enlist(host, 0))
		c.awaitVoters(2, admin, host)
	})
}
