package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/programs"
)

// longView takes nearly a third of the memory that a schema may have.
func longView(n int) string {
	return fmt.Sprintf("CREATE VIEW v%d AS SELECT 0 IN (1%s) AS listed;", n, strings.Repeat(",1", 240_000))
}

func TestASchemaCannotOutgrowAConnection(t *testing.T) {
	s := newStrand(t, longView(1)+longView(2))
	wantFailure(t, s.try(admin, longView(3)+longView(4)), failure.TooLarge, "the schema's memory")
	wantFailure(t, s.try(admin, longView(3)+longView(4)+`SAVEPOINT a; CREATE TABLE t(v); ROLLBACK TO a; RELEASE a`), failure.TooLarge, "the schema's memory")
	_, _, err := Import(background, writeFile(t, longView(1)+longView(2)+longView(3)+longView(4)), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.TooLarge, "the schema's memory")
}

func TestASchemaThatIsAlreadyTooLargeCanShrink(t *testing.T) {
	s := newStrand(t, longView(1)+longView(2)+`CREATE TABLE t(v)`)
	must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(longView(3) + longView(4)) }))
	s.exec(`INSERT INTO t VALUES(1)`)
	s.exec(`DROP TABLE t`)
	wantFailure(t, s.try(admin, `CREATE TABLE t(v)`), failure.TooLarge, "the schema's memory")
}

func TestShorterDefinitionsExcuseNoLargerSchema(t *testing.T) {
	pad := "(x /*" + strings.Repeat("-", 900_000) + "*/, y);"
	s := newStrand(t, longView(1)+longView(2)+"CREATE TABLE a"+pad+"CREATE TABLE b"+pad)
	wantFailure(t, s.try(admin, `DROP TABLE a; DROP TABLE b;`+longView(3)+longView(4)), failure.TooLarge, "the schema's memory")
}

func TestSamplesCountAsPartOfTheSchema(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(x); CREATE INDEX i ON t(x); INSERT INTO t VALUES(1); ANALYZE; CREATE VIRTUAL TABLE f USING fts5(x)`)
	const samples = `INSERT INTO sqlite_stat4 SELECT 't', '%s', '1 1', '0 0', '0 0', zeroblob(%d) FROM generate_series(1, %d);`
	wantFailure(t, s.try(admin, fmt.Sprintf(samples, "i", 12<<20, 3)), failure.TooLarge, "memory")
	s.exec(`INSERT INTO f VALUES('kept');` + fmt.Sprintf(samples, "later", 12<<20, 3))
	s.want(`SELECT x FROM f('kept')`, "kept")
	wantFailure(t, s.try(admin, `CREATE INDEX later ON t(x)`), failure.TooLarge, "memory")
}
