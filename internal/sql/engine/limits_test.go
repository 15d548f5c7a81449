package engine

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Each of these would run for minutes. All but the first spend them inside one step of SQLite's VM, or a few.
var slowStatements = func() map[string]string {
	const haystack, needle = `printf('%.*c', 4000000, 'a')`, `printf('%.*c', 2000000, 'a') || 'b'`
	return map[string]string{
		"loop":    `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n`,
		"instr":   `SELECT instr(` + haystack + `, ` + needle + `)`,
		"replace": `SELECT replace(` + haystack + `, ` + needle + `, '')`,
		"like":    `SELECT ` + haystack + ` LIKE '%' || printf('%.*c', 9000, 'a') || 'b'`,
		"trim":    `SELECT trim(` + haystack + `, printf('%.*c', 1000000, 'b') || 'a')`,
		"decimal": `SELECT decimal_mul(x, x) FROM (SELECT printf('%.*c', 1000000, '7') AS x)`,
	}
}()

// stopsWithin is far above the few ticks that stopping takes, and far below what the statements would.
const stopsWithin = 5 * time.Second

func TestSlowStatementsAreStopped(t *testing.T) {
	s := newStrand(t, bank)
	for name, sql := range slowStatements {
		t.Run(name, func(t *testing.T) {
			must(t, s.writer.Run(admin, oneShot(t, stmt(`INSERT INTO notes(body) VALUES(?)`, name)), Budget{}).Err)
			start := time.Now()
			o := s.writer.Run(admin, script(t, `DELETE FROM notes;`+sql), Budget{Time: 200 * time.Millisecond})
			wantFailure(t, o.Err, failure.TooLarge, "more than 200ms")
			equal(t, o.OutOfTime, true)

			ctx, cancel := context.WithTimeout(background, 200*time.Millisecond)
			defer cancel()
			tx := s.begin(admin)
			if _, err := tx.Run(ctx, stmt(sql)); !errors.Is(err, context.DeadlineExceeded) || tx.Err() == nil {
				t.Errorf("got %v, want the context's error", err)
			}
			if took := time.Since(start); took > stopsWithin {
				t.Errorf("stopping took %v", took)
			}
		})
	}
	s.cut()
	s.want(`SELECT count(*) FROM notes`, fmt.Sprint(len(slowStatements)))
}

func TestSchemaTimeIsForSchemaWorkOnly(t *testing.T) {
	s := newStrand(t, "")
	s.budget = Budget{Time: 100 * time.Millisecond, SchemaTime: 400 * time.Millisecond}
	wantFailure(t, s.try(admin, `CREATE TABLE t AS `+slowStatements["loop"]), failure.TooLarge, "400ms")

	eve := member("eve", "write")
	tx := s.begin(eve)
	_, err := tx.Run(background, stmt(`CREATE TABLE t(v)`))
	wantFailure(t, err, failure.Forbidden, "schema")
	tx.AddStep(slowStatements["loop"], []byte{0, 0}, nil, false)
	wantFailure(t, s.commit(eve, tx), failure.TooLarge, "100ms")
}

func TestSizeLimits(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	big := make([]byte, programs.MaxValue)
	for reason, statements := range map[string][]programs.Statement{
		"statement":   {stmt(`SELECT 1` + strings.Repeat(" ", programs.MaxSQL))},
		"argument":    {stmt(`SELECT ?`, make([]byte, programs.MaxValue+1))},
		"transaction": {stmt(`SELECT ?`, big), stmt(`SELECT ?`, big)},
	} {
		_, err := programs.OneShot(statements, programs.OneShotOptions{})
		wantFailure(t, err, failure.TooLarge, reason)
	}
	wantFailure(t, s.submit(admin, make([]byte, programs.MaxProgram+1)).Err, failure.TooLarge, "transaction")

	chain := "WITH t0 AS (SELECT 1)"
	for i := range 2000 {
		chain += fmt.Sprintf(", t%d AS (SELECT * FROM t%d)", i+1, i)
	}
	hoard := "SELECT max(" + strings.Repeat("zeroblob(16e6) || random(), ", 20) + "1)"
	for sql, reason := range map[string]string{
		`SELECT zeroblob(17e6)`:                                                      "blob",
		`SELECT randomblob(17e6)`:                                                    "blob",
		`SELECT zeroblob(1e6) FROM generate_series(1, 100)`:                          "result",
		`SELECT 1` + strings.Repeat("+1", 1000):                                      "Expression tree",
		`SELECT 'a' LIKE printf('%.*c', 20000, 'a')`:                                 "pattern",
		`SELECT ` + strings.Repeat("(SELECT ", 999) + "1" + strings.Repeat(")", 999): "",
		`SELECT 'a' REGEXP printf('%.*c', 16e6, '(')`:                                "pattern",
		chain + ` SELECT * FROM t2000`:                                               "nested too deep",
		hoard:                                                                        "memory",
	} {
		wantFailure(t, s.try(admin, `INSERT INTO t VALUES(1);`+sql), failure.TooLarge, reason)
		tx := s.begin(admin)
		_, err := tx.Run(background, stmt(sql))
		wantFailure(t, err, failure.TooLarge, reason)
		wantFailure(t, tx.Err(), failure.TooLarge, reason)
		tx.Close()
	}
	s.want(`SELECT count(*) FROM t`, "0")

	s.budget.MaxResult = 1000
	wantFailure(t, s.try(admin, `SELECT NULL FROM generate_series(1, 100)`), failure.TooLarge, "1000 bytes")
	if err := s.try(admin, `SELECT require(0, hex(zeroblob(1e6)))`); len(err.Error()) > 2*failure.MaxMessage {
		t.Errorf("an error of %d bytes", len(err.Error()))
	}
}

