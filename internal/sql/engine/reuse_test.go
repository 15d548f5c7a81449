package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
)

// outcomeOf runs a script on a Writer from the pool, and then a query on a reader.
func outcomeOf(t *testing.T, pool *Pool, head *memory, epoch uint64, text, query string) (string, pages.Changes) {
	t.Helper()
	w, err := pool.NewWriter(head)
	must(t, err)
	o := w.Run(admin, script(t, text), Budget{})
	changes, _ := w.Cut()
	head.apply(changes)
	w.Close()
	read := pool.Trial(background, Base{Epoch: epoch, Pages: head.clone()}, admin, script(t, query), true, Budget{})
	return fmt.Sprintf("%v %q %v %q", o.Err, o.Results, read.Err, read.Results), changes
}

// Strands that differ in rows, size, statistics, triggers or the settings of a search share one pool. Each must give
// the answers, and write the very bytes, that it does on connections of its own.
func TestConnectionsCarryNothingFromStrandToStrand(t *testing.T) {
	common := `CREATE TABLE t(id INTEGER PRIMARY KEY, a, b, v); CREATE INDEX ta ON t(a); CREATE INDEX tb ON t(b);
		CREATE VIRTUAL TABLE f USING fts5(x, y); INSERT INTO f VALUES('jam', 'tea tea'), ('tea', 'jam jam');`
	for i := range 40 { // so that the schema takes several pages
		common += fmt.Sprintf("CREATE TABLE padding%d(%s);", i, fmt.Sprintf("c%0200d", 0))
	}
	var shared, alone []*memory
	for _, variant := range []string{
		``, `INSERT INTO t(v) SELECT zeroblob(3000) FROM generate_series(1, 300)`,
		`INSERT INTO t(a, b) SELECT value, 0 FROM generate_series(1, 200); ANALYZE`,
		`INSERT INTO t(a, b) SELECT 0, value FROM generate_series(1, 200); ANALYZE`,
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET a = 1 WHERE id = new.id; END`,
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET a = 2 WHERE id = new.id; END`,
		`INSERT INTO f(f, rank) VALUES('rank', 'bm25(9.0, 1.0)')`, `INSERT INTO f(f, rank) VALUES('rank', 'bm25(1.0, 9.0)')`,
	} {
		head := newStrand(t, common+variant).head
		shared, alone = append(shared, head.clone()), append(alone, head.clone())
	}
	writes := []string{
		`INSERT INTO t(a, b, v) VALUES(0, 0, zeroblob(5000)) RETURNING id`, `DELETE FROM t WHERE id % 7 = 0`, `UPDATE t SET v = hex(id) WHERE id < 9`,
		`INSERT INTO t(v) VALUES(changes() || last_insert_rowid())`, `INSERT INTO t(id) VALUES(1), (1)`, `INSERT INTO f VALUES('jam', 'bun')`,
	}
	queries := []string{
		`SELECT count(*), total(a), total(length(v)) FROM t`, `EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 0 AND b = 0`,
		`SELECT rowid, rank FROM f('jam') ORDER BY rank`, `PRAGMA page_count`,
	}
	pool, r := NewPool(""), rand.New(rand.NewPCG(1, 2))
	defer pool.Close()
	for round := range uint64(400) {
		i, write, query := r.IntN(len(shared)), writes[r.IntN(len(writes))], queries[r.IntN(len(queries))]
		own := NewPool("")
		want, wantPages := outcomeOf(t, own, alone[i], round, write, query)
		own.Close()
		got, gotPages := outcomeOf(t, pool, shared[i], round, write, query)
		if got != want || !equalChanges(gotPages, wantPages) {
			t.Fatalf("round %d in strand %d: %s; %s\n got %s\nwant %s", round, i, write, query, got, want)
		}
		if round%5 == 0 {
			pool.closeIdle(func(c *pooled) bool { c.idleSince = c.idleSince.Add(-spareAfter); return false })
		}
	}
}

// SQLite fixes a connection's encoding when it first loads a schema.
func TestAConnectionKeepsToOneEncoding(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	for round, encoding := range []string{"UTF-8", "UTF-16le", "UTF-8"} {
		head := importStrand(t, writeFile(t, "PRAGMA encoding = '"+encoding+"'; CREATE TABLE t(v)")).head
		got, _ := outcomeOf(t, pool, head, uint64(round), `INSERT INTO t VALUES('é')`, `SELECT v FROM t`)
		if !strings.Contains(got, "é") {
			t.Errorf("in %s: %s", encoding, got)
		}
		pool.closeIdle(func(c *pooled) bool { c.idleSince = c.idleSince.Add(-spareAfter); return false })
	}
}

