// This test writes over 64 MiB twice, which is slow under the race detector.

//go:build !race

package transactions_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestQueuedPhotosStopNoReadWithQueuedWrites(t *testing.T) {
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	t.Setenv("TMP", temp) // for Windows
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx := w.Context()
		must(w.Strand.Exec(ctx, "CREATE TABLE photos(id INTEGER PRIMARY KEY, photo)"))
		phone := w.Open()
		s := w.Admit(phone, "write")
		must(s.Query(ctx, strandline.SQL("SELECT 1")))
		w.Lose(w.Founder, func(link.Lane, *wire.Envelope) bool { return true })
		queue := func(sql ...string) { must(s.Queue(ctx, testkit.Statements(sql...))) }
		sees := func(tx *strandline.Tx, want string) {
			w.Helper()
			const query = "SELECT (SELECT count(*) FROM t), count(*), sum(photo = zeroblob(9e6 + id)) FROM (SELECT id, CAST(photo AS BLOB) photo FROM photos)"
			if r, err := tx.Query(query); err != nil || fmt.Sprint(r.Rows) != want {
				w.Errorf("it shows %v, %v; want %s", r, err, want)
			}
		}
		for id := range 8 {
			queue(fmt.Sprintf("INSERT INTO photos VALUES (%d, zeroblob(9e6 + %[1]d))", id), "INSERT INTO t VALUES (1)")
		}
		earlier := must(s.Begin(ctx, strandline.WithQueued()))
		defer earlier.Discard()
		queue("DELETE FROM photos WHERE id = 0", "INSERT INTO t VALUES (1)")
		later := must(s.Begin(ctx, strandline.WithQueued()))
		defer later.Discard()
		sees(later, "[[9 7 7]]")
		sees(earlier, "[[8 8 8]]")

		files := func() int { return len(must(filepath.Glob(filepath.Join(temp, "*", "pages*")))) }
		earlier.Discard()
		later.Discard()
		spilled := files()
		if phone.Close(); spilled != 2 || files() != 0 {
			w.Errorf("the pages were in %d files, of which %d are left", spilled, files())
		}
	})
}
