package node_test

import (
	"context"
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

// An index's bytes take seconds to cross these links, and its table changes all the while.
func TestAnIndexMatchesItsTableWhateverInterruptsItsBuild(t *testing.T) {
	type build struct {
		*cluster
		payer  *device
		hangUp func()
	}
	for name, test := range map[string]struct {
		interrupt func(build)
		want      error
	}{
		"nothing":            {func(build) {}, nil},
		"the leader is lost": {func(b build) { b.net.Unplug(b.leader().id) }, nil},
		"its caller goes":    {func(b build) { b.hangUp() }, failure.UnknownOutcome},
		"a duplicate":        {func(b build) { b.payer.mustExec("INSERT INTO t SELECT * FROM t WHERE rowid = 2") }, failure.Rejected},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				payer, migrator := c.devices[3], c.join("write,schema")
				migrator.mustExec("INSERT INTO t SELECT value, randomblob(200) FROM generate_series(1, 5000)")
				c.capLinks(256 << 10)
				ctx, hangUp := context.WithCancel(c.Context())
				defer hangUp()
				var err error
				payer.payDuring(func() {
					ended := make(chan error)
					go func() {
						_, err := migrator.strand().Submit(ctx, strand.Request{Program: migrator.program("CREATE UNIQUE INDEX i ON t(n, pad)")})
						ended <- err
					}()
					c.eventually("a part of the index is staged", func() bool { return payer.number(stagedChunks) > 3 })
					test.interrupt(build{c, payer, hangUp})
					err = <-ended
					c.eventually("no part is left", func() bool { return payer.number(stagedChunks) == 0 })
				})
				made := payer.number("SELECT count(*) FROM sqlite_schema WHERE name = 'i'") == 1
				if !errors.Is(err, test.want) || (made != (err == nil) && !errors.Is(err, failure.UnknownOutcome)) {
					c.Errorf("the build gave %v, and the index was made: %v", err, made)
				}
				if faults := payer.number("SELECT count(*) FROM pragma_integrity_check WHERE integrity_check <> 'ok'"); faults > 0 {
					c.Error("the database has", faults, "faults")
				}
			})
		})
	}
}
