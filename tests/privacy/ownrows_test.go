package privacy_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const ownedTables = `CREATE TABLE p(id INTEGER PRIMARY KEY);
	CREATE TABLE r(id INTEGER PRIMARY KEY, a TEXT, b, n INT UNIQUE, folded TEXT COLLATE NOCASE, p INT REFERENCES p ON DELETE CASCADE ON UPDATE SET NULL);
	CREATE TABLE k(a TEXT, n INT, b ANY, PRIMARY KEY (n, a) ON CONFLICT REPLACE) STRICT, WITHOUT ROWID;
	CREATE TABLE spare(a TEXT, n INT, b ANY, PRIMARY KEY (n, a) ON CONFLICT REPLACE) STRICT, WITHOUT ROWID;
	CREATE TRIGGER copy AFTER UPDATE OF n ON r BEGIN UPDATE k SET b = NEW.b WHERE n = OLD.n; END;
	CREATE VIEW v0 AS SELECT * FROM r WHERE a = strand_member();
	CREATE VIEW v1 AS SELECT * FROM r WHERE strand_member() IN (a, b);
	CREATE VIEW v2 AS SELECT * FROM k WHERE a = strand_member();
	CREATE VIEW v3 AS SELECT count(*), sum(n) FROM r WHERE b = strand_member();
	CREATE TRIGGER hand INSTEAD OF INSERT ON v0 BEGIN REPLACE INTO r(a, b, n) VALUES (NEW.a, strand_member(), NEW.n); END;
	INSERT INTO p SELECT value FROM generate_series(0, 5)`

// In these, $W is someone's id, $N a small number and $V one of ownedViews.
var (
	ownedViews = []string{
		`SELECT * FROM r WHERE a = strand_member()`, `SELECT * FROM r WHERE folded = strand_member()`, `SELECT * FROM r WHERE b = strand_member() OR n = 1`,
		`SELECT * FROM k WHERE b = strand_member() OR a = strand_member()`, `SELECT * FROM v0 WHERE b = strand_member()`,
		`SELECT n, sum(n) OVER (ORDER BY n) FROM r WHERE n > 0 AND strand_member() IN (a, b)`, `SELECT n AS a FROM R x WHERE a = strand_member()`,
	}
	ownedChanges = []string{
		`INSERT INTO r(a, b, n, folded, p) VALUES ($W, $W, $N, upper($W), $N)`, `REPLACE INTO r(a, b, n, p) VALUES ($W, $W, $N, $N)`, `REPLACE INTO r(id, a, n) VALUES ($N, $W, $N)`,
		`INSERT INTO r(a, n) VALUES ($W, $N) ON CONFLICT DO UPDATE SET b = excluded.a`, `UPDATE r SET a = $W WHERE n = $N`, `UPDATE r SET b = CAST($W AS BLOB) WHERE n = $N`,
		`UPDATE OR REPLACE r SET n = $N WHERE n = $N`, `UPDATE OR REPLACE r SET id = $N WHERE n = $N`, `UPDATE r SET folded = upper($W) WHERE n = $N`, `DELETE FROM r WHERE n = $N`,
		`DELETE FROM p WHERE id = $N; INSERT OR IGNORE INTO p SELECT value FROM generate_series(0, 5)`, `UPDATE p SET id = id + 9 WHERE id = $N; UPDATE p SET id = id - 9 WHERE id > 8`,
		`INSERT INTO k VALUES ($W, $N, $W)`, `INSERT INTO k VALUES ($W, $N, $W)`, `UPDATE k SET n = $N WHERE n = $N`, `INSERT INTO spare VALUES ($W, $N, $W)`, `DELETE FROM k`,
		`DELETE FROM k; INSERT INTO k SELECT * FROM spare`, `SAVEPOINT s; DELETE FROM r; ROLLBACK TO s; DELETE FROM r WHERE n = $N; RELEASE s`,
		`INSERT INTO k SELECT iif(value = 300, $W, ''), 100 + value, 0 FROM generate_series(1, 300); DELETE FROM k WHERE a = ''`,
	}
	ownedMigrations = []string{
		`DROP VIEW v3; CREATE VIEW v3 AS $V`, `ALTER TABLE r ADD COLUMN c$N TEXT DEFAULT $W`, `ANALYZE`,
		`ALTER TABLE k RENAME TO swap; ALTER TABLE spare RENAME TO k; ALTER TABLE swap RENAME TO spare`,
		`ALTER TABLE r RENAME a TO swap; ALTER TABLE r RENAME b TO a; ALTER TABLE r RENAME swap TO b`,
	}
)

