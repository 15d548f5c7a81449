package history_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const awkwardSchema = `
CREATE TABLE plain(a, b TEXT UNIQUE ON CONFLICT REPLACE, c REAL);
CREATE TABLE keyed(twice AS (n * 2), id INTEGER PRIMARY KEY AUTOINCREMENT, n INT CHECK (n < 9), kept AS (n + 1) STORED, note);
CREATE TABLE child(parent REFERENCES keyed ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE bare(v, loud AS (upper(name)), weight REAL, name TEXT COLLATE NOCASE, PRIMARY KEY (name, weight)) WITHOUT ROWID;
CREATE VIRTUAL TABLE words USING fts5(body);
CREATE TRIGGER adopt AFTER INSERT ON keyed BEGIN INSERT INTO child VALUES (NEW.id); END`

// Each # becomes a digit.
var awkwardWrites = []string{
	"INSERT INTO plain VALUES (#, 'b#', #)", "INSERT INTO plain VALUES (x'', '', -0.0), (randomblob(#000), NULL, NULL)", "UPDATE plain SET rowid = rowid + 10#0 WHERE b = 'b#'",
	"UPDATE plain SET a = a + 0.0 WHERE b = 'b#'", "DELETE FROM plain", "INSERT INTO plain SELECT * FROM plain LIMIT 3",
	"INSERT INTO keyed(n, note) VALUES (#, 'x'), (#, x'00')", "UPDATE OR IGNORE keyed SET n = n + #", "DELETE FROM keyed WHERE n = #", "UPDATE keyed SET id = -id WHERE n = #",
	"REPLACE INTO bare VALUES (#, #, 'a')", "REPLACE INTO bare VALUES (#, #, 'A')", "UPDATE OR REPLACE bare SET name = upper(name), weight = # WHERE v = #", "DELETE FROM bare WHERE v < #",
	"SAVEPOINT s; DELETE FROM keyed; REPLACE INTO bare VALUES (1, 1, 'z'); ROLLBACK TO s; RELEASE s", "INSERT INTO words VALUES ('plum #')", "DELETE FROM words WHERE rowid = #",
	"CREATE TEMP TABLE plain(a); INSERT INTO plain VALUES (1); DROP TABLE temp.plain",
}

var rareWrites = []string{
	"ALTER TABLE keyed ADD COLUMN extra## DEFAULT 7", "DROP TABLE IF EXISTS copy; CREATE TABLE copy AS SELECT n FROM keyed",
	"INSERT INTO plain(a) SELECT randomblob(500) FROM generate_series(1, 700)", "CREATE INDEX i## ON plain(c)",
}

func randomWrite(random *rand.Rand) []strandline.Statement {
	texts := []string{"UPDATE keyed SET n = n"}
	for range 1 + random.IntN(3) {
		texts = append(texts, awkwardWrites[random.IntN(len(awkwardWrites))])
	}
	if random.IntN(12) == 0 {
		texts = append(texts, rareWrites[random.IntN(len(rareWrites))])
	}
	return must(strandline.Script(strings.Map(func(r rune) rune {
		if r == '#' {
			return '0' + random.Int32N(10)
		}
		return r
	}, strings.Join(texts, "; "))))
}

// tables has each table's rows, spelt with their types, and how often each occurs.
type tables map[string]map[string]int

func spell(id *int64, row map[string]any) (text string) {
	if id != nil {
		text = fmt.Sprint(*id)
	}
	for _, column := range slices.Sorted(maps.Keys(row)) {
		text += fmt.Sprintf(" %s=%T(%[2]v)", column, row[column])
	}
	return text
}

func (all tables) apply(t *testing.T, commit strandline.Commit) {
	for _, c := range commit.Changes {
		switch c.Op {
		case "drop", "create", "alter":
			if delete(all, c.Table); c.New["type"] == "table" {
				all[c.Table] = map[string]int{}
			}
		default:
			if strings.HasPrefix(c.Table, "strand_") {
				continue
			}
			if old := spell(c.RowID, c.Old); c.Old != nil && all[c.Table][old] != 1 {
				t.Fatalf("commit %d changes a row that %s lacks: %.300s", commit.Position, c.Table, old)
			} else if c.Old != nil {
				delete(all[c.Table], old)
			}
			if c.New != nil {
				all[c.Table][spell(c.RowID, c.New)]++
			}
		}
	}
	delete(all, "words") // its rows are in the tables behind it
}

