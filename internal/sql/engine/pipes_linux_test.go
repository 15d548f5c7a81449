package engine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestADatabaseInWALModeIsNotTakenFromAPipe(t *testing.T) {
	piped := func(mode string) string {
		path := writeFile(t, "")
		db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE)
		must(t, err)
		must(t, errors.Join(db.Exec(`PRAGMA page_size = 512; PRAGMA journal_mode = `+mode+`; CREATE TABLE t(v)`), db.Close()))
		contents, err := os.ReadFile(path)
		must(t, err)
		out, in, err := os.Pipe()
		must(t, err)
		t.Cleanup(func() { must(t, out.Close()) })
		_, err = in.Write(contents)
		must(t, errors.Join(err, in.Close()))
		return fmt.Sprint("/proc/self/fd/", out.Fd())
	}
	_, _, err := Import(background, piped("WAL"), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "-wal")
	_, err = OpenInput(background, piped("WAL"))
	wantFailure(t, err, failure.Invalid, "-wal")

	importStrand(t, piped("DELETE")).want(`SELECT count(*) FROM t`, "0")
	input, err := OpenInput(background, piped("DELETE"))
	must(t, err)
	contents, err := io.ReadAll(input)
	must(t, errors.Join(err, input.Close()))
	equal(t, len(contents), 1024)
}
