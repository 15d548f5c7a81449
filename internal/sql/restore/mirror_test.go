package restore

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// restoring is a database, and an export of how it began.
type restoring struct {
	*testStrand
	file  *File
	began string
}

func newRestoring(t *testing.T, rows int) *restoring {
	r, path := &restoring{testStrand: newStrand(t, "")}, filepath.Join(t.TempDir(), "export")
	r.change(`CREATE TABLE a(id INTEGER PRIMARY KEY, x); CREATE TABLE b(id INTEGER PRIMARY KEY, x); CREATE TABLE photos(x);
		CREATE TABLE keyed(id PRIMARY KEY, x) WITHOUT ROWID;
		INSERT INTO a SELECT 3 * value, printf('%%.900c', 'a') FROM generate_series(1, %d);
		INSERT INTO photos SELECT zeroblob(10000) FROM generate_series(1, 5); INSERT INTO keyed SELECT id, zeroblob(3000) FROM a LIMIT 8`, rows)
	must(t, engine.Export(t.Context(), r.head, path))
	var err error
	r.file, err = Open(t.Context(), path, dbfile.TempSpace{Dir: t.TempDir()})
	must(t, err)
	t.Cleanup(func() { r.file.Close() })
	r.began = r.rows()
	return r
}

func (r *restoring) change(format string, args ...any) {
	r.Helper()
	r.exec(fmt.Sprintf(format, args...))
}

func (r *restoring) rows() string {
	rows, err := r.writer.Query(`SELECT 'a', id, x FROM a UNION ALL SELECT 'b', id, x FROM b
		UNION ALL SELECT 'photos', rowid, CAST(x AS TEXT) FROM photos UNION ALL SELECT 'keyed', id, CAST(x AS TEXT) FROM keyed`)
	must(r.T, err)
	return fmt.Sprint(rows)
}

func (r *restoring) plan() []byte {
	program, err := r.file.program(r.Context(), r.head, 1, false)
	must(r.T, err)
	return program
}

// finish makes a last attempt, which must follow from the first.
func (r *restoring) finish() {
	r.Helper()
	first, program := r.file.mirror, r.plan()
	must(r.T, r.writer.Run(programs.Env{Caps: caps.MustParse("admin"), Position: 1}, program, engine.Budget{}).Err)
	if first == nil || r.file.mirror != first || r.rows() != r.began {
		r.Error("the rows differ from the export's, or the strand was copied again")
	}
}

func TestARestoreFindsWhatHasChangedSinceItsLastAttempt(t *testing.T) {
	// Each of the last two has the size of what it replaces, so that SQLite writes only an overflow page.
	changes := []string{
		"INSERT OR IGNORE INTO a VALUES (%d * 10 + 1, zeroblob(3900))", "INSERT INTO a(x) SELECT zeroblob(3000 + %d)", "DELETE FROM a WHERE id / 30 = %d",
		"UPDATE a SET x = printf('%%.900c', 'b') WHERE id = %d * 9", "INSERT OR REPLACE INTO b SELECT * FROM a WHERE id / 30 = %d", "DELETE FROM b WHERE %d",
		"DELETE FROM keyed WHERE id = 3 * %d", "DELETE FROM photos WHERE rowid = %d",
		"UPDATE photos SET x = CAST(zeroblob(9999) || char(65 + abs(random()) %% 20) AS BLOB) WHERE rowid = %d",
		"UPDATE keyed SET x = CAST(zeroblob(2999) || 'k' AS BLOB) WHERE id = 3 * %d",
	}
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRestoring(t, 60), rand.New(rand.NewPCG(seed, 0))
			for attempt := range 3 {
				for range random.IntN(5) {
					r.change(changes[random.IntN(len(changes))], random.IntN(7))
				}
				if attempt < 2 {
					r.plan()
				}
			}
			r.finish()
		})
	}
}

func TestARestoreFindsALeafThatHasPassedUnchangedToAnotherTable(t *testing.T) {
	r := newRestoring(t, 60)
	r.plan()
	swap := func(page func(root string) *pages.Page) { *page("a"), *page("b") = *page("b"), *page("a") }
	swap(func(table string) *pages.Page {
		root, err := r.writer.Query("SELECT rootpage FROM sqlite_schema WHERE name = ?", table)
		must(t, err)
		return r.head.Changes.Pages[uint32(integer(root[0][0]))-1]
	})
	r.testStrand = openStrand(t, r.head.Changes) // which has none of them cached
	r.finish()
}

func TestARestoresSecondAttemptComparesOnlyRowsThatMayDiffer(t *testing.T) {
	r := newRestoring(t, 600)
	r.change("DELETE FROM a WHERE id = 300")
	r.plan()
	r.change("UPDATE a SET x = 1 WHERE id = 900")
	// A comparison of any other row would find this, and put it in the strand.
	must(t, engine.WithFile(t.Context(), r.file.wanted(), "rw", func(f *engine.PlainFile) error {
		return f.Exec("UPDATE a SET x = 2 WHERE id != 300 AND id NOT BETWEEN 850 AND 950; UPDATE keyed SET x = 2; DELETE FROM photos")
	}))
	r.finish()
}
