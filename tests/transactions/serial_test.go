package transactions_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// This test runs random transactions at once, in every way that there is, and then one after another in plain SQLite.
// All that a caller was told, before the end of its transaction or after, must be what SQLite gives at its place.

var serialSeeds = flag.Int("serial-seeds", 2, "how many seeds TestEveryWayMatchesSerialSQLite runs")

const serialSchema = `
	CREATE TABLE log(name TEXT PRIMARY KEY) WITHOUT ROWID;
	CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT);
	CREATE TABLE wallets(user INT, credit INT);
	CREATE TRIGGER welcome AFTER INSERT ON users BEGIN INSERT INTO wallets VALUES (new.id, 10); END;
	CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);
	CREATE VIRTUAL TABLE search USING fts5(body, content = notes, content_rowid = id);
	CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
	CREATE TABLE stock(item INT PRIMARY KEY, remaining INT CHECK (remaining >= 0)) WITHOUT ROWID;
	INSERT INTO stock VALUES (0, 9), (1, 9), (2, 9), (3, 100000);
	CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT, who TEXT);
	INSERT INTO sales VALUES (1, 'first');
	CREATE TRIGGER sold AFTER INSERT ON sales BEGIN UPDATE stock SET remaining = remaining - 1 WHERE item = 3; END;
	CREATE TABLE tags(id INTEGER PRIMARY KEY, tag INT UNIQUE, uses INT)`

var serialTables = []string{"log", "users", "wallets", "notes", "stock", "sales", "tags"}

// gaps is 0 on every state, since no sale is deleted.
const gaps = "SELECT max(id) - count(*) FROM sales"

// told is what a caller learned of a statement. An empty field was not asked for, or was refused.
type told struct {
	sql, rows, count, id string
	result               *strandline.Result
}

func (s *told) takeCount() {
	if n := s.result.RowsAffected(); n >= 0 {
		s.count = fmt.Sprint(n)
	}
}

func (s *told) takeID() {
	if id, ok := s.result.LastInsertID(); ok || s.result.Err() == nil {
		s.id = fmt.Sprint(id, ok)
	}
}

// story is one attempt at a transaction.
type story struct {
	way  string
	told []*told
	// committed is its position. Without one, it must hold on one of the states from earliest to latest.
	committed, earliest, latest uint64
	provisional                 bool
	// ahead says that it was given row ids in advance, which its snapshot would not give.
	ahead bool
}

// play runs a random transaction's statements. It returns errDeclined if that is to be rolled back.
func (s *story) play(random *rand.Rand, name string, run func(sql string) (*strandline.Result, error)) (failed error) {
	do := func(format string, args ...any) *told {
		step := &told{sql: fmt.Sprintf(format, args...)}
		if failed != nil {
			return step
		}
		r, err := run(step.sql)
		switch step.result = r; {
		case errors.Is(err, strandline.ErrRejected):
			step.rows = "rejected"
		case err != nil:
			failed = err
			return step
		case r != nil:
			step.rows, s.provisional = fmt.Sprint(r.Rows), s.provisional || r.Provisional
		}
		s.told = append(s.told, step)
		// Now and then it takes something of any statement so far.
		if earlier := s.told[random.IntN(len(s.told))]; earlier.result != nil && random.IntN(3) == 0 {
			[]func(){earlier.takeCount, earlier.takeID}[random.IntN(2)]()
		}
		return step
	}
	insertAndFind := func(insert, find string) {
		if step := do(insert, name); step.result != nil && random.IntN(4) > 0 {
			if step.takeID(); step.id != "" {
				do(find, strings.Fields(step.id)[0])
			}
		}
	}
	// A device learns by their first statement which transactions must not follow others. This has it start afresh.
	do("SELECT count(*) > 0 AS spell%d FROM stock", time.Now().Unix()/3)
	for range 1 + random.IntN(3) {
		switch n := random.IntN(3); random.IntN(15) {
		case 0:
			insertAndFind("INSERT INTO users(name) VALUES ('%s')", "SELECT credit FROM wallets WHERE user = %s")
		case 1:
			insertAndFind("INSERT INTO notes(body) VALUES ('%s')", "SELECT body FROM search('"+name+"') WHERE rowid = %s")
		case 2, 3, 4:
			insertAndFind("INSERT INTO sales(who) VALUES ('%s')", "SELECT who, last_insert_rowid() FROM sales WHERE id = %s")
		case 5:
			do("INSERT INTO tags(tag, uses) VALUES (%d, 1) ON CONFLICT (tag) DO UPDATE SET uses = uses + 1", n)
		case 6:
			do("INSERT OR IGNORE INTO tags(tag, uses) VALUES (%d, 0)", n)
		case 7:
			do("DELETE FROM tags WHERE tag = %d", n)
		case 8:
			do("UPDATE stock SET remaining = remaining - 4 WHERE item = %d", n)
		case 9:
			do("UPDATE stock SET remaining = remaining + 7 WHERE item <= %d AND remaining < 4", n)
		case 10:
			do("SELECT remaining FROM stock WHERE item = %d", n)
		case 11:
			do("INSERT INTO notes(body) VALUES ('a'), ('b'), ('c')")
			do("SELECT changes()")
		case 12:
			do("SELECT strand_position() - (SELECT count(*) FROM log)")
		case 13:
			do("INSERT INTO sales(who) VALUES ('a'), ('b') RETURNING id")
		case 14:
			insertAndFind("INSERT INTO sales(who) VALUES ('%s')", gaps+" WHERE %s")
		}
	}
	if failed == nil && random.IntN(6) == 0 {
		return testkit.ErrDeclined
	}
	do("INSERT INTO log VALUES ('%s')", name)
	return failed
}

