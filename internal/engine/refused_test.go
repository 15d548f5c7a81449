package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/failure"
)

func TestARefusedWriteLeavesNothingToCommitThoughItWasCached(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	const write = `INSERT INTO t VALUES(1)`
	earlier := s.begin(admin)
	s.run(earlier, write)
	earlier.Close()
	tx, err := s.pool.Begin(s.base(), admin, false)
	must(t, err)
	defer tx.Close()
	_, err = tx.Run(background, stmt(write))
	wantFailure(t, err, failure.SQL, "read-only")
	equal(t, tx.Wrote(), false)
}
