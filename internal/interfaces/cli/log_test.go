package cli

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTheTimeThatTheLogPrintsIncludesItsCommit(t *testing.T) {
	s, strand, _ := openBehindProxy(t, new(atomic.Int32))
	if _, err := strand.KeepHistory(t.Context(), time.Hour); err != nil {
		t.Fatal(err)
	}
	written, err := strand.Exec(t.Context(), "INSERT INTO t VALUES (1)")
	if err != nil {
		t.Fatal(err)
	}
	var printed string
	for commit, err := range strand.Log(t.Context(), 0) {
		if err != nil {
			t.Fatal(err)
		}
		printed = commit.Time.Local().Format(time.DateTime)
	}
	if position, err := positionOf(t.Context(), s.node.Strand("s"), printed); position != written.Position {
		t.Errorf("%q gives position %d, for a commit at %d: %v", printed, position, written.Position, err)
	}
}