func equalChanges(a, b pages.Changes) bool {
	for n, page := range a.Pages {
		if other := b.Pages[n]; other == nil || *other != *page {
			return false
		}
	}
	return a.Count == b.Count && len(a.Pages) == len(b.Pages)
}

func TestStrandsWithOneSchemaShareCompiledStatements(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	const insert = `INSERT INTO t VALUES(1)`
	var compiled []*prepared
	for _, rows := range []string{``, `INSERT INTO t VALUES(zeroblob(1e5))`} {
		w, err := pool.NewWriter(newStrand(t, `CREATE TABLE t(v);`+rows).head)
		must(t, err)
		must(t, w.Run(admin, script(t, insert), Budget{}).Err)
		compiled = append(compiled, w.conn.members.bySQL[insert])
		w.Close()
	}
	if compiled[0] == nil || compiled[0] != compiled[1] {
		t.Error("the second strand compiled the statement again")
	}
}

func TestWritersThatRestTakeTurnsOnOneConnection(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	var writers []*Writer
	for _, rows := range []string{``, `INSERT INTO t VALUES(zeroblob(1e5))`} {
		w, err := pool.NewWriter(newStrand(t, `CREATE TABLE t(v);`+rows).head)
		must(t, err)
		defer w.Close()
		w.Rest()
		writers = append(writers, w)
	}
	for round := range 20 {
		for i, w := range writers { // nothing is cut, so each must also find its own unsaved pages again
			check := fmt.Sprintf(`SELECT require(count(*) = %d, 'rows') FROM t;`, round+i)
			must(t, w.Run(admin, script(t, check+`INSERT INTO t VALUES(zeroblob(3000))`), Budget{}).Err)
			w.Rest()
		}
	}
	if pool.resting.byAge.Len() != 1 {
		t.Errorf("they used %d connections", pool.resting.byAge.Len())
	}
}

func TestALargeSchemaIsLoadedOnce(t *testing.T) {
	var schema strings.Builder
	for i := range 150 {
		fmt.Fprintf(&schema, "CREATE VIEW v%d AS SELECT 0%s;", i, strings.Repeat(", 1 + 2", 500))
	}
	s := newStrand(t, `CREATE TABLE t(v);`+schema.String())
	seen := map[*conn]bool{}
	for range 3 {
		s.exec(`INSERT INTO t VALUES(1)`)
		tx := s.begin(admin)
		if s.writer.conn == nil || tx.conn.module.memoryUsed() < maxKeptMemory {
			t.Fatalf("the Writer has %v, and a reader %d bytes", s.writer.conn, tx.conn.module.memoryUsed())
		}
		seen[s.writer.conn.conn], seen[tx.conn.conn] = true, true
		tx.Close()
		s.writer.Rest()
	}
	equal(t, len(seen), 2)
}

// Writers that last, with some schemas in common, have room for only a few connections between them.
func TestWritersThatShareTooFewConnectionsWriteWhatEachWouldAlone(t *testing.T) {
	pool, random := NewPool(""), rand.New(rand.NewPCG(3, 4))
	defer pool.Close()
	pool.FitMemory(restingShare * 2 << 20)
	var shared, alone []*testStrand
	for i := range 12 {
		s := newStrand(t, fmt.Sprintf(`CREATE TABLE own%d(x); CREATE TABLE t(v); CREATE VIRTUAL TABLE f USING fts5(x)`, i/2))
		head := s.head.clone()
		w, err := pool.NewWriter(head)
		must(t, err)
		defer w.Close()
		shared, alone = append(shared, &testStrand{t: t, head: head, writer: w}), append(alone, s)
	}
	writes := []string{
		`INSERT INTO t(v) VALUES(zeroblob(#))`, `INSERT INTO t(v) VALUES(#) RETURNING *`, `UPDATE t SET v = # WHERE rowid % 5 = 0`,
		`DELETE FROM t WHERE rowid % 9 = # % 9; SELECT require(# % 2, 'no')`, `INSERT INTO f VALUES('word#'); SELECT count(*) FROM f('word*')`,
	}
	for round, i := 0, 0; round < 600; round++ {
		if random.IntN(2) == 0 {
			i = random.IntN(len(shared))
		}
		write := writes[random.IntN(len(writes)-min(i/4, 1))] // most never search, and so can share
		if round%100 == 99 {
			write = `ALTER TABLE t ADD c# DEFAULT #`
		}
		program := script(t, strings.ReplaceAll(write, "#", fmt.Sprint(round*9)))
		got, want := shared[i].submit(admin, program), alone[i].submit(admin, program)
		shared[i].writer.Rest()
		if fmt.Sprint(got) != fmt.Sprint(want) || !equalChanges(shared[i].head.Changes, alone[i].head.Changes) {
			t.Fatalf("round %d in strand %d: %s gave %v, want %v, or other pages", round, i, write, got, want)
		}
		if r := &pool.resting; r.bytes > r.maxBytes {
			t.Fatalf("%d connections rest, with %d bytes", r.byAge.Len(), r.bytes)
		}
	}
}

