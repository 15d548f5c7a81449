package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// optimize follows a fresh read, in which PRAGMA optimize has done nothing, and runs it again where it can write.
// That commits only if a table needs statistics. Programs send it as they start and end, so a failure is not theirs to handle:
// the next one makes up for it.
func (s *Strand) optimize(ctx context.Context, read []Statement, o options) {
	for _, statement := range read {
		if name, _, _ := sqltext.SolePragma(statement.SQL); name != "optimize" || s.mayOnlyRead() {
			continue
		}
		_, _ = s.Update(ctx, func(tx *Tx) error {
			_, err := tx.Run(ctx, statement)
			return err
		}, func(update *options) { update.remote = o.remote })
	}
}
