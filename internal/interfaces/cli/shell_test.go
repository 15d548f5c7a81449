package cli

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// typeInto gives a shell lines as a terminal would, and returns the table's rows once the outbox has settled.
func typeInto(t *testing.T, queue bool, lines ...string) (rows string, errs error) {
	s, strand, _ := openBehindProxy(t, new(atomic.Int32))
	s.options.queue = queue
	text := ""
	for _, line := range lines {
		if text += line + "\n"; s.whole(text) {
			errs, text = errors.Join(errs, s.execute(t.Context(), text)), ""
		}
	}
	queued, _ := strand.Outbox()
	for _, w := range queued {
		_, _ = strand.Await(t.Context(), w.ID)
	}
	r, err := strand.Query(t.Context(), strandline.SQL("SELECT n FROM t"))
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint(r.Rows), errs
}

func TestTheShellQueuesEachTransactionThatEndsInCommit(t *testing.T) {
	rows, err := typeInto(t, true,
		"BEGIN;", "INSERT INTO t VALUES (1); -- kept", "COMMIT; SELECT 1;",
		"BEGIN;", "INSERT INTO t VALUES (2);", "ROLLBACK; INSERT INTO t VALUES (3); BEGIN;",
		"INSERT INTO t VALUES (4) -- kept too", ";", "COMMIT; BEGIN; INSERT INTO t VALUES (5); ROLLBACK;")
	if rows != "[[1] [3] [4]]" || err != nil {
		t.Errorf("the table holds %s, after %v", rows, err)
	}
}

func TestTheShellsReadOnlyTransactionRefusesWrites(t *testing.T) {
	if rows, err := typeInto(t, false, "BEGIN TRANSACTION READONLY;", "INSERT INTO t VALUES (1);", "COMMIT;"); rows != "[]" || !errors.Is(err, failure.SQL) {
		t.Errorf("the table holds %s, after %v", rows, err)
	}
}

func TestTheShellCommitsNothingOfAnEndedTransaction(t *testing.T) {
	rows, err := typeInto(t, false, "BEGIN;", "INSERT INTO t VALUES (1);", "INSERT OR ROLLBACK INTO t VALUES (0);", "INSERT INTO t VALUES (2);", "COMMIT;")
	if rows != "[]" || err == nil {
		t.Errorf("the table holds %s, after %v", rows, err)
	}
}
