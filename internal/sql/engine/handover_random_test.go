package engine

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

var reuseSeeds = flag.Uint64("reuse-seeds", 3, "how many seeds TestAReusedConnectionDoesWhatANewOneWould tries")

const mixedSchema = bookingSchema + `
	CREATE VIRTUAL TABLE shapes USING geopoly(label);
	CREATE VIRTUAL TABLE notes USING fts5(title, body);
	CREATE VIRTUAL TABLE words USING fts5vocab(notes, row);
	CREATE VIRTUAL TABLE hints USING fts5(body, content='', contentless_delete=1);
	CREATE TABLE posts(id INTEGER PRIMARY KEY AUTOINCREMENT, body, tag UNIQUE);
	CREATE INDEX posts_by_body ON posts(body);
	CREATE VIRTUAL TABLE found USING fts5(body, content=posts, content_rowid=id);
	CREATE TRIGGER posted AFTER INSERT ON posts BEGIN INSERT INTO found(rowid, body) VALUES(new.id, new.body); END;
	CREATE TRIGGER unposted AFTER DELETE ON posts BEGIN INSERT INTO found(found, rowid, body) VALUES('delete', old.id, old.body); END;
	CREATE TABLE replies(post REFERENCES posts DEFERRABLE INITIALLY DEFERRED, photo);
	CREATE VIEW bookings AS SELECT * FROM slots;
	CREATE VIEW searchable AS SELECT notes, * FROM notes;
	CREATE VIEW orders(weight) AS SELECT 0;
	CREATE TRIGGER cancel INSTEAD OF DELETE ON bookings BEGIN DELETE FROM slots WHERE id = old.id; END;
	CREATE TRIGGER reorder INSTEAD OF INSERT ON orders BEGIN
		INSERT INTO notes(notes, rank) VALUES('rank', 'bm25(' || new.weight || ', 9)');
		SELECT RAISE(FAIL, 'odd') WHERE new.weight % 4 = 1;
	END;`

