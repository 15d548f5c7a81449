package restore

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

var (
	background = context.Background()
	admin      = programs.Env{Caps: caps.MustParse("admin")}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func databaseOf(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "plain.db")
	must(t, engine.WithFile(t.Context(), path, "rwc", func(f *engine.PlainFile) error { return f.Exec(script) }))
	return path
}

// testStrand is a leader, and the pages that it has committed.
type testStrand struct {
	*testing.T
	head   *pages.Overlay
	writer *engine.Writer
}

func newStrand(t *testing.T, schema string) *testStrand {
	s := openStrand(t, pages.Changes{Pages: map[uint32]*pages.Page{}})
	s.exec(`CREATE TABLE strand_members(id TEXT PRIMARY KEY, name TEXT) WITHOUT ROWID; INSERT INTO strand_members(id) VALUES('ann');` + schema)
	return s
}

func openStrand(t *testing.T, all pages.Changes) *testStrand {
	pool, head := engine.NewPool(""), &pages.Overlay{Base: pages.Empty{}, Changes: pages.Changes{Pages: maps.Clone(all.Pages), Count: all.Count}}
	t.Cleanup(pool.Close)
	w, err := pool.NewWriter(head)
	must(t, err)
	t.Cleanup(w.Close)
	return &testStrand{t, head, w}
}

func (s *testStrand) cut() {
	changes, _ := s.writer.Cut()
	maps.Copy(s.head.Changes.Pages, changes.Pages)
	s.head.Changes.Count = changes.Count
}

func (s *testStrand) exec(sql string) {
	s.Helper()
	must(s.T, s.writer.System(func(sys programs.System) error { return sys.Exec(sql) }))
	s.cut()
}

func (s *testStrand) submit(env programs.Env, program []byte) engine.Outcome {
	defer s.cut()
	return s.writer.Run(env, program, engine.Budget{})
}

func (s *testStrand) query(sql string) [][]any {
	s.Helper()
	rows, err := s.writer.Query(sql)
	must(s.T, err)
	return rows
}

func (s *testStrand) want(sql, rows string) {
	s.Helper()
	if got := fmt.Sprint(s.query(sql)); got != rows {
		s.Fatalf("%s\n got %q\nwant %q", sql, got, rows)
	}
}
