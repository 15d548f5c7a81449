package cli

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAScriptThatRollsBackSaysSo(t *testing.T) {
	const dump = "PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; INSERT INTO t VALUES (1); ROLLBACK; -- due to errors\n"
	s, strand, out := openBehindProxy(t, new(atomic.Int32))
	for _, c := range []struct {
		script      string
		queue, json bool
		want        string
	}{
		{script: dump, want: "(rolled back)"},
		{script: dump, queue: true, want: "(rolled back)"},
		{script: dump, json: true, want: `"rolled_back"`},
		{script: "SAVEPOINT a; INSERT INTO t VALUES (1); ROLLBACK; SELECT 1", want: "rolled back)"},
		{script: dump + "INSERT INTO t VALUES (2)", want: "rolled back in part, and the rest committed"},
	} {
		out.Reset()
		s.json = c.json
		if err := s.transact(t.Context(), s.node.Strand(s.name), s.name, c.script, sqlOptions{queue: c.queue}); err != nil || !strings.Contains(out.String(), c.want) {
			t.Errorf("%+v printed %q, %v", c, out, err)
		}
	}
	if queued, _ := strand.Outbox(); len(queued) > 0 {
		t.Errorf("the outbox has %+v", queued)
	}
}

func TestTheShellKeepsItsExpiryThroughOtherModes(t *testing.T) {
	s, strand, _ := openBehindProxy(t, new(atomic.Int32))
	s.options = sqlOptions{queue: true, expires: lifetime(time.Hour)}
	for _, line := range []string{".stale", ".queue", "INSERT INTO t VALUES (1);"} {
		if err := s.execute(t.Context(), line); err != nil {
			t.Fatal(err)
		}
	}
	if queued, _ := strand.Outbox(); len(queued) != 1 || queued[0].Expires.IsZero() {
		t.Errorf("the outbox has %+v", queued)
	}
}
