package restore

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/engine"
)

func TestARestoreSendsOnlyTheChangedRowsOfATableThatHasGainedColumns(t *testing.T) {
	for _, table := range []string{
		`(a, b UNIQUE, v REAL)`,
		`(a INTEGER PRIMARY KEY AUTOINCREMENT, b TEXT UNIQUE, v REAL, CHECK (v > 0)) STRICT`,
		"(a, b UNIQUE, v, -- the last, for now\n PRIMARY KEY(b, a)) WITHOUT ROWID",
		`(a, b UNIQUE); ALTER TABLE t ADD v DEFAULT 5`,
	} {
		for migration, isKept := range map[string]bool{
			`ALTER TABLE t ADD seen INT DEFAULT 0; UPDATE t SET seen = 1 WHERE a % 2`:                                               true,
			`ALTER TABLE t ADD "x y" TEXT; ALTER TABLE t ADD z INT; CREATE INDEX by_xy ON t("x y")`:                                 true,
			`ALTER TABLE t ADD p TEXT REFERENCES t(b); DROP INDEX by_v; CREATE INDEX by_v ON t(v, p)`:                               true,
			`ALTER TABLE t ADD n INT; CREATE VIEW w AS SELECT n FROM t; CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT old.n; END`: true,
			`ALTER TABLE t RENAME v TO w`: false,
			`ALTER TABLE t ADD n INT; ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME c TO "a"`: false,
		} {
			t.Run("", func(t *testing.T) { restoresAfter(t, table, migration, isKept) })
		}
	}
}

func TestARestoreDropsAGeneratedColumnBeforeTheOneThatItUses(t *testing.T) {
	restoresAfter(t, `(a, b UNIQUE, v)`, `ALTER TABLE t ADD n TEXT; ALTER TABLE t ADD z INT AS (length(n)); CREATE INDEX by_z ON t(z)`, true)
}

func TestARestoreSendsATableWholeIfItsNewColumnHidesTheRowID(t *testing.T) {
	restoresAfter(t, `(a, b UNIQUE, v)`, `CREATE TABLE aside AS SELECT * FROM t; DELETE FROM child; DROP TABLE t;
		CREATE TABLE t(a, b UNIQUE, v, RowID); INSERT INTO t SELECT *, a FROM aside ORDER BY a DESC`, false)
}

func restoresAfter(t *testing.T, table, migration string, isKept bool) {
	s := newStrand(t, `CREATE TABLE t`+table+`; CREATE INDEX by_v ON t(v); CREATE TABLE child(b REFERENCES t(b) ON DELETE CASCADE);
		INSERT INTO t SELECT value, 'row ' || value || '.', value FROM generate_series(1, 50); INSERT INTO child VALUES ('row 2.')`)
	describe := func() string {
		return fmt.Sprint(s.query(`SELECT name, sql FROM sqlite_schema WHERE tbl_name IN ('t', 'child', 'w') ORDER BY 1`),
			s.query(`SELECT * FROM t, child, pragma_integrity_check ORDER BY a`))
	}
	path, want := filepath.Join(t.TempDir(), "export.db"), describe()
	must(t, engine.Export(background, s.head, path))
	s.exec(`UPDATE t SET v = 99 WHERE a = 2; DELETE FROM t WHERE a = 3; INSERT INTO t VALUES (70, 'new', 1); ` + migration)

	b, err := Open(background, path, dbfile.TempSpace{Dir: t.TempDir()})
	must(t, err)
	defer b.Close()
	program, err := b.program(background, s.head, 0, false)
	must(t, err)
	if must(t, s.submit(admin, program).Err); describe() != want {
		t.Errorf("after %s, t%s became\n%s\nwant\n%s", migration, table, describe(), want)
	}
	if bytes.Contains(program, []byte("row 40.")) == isKept {
		t.Errorf("after %s, t%s was kept: %t", migration, table, !isKept)
	}
}
