package node_test

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

func (d *device) restoreWithNoMark() error {
	header := programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagForeignKeysOff | programs.FlagRestore}
	steps := programs.StepWriter{Steps: header.Append(nil)}
	noArgs, err := programs.AppendArgs(nil, nil, nil)
	d.must(err)
	for _, sql := range []string{"SELECT 1", increment} {
		steps.Add(sql, noArgs)
	}
	_, err = d.strand().Submit(d.Context(), strand.Request{Program: steps.Steps})
	return err
}

func TestARestoreOfAFileWithNoMarkIsRefusedOnlyAfterARecovery(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.devices[0]
		c.must(admin.restoreWithNoMark())
		admin.restoreAndRecover(admin.image())
		admin.awaitFresh(1)
		err := admin.restoreWithNoMark()
		if c.wantCode(err, failure.Invalid); !strings.Contains(err.Error(), "has been recovered") {
			c.Error("it says", err)
		}
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestARestoreOfAFileWithNoMarkIsRefusedAfterAChoice(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, _ := c.freeze()
		founder.choose(oldSide)
		c.devices[0].awaitFresh(1000)
		c.wantCode(c.devices[0].restoreWithNoMark(), failure.Invalid)
	})
}
