package engine

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestAChangeOfSchemaHasItsTimeFromItsFirstStatement(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	s.budget = Budget{Time: 50 * time.Millisecond, SchemaTime: time.Hour}
	const fill = `INSERT INTO t SELECT count(*) FROM generate_series(1, 1e7);`
	must(t, s.try(admin, fill+`CREATE INDEX i ON t(v)`))
	wantFailure(t, s.try(admin, fill+`CREATE TEMP TABLE u(v)`), failure.TooLarge, "ran for more")
	wantFailure(t, s.try(member("bob", "write"), fill+`DROP INDEX i`), failure.TooLarge, "ran for more")
}

func TestAGeneratedColumnIsAddedOnlyIfEveryRowCanHaveIt(t *testing.T) {
	s := newStrand(t, `CREATE TABLE payments(note); INSERT INTO payments VALUES('{}'), ('')`)
	const add = `ALTER TABLE payments ADD "Invoice" AS (note ->> 'number')`
	wantFailure(t, s.try(admin, add), failure.Rejected, "Invoice can't be computed for a row of payments")
	s.exec(`DELETE FROM payments WHERE note = '';` + add)
}

func TestAnExportIsImportedThoughARowLacksItsGeneratedValue(t *testing.T) {
	const payments = `CREATE TABLE payments(note); INSERT INTO payments VALUES('{"n": 7}'), (''); ALTER TABLE payments ADD n TEXT AS (note ->> 'n')`
	s, path := newStrand(t, `CREATE TABLE other(v)`), filepath.Join(t.TempDir(), "export.db")
	must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(payments) }))
	s.cut()
	must(t, Export(background, s.head, path))
	src, cleanUp, err := Import(background, path, dbfile.TempSpace{Dir: t.TempDir()})
	must(t, err)
	check := script(t, `SELECT require((SELECT n FROM payments WHERE rowid = 1) = '7', 'lost')`)
	must(t, errors.Join(s.pool.Trial(background, Base{Pages: src}, admin, check, true, Budget{}).Err, cleanUp()))
	_, _, err = Import(background, writeFile(t, payments), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Rejected, "a row of payments")
}
