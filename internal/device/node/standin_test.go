package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/trust/roster"
)

// standingIn returns the two hosts beside which the founder votes, since the third has left.
func (c *cluster) standingIn() []*device {
	hosts := c.relievedFounder()
	c.must(hosts[2].evict())
	c.awaitVoters(3, c.devices[0], hosts[0], hosts[1])
	return hosts[:2]
}

// The founder steps down as the host does. The voter that is down has only just stopped, so its silence shows nothing yet.
func TestAHostDoesNotLeaveTheStrandToAVoterThatIsDown(t *testing.T) {
	for _, founderIsDown := range []bool{true, false} {
		for _, evicts := range []bool{true, false} {
			t.Run(fmt.Sprintf("the founder is down: %v, the host evicts: %v", founderIsDown, evicts), func(t *testing.T) {
				run(t, 1, 0, func(c *cluster) {
					admin, hosts := c.join("admin"), c.standingIn()
					down := hosts[1]
					if founderIsDown {
						down = c.devices[0]
					}
					down.stop()
					admin.commitsSoon()
					if !evicts {
						c.must(admin.op(roster.Unseat(hosts[0].id.String())))
					} else if err := hosts[0].evict(); (err == nil) != founderIsDown {
						c.Error("evicting gave", err)
					}
					time.Sleep(time.Minute)
					admin.commitsSoon()
					if !evicts {
						if err := admin.op(roster.Remove(hosts[0].id.String())); (err == nil) != founderIsDown {
							c.Error("the removal gave", err)
						}
					}
				})
			})
		}
	}
}

func TestAMemberWhoRecoveredWithTheAdminsKeyDoesNotStandIn(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, helper, key := c.devices[0], c.devices[1], c.devices[0].recoveryKey()
		helper.awaitFresh(0)
		voter.stop()
		_, err := helper.recoverWith(key, voter.id)
		c.must(err)
		admin := c.newDevice().joinBy(helper.linkWith(key), "")
		for range 3 {
			c.must(admin.node.Enlist(c.Context(), c.newHost(node.HostQuota{}).node.HostAddress(), admin.hostLink(), 0))
		}
		hosts := c.devices[len(c.devices)-3:]
		time.Sleep(time.Minute)
		c.awaitVoters(3, hosts...)
		c.must(hosts[0].evict())
		if time.Sleep(time.Minute); helper.listsItselfAsStorage() {
			c.Error("the member has storage again")
		}
	})
}