// In these, # stands for a small random number.
var (
	mixedQueries = []string{
		`SELECT * FROM accounts`, `SELECT * FROM bookings`, `SELECT id FROM slots WHERE starts < # LIMIT 1`, `SELECT rtreecheck('slots')`,
		`SELECT label FROM shapes WHERE geopoly_overlap(_shape, geopoly_regular(#, 0, 9, 4))`, `SELECT rowid, rank FROM notes('jam') ORDER BY rank`,
		`SELECT * FROM searchable`, `SELECT * FROM words`, `SELECT rowid FROM hints('w*')`, `SELECT highlight(found, 0, '[', ']') FROM found('w#')`,
		`SELECT count(*), total(length(hex(photo))) FROM replies`, `SELECT * FROM posts`, `SELECT * FROM sqlite_sequence`, `SELECT name FROM sqlite_schema`,
		`SELECT total_changes()`, `PRAGMA integrity_check`, `PRAGMA page_count`, `PRAGMA user_version`, `PRAGMA foreign_key_check`,
		`SELECT name FROM pragma_database_list`, `SELECT * FROM sqlite_temp_schema`, `EXPLAIN QUERY PLAN CREATE UNIQUE INDEX tried ON replies(post)`,
		`EXPLAIN QUERY PLAN SELECT * FROM posts JOIN replies ON photo = body JOIN accounts ON balance = post`,
	}
	mixedWrites = []string{
		`UPDATE accounts SET balance = # RETURNING *`, `INSERT INTO accounts VALUES(hex(randomblob(2)), #)`, bookSlot, bookSlot,
		`INSERT INTO slots SELECT NULL, value, value + 1 FROM generate_series(1, 9 * #)`, `DELETE FROM bookings WHERE id % 3 = # % 3`,
		`INSERT INTO shapes(_shape, label) VALUES(geopoly_regular(#, 0, 2, 5), #)`, `INSERT INTO notes VALUES('jam w#', 'tea'), ('tea', 'jam')`,
		`DELETE FROM notes WHERE rowid % 5 = #`, `INSERT INTO notes(notes) VALUES('optimize')`, `INSERT INTO orders VALUES(#)`,
		`REPLACE INTO hints(rowid, body) VALUES(#, 'w#')`, `INSERT INTO posts(body, tag) VALUES('w#', random())`, `DELETE FROM posts WHERE id = #`,
		`INSERT INTO replies SELECT max(id), randomblob(# * 4000) FROM posts`, `DELETE FROM replies WHERE rowid % 2 = # % 2`,
		`SAVEPOINT a`, `ROLLBACK TO a`, `RELEASE a`,
	}
	mixedFailures = []string{
		overspend, overspend, `INSERT OR ROLLBACK INTO posts(tag) VALUES(0), (0)`, `INSERT OR FAIL INTO posts(tag) VALUES(#), (#)`,
		`INSERT OR ROLLBACK INTO slots VALUES(NULL, 1, 2), (NULL, 2, 1)`, `INSERT INTO slots VALUES(NULL, 1, 2), (NULL, 2, 1)`,
		`INSERT OR ROLLBACK INTO notes(rowid) VALUES(#), (#)`, `INSERT INTO replies VALUES(-1, NULL)`, `SELECT require(0, 'no')`,
		`SELECT json(iif(id > 1, '{', '1')) FROM slots`, `SELECT * FROM notes('"')`, `SELECT * FROM missing`, `SELECT zeroblob(1e9)`,
	}
	mixedDefinitions = []string{
		`ANALYZE`, `PRAGMA optimize`, `PRAGMA user_version = #`, `PRAGMA defer_foreign_keys = ON`, `CREATE TABLE extra#(v)`,
		`CREATE TEMP TABLE accounts AS SELECT 'temporary' AS name, # AS balance`, `CREATE INDEX by_balance ON accounts(balance)`, `DROP INDEX by_balance`,
	}
)

// neverEnds is stopped with an R*Tree's and a search's cursors open.
const neverEnds = `SELECT count(*) FROM (SELECT 1) LEFT JOIN slots LEFT JOIN notes LEFT JOIN generate_series(1, 9e18)`

// mixedStrand is a strand whose every step takes its choices from a seed, so that two copies can take the same steps.
type mixedStrand struct {
	testStrand
	id     ids.Strand
	random *rand.Rand
	env    programs.Env
	seen   strings.Builder
}

func pickFrom[T any](random *rand.Rand, list ...T) T { return list[random.IntN(len(list))] }

func (s *mixedStrand) note(what ...any) { fmt.Fprintln(&s.seen, what...) }

func (s *mixedStrand) base() Base { return Base{Strand: s.id, Index: s.index, Pages: s.head.clone()} }

func (s *mixedStrand) statements(lists ...[]string) (texts []string) {
	for range 1 + s.random.IntN(4) {
		texts = append(texts, strings.ReplaceAll(pickFrom(s.random, pickFrom(s.random, lists...)...), "#", fmt.Sprint(s.random.IntN(12))))
	}
	s.note(strings.Join(texts, "; "))
	return texts
}

func (s *mixedStrand) transaction() []string {
	texts := s.statements(mixedWrites, mixedWrites, mixedQueries)
	switch n := s.random.IntN(20); {
	case n < 7:
		return append(texts, s.statements(mixedFailures, mixedFailures, mixedWrites)...)
	case n == 7:
		return append(texts, s.statements(mixedDefinitions, mixedQueries, mixedFailures)...)
	}
	return texts
}

func (s *mixedStrand) program(more ...string) []byte {
	texts := append(s.transaction(), more...)
	if s.random.IntN(3) == 0 {
		return requestOf(s.t, actionsOf(texts...)...)
	}
	return script(s.t, strings.Join(texts, ";"))
}

