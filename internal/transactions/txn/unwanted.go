package txn

import (
	"context"

	"github.com/strandline/strandline/internal/sql/programs"
)

type unwantedKey struct{}

// WithoutRows tells [Tx.RunAll] which of its statements, by index, have columns and rows that the application won't be given.
// Those are not validated.
func WithoutRows(ctx context.Context, unwanted func(i int) bool) context.Context {
	return context.WithValue(ctx, unwantedKey{}, unwanted)
}

func (t *Tx) noteUnwanted(ctx context.Context, i int, r *programs.Result) {
	if unwanted, ok := ctx.Value(unwantedKey{}).(func(int) bool); ok && unwanted(i) {
		t.record().Unshown(r)
	}
}
