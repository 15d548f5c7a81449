package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
)

func (d *device) logIndex() uint64 {
	d.Helper()
	reading, err := d.strand().Read(d.Context(), strand.Fresh)
	d.must(err)
	defer reading.Release()
	return reading.Base.Index
}

// There can be more of them than one entry may change, and a leader that tried to delete them all would never commit.
func TestAnEarlierLeadersChunksAreDeletedInSteps(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		const stagedBytes = "SELECT total(length(state)) > 30e6 FROM strand_private_sessions WHERE id < 0"
		payer, writer, leader := c.devices[3], c.devices[4], c.leader()
		go func() { _, _ = writer.exec(noise(40)) }()
		c.eventually("30 MB are staged", func() bool { return leader.number(stagedBytes) == 1 })
		writer.crash()
		leader.crash()
		c.leader()
		before := payer.logIndex()
		payer.mustExec(increment)
		time.Sleep(time.Second)
		if entries, left := payer.logIndex()-before, payer.number(stagedChunks); entries < 4 || left != 0 {
			c.Errorf("after %d entries, %d chunks are left", entries, left)
		}
	})
}

func TestLargeResultsThatCompressWellKeepToTheirLimit(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		for range 4 {
			d.mustExec(increment, "SELECT zeroblob(9000000) FROM generate_series(1, 5)")
			if kept := d.number("SELECT sum(length(state)) FROM strand_private_sessions WHERE id < 0"); kept < 45e6 || kept > 128<<20 {
				c.Fatal(kept, "bytes of results are kept")
			}
		}
	})
}
