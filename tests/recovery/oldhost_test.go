package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

func TestAddingAHostGivesUpNoCommitThatOnlyItHolds(t *testing.T) {
	inClub(t, func(c *club) {
		ctx, host := c.Context(), c.open(&node.HostQuota{Bytes: 1 << 30})
		c.apart.Clear()
		c.succeeds(c.server.AddHost(ctx, host.HostAddress()))
		time.Sleep(time.Minute)
		c.shows(c.admin, payments, "[[0]]")
		c.cutOff(c.laptop)
		c.succeeds(c.payUnder("eggs"))
		c.succeeds(c.serverNode.Close())
		time.Sleep(10 * time.Minute)
		address := must(c.admin.Recover(ctx, "founder", host.Device())).Address
		c.apart.Clear()
		if err := c.admin.AddHost(ctx, host.HostAddress()); err == nil || !strings.Contains(err.Error(), "stores commits that the recovery lacks") {
			c.Fatal("adding it gave", err)
		}
		must(host.Join(ctx, address, strandline.JoinOptions{NoWait: true}))
		time.Sleep(time.Minute)
		c.succeeds(c.admin.AddHost(ctx, host.HostAddress()))
	})
}