func (s *mixedStrand) limits() Budget {
	return pickFrom(s.random, Budget{}, Budget{}, Budget{}, Budget{}, Budget{MaxResult: 200}, Budget{MaxPages: s.head.Count()})
}

func (s *mixedStrand) noteOutcome(o Outcome) { s.note(o.Wrote, o.Err, fmt.Sprintf("%q", o.Results)) }

func (s *mixedStrand) lead(program []byte, b Budget) {
	if s.noteOutcome(s.writer.Run(s.env, program, b)); s.writer.Dirty() > 0 {
		s.cut()
	}
}

func (s *mixedStrand) interact(base Base, writable bool, texts []string) *Tx {
	tx, err := s.pool.Begin(base, s.env, writable)
	must(s.t, err)
	for _, sql := range texts {
		r, err := tx.Run(background, stmt(sql))
		if s.note(err); err == nil {
			s.note(r.Rows, r.RowsAffected, r.LastInsertID)
		}
	}
	return tx
}

func (s *mixedStrand) read() { s.interact(s.base(), false, s.statements(mixedQueries)).Close() }

func (s *mixedStrand) write() { s.lead(s.program(), s.limits()) }

// overflow changes too many pages, and perhaps more than SQLite's cache holds.
func (s *mixedStrand) overflow() {
	s.lead(s.program(fmt.Sprintf(`INSERT INTO replies VALUES(NULL, zeroblob(%de6))`, 1+s.random.IntN(6))), Budget{MaxDirtyPages: 150})
}

func (s *mixedStrand) writeInteractively() {
	tx := s.interact(s.base(), true, s.transaction())
	if s.random.IntN(2) == 0 {
		tx.Conclude()
	}
	if tx.Close(); tx.Err() == nil && s.random.IntN(2) == 0 {
		s.lead(tx.Program(true), Budget{})
	}
}

func (s *mixedStrand) preview() {
	changes, o := s.pool.Preview(background, s.base(), s.env, s.program(), s.limits())
	s.noteOutcome(o)
	for n := range changes.Count {
		if page := changes.Pages[n]; page != nil {
			s.note(n, pages.DigestOf(page[:]))
		}
	}
}

func (s *mixedStrand) readAhead() {
	base := s.base()
	changes, err := s.pool.Rehearse(background, base, s.env, s.program(), Budget{})
	if s.note(err); changes.Pages != nil {
		base.Pages, base.Provisional = pages.Overlay{Base: base.Pages, Changes: changes}, true
	}
	s.interact(base, false, s.statements(mixedQueries)).Close()
}

// count is what a leader does to its own rows around each commit.
func (s *mixedStrand) count() {
	id, value := int64(1+s.random.IntN(2)), []byte{byte(s.random.Uint32())}
	must(s.t, s.writer.System(func(sys programs.System) error {
		if id == 1 && sys.TryOverwrite("strand_private_named", id, value) {
			return nil
		}
		return sys.Exec(`UPDATE strand_private_named SET value = ? WHERE id = ?`, value, id)
	}))
	s.cut()
	must(s.t, s.pool.System(s.base(), func(sys programs.System) error {
		rows, err := sys.Query(`SELECT * FROM strand_private_named`)
		s.note(rows)
		return err
	}))
}

// interrupt notes no outcome, since how far the transaction gets depends on the machine.
func (s *mixedStrand) interrupt() {
	ctx, cancel := context.WithTimeout(background, time.Millisecond)
	defer cancel()
	if program := script(s.t, strings.Join(append(s.transaction(), neverEnds), ";")); s.random.IntN(2) == 0 {
		equal(s.t, s.writer.RunUntil(ctx, s.env, program, Budget{}).Wrote, false)
	} else {
		equal(s.t, s.pool.Trial(ctx, s.base(), s.env, program, false, Budget{}).Wrote, false)
	}
}

// patchyPages can't read every nth page.
type patchyPages struct {
	pages.Source
	nth uint32
}