// takeTheRest asks for every count and row id, after the end.
func (s *story) takeTheRest() {
	for _, step := range s.told {
		if step.result != nil {
			step.takeCount()
			step.takeID()
		}
	}
}

// serialRun gathers the stories of all callers.
type serialRun struct {
	*testing.T
	mu           sync.Mutex
	stories      []*story
	acknowledged uint64
}

var serialWays = map[string][]strandline.Option{
	"fresh": {strandline.Fresh()}, "optimistic": {strandline.Optimistic()}, "chained": {strandline.Chained()}, "remote": {strandline.Remote()}, "one-shot": nil,
}

// transact makes one call, which may be cut short.
func (r *serialRun) transact(db *strandline.Strand, way, name string, random *rand.Rand) {
	patience, pause := time.Minute, time.Duration(0)
	if random.IntN(8) == 0 {
		patience = time.Duration(random.IntN(400)) * time.Millisecond
	} else if way == "remote" && random.IntN(8) == 0 {
		pause = 11 * time.Second // which loses it its snapshot
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	r.mu.Lock()
	s := &story{way: way, earliest: r.acknowledged, latest: ^uint64(0)}
	r.mu.Unlock()
	seed, onlyCommitted := random.Uint64(), way == "fresh" || way == "remote"
	body := func(tx *strandline.Tx) error {
		s.told = nil
		return s.play(rand.New(rand.NewPCG(seed, 0)), name, func(sql string) (*strandline.Result, error) {
			if len(s.told) == 2 {
				time.Sleep(pause)
				pause = 0
			}
			return tx.Run(ctx, strandline.SQL(sql))
		})
	}
	var err error
	var holds bool // though it has not committed
	var stamped *story
	switch {
	case way == "one-shot":
		s.committed, err = s.batch(ctx, db, name, rand.New(rand.NewPCG(seed, 0)))
	case way != "optimistic" && random.IntN(2) == 0:
		s.committed, err = db.Update(ctx, body, serialWays[way]...)
		holds = errors.Is(err, testkit.ErrDeclined)
	default:
		tx, unbegun := db.Begin(ctx, serialWays[way]...)
		if unbegun != nil {
			return
		}
		if err = body(tx); err == nil {
			s.committed, err = tx.Commit(ctx)
		} else {
			holds = tx.Rollback() == nil && way != "optimistic" && errors.Is(err, testkit.ErrDeclined)
		}
		if at := tx.Stamp().Position; onlyCommitted && at != 0 && tx.Err() == nil {
			// However it ended, what it saw is also that of its stamp.
			stamped = &story{way: way, told: s.told, earliest: max(s.earliest, at), latest: at, ahead: node.UnwrapTx(tx).Ahead()}
		}
	}
	s.takeTheRest()
	if errors.Is(err, strandline.ErrUnknownOutcome) {
		s.committed = must(db.Await(r.Context(), failure.From(err).ID)).Position
	}
	if code := failure.From(err); err != nil && !errors.Is(err, testkit.ErrDeclined) && ctx.Err() == nil && !failure.BeginAgain(err) &&
		code.Code != failure.Rejected && code.Code != failure.Overloaded {
		r.Errorf("%s, %s, failed: %v", name, way, err)
	}
	for _, step := range s.told {
		if err == nil && step.result != nil && (step.count == "" || step.id == "") {
			r.Errorf("%s, %s, committed, but has no count or id for %s: %v", name, way, step.sql, step.result.Err())
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.acknowledged = max(r.acknowledged, s.committed); s.committed != 0 || holds {
		r.stories = append(r.stories, s)
	}
	if stamped != nil && s.committed == 0 {
		r.stories = append(r.stories, stamped)
	}
}

func (s *story) batch(ctx context.Context, db *strandline.Strand, name string, random *rand.Rand) (uint64, error) {
	var all []strandline.Statement
	if err := s.play(random, name, func(sql string) (*strandline.Result, error) {
		all = append(all, strandline.SQL(sql))
		return nil, nil //nolint:nilnil // nothing is shown yet
	}); err != nil {
		return 0, nil //nolint:nilerr // it is never sent
	}
	reply, err := db.Batch(ctx, all)
	if err != nil {
		return 0, err
	}
	for i, result := range reply.Results {
		s.told[i].result, s.told[i].rows = result, fmt.Sprint(result.Rows)
	}
	return reply.Position, nil
}

// serialSQLite is the reference.
type serialSQLite struct {
	*sqlite3.Conn
	position uint64
}

func (db *serialSQLite) run(sql string) (truth told) {
	last := db.LastInsertRowID()
	inserts := strings.HasPrefix(sql, "INSERT")
	if inserts {
		db.SetLastInsertRowID(0)
	}
	stmt, _, err := db.Prepare(sql)
	must(0, err)
	rows := [][]any{}
	for stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		must(0, stmt.Columns(row...))
		rows = append(rows, row)
	}
	if truth = (told{rows: fmt.Sprint(rows), count: "0", id: "0 false"}); stmt.Close() != nil {
		truth.rows = "rejected"
	}
	if !strings.HasPrefix(sql, "SELECT") {
		truth.count = fmt.Sprint(db.Changes())
	}
	if id := db.LastInsertRowID(); inserts && id != 0 {
		truth.id = fmt.Sprint(id, true)
	} else {
		db.SetLastInsertRowID(last)
	}
	return truth
}

// try runs a story on the present state, and returns the first thing that it was told wrongly.
func (db *serialSQLite) try(s *story, end string) (wrong string) {
	must(0, db.Exec("BEGIN"))
	defer func() { must(0, db.Exec(end)) }()
	db.SetLastInsertRowID(0)
	for _, step := range s.told {
		if s.ahead {
			db.skipTo(step)
		}
		truth := db.run(step.sql)
		if s.ahead {
			db.moveTag(step, &truth)
		}
		if strings.HasPrefix(step.sql, gaps) {
			truth.rows = "[[0]]"
		}
		if got := (told{rows: cmp.Or(step.rows, truth.rows), count: cmp.Or(step.count, truth.count), id: cmp.Or(step.id, truth.id)}); got != truth && wrong == "" {
			wrong = fmt.Sprintf("on state %d, %s was told %v of %s, and SQLite gives %v", db.position, s.way, got, step.sql, truth)
		}
	}
	return wrong
}

// skipTo lets a sale have the later id that it was shown. Behind others in a chain, that is the one it gets if they commit.
func (db *serialSQLite) skipTo(step *told) {
	if !strings.HasPrefix(step.sql, "INSERT INTO sales") {
		return
	}
	var id int64
	if _, err := fmt.Sscanf(step.rows, "[[%d]", &id); err != nil {
		_, _ = fmt.Sscan(step.id, &id) // it may not have been told
	}
	must(0, db.Exec(fmt.Sprintf("UPDATE sqlite_sequence SET seq = max(seq, %d - 1) WHERE name = 'sales'", id)))
}

// moveTag does likewise for a tag that has just been inserted, whose table has no sequence.
func (db *serialSQLite) moveTag(step, truth *told) {
	var shown, given int64
	_, _ = fmt.Sscan(step.id, &shown) // it may not have been told
	_, _ = fmt.Sscan(truth.id, &given)
	if strings.Contains(step.sql, "INTO tags") && given != 0 && shown > given {
		must(0, db.Exec(fmt.Sprintf("UPDATE tags SET id = %d WHERE id = %d", shown, given)))
		truth.id = fmt.Sprint(shown, true)
	}
}

// check returns how often each way, and each of the cases that matter, came up.
func (r *serialRun) check(db *serialSQLite, last uint64) map[string]int {
	met, commits, open := map[string]int{}, map[uint64]*story{}, map[*story]string{}
	for _, s := range r.stories {
		if s.committed == 0 {
			open[s] = s.way + " showed a state from before its call"
		} else {
			commits[s.committed] = s
		}
	}
	for ; ; db.position++ {
		for s := range open {
			if db.position < s.earliest || db.position > s.latest {
				continue
			}
			if open[s] = db.try(s, "ROLLBACK"); open[s] == "" {
				delete(open, s)
				met["no commit, "+s.way]++
			}
		}
		if db.position == last {
			break
		}
		s := commits[db.position+1]
		if s == nil {
			r.Fatalf("nobody was told of the commit at %d", db.position+1)
		}
		if wrong := db.try(s, "COMMIT"); wrong != "" {
			r.Error("committed:", wrong)
		}
		if met[s.way]++; s.provisional {
			met["provisional"]++
		}
	}
	for _, wrong := range open {
		r.Error("not committed:", wrong)
	}
	return met
}

func TestEveryWayMatchesSerialSQLite(t *testing.T) {
	for seed := range uint64(*serialSeeds) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 4, Members: 3}, func(b *testkit.BusyStrand) {
				founder := b.Voters[0].Strands()[0]
				first := must(founder.Batch(b.Context(), must(strandline.Script(serialSchema)))).Position
				run := &serialRun{T: b.T, acknowledged: first}
				var callers sync.WaitGroup
				// Enough callers of one way share a device for it to chain their transactions.
				for device, ways := range [][]string{
					slices.Repeat([]string{"fresh"}, 6), append(slices.Repeat([]string{"chained"}, 5), "fresh"), {"optimistic", "remote", "remote", "one-shot"},
				} {
					db := b.Payers[device].(load.Embedded).Strand
					must(db.Query(b.Context(), strandline.SQL("SELECT * FROM log")))
					for i, way := range ways {
						random := rand.New(rand.NewPCG(seed, uint64(device*10+i)))
						callers.Go(func() {
							for n := range 30 {
								run.transact(db, way, fmt.Sprintf("d%dc%dn%d", device, i, n), random)
								time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
							}
						})
					}
				}
				callers.Wait()

				db := &serialSQLite{must(sqlite3.Open(":memory:")), first}
				defer db.Close()
				must(0, errors.Join(fts5.Register(db.Conn), db.Exec(serialSchema)))
				must(0, db.CreateFunction("strand_position", 0, 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) { ctx.ResultInt64(int64(db.position)) }))
				met := run.check(db, must(founder.Query(b.Context(), strandline.SQL("SELECT 1"))).Position)
				b.Log(met)
				for _, table := range serialTables {
					query := "SELECT * FROM " + table
					if got, want := fmt.Sprint(must(founder.Query(b.Context(), strandline.SQL(query))).Rows), db.run(query).rows; got != want {
						b.Errorf("%s holds %s, and in SQLite %s", table, got, want)
					}
				}
				for _, wanted := range []string{"fresh", "optimistic", "chained", "remote", "one-shot", "provisional", "no commit, fresh", "no commit, chained", "no commit, remote"} {
					if met[wanted] == 0 {
						b.Errorf("the run never met the case %q", wanted)
					}
				}
			})
		})
	}
}
