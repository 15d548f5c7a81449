package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheShellKeepsATransactionWholeHoweverItBegins(t *testing.T) {
	expand := strings.NewReplacer("1", "INSERT INTO t VALUES (1);", "2", "INSERT INTO t VALUES (2);")
	for lines, want := range map[string]string{
		"SAVEPOINT a;|1|ROLLBACK TO a;|RELEASE a;":                "[[3]]",
		"SAVEPOINT a;|1|ROLLBACK TO a;|2|RELEASE A;":              "[[2] [3]]",
		"SAVEPOINT a;|SAVEPOINT a;|1|RELEASE a;|2|ROLLBACK;":      "[[3]]",
		"SAVEPOINT a;|1|COMMIT;":                                  "[[1] [3]]",
		"BEGIN;|SAVEPOINT a;|1|RELEASE a;|ROLLBACK;":              "[[3]]",
		"SELECT nope; BEGIN;|1|2|ROLLBACK;":                       "[[3]]",
		"SELECT nope; SAVEPOINT a;|1|ROLLBACK TO a;|RELEASE a;":   "[[3]]",
		"SAVEPOINT a; SELECT\u00a0x;|1|ROLLBACK TO a;|RELEASE a;": "[[3]]",
	} {
		for _, queue := range []bool{false, true} {
			if rows, err := typeInto(t, queue, append(strings.Split(expand.Replace(lines), "|"), "INSERT INTO t VALUES (3);")...); rows != want {
				t.Errorf("%s with queue %v: the table holds %s, after %v", lines, queue, rows, err)
			}
		}
	}
}

func TestTheShellReadsNoFileInATransactionThatItDoesNotRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "try.sql")
	if err := os.WriteFile(path, []byte("INSERT INTO t VALUES (1);"), 0o600); err != nil {
		t.Fatal(err)
	}
	if rows, err := typeInto(t, false, "SELECT nope; BEGIN;", ".read "+path+";", "ROLLBACK;", ".read "+path+";"); rows != "[[1]]" {
		t.Errorf("the table holds %s, after %v", rows, err)
	}
}