func (p patchyPages) Read(n uint32, page *pages.Page) error {
	if n%p.nth == p.nth-1 {
		return errors.New("unreadable")
	}
	return p.Source.Read(n, page)
}

// meetDamage notes no outcome, since a connection needn't read the pages that it has.
func (s *mixedStrand) meetDamage() {
	base := s.base()
	base.Pages = patchyPages{base.Pages, 5 + s.random.Uint32N(20)}
	s.pool.Trial(background, base, s.env, s.program(), false, Budget{})
}

// step returns all that it was shown.
func (s *mixedStrand) step(seed uint64) string {
	s.seen.Reset()
	s.random = rand.New(rand.NewPCG(seed, 0))
	s.env = pickFrom(s.random, admin, admin, member("bob", "write"), member("eve", "read,insert:posts,insert:slots,update:accounts"))
	s.env.Seed[1], s.env.Seed[2] = byte(seed), byte(seed>>8)
	pickFrom(s.random, s.read, s.read, s.read, s.write, s.write, s.write, s.writeInteractively, s.writeInteractively, s.preview, s.readAhead, s.count,
		pickFrom(s.random, s.interrupt, s.meetDamage, s.overflow))()
	return s.seen.String()
}

func (s *mixedStrand) open(pool *Pool) {
	w, err := pool.NewWriter(s.head)
	must(s.t, err)
	s.pool, s.writer = pool, w
}

func mixedPages(t *testing.T, schema string, owner int) *memory {
	s := newStrand(t, schema)
	must(t, s.writer.System(func(sys programs.System) error {
		return sys.Exec(`CREATE TABLE strand_private_named(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
			INSERT INTO strand_private_named VALUES(1, x'01', x'00'), (2, x'02', x'00')`)
	}))
	s.exec(fmt.Sprintf(`INSERT INTO accounts VALUES('owner %d', 10); INSERT INTO orders VALUES(%d)`, owner, 4*owner))
	return s.head
}

// Strands share a few connections. A twin of each takes the same steps, each on connections that nothing has used.
func TestAReusedConnectionDoesWhatANewOneWould(t *testing.T) {
	for seed := range *reuseSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shared, random := NewPool(""), rand.New(rand.NewPCG(seed, 1))
			defer shared.Close()
			shared.FitMemory(restingShare << (20 + seed%4))
			var reusing, twins []*mixedStrand
			for i, schema := range []string{mixedSchema, mixedSchema, `CREATE VIEW other AS SELECT 1;` + mixedSchema + `ANALYZE`} {
				head := mixedPages(t, schema, i)
				s := &mixedStrand{testStrand: testStrand{t: t, head: head.clone()}, id: ids.Strand{byte(i)}}
				s.open(shared)
				defer s.writer.Close()
				reusing, twins = append(reusing, s), append(twins, &mixedStrand{testStrand: testStrand{t: t, head: head.clone()}})
			}
			for round, i, before := 0, 0, ""; round < 400; round++ {
				if random.IntN(3) == 0 {
					i = random.IntN(len(reusing))
				}
				s, twin, step := reusing[i], twins[i], random.Uint64()
				twin.open(NewPool(""))
				got, want := s.step(step), twin.step(step)
				twin.writer.Close()
				twin.pool.Close()
				if samePages := equalChanges(s.head.Changes, twin.head.Changes); got != want || !samePages {
					t.Fatalf("round %d in strand %d (same pages: %t)\nafter:\n%s\ngot:\n%s\nwant:\n%s", round, i, samePages, before, got, want)
				}
				if before = got; random.IntN(4) > 0 {
					s.writer.Rest()
				}
				// Time would otherwise decide which connection is taken.
				idleSince := time.Now().Add(pickFrom(random, -spareAfter, time.Hour))
				shared.closeIdle(func(c *pooled) bool { c.idleSince = idleSince; return false })
			}
		})
	}
}
