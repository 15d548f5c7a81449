package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
)

func TestAStrandDoesNotOutgrowAVoterThatItNeeds(t *testing.T) {
	for name, step := range map[string]int{"by small writes": 100 << 10, "by one write that is the first since": 5 << 20} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, 0, func(c *cluster) {
				founder, large, small := c.devices[0], c.devices[1], c.newHost(node.HostQuota{Bytes: 2 << 20})
				c.must(founder.enlist(small, 0))
				c.awaitVoters(3, founder, small)
				time.Sleep(time.Minute)
				large.stop()
				var err error
				for writes := 0; err == nil && writes < 50; writes++ {
					_, err = founder.exec(grow(step))
					time.Sleep(time.Second)
				}
				if !errors.Is(err, failure.DiskFull) {
					c.Fatal("growth ended with", err)
				}
				founder.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
				large.start()
				time.Sleep(5 * time.Second)
				founder.mustExec(grow(5 << 20))
			})
		})
	}
}

func TestANewLeaderCurbsAVoterThatHasJustBeenOutgrown(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		founder, large, small := c.devices[0], c.devices[1], c.newHost(node.HostQuota{Bytes: 8 << 20})
		c.must(founder.enlist(small, 0))
		c.awaitVoters(3, founder, small)
		founder.mustExec(grow(7 << 20))
		for !small.strand().Status().Abstains {
			founder.mustExec(grow(50 << 10))
			time.Sleep(time.Second)
		}
		founder.stop()
		c.eventually("a deletion", func() bool { _, err := large.exec("DELETE FROM t WHERE rowid > 2"); return err == nil })
	})
}
