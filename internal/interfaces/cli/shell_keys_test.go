package cli

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/peterh/liner"
)

func TestCtrlCKeepsTheStartOfATransaction(t *testing.T) {
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	s.options.queue = true
	for _, c := range []struct{ typed, kept []string }{
		{[]string{"BEGIN;", "DELETE FROM t;"}, []string{"BEGIN;", "DELETE FROM t;"}},
		{[]string{"BEGIN; DELETE FROM t; UPDTAE t", "SET n = ';"}, []string{"BEGIN; DELETE FROM t;"}},
		{[]string{"SAVEPOINT a;", "DELETE"}, []string{"SAVEPOINT a;"}},
		{[]string{"BEGIN; DELETE FROM t; COMMIT; SELECT"}, nil},
		{[]string{"DELETE FROM t"}, nil},
	} {
		s.lines = c.typed
		if s.dropUnfinished(); !slices.Equal(s.lines, c.kept) {
			t.Errorf("%q leaves %q", c.typed, s.lines)
		}
	}
}

func TestTheHistoryKeepsLongLinesAndChangesNoText(t *testing.T) {
	path, before := filepath.Join(t.TempDir(), historyFile), strings.Repeat("x", 5000)+"\nSELECT 1;\n"
	unwritten, editor := os.WriteFile(path, []byte(before), 0o600), new(liner.State)
	save := new(shell).keepHistory(editor, path)
	remember(editor, []string{"SELECT", "2;"})
	remember(editor, []string{"SELECT 'High Street", "Lewes';"})
	save()
	after, err := os.ReadFile(path)
	if err := errors.Join(unwritten, err); err != nil || string(after) != before+"SELECT 2;\nSELECT 'High Street\nLewes';\n" {
		t.Errorf("it has become %q, %v", strings.TrimLeft(string(after), "x"), err)
	}
}
