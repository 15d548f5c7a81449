package restore

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Each kind of key has rows that only its own collation tells apart.
func TestARestoreFindsChangedRowsByTheirKeys(t *testing.T) {
	for _, key := range []string{
		`a TEXT, b INT, PRIMARY KEY(a, b)`,
		`a TEXT COLLATE NOCASE, b, PRIMARY KEY(b, a COLLATE BINARY)`,
		`a COLLATE RTRIM, b REAL, PRIMARY KEY(a COLLATE BINARY DESC, b COLLATE NOCASE)`,
	} {
		s := newStrand(t, `CREATE TABLE t(v, `+key+`) WITHOUT ROWID;
			INSERT INTO t SELECT 1, column1, value FROM (VALUES('a'), ('A'), ('a ')), generate_series(1, 150)`)
		const everything = `SELECT v, quote(a), quote(b) FROM t`
		path, want := filepath.Join(t.TempDir(), "export.db"), fmt.Sprint(s.query(everything))
		must(t, engine.Export(background, s.head, path))
		s.exec(`UPDATE t SET v = 0 WHERE a = 'a' COLLATE BINARY`)

		b, err := Open(background, path, dbfile.TempSpace{Dir: t.TempDir()})
		must(t, err)
		program, err := b.program(background, s.head, 0, false)
		must(t, err)
		must(t, b.Close())
		_, remove, _ := strings.Cut(string(program), `DELETE FROM main."t"`)
		remove, _, _ = strings.Cut(remove, "?)))")
		plan := s.query(`EXPLAIN QUERY PLAN DELETE FROM t` + strings.ReplaceAll(remove+"?)))", "?", "1"))
		if step := text(plan[0][3]); strings.Count(step, "=?") != 2 {
			t.Errorf("with %s, rows are deleted by: %s", key, step)
		}
		must(t, s.submit(admin, program).Err)
		s.want(everything, want)
	}
}

func TestARestoreFindsChangedRowsThoughTheStatisticsAreStale(t *testing.T) {
	for _, table := range []string{
		`(a, b, v)`,
		`(a INTEGER PRIMARY KEY, b, v); CREATE INDEX by_v ON t(v)`,
		`(a PRIMARY KEY, b, v) WITHOUT ROWID`,
		`(a, b, v, PRIMARY KEY(a, b)) WITHOUT ROWID; CREATE INDEX by_v ON t(v)`,
	} {
		s := newStrand(t, `CREATE TABLE t`+table+`; INSERT INTO t VALUES(0, 0, 1); ANALYZE t;
			INSERT INTO t SELECT value, value, 1 FROM generate_series(1, 150)`)
		const everything = `SELECT tbl, idx, stat FROM sqlite_stat1 UNION ALL SELECT * FROM t ORDER BY 1, 2`
		path, want := filepath.Join(t.TempDir(), "export.db"), fmt.Sprint(s.query(everything))
		must(t, engine.Export(background, s.head, path))
		s.exec(`UPDATE t SET v = 0`)

		b, err := Open(background, path, dbfile.TempSpace{Dir: t.TempDir()})
		must(t, err)
		program, err := b.program(background, s.head, 0, false)
		must(t, err)
		must(t, b.Close())

		// A copy of the strand runs the program up to its first DELETE, and explains that.
		before, remove, _ := strings.Cut(string(program), `DELETE FROM main."t"`)
		remove, _, _ = strings.Cut(remove, "?)))")
		start := programs.StepWriter{Steps: []byte(before[:strings.LastIndexByte(before, 0)])}
		noArgs, err := programs.AppendArgs(nil, nil, nil)
		must(t, err)
		start.Add(`EXPLAIN QUERY PLAN DELETE FROM t`+strings.ReplaceAll(remove+"?)))", "?", "1"), noArgs)
		plan := openStrand(t, s.head.Changes).submit(admin, start.Steps)
		if must(t, plan.Err); !strings.Contains(string(plan.Results), "SEARCH t USING") {
			t.Errorf("in t%s, rows are deleted by: %q", table, plan.Results)
		}
		must(t, s.submit(admin, program).Err)
		s.want(everything, want)
	}
}
