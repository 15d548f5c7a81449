package engine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func databaseOf(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "plain.db")
	must(t, withFile(t.Context(), path, "rwc", func(f *plainFile) error { return f.exec(script) }))
	return path
}

func TestADatabaseThatEndsWithinItsLastPageIsRefused(t *testing.T) {
	path := databaseOf(t, `CREATE TABLE t(v); INSERT INTO t VALUES (printf('%.20000c', 'x'))`)
	whole, err := os.ReadFile(path)
	must(t, err)
	for _, cut := range []int{1, 2000, 4096} {
		if _, _, err := Import(t.Context(), writeFile(t, string(whole[:len(whole)-cut])), TempSpace{Dir: t.TempDir()}); !errors.Is(err, failure.Invalid) {
			t.Errorf("without its last %d bytes: %v", cut, err)
		}
	}
	importStrand(t, writeFile(t, string(whole)+"\n")).want(`SELECT length(v) FROM t`, "20000")
}

func TestRowsOnlyInCopesWithLargeRows(t *testing.T) {
	const large = `CREATE TABLE a(v); INSERT INTO a VALUES (zeroblob(12e6)), (zeroblob(12e6)), (zeroblob(12e6)), (zeroblob(12e6));`
	var got []string
	must(t, RowsOnlyIn(t.Context(), databaseOf(t, large+`INSERT INTO a VALUES ('lost')`), databaseOf(t, large), func(insert string) error {
		got = append(got, insert)
		return nil
	}))
	if !slices.Equal(got, []string{`INSERT INTO "a"("v") VALUES ('lost');`}) {
		t.Errorf("got %.100q", got)
	}
}
