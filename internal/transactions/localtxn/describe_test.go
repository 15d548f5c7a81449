package localtxn_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestADescriptionIsValidated(t *testing.T) {
	for name, o := range everyLevel {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				calm, tx := w.begin(o), w.begin(o)
				must(calm.Describe(w.Context(), "SELECT * FROM noise"))
				must(tx.Describe(w.Context(), "SELECT * FROM noise"))
				must(w.run(calm, credit))
				must(calm.Finish(w.Context(), true))
				w.exec("ALTER TABLE noise ADD more")
				must(w.run(tx, debit))
				w.wantCode(errOf(tx.Finish(w.Context(), true)), failure.Conflict)
			})
		})
	}
}
