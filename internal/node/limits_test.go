package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/strand"
)

func TestLargeChangesCommitIfTheyCompress(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		d.mustExec("CREATE TABLE big(v)")
		const fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 70) INSERT INTO big SELECT "
		if _, err := d.exec(increment, fill+"randomblob(1000000) FROM n"); !errors.Is(err, failure.TooLarge) {
			c.Fatal("70 MB of noise gave", err)
		}
		d.mustExec(increment, fill+"zeroblob(1000000) FROM n")
		d.wantCount(strand.Fresh, 1)
	})
}

func TestLeadershipLeavesAMeteredVoter(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		first := c.leader()
		first.node.NetworkChanged(true)
		for range 60 {
			c.devices[1].mustExec(increment)
			time.Sleep(time.Second)
		}
		if c.leader() == first {
			c.Fatal("it still leads")
		}
		first.wantCount(strand.Fresh, 60)
	})
}
