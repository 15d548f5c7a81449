package cli

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestAWriteWhoseResultsAreGoneIsSaidToHaveCommitted(t *testing.T) {
	const insert = "INSERT INTO t VALUES (1) RETURNING n"
	var breaks atomic.Int32
	s, strand, out := openBehindProxy(t, &breaks)
	s.options.key = keyOr("")
	if err := s.statement(t.Context(), insert); err != nil {
		t.Fatal(err)
	}
	var err error
	// The log is trimmed in the background once it has 32 MiB, and until then a repeat gets its row.
	for round := 0; round < 10 && err == nil && !strings.Contains(out.String(), "no longer kept"); round++ {
		for range 180 { // these push its results out of what the leader keeps
			if _, err := strand.Exec(t.Context(), "INSERT INTO t VALUES (2) RETURNING zeroblob(200000)"); err != nil {
				t.Fatal(err)
			}
		}
		breaks.Store(beforeTheNodeHears)
		err = s.statement(t.Context(), insert)
	}
	if doubts, _ := strand.Outbox(); err != nil || !strings.Contains(out.String(), "no longer kept") || len(doubts) > 1 {
		t.Errorf("it gave %v, showed %q and left %d doubts", err, out, len(doubts))
	}
}

func TestACommitThatCannotBeSettledNamesItsKey(t *testing.T) {
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	if err := s.execute(t.Context(), "BEGIN; INSERT INTO t VALUES (1);"); err != nil {
		t.Fatal(err)
	}
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	if hint := describe(s.statement(interrupted, "COMMIT"), s.name).Hint; !strings.Contains(hint, wire.AutomaticKey) || !strings.Contains(hint, "withdraw") {
		t.Errorf("the hint is %q", hint)
	}
}

func TestAJoinThatLosesItsNodeHasAnUnknownOutcome(t *testing.T) {
	var breaks atomic.Int32
	s, _, _ := openBehindProxy(t, &breaks)
	breaks.Store(beforeTheNodeHears)
	_, err := s.join(t.Context(), s.node, "a link", strandline.JoinOptions{})
	if p := describe(err, ""); p.Code != failure.UnknownOutcome || !strings.Contains(p.Hint, "same link") {
		t.Errorf("it gave %+v", p)
	}
}

func TestAWriteWhoseResultCannotBePrintedIsSaidToHaveBeenMade(t *testing.T) {
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	reader, closed := io.Pipe()
	reader.Close()
	s.stdout = closed
	for _, s.json = range []bool{false, true} {
		for _, c := range []struct {
			sql, says string
			queue     bool
		}{
			{sql: "INSERT INTO t VALUES (1)", says: "the transaction committed at position"},
			{sql: "INSERT INTO t VALUES (1)", says: "the command succeeded", queue: true},
			{sql: "SELECT * FROM t", says: io.ErrClosedPipe.Error()},
		} {
			err := s.transact(t.Context(), s.node.Strand(s.name), s.name, c.sql, sqlOptions{queue: c.queue})
			if err == nil || !strings.HasPrefix(err.Error(), c.says) {
				t.Errorf("%+v gave %v", c, err)
			}
		}
	}
}
