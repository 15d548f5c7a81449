package api

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// A transaction on a voter can end as its count is taken, if it has moved to another snapshot.
func TestACountThatCannotBeToldIsAnError(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := strandline.Open(strandline.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"})
	check(err)
	defer node.Close()
	strand, err := node.Create(t.Context(), "s", strandline.CreateOptions{})
	check(err)
	tx, err := strand.Begin(t.Context(), strandline.Optimistic())
	check(err)
	results, err := tx.RunAll(t.Context(), each([]string{"CREATE TABLE t(x)", "INSERT INTO t VALUES (1)"}, bare))
	check(err)
	tx.Discard()
	if result, err := new(stream).presentOpen(results[1], new(hrana.Stmt)); err == nil {
		t.Errorf("it was given as %d", result.RowsAffected)
	}
}