func TestStackOverflowIsAVerdict(t *testing.T) {
	var schema strings.Builder
	for i := range 12 { // each level is compiled from deep within a compound select of the one before
		fmt.Fprintf(&schema, "CREATE VIEW v%d AS SELECT * FROM v%d%s;", i, i+1, strings.Repeat(" UNION ALL SELECT 1", 498)+" LIMIT 1")
	}
	s := newStrand(t, schema.String()+"CREATE TABLE v12(v)")
	wantFailure(t, s.try(admin, `SELECT * FROM v0`), failure.TooLarge, "nested too deeply")
	s.want(`SELECT * FROM v11`, "1")
}

func TestSQLitesDefaultLimitsHold(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(a, b); CREATE INDEX by_a ON t(a)`)
	s.exec(`INSERT INTO t SELECT 1, 2` + strings.Repeat(` UNION ALL SELECT 1, 2`, 499))
	s.want(`SELECT count(*) FROM t WHERE a = 0`+strings.Repeat(` OR (a = 1 AND b = 2)`, 990), "500")
	s.want(`SELECT count(*) FROM t WHERE a = 1`+strings.Repeat(` AND b > 0`, 990), "500")
	s.want(`SELECT 1`+strings.Repeat("+1", 998), "999")
	s.want(`SELECT 1`+strings.Repeat(" EXCEPT SELECT 2", 499)+" ORDER BY 1", "1")
}

func TestFullStrandCanStillShrink(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); INSERT INTO t VALUES(zeroblob(1e5))`)
	s.budget = Budget{MaxPages: s.head.Count() - 1}
	wantFailure(t, s.try(admin, `INSERT INTO t VALUES(zeroblob(1e4))`), failure.TooLarge, "size limit")
	must(t, s.writer.System(func(sys programs.System) error {
		return sys.Exec(`INSERT INTO strand_members VALUES('x', zeroblob(1e4))`)
	}))
	s.exec(`DELETE FROM t`)
	s.exec(`INSERT INTO t VALUES(zeroblob(5e4))`)

	s.budget = Budget{MaxDirtyPages: 20}
	grow := script(t, `INSERT INTO t VALUES(zeroblob(1e5))`)
	wantFailure(t, s.submit(admin, grow).Err, failure.TooLarge, "changes more than")
	wantFailure(t, s.pool.Trial(background, s.base(), admin, grow, false, s.budget).Err, failure.TooLarge, "changes more than")
	s.want(`SELECT length(v) FROM t UNION ALL SELECT * FROM pragma_integrity_check`, "50000 ok")
}

func TestLargeSortsSpillToDisk(t *testing.T) {
	s := newStrand(t, "")
	tx := s.begin(admin)
	equal(t, show(s.run(tx, `SELECT count(*) FROM (SELECT hex(zeroblob(5000)) || value FROM generate_series(1, 4000) GROUP BY 1)`).Rows), "4000")
	if used := tx.conn.module.memoryUsed(); used > maxKeptMemory {
		t.Errorf("sorting 40 MB took %d MB of memory", used>>20)
	}
}