// The two strands of each pair have the same first page, and differ only in what a connection loads later.
func TestARestingWriterTakesNoOtherStrandsRules(t *testing.T) {
	common := `CREATE TABLE t(v); CREATE VIRTUAL TABLE f USING fts5(x, y); INSERT INTO f VALUES('jam', 'tea'), ('tea', 'jam');
		CREATE TABLE padding(` + strings.Repeat("c", 3800) + `);`
	const trigger, rank = `CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET v = %d; END`, `INSERT INTO f(f, rank) VALUES('rank', 'bm25(%s)')`
	for write, pair := range map[string][]string{
		`INSERT INTO t VALUES(0)`: {fmt.Sprintf(trigger, 1), fmt.Sprintf(trigger, 2)},
		`INSERT INTO t SELECT rowid FROM f('jam') ORDER BY rank LIMIT 1`: {fmt.Sprintf(rank, "9, 1"), fmt.Sprintf(rank, "1, 9")},
	} {
		strands := []*testStrand{newStrand(t, common+pair[0]), newStrand(t, common+pair[1])}
		strands[1].writer.Close()
		var err error
		strands[1].writer, err = strands[0].pool.NewWriter(strands[1].head)
		must(t, err)
		for round := range 6 {
			s := strands[round%2]
			s.exec(write)
			s.writer.Rest()
			s.want(`SELECT DISTINCT v FROM t`, fmt.Sprint(1+round%2))
		}
	}
}

// Two strands take turns on one connection. They differ in what a payment looks up.
func TestWhatWasFoundInASchemaOutlastsItsConnection(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	pool.FitMemory(restingShare << 20)
	var shared, alone []*testStrand
	for _, schema := range []string{`CREATE TABLE t(id INTEGER PRIMARY KEY, v)`, `CREATE TABLE t(id INT, v PRIMARY KEY) WITHOUT ROWID`} {
		s := newStrand(t, schema)
		head := s.head.clone()
		w, err := pool.NewWriter(head)
		must(t, err)
		defer w.Close()
		w.Rest()
		shared, alone = append(shared, &testStrand{t: t, head: head, writer: w}), append(alone, s)
	}
	for round := range 6 {
		s, program := shared[round%2], script(t, fmt.Sprintf(`INSERT INTO t(v) VALUES(%d)`, round))
		got, want := s.submit(admin, program), alone[round%2].submit(admin, program)
		if fmt.Sprint(got) != fmt.Sprint(want) || !equalChanges(s.head.Changes, alone[round%2].head.Changes) {
			t.Fatalf("round %d gave %v, want %v, or other pages", round, got, want)
		}
		asked := slices.ContainsFunc(slices.Collect(maps.Keys(s.writer.conn.system.bySQL)), func(sql string) bool { return strings.Contains(sql, "sqlite_schema WHERE type") })
		if s.writer.Rest(); asked != (round < 2) || pool.resting.byAge.Len() != 1 {
			t.Errorf("in round %d, asked = %t, and %d connections rest", round, asked, pool.resting.byAge.Len())
		}
	}
	pool.closeIdle(func(*pooled) bool { return true })
	equal(t, len(pool.resting.shelf.bySchema), 0)
}
