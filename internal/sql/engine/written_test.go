package engine

import (
	"reflect"
	"testing"

	"github.com/strandline/strandline/internal/sql/programs"
)

func TestConcludeGivesARehearsalsPagesAndLeavesNoTrace(t *testing.T) {
	s := newStrand(t, speculationSchema)
	tx, err := s.pool.Begin(s.base(), admin, true)
	must(t, err)
	for _, sql := range pendingWrites {
		_, err := tx.Run(t.Context(), programs.Statement{SQL: sql})
		must(t, err)
	}
	concluded, ok := tx.Conclude()
	tx.Close()

	// It gets the same connection.
	next, err := s.pool.Begin(s.base(), admin, false)
	must(t, err)
	r, err := next.Run(t.Context(), programs.Statement{SQL: "SELECT balance, (SELECT count(*) FROM orders) FROM account"})
	must(t, err)
	if next.Close(); !reflect.DeepEqual(r.Rows, [][]any{{int64(10), int64(1)}}) {
		t.Errorf("the next transaction saw %v", r.Rows)
	}

	rehearsed, err := s.pool.Rehearse(t.Context(), s.base(), admin, tx.Program(true), Budget{})
	if must(t, err); !ok || len(concluded.Pages) == 0 || !reflect.DeepEqual(concluded, rehearsed) {
		t.Errorf("it gave %d pages and %v, and the rehearsal %d", len(concluded.Pages), ok, len(rehearsed.Pages))
	}
}
