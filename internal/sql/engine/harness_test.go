package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// memory is a database whose pages are all in a map.
type memory struct{ pages.Overlay }

func newMemory() *memory {
	return &memory{pages.Overlay{Base: pages.Empty{}, Changes: pages.Changes{Pages: map[uint32]*pages.Page{}}}}
}

func (m *memory) apply(c pages.Changes) {
	maps.Copy(m.Changes.Pages, c.Pages)
	m.Changes.Count = c.Count
}

func (m *memory) clone() *memory {
	c := newMemory()
	c.apply(m.Changes)
	return c
}

// fataler is the part of testing.TB that property tests have too.
type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// testStrand is a leader and a device that share committed pages.
type testStrand struct {
	t      fataler
	head   *memory
	index  uint64
	writer *Writer
	pool   *Pool
	budget Budget
}

var testTime = time.Date(2030, 5, 6, 7, 8, 9, 250e6, time.UTC)

func member(name, can string) programs.Env {
	return programs.Env{Device: ids.Device{name[0]}, Member: name, Caps: caps.MustParse(can), Now: testTime, Seed: [32]byte{name[0]}}
}

var admin = member("ann", "admin")

// newStrand starts a strand with the system's tables, and runs schema as its admin.
func newStrand(t fataler, schema string) *testStrand {
	t.Helper()
	s := openStrand(t, newMemory())
	must(t, s.writer.System(func(sys programs.System) error {
		return sys.Exec(quarantineOf(nil) + `; CREATE TABLE strand_members(id TEXT PRIMARY KEY, name TEXT) WITHOUT ROWID;
			CREATE TABLE strand_invitations(id TEXT PRIMARY KEY);
			CREATE TABLE strand_private_marks(id INTEGER PRIMARY KEY, seq INT);
			INSERT INTO strand_private_marks VALUES(1, 1);
			INSERT INTO strand_members(id) VALUES('ann'), ('bob'), ('eve')`)
	}))
	s.cut()
	s.exec(schema)
	return s
}

func openStrand(t fataler, head *memory) *testStrand {
	t.Helper()
	pool := NewPool("")
	w, err := pool.NewWriter(head)
	must(t, err)
	s := &testStrand{t: t, head: head, writer: w, pool: pool}
	t.Cleanup(func() { s.writer.Close(); s.pool.Close() })
	return s
}

func (s *testStrand) cut() []string {
	changes, tables := s.writer.Cut()
	s.head.apply(changes)
	s.index++
	return tables
}

func (s *testStrand) base() Base { return Base{Index: s.index, Pages: s.head.clone()} }

func (s *testStrand) submit(env programs.Env, program []byte) Outcome {
	defer s.cut()
	return s.writer.Run(env, program, s.budget)
}

func stmt(sql string, args ...any) programs.Statement {
	return programs.Statement{SQL: sql, Args: args}
}

func oneShot(t fataler, statements ...programs.Statement) []byte {
	t.Helper()
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	must(t, err)
	return program
}

func script(t fataler, text string) []byte {
	t.Helper()
	texts, err := sqltext.Split(text)
	must(t, err)
	var statements []programs.Statement
	for _, sql := range texts {
		statements = append(statements, stmt(sql))
	}
	return oneShot(t, statements...)
}

// try runs a script as one one-shot transaction.
func (s *testStrand) try(env programs.Env, text string) error {
	s.t.Helper()
	return s.submit(env, script(s.t, text)).Err
}

func (s *testStrand) exec(text string) {
	s.t.Helper()
	must(s.t, s.try(admin, text))
}

func (s *testStrand) begin(env programs.Env) *Tx {
	s.t.Helper()
	tx, err := s.pool.Begin(s.base(), env, true)
	must(s.t, err)
	s.t.Cleanup(tx.Close)
	return tx
}

func (s *testStrand) run(tx *Tx, sql string, args ...any) *programs.Result {
	s.t.Helper()
	r, err := tx.Run(background, stmt(sql, args...))
	if err != nil {
		s.t.Fatalf("%.200s: %v", sql, err)
	}
	return r
}

func (s *testStrand) commit(env programs.Env, tx *Tx) error {
	tx.Close()
	return s.submit(env, tx.Program(true)).Err
}

func (s *testStrand) query(sql string, args ...any) [][]any {
	s.t.Helper()
	tx := s.begin(admin)
	defer tx.Close()
	return s.run(tx, sql, args...).Rows
}

// want checks a query's rows, written as "a|b c|d".
func (s *testStrand) want(sql, rows string) {
	s.t.Helper()
	if got := show(s.query(sql)); got != rows {
		s.t.Fatalf("%s\n got %q\nwant %q", sql, got, rows)
	}
}

func show(rows [][]any) string {
	var lines []string
	for _, row := range rows {
		var cells []string
		for _, v := range row {
			cells = append(cells, fmt.Sprint(v))
		}
		lines = append(lines, strings.Join(cells, "|"))
	}
	return strings.Join(lines, " ")
}

var background = context.Background()

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func equal(t fataler, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatalf("(-want +got):\n%s", diff)
	}
}

// wantFailure checks an error's code and part of its message.
func wantFailure(t testing.TB, err error, code failure.Code, part string) {
	t.Helper()
	if !errors.Is(err, code) || !strings.Contains(err.Error(), part) {
		t.Errorf("got %v (%v), want %s with %q", err, codeOf(err), code, part)
	}
}

func codeOf(err error) failure.Code {
	if err == nil {
		return ""
	}
	return failure.From(err).Code
}

// PlanRestore is package restore's, which imports this one. So a test outside the package sets it.
var PlanRestore func(path, tmp string, current pages.Source) ([]byte, error)

// restoreFrom restores a file by rebuilding, or by sending only what differs, as for a large one.
func (s *testStrand) restoreFrom(t *testing.T, path string, patch bool) error {
	current := s.head.clone()
	if patch {
		current.Changes.Count = 256<<20/pages.Size + 1
	}
	program, err := PlanRestore(path, t.TempDir(), current)
	if err != nil {
		return err
	}
	return s.submit(admin, program).Err
}
