package cli

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/peterh/liner"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func TestTheShellRunsNothingThatIsCommentedOut(t *testing.T) {
	for _, queue := range []bool{false, true} {
		rows, err := typeInto(t, queue, "INSERT INTO t VALUES (1); /* not yet:", "INSERT INTO t VALUES (2);", "*/", "INSERT INTO t VALUES (3); -- /*")
		if rows != "[[1] [3]]" || err != nil {
			t.Errorf("the table holds %s, after %v", rows, err)
		}
	}
}

func TestTheShellKeepsNoPartOfATransactionWhoseTextItRefuses(t *testing.T) {
	const first, second = "INSERT INTO t VALUES (1);", "INSERT INTO t VALUES (2);"
	for name, c := range map[string]struct {
		queue bool
		lines []string
	}{
		"a false space in a write": {true, []string{"BEGIN;", "INSERT\u00a0INTO t VALUES (1);", second, "COMMIT;"}},
		"a dot command":            {true, []string{"BEGIN;", ".tables", first, second, "COMMIT;"}},
		"a false space in BEGIN":   {false, []string{"BEGIN\u00a0IMMEDIATE;", second, "COMMIT;"}},
		"on the line of BEGIN":     {false, []string{"BEGIN; INSERT\u00a0INTO t VALUES (1);", second, "COMMIT;"}},
	} {
		if rows, err := typeInto(t, c.queue, append(c.lines, "INSERT INTO t VALUES (3);")...); rows != "[[3]]" || !errors.Is(err, failure.SQL) {
			t.Errorf("%s: the table holds %s, after %v", name, rows, err)
		}
	}
}

func TestOnlyATypedTabAfterAWordCompletes(t *testing.T) {
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	for _, c := range []struct {
		earlier, line, want string
		pasted              bool
	}{
		{line: "SEL", want: "SELECT"},
		{line: "SEL", pasted: true, want: "SEL\t"},
		{line: "SELECT 'SEL", want: "SELECT 'SEL\t"},
		{earlier: "SELECT 'a", line: "SEL", want: "SEL\t"},
		{earlier: "-- it's", line: "SEL", want: "SELECT"},
	} {
		s.lines = []string{c.earlier}
		head, choices, tail := s.tab(t.Context(), c.line, len(c.line), func() bool { return c.pasted })
		if got := head + strings.Join(choices, "|") + tail; got != c.want {
			t.Errorf("%+v gave %q", c, got)
		}
	}
	if keys, _ := reflect.TypeFor[liner.State]().FieldByName("next"); runtime.GOOS != "windows" && (keys.Type == nil || keys.Type.Kind() != reflect.Chan) {
		t.Error("the editor's queue of keys has moved, so pastes are no longer noticed")
	}
}

func TestTheCommandThatRepeatsAWriteHasItsKey(t *testing.T) {
	for _, key := range []string{"RENAME-FEE-7", "fee-$5", `it's "a\b" !*`, "é"} {
		hint := describe(withHint(failure.UnknownOutcome, repeatHint("club", key, false)), "club").Hint
		arguments := regexp.MustCompile("`strandline (.*)`").FindStringSubmatch(hint)[1]
		if got, err := exec.CommandContext(t.Context(), "sh", "-c", "printf '%s|' "+arguments).Output(); string(got) != "sql|club|--key|"+key+"|" {
			t.Errorf("%s gave %s, %v", hint, got, err)
		}
	}
}

func TestAScriptsErrorNamesTheLineOfItsStatement(t *testing.T) {
	const script = "SELECT 1;\n-- next: SELECT x\n\nSELECT x;"
	statements, _ := sqltext.Split(script)
	if err := explainScript(&failure.Error{Code: failure.SQL, Statement: 2}, script, statements); !strings.HasPrefix(err.Error(), "line 4:") {
		t.Error(err)
	}
}

func TestPastedLinesRunUnderTheSettingThatHeadsThem(t *testing.T) {
	const tables = "CREATE TABLE p(id INTEGER PRIMARY KEY); DROP TABLE t; CREATE TABLE t(n REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1); INSERT INTO t VALUES (1);"
	for _, queue := range []bool{false, true} {
		for _, begin := range [][2]string{{"BEGIN;", "COMMIT;"}, {"BEGIN IMMEDIATE;", "COMMIT;"}, {"SAVEPOINT a;", "RELEASE a;"}} {
			lines := []string{tables, "PRAGMA foreign_keys = OFF;", begin[0], "DELETE FROM p;", "INSERT INTO p VALUES (1);", begin[1], "REPLACE INTO p VALUES (1);"}
			if rows, err := typeInto(t, queue, lines...); rows != "[[1]]" || err != nil {
				t.Errorf("after %s, queued %v, the table holds %s, %v", begin[0], queue, rows, err)
			}
		}
		if rows, err := typeInto(t, queue, tables, "PRAGMA foreign_keys = OFF;", "PRAGMA foreign_keys = ON;", "DELETE FROM p;"); rows != "[]" || err != nil {
			t.Errorf("with keys on again, the table holds %s, %v", rows, err)
		}
	}
}

func TestTheShellStoresNoSignForBytesThatItCouldNotRead(t *testing.T) {
	rows, err := typeInto(t, false, "INSERT INTO t VALUES ('caf\uFFFD');", "BEGIN; INSERT INTO t VALUES ('\uFFFD');", "INSERT INTO t VALUES (1);", "COMMIT;")
	if rows != "[]" || err == nil {
		t.Errorf("the table holds %s, after %v", rows, err)
	}
}

func TestAFileEndsTheShellsSettingAndAnEmptyTransactionMayHaveIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.sql")
	if err := os.WriteFile(path, []byte("INSERT INTO p VALUES (1); INSERT INTO t VALUES (1); PRAGMA foreign_keys = ON;"), 0o600); err != nil {
		t.Fatal(err)
	}
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	for _, line := range []string{
		"CREATE TABLE p(id INTEGER PRIMARY KEY); DROP TABLE t; CREATE TABLE t(n REFERENCES p ON DELETE CASCADE);",
		"PRAGMA foreign_keys = OFF;", "BEGIN; COMMIT;", ".read " + path, "DELETE FROM p;",
	} {
		if err := s.execute(t.Context(), line); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
}
