package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAGuestThatIsAddedAgainStillCountsAgainstItsCreator(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		greedy, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 20 * megabyte, BytesEach: 3 * megabyte})
		c.must(greedy.enlist(host, 0))
		c.awaitVoters(2, greedy, host)
		greedy.remove(host)
		time.Sleep(time.Minute)
		c.must(greedy.enlist(host, 0))
		c.awaitVoters(2, greedy, host)
		greedy.fill(500 << 10)
		if _, usage := host.node.Host().HostUsage(); usage.MostBytes < 2*megabyte || usage.MostBytes > 4*megabyte {
			c.Fatalf("the host counts %+v", usage)
		}
	})
}

func TestARemovedDeviceIsCheckedForRoomByHowItJoinsAgain(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		founder.remove(phone)
		founder.mustExec(grow(10*megabyte), grow(10*megabyte))
		phone.leaveFree(140 * megabyte)
		_, err := phone.node.JoinWithoutCopy(c.Context(), founder.invite("write"), "phone")
		c.must(err)
	})
}
