package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// A removed founder makes a strand with the same id, and brings it to its first hosts, step for step. They are then the very
// voters that a sleeping phone knows.
func TestFormerHostsDoNotSpeakForAFalseStrandWithItsID(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const salt = 7
		c.devices[0].stop()
		c.devices = nil
		founder, rollBackRelay := c.newDevice(), c.net.SnapshotRecords()
		c.must(founder.node.CreateWith(c.Context(), "s", salt))
		founder.mustExec("CREATE TABLE t(n, pad)", "INSERT INTO t VALUES(0, NULL)")
		hosts := []*device{c.newHost(node.HostQuota{}), c.newHost(node.HostQuota{})}
		enlist := func(host *device) error {
			defer time.Sleep(time.Minute)
			return founder.node.Enlist(c.Context(), host.node.HostAddress(), founder.hostLink(), 0)
		}
		c.must(errors.Join(enlist(hosts[0]), enlist(hosts[1])))
		c.awaitVoters(3, c.devices...)
		phone := c.join("write")
		phone.mustExec(increment)
		time.Sleep(time.Minute)
		phone.stop()
		heirs := []*device{c.join("admin,storage"), c.join("write,storage"), c.join("write,storage")}
		for _, d := range append(hosts, founder) {
			time.Sleep(time.Minute)
			heirs[0].remove(d)
		}
		c.eventually("the hosts give it up", func() bool { return len(hosts[0].node.Strands())+len(hosts[1].node.Strands()) == 0 })

		c.isolate(heirs...)
		founder.empty()
		rollBackRelay()
		founder.start()
		c.must(founder.node.CreateWith(c.Context(), "s", salt))
		for _, host := range hosts {
			if err := enlist(host); !errors.Is(err, failure.Forbidden) {
				c.Error("a former host's answer is", err)
			}
		}
		c.must(founder.strand().Delete(c.Context()))
		time.Sleep(time.Minute)
		phone.start()
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
			c.Error("while the true voters are away, the phone gets", err)
		}
		if time.Sleep(time.Minute); phone.strand().Deleted() {
			c.Error("the phone believes that its strand has been deleted")
		}
	})
}
