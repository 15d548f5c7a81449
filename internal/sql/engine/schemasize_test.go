package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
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
	_, _, err := Import(background, writeFile(t, longView(1)+longView(2)+longView(3)+longView(4)), TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.TooLarge, "the schema's memory")
}

func TestASchemaThatIsAlreadyTooLargeCanShrink(t *testing.T) {
	s := newStrand(t, longView(1)+longView(2)+`CREATE TABLE t(v)`)
	must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(longView(3) + longView(4)) }))
	s.exec(`INSERT INTO t VALUES(1)`)
	s.exec(`DROP TABLE t`)
	wantFailure(t, s.try(admin, `CREATE TABLE t(v)`), failure.TooLarge, "the schema's memory")
}
