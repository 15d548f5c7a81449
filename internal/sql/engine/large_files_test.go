package engine

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func databaseOf(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "plain.db")
	must(t, WithFile(t.Context(), path, "rwc", func(f *PlainFile) error { return f.Exec(script) }))
	return path
}

func TestADatabaseThatEndsWithinItsLastPageIsRefused(t *testing.T) {
	path := databaseOf(t, `CREATE TABLE t(v); INSERT INTO t VALUES (printf('%.20000c', 'x'))`)
	whole, err := os.ReadFile(path)
	must(t, err)
	for _, cut := range []int{1, 2000, 4096} {
		if _, _, err := Import(t.Context(), writeFile(t, string(whole[:len(whole)-cut])), dbfile.TempSpace{Dir: t.TempDir()}); !errors.Is(err, failure.Invalid) {
			t.Errorf("without its last %d bytes: %v", cut, err)
		}
	}
	importStrand(t, writeFile(t, string(whole)+"\n")).want(`SELECT length(v) FROM t`, "20000")
}