func tablesOf(t *testing.T, path string) tables {
	db := must(sqlite3.Open(path))
	defer db.Close()
	query := func(sql string) (rows []map[string]any) {
		stmt, _, err := db.Prepare(sql)
		if err != nil {
			t.Fatal(err)
		}
		defer stmt.Close()
		for values := make([]any, stmt.ColumnCount()); stmt.Step() && stmt.Columns(values...) == nil; clear(values) {
			rows = append(rows, map[string]any{})
			for i, value := range values {
				rows[len(rows)-1][stmt.ColumnName(i)] = value
			}
		}
		return rows
	}
	all := tables{}
	for _, table := range query(`SELECT name, sql LIKE '%WITHOUT ROWID' AS bare, (SELECT group_concat(name) FROM pragma_table_info(s.name)) AS columns
		FROM sqlite_schema s WHERE type = 'table' AND rootpage > 0 AND name NOT LIKE 'strand%' AND name NOT LIKE 'sqlite%'`) {
		name := table["name"].(string)
		all[name] = map[string]int{}
		for _, row := range query(fmt.Sprintf("SELECT %s AS _id, %s FROM %s", map[any]string{int64(0): "rowid", int64(1): "NULL"}[table["bare"]], table["columns"], name)) {
			var id *int64
			if value, ok := row["_id"].(int64); ok {
				id = &value
			}
			delete(row, "_id")
			all[name][spell(id, row)]++
		}
	}
	return all
}

func TestAFeedAndThePastAreExactThroughCrashes(t *testing.T) {
	for seed := range uint64(2) {
		testkit.Uninterrupted(t, func(e *testkit.Errands) {
			ctx, stop := context.WithCancel(e.Context())
			defer stop()
			disks, voters := make([]*vfs.MemFS, 3), make([]*strandline.Node, 3)
			for i := range voters {
				disks[i] = vfs.NewCrashableMem()
				voters[i] = e.OpenOn(disks[i], nil)
				must(voters[i].Join(ctx, e.Link(strandline.InviteOptions{Can: "storage"}), strandline.JoinOptions{}))
			}
			e.AwaitVoters(4)
			must(e.Admin.Remove(ctx, e.Voter.Member()))
			start := must(e.Admin.KeepHistory(ctx, 24*time.Hour))
			feed := make(chan strandline.Commit, 1000)
			go func() {
				defer close(feed)
				for commit, err := range e.Admin.Changes(ctx, start) {
					if feed <- commit; err != nil {
						e.Error("the feed ended:", err)
					}
				}
			}()

			must(e.Admin.Batch(ctx, must(strandline.Script(awkwardSchema))))
			random, exported, path := rand.New(rand.NewPCG(seed, 0)), map[strandline.Position]tables{}, filepath.Join(e.TempDir(), "export.db")
			var last strandline.Position
			for round := range 6 {
				down := round % len(voters)
				disks[down] = disks[down].CrashClone(vfs.CrashCloneCfg{})
				voters[down].Close()
				var writing sync.WaitGroup
				for range 12 { // together, so that they share entries
					write := randomWrite(random)
					writing.Go(func() { _, _ = e.Admin.Batch(ctx, write) }) // some break a rule
				}
				writing.Wait()
				voters[down] = e.OpenOn(disks[down], nil)
				time.Sleep(time.Duration(1+random.IntN(7)) * time.Minute)
				last = must(e.Admin.Export(ctx, path)).Position
				exported[last] = tablesOf(e.T, path)
			}

			rebuilt := tables{}
			for position := start + 1; position <= last; position++ {
				commit := <-feed
				if commit.Position != position || commit.Truncated || commit.Member == "" {
					e.Fatalf("in place of commit %d came %+v", position, commit)
				}
				if rebuilt.apply(e.T, commit); exported[position] != nil && !reflect.DeepEqual(rebuilt, exported[position]) {
					e.Fatalf("the feed up to %d differs from the export that was taken there", position)
				}
				if e.Succeeds(e.Admin.ExportAt(ctx, path, position)); !reflect.DeepEqual(rebuilt, tablesOf(e.T, path)) {
					e.Fatalf("the feed up to %d gives\n%.3000v\nand the past\n%.3000v", position, fmt.Sprint(rebuilt), fmt.Sprint(tablesOf(e.T, path)))
				}
			}
			if last < start+40 {
				e.Error("too few writes committed:", last-start)
			}
		})
	}
}

func TestOneFeedFollowsAllOfANodesStrands(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		node := e.Open(nil)
		write := func(name string, keep time.Duration) strandline.Position {
			s := must(node.Create(e.Context(), name, strandline.CreateOptions{KeepHistory: keep}))
			defer func() { must(s.Exec(e.Context(), "INSERT INTO t VALUES (1)")) }()
			return must(s.Exec(e.Context(), "CREATE TABLE t(a)")).Position
		}
		write("unkept", 0)
		cursors := map[string]strandline.Position{"resumed": write("resumed", time.Hour), "gone": write("gone", 0)}
		time.AfterFunc(time.Second, func() { write("new", time.Hour) })
		ctx, cancel := context.WithTimeout(e.Context(), time.Minute)
		defer cancel()
		var got []string
		for commit := range node.Changes(ctx, cursors) {
			got = append(got, fmt.Sprint(commit.Strand, ":", commit.Err == nil))
		}
		if slices.Sort(got); fmt.Sprint(got) != "[gone:false new:true new:true resumed:true]" {
			e.Error("the feed gave", got)
		}
	})
}
