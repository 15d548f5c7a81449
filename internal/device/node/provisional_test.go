package node_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Its caller has asked to start before the device knows what is current. In return, each read says so, and no ending vouches for an old one.
func TestAnOptimisticTransactionLabelsAnOldRowAndNeverEndsWellOnIt(t *testing.T) {
	for _, level := range []txn.Freshness{txn.Optimistic, txn.Chained} {
		for _, commit := range []bool{false, true} {
			for _, want := range []error{nil, failure.Conflict, failure.NoQuorum} {
				t.Run(fmt.Sprint(level, commit, want), func(t *testing.T) { testOptimisticEnding(t, level, commit, want) })
			}
		}
	}
}

func testOptimisticEnding(t *testing.T, level txn.Freshness, commit bool, want error) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.awaitFresh(0)
		c.isolate(phone)
		if want != nil {
			voter.mustExec(increment)
		}
		tx, err := phone.strand().Transactions().Begin(c.Context(), txn.Options{Freshness: level})
		c.must(err)
		r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT n FROM t"})
		c.must(err)
		if r.Rows[0][0] != int64(0) || !tx.Stamp().Stale {
			c.Errorf("it read %v, labelled %+v", r.Rows, tx.Stamp())
		}
		if !errors.Is(want, failure.NoQuorum) {
			c.net.SetFate(healthy)
		}
		if _, err := tx.Finish(c.Context(), commit); !errors.Is(err, want) {
			c.Errorf("it ended with %v, want %v", err, want)
		}
	})
}