func TestOwnViewsShowWhatAFreshReadDoesWhateverIsWritten(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) { changeOwnRows(w, rand.New(rand.NewPCG(1, 0))) })
}

func changeOwnRows(w *testkit.SmallWorld, random *rand.Rand) {
	const can = "select:v0,select:v1,select:v2,select:v3,insert:v0"
	ctx, stop := context.WithCancel(w.Context())
	var watches sync.WaitGroup
	defer watches.Wait()
	defer stop()
	must(w.Strand.Batch(ctx, must(strandline.Script(ownedTables))))
	w.Admit(w.Open(), "read,storage")
	w.Admit(w.Open(), "read,storage")
	// The keeper's stale reads rest on live queries too.
	watcher, keeper := w.Admit(w.Open(), can), w.Admit(w.Open(), can)
	must(0, keeper.KeepViews(ctx, "v0", "v1", "v2", "v3"))
	var queries []strandline.Statement
	var shown sync.Map
	for view := range 4 {
		queries = append(queries, strandline.SQL(fmt.Sprintf("SELECT * FROM v%d ORDER BY 1", view)))
	}
	for view, query := range queries {
		watches.Go(func() {
			for r, err := range watcher.Watch(ctx, query) {
				shown.Store(view, rowsOrError(r, err))
			}
		})
	}

	pick := func(of ...string) string { return of[random.IntN(len(of))] }
	fill := func(sql string) string {
		return regexp.MustCompile(`\$.`).ReplaceAllStringFunc(sql, func(blank string) string {
			return map[string]string{"$W": "'" + pick(watcher.Member(), keeper.Member(), w.Strand.Member()) + "'", "$N": fmt.Sprint(random.IntN(6)), "$V": pick(ownedViews...)}[blank]
		})
	}
	export, commits := filepath.Join(w.TempDir(), "export"), 0
	for step := range 150 {
		writer, sql := w.Strand, pick(ownedChanges...)
		switch {
		case step == 20:
			must(w.Strand.Export(ctx, export))
		case step == 30 || step == 120: // first the rows alone, and then the schema too
			must(w.Strand.Restore(ctx, export))
		case step%40 == 39:
			must(w.Strand.Grant(ctx, watcher.Member(), can+pick(",select:p", ",select:spare")))
		case step > 30 && step%10 == 5:
			sql = pick(ownedMigrations...)
		case step%10 == 7:
			writer, sql = watcher, "INSERT INTO v0(a, n) VALUES ($W, $N)"
		}
		sql = fill(sql)
		if _, err := writer.Batch(ctx, must(strandline.Script(sql))); err == nil { // a constraint may refuse it
			commits++
		}
		time.Sleep(5 * time.Second)
		for view, query := range queries {
			live, _ := shown.Load(view)
			if want := rowsOrError(watcher.Query(ctx, query, strandline.Remote())); live != want {
				w.Fatalf("after step %d, %s, a live query of v%d shows %s, and a read %s", step, sql, view, live, want)
			}
			if kept, want := rowsOrError(keeper.Query(ctx, query, stale)), rowsOrError(keeper.Query(ctx, query, strandline.Remote())); kept != want {
				w.Fatalf("after step %d, %s, the kept v%d shows %s, and a read %s", step, sql, view, kept, want)
			}
		}
	}
	if commits < 100 {
		w.Errorf("only %d changes committed", commits)
	}
}

func rowsOrError(r *strandline.Result, err error) string {
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(r.Rows)
}
