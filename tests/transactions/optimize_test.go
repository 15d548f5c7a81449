package transactions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// Libraries send it as they open and close a connection, whatever that is for.
func TestPragmaOptimizeWorksWhereverAReadDoes(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx, phone := w.Context(), w.Open()
		must(w.Strand.Batch(ctx, testkit.Statements("CREATE INDEX i ON t(x)", "INSERT INTO t VALUES (1), (2)", "CREATE TABLE empty(x)")))
		payer, reader := w.Admit(phone, "read,insert:t"), w.Admit(w.Open(), "read")
		optimize := func(s *strandline.Strand, opts ...strandline.Option) {
			db := s.DB(opts...)
			defer db.Close()
			for _, script := range []string{"PRAGMA optimize", "PRAGMA optimize(-1)", "PRAGMA analysis_limit=400; PRAGMA optimize=0x10002", "PRAGMA foreign_keys=OFF; PRAGMA optimize"} {
				if _, err := db.ExecContext(ctx, script); err != nil {
					w.Errorf("%s: %v", script, err)
				}
			}
		}
		position := func() strandline.Position { return must(payer.Query(ctx, strandline.SQL("SELECT 1"))).Position }
		before := position()
		optimize(reader)
		optimize(payer, strandline.ReadOnly())

		w.Lose(phone, func(link.Lane, *wire.Envelope) bool { return true })
		began := time.Now()
		optimize(payer, strandline.Stale())
		if took := time.Since(began); took > 0 {
			w.Error("offline it took", took)
		}
		w.Lose(nil, nil)
		if position() != before {
			w.Error("a read has committed")
		}

		optimize(payer)
		statistics := must(reader.Query(ctx, strandline.SQL("SELECT idx, stat FROM sqlite_stat1")))
		if got := fmt.Sprint(statistics.Rows); got != "[[i 2 1]]" || position() != before+1 {
			w.Errorf("%d commits have gathered %s", position()-before, got)
		}
	})
}

func TestADeviceWithNoCopyGathersStatistics(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Batch(n.Ctx, testkit.Statements("CREATE TABLE t(x UNIQUE)", "INSERT INTO t VALUES (1)")))
	must(n.JoinWithoutCopy("ada", "write").Run(n.Ctx, testkit.Statements("PRAGMA optimize")))
	n.Shows(n.Root, "SELECT stat FROM sqlite_stat1 WHERE tbl = 't'", "[[1 1]]")
}
