package node_test

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAnEarlierReleasesRestoreIsRefusedOnlyAfterARecovery(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.devices[0]
		restoreAsLevelTwoDid := func() error {
			header := programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagForeignKeysOff | programs.FlagRestore}
			steps := programs.StepWriter{Steps: header.Append(nil)}
			noArgs, err := programs.AppendArgs(nil, nil, nil)
			c.must(err)
			for _, sql := range []string{"SELECT 1", "SELECT strand_restore_of(0, 0, 0)", increment} {
				steps.Add(sql, noArgs)
			}
			_, err = admin.strand().Submit(c.Context(), strand.Request{Program: steps.Steps})
			return err
		}
		c.must(restoreAsLevelTwoDid())
		admin.restoreAndRecover(admin.image())
		admin.awaitFresh(1)
		err := restoreAsLevelTwoDid()
		if c.wantCode(err, failure.Invalid); !strings.Contains(err.Error(), "upgrade it") {
			c.Error("it says", err)
		}
		admin.wantCount(strand.Fresh, 1)
	})
}
