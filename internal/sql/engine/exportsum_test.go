package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestAnExportWithOneBitFlippedIsRefused(t *testing.T) {
	s, path := newStrand(t, `CREATE TABLE payments(payee, amount); INSERT INTO payments VALUES ('grocer', 10);
		CREATE TABLE kept AS SELECT randomblob(400000); CREATE TABLE gone AS SELECT randomblob(40000); DROP TABLE gone`), filepath.Join(t.TempDir(), "export.db")
	must(t, ExportAt(background, s.head, Mark{Position: 2, Tenure: 3}, path))
	whole, err := os.ReadFile(path)
	must(t, err)
	importing := func(contents []byte, edit string) error {
		must(t, os.WriteFile(path, contents, 0o600))
		if edit != "" {
			must(t, WithFile(background, path, "rw", func(f *PlainFile) error { return f.Exec(edit) }))
		}
		_, cleanUp, err := Import(background, path, dbfile.TempSpace{Dir: t.TempDir()})
		if err == nil {
			err = cleanUp()
		}
		return err
	}
	must(t, importing(whole, ""))
	must(t, importing(slices.Concat(whole, make([]byte, 512)), ""))
	must(t, importing(whole, `UPDATE payments SET amount = 11`))
	must(t, importing(whole, `PRAGMA cache_size = 1; BEGIN; CREATE TABLE tried AS SELECT randomblob(3000) FROM generate_series(1, 200); ROLLBACK`))
	damaged := slices.Clone(whole)
	damaged[bytes.Index(whole, []byte("grocer"))+len("grocer")] ^= 0x40
	wantFailure(t, importing(damaged, ""), failure.Invalid, "checksum")
	must(t, importing(damaged, `VACUUM`))

	// This is what comes of copying it into memory, editing it there and serializing it.
	copy(damaged[cookieAt:], []byte{0, 0, 0, 1})
	must(t, importing(damaged, ""))
	file, err := ImportInto(background, path, filepath.Join(t.TempDir(), "copy"), dbfile.TempSpace{Dir: t.TempDir()})
	must(t, err)
	if file.Unchanged || file.Position != 2 {
		t.Errorf("its origin is %+v", file.Origin)
	}
}
