package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/programs"
)

// askToKeep runs a view's queries as a voter would.
func askToKeep(s *testStrand, env programs.Env, view string) (KeptView, error) {
	columns, rows := KeptQueries(view)
	var results [2][]byte
	for i, query := range []programs.Statement{columns, rows} {
		program, err := programs.OneShot([]programs.Statement{query}, programs.OneShotOptions{})
		must(s.t, err)
		o := s.submit(env, program)
		if results[i] = o.Results; o.Err != nil {
			return KeptView{}, o.Err
		}
	}
	return KeptView{results[0], results[1]}, nil
}

func keptBase(s *testStrand, env programs.Env, names ...string) Base {
	views := map[string]KeptView{}
	for _, name := range names {
		view, err := askToKeep(s, env, name)
		must(s.t, err)
		views[name] = view
	}
	base, err := KeptBase(ids.Strand{1}, views)
	must(s.t, err)
	return base
}

func readKept(s *testStrand, base Base, sql string) (*programs.Result, error) {
	tx, err := s.pool.Begin(base, programs.Env{Caps: KeptCaps}, false)
	must(s.t, err)
	defer tx.Close()
	return tx.Run(background, stmt(sql))
}

func TestKeptViewsAnswerAsTheStrandDoes(t *testing.T) {
	tables := map[string][]string{"plain": {"id", "a", "b", "c"}, "keyed": {"k", "a", "b"}, "loose": {"c", "a", "b", "d"}, "front": {"c", "a", "b", "n"}}
	r := randomSQL{
		Rand: rand.New(rand.NewPCG(8, 8)), sources: tables,
		values: []string{"'x'", "'X'", "'x '", "'1'", "1", "1.0", "2", "NULL", "x'00'", "''"}, traps: []string{"NOT @", "typeof(@)", "coalesce(@, 1)"},
	}
	s := newStrand(t, openSchema)
	for _, can := range []string{"write", allOf("plain", "keyed", "loose", "front")} {
		base := keptBase(s, member("eve", can), "plain", "keyed", "loose", "front")
		for range 1000 {
			sql := r.query()
			kept, err := readKept(s, base, sql)
			must(t, err)
			if got, want := fmt.Sprint(sorted(kept.Rows)), fmt.Sprint(sorted(s.query(sql))); got != want {
				t.Fatalf("%s\nkept: %.900s\nthe strand: %.900s", sql, got, want)
			}
		}
		_, err := readKept(s, base, "SELECT * FROM log")
		wantFailure(t, err, failure.Invalid, "only front, keyed, loose, plain")
		_, err = readKept(s, base, "DELETE FROM plain")
		wantFailure(t, err, failure.SQL, "read-only")
	}
	equal(t, show(s.run(s.begin(member("eve", "select:log")), "SELECT count(*) FROM log").Rows), "0") // on a connection that had them
}

func TestWhatAMemberKeepsIsTheSameWhateverIsHidden(t *testing.T) {
	worlds := twoWorlds(t)
	for view, may := range map[string]bool{
		"dm": true, "PLAIN": true, "tags": true, "listings": true,
		"dms": false, "by_id": false, "by_id/id": false, "inbox": false, "search": false, "absent": false, "sqlite_schema": false, "strand_members": false, `dm"--`: false,
	} {
		first, err := askToKeep(worlds[0], member("eve", eveCan), view)
		second, otherErr := askToKeep(worlds[1], member("eve", eveCan), view)
		equal(t, fmt.Sprint(second, otherErr), fmt.Sprint(first, err))
		if may {
			must(t, err)
		} else {
			wantFailure(t, err, failure.Forbidden, "select:")
		}
	}
}

func BenchmarkSearchingKeptRows(b *testing.B) {
	s := newStrand(b, `CREATE TABLE listings(id, title); INSERT INTO listings SELECT value, hex(randomblob(30)) FROM generate_series(1, 10000)`)
	base := keptBase(s, member("eve", "write"), "listings")
	for b.Loop() {
		_, err := readKept(s, base, "SELECT * FROM listings WHERE title LIKE '%abcd%'")
		must(b, err)
	}
}