func TestLargeJournalStillUndoes(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(n, pad); INSERT INTO t SELECT 1, zeroblob(3000) FROM generate_series(1, 6000)`)
	const change = `UPDATE t SET n = n + 1; SAVEPOINT a; UPDATE t SET n = 100; ROLLBACK TO a`
	s.exec(change + `; SAVEPOINT b; DELETE FROM t; ROLLBACK TO b`)
	s.exec(`SAVEPOINT a; DELETE FROM t; ROLLBACK TO a`)
	s.want(`SELECT (SELECT sum(n) FROM t), * FROM pragma_integrity_check`, "12000|ok")

	for _, name := range []string{"TMPDIR", "TMP"} {
		t.Setenv(name, filepath.Join("no", "such", "folder"))
	}
	wantFailure(t, s.try(admin, change), failure.DiskFull, "temporary files")
	s.exec(`UPDATE t SET n = 0 WHERE rowid <= 1000`)
	s.want(`SELECT sum(n) FROM t`, "10000")
}

func TestPoolIsBoundedAndEmptiesItself(t *testing.T) {
	t.Parallel()
	s := newStrand(t, bank)
	s.pool.open = MaxOpen - 1
	last := s.begin(admin)
	_, err := s.pool.Begin(s.base(), admin, false)
	wantFailure(t, err, failure.Overloaded, "open")
	must(t, s.pool.System(s.base(), func(programs.System) error { return nil }))
	last.Close()

	idle := func() int {
		s.pool.mu.Lock()
		defer s.pool.mu.Unlock()
		return len(s.pool.idle)
	}
	equal(t, idle(), 2)
	s.pool.Rest(s.base().Strand)
	equal(t, idle(), 0)
	s.query(`SELECT 1`)
	for deadline := time.Now().Add(10 * maxIdleTime); idle() > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("an idle connection was never closed")
		}
	}
}

// Cancellations land at any moment, also just as a statement ends, and must never leave a frozen connection in the pool.
func TestConcurrentTransactionsWithCancellation(t *testing.T) {
	s := newStrand(t, bank)
	base := s.base()
	var wg sync.WaitGroup
	for worker := range 8 {
		wg.Go(func() {
			for i := range 40 {
				tx, err := s.pool.Begin(base, admin, true)
				if err != nil {
					t.Error(err)
					return
				}
				ctx, cancel := context.WithTimeout(background, time.Duration(i%4)*time.Millisecond)
				_, err = tx.Run(ctx, stmt(`SELECT instr(printf('%.*c', ?, 'a'), printf('%.*c', 5000, 'a') || 'b')`, 5000+i*i*100))
				if cancel(); err == nil {
					r, err := tx.Run(background, stmt(`UPDATE accounts SET balance = balance + ? WHERE id = 1 RETURNING balance`, worker))
					if err != nil || r.Rows[0][0] != int64(100+worker) {
						t.Errorf("got %v, %v", r, err)
					}
				} else if !errors.Is(err, context.DeadlineExceeded) {
					t.Error(err)
				}
				tx.Close()
			}
		})
	}
	wg.Wait()
	equal(t, s.pool.open, 0)
}

// stalling is a disk that hangs once.
type stalling struct {
	pages.Source
	stall time.Duration
}

func (s *stalling) Read(n uint32, dst *pages.Page) error {
	time.Sleep(s.stall)
	s.stall = 0
	return s.Source.Read(n, dst)
}

func TestWaitingSpendsNoneOfTheBudget(t *testing.T) {
	const budget = 500 * time.Millisecond
	disk := &stalling{Source: newStrand(t, bank).head}
	w, err := NewPool("").NewWriter(disk)
	must(t, err)
	defer w.Close()
	disk.stall = 2 * budget
	must(t, w.Run(admin, script(t, `UPDATE accounts SET balance = balance`), Budget{Time: budget}).Err)
	equal(t, disk.stall, time.Duration(0))
}

// Each part costs a few microseconds if it is independent of those before it, and the whole takes minutes if not.
func TestALongScriptTakesLinearTime(t *testing.T) {
	texts, err := sqltext.Split(strings.Repeat(`BEGIN; INSERT INTO t VALUES(0); ROLLBACK; BEGIN; SAVEPOINT a; INSERT INTO t VALUES(1); COMMIT;`, 30_000))
	must(t, err)
	flat, err := new(sqltext.Session).Flattened(texts)
	must(t, err)
	statements := make([]programs.Statement, len(flat))
	for i, sql := range flat {
		statements[i] = stmt(sql)
	}
	s := newStrand(t, `CREATE TABLE t(v)`)
	s.budget.Time = 30 * time.Second
	must(t, s.submit(admin, oneShot(t, statements...)).Err)
	s.want(`SELECT count(*), sum(v) FROM t`, "30000|30000")
}
