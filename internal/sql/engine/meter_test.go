package engine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/sql/programs"
)

// crampedStrand has 32 MiB to share, and a write has taken the rest until it is released.
func crampedStrand(t *testing.T) (*testStrand, *ration.Claim) {
	s := newStrand(t, `CREATE TABLE t(v); INSERT INTO t SELECT randomblob(1000) FROM generate_series(1, 3000)`)
	s.pool.FitMemory(128 << 20)
	write := s.pool.Memory().Claim(ration.Write, ration.Owner{})
	must(t, write.Grow(t.Context(), 90<<20, 0))
	return s, write
}

func TestEveryUseOfMemoryDrawsOnTheBudget(t *testing.T) {
	for name, sql := range map[string]string{
		"SQLite's own, within a few instructions": `SELECT length(min(randomblob(15000000), randomblob(15000000)))`,
		"temporary files": `WITH a AS MATERIALIZED (SELECT v FROM t, generate_series(1, 4)), b AS MATERIALIZED (SELECT v FROM a)
			SELECT max(v) FROM b`,
		"written pages": `INSERT INTO t SELECT randomblob(1000) FROM generate_series(1, 25000)`,
		"results":       `SELECT v, v, v FROM t`,
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s, write := crampedStrand(t)
				wantFailure(t, s.pool.Trial(t.Context(), s.base(), admin, script(t, sql), false, Budget{}).Err, failure.Overloaded, "memory")
				tx := s.begin(admin)
				_, err := tx.Run(t.Context(), stmt(sql))
				wantFailure(t, err, failure.Overloaded, "memory")
				tx.Close()
				write.Release()
				must(t, s.pool.Trial(t.Context(), s.base(), admin, script(t, sql), false, Budget{}).Err)
				if held := s.pool.Memory().Held(); held != 0 {
					t.Error(held, "bytes are still held")
				}
			})
		})
	}
}

func TestAbandonedTransactionsGiveWayToNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := crampedStrand(t)
		var open []*Tx
		for range 30 {
			tx := s.begin(admin)
			s.run(tx, `SELECT max(v) FROM t`)
			open = append(open, tx)
		}
		if open[0].wake(t.Context()) == nil {
			t.Error("the oldest has kept its memory")
		}
		s.run(open[0], `SELECT 1`)
		s.run(open[29], `SELECT 1`)
	})
}

// crowdOut has others take a transaction's memory.
func crowdOut(t *testing.T, s *testStrand, tx *Tx) {
	t.Helper()
	var others []*Tx
	for range 30 {
		others = append(others, s.begin(admin))
		s.run(others[len(others)-1], `SELECT max(v) FROM t`)
	}
	for _, other := range others {
		other.Close()
	}
	if tx.wake(t.Context()) == nil {
		t.Fatal("it has kept its memory")
	}
}

func TestATransactionThatGaveWayGoesOnAsIfItHadNot(t *testing.T) {
	reads := []string{`SELECT count(*), random(), uuid7() FROM t`, `SAVEPOINT a`, `SELECT nonsense`, `SELECT random(), uuid7()`, `ROLLBACK TO a`, `RELEASE a`, `RELEASE a`}
	writes := []string{
		`CREATE TABLE kept AS SELECT random() AS x`, `INSERT INTO t VALUES (random()), (datetime('now'))`, `SAVEPOINT a`, `DELETE FROM t WHERE rowid < 9`,
		`INSERT INTO t(rowid) VALUES (5000), (10)`, `ROLLBACK TO a`, `SELECT changes(), last_insert_rowid(), x, (SELECT group_concat(v) FROM t WHERE rowid > 3000) FROM kept`,
	}
	for name, test := range map[string]struct {
		statements       []string
		writable, remote bool
	}{"a reader": {reads, false, false}, "a writer": {writes, true, false}, "a remote reader": {reads, false, true}, "a remote writer": {writes, true, true}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s, _ := crampedStrand(t)
				env := admin
				env.Now = time.Now()
				play := func(between func(*Tx)) (seen []string) {
					tx, err := s.pool.Begin(s.base(), env, test.writable)
					must(t, err)
					defer tx.Close()
					for _, sql := range test.statements {
						between(tx)
						if test.remote {
							seen = append(seen, fmt.Sprint(tx.Answer(t.Context(), script(t, sql), Budget{})))
						} else {
							seen = append(seen, fmt.Sprint(tx.Run(t.Context(), stmt(sql))))
						}
					}
					return append(seen, fmt.Sprint(tx.Err(), string(tx.Program(true))))
				}
				if got, want := play(func(tx *Tx) { crowdOut(t, s, tx) }), play(func(*Tx) {}); !slices.Equal(got, want) {
					t.Errorf("\n got %q\nwant %q", got, want)
				}
			})
		})
	}
}

func TestATransactionEndsIfAStepFailsOnlyWhenItIsRunAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := crampedStrand(t)
		tx := s.begin(admin)
		defer tx.Close()
		_, err := tx.Answer(t.Context(), script(t, `INSERT INTO t(rowid) VALUES (5000)`), Budget{})
		must(t, err)
		crowdOut(t, s, tx)
		tx.requests[0].request = script(t, `INSERT INTO t(rowid) VALUES (1)`) // no statement is known to fail so by itself
		_, err = tx.Answer(t.Context(), script(t, `SELECT max(rowid) FROM t`), Budget{})
		wantFailure(t, err, failure.SnapshotExpired, "begin again")
	})
}

func runLive(ctx context.Context, s *testStrand, sql string) error {
	_, err := s.pool.NewLiveQuery().Run(ctx, func(ctx context.Context) error {
		tx := s.begin(admin)
		defer tx.Close()
		_, err := tx.Run(ctx, stmt(sql))
		return err
	})
	return err
}

func TestAnEndlessLiveQueryIsStoppedAndGivesUpItsMemory(t *testing.T) {
	s, write := crampedStrand(t)
	write.Release()
	s.pool.longestLiveRun = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := runLive(ctx, s, `WITH RECURSIVE c(b) AS (SELECT randomblob(9000000) UNION ALL SELECT b FROM c) SELECT max(length(b)) FROM c`)
	wantFailure(t, err, failure.TooLarge, "50ms")
	if held := s.pool.Memory().Held(); held != 0 {
		t.Error(held, "bytes are still held")
	}
}

func TestALiveQuerysWaitForMemoryIsNotCountedAsWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, write := crampedStrand(t)
		time.AfterFunc(2*longestLiveRun, write.Release)
		must(t, runLive(t.Context(), s, `SELECT v, v, v FROM t`))
	})
}

func TestARunningReadGivesUpTheFloorOnlyOnceOthersWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, write := crampedStrand(t)
		write.Release()
		c, err := s.pool.acquire(s.base(), true)
		must(t, err)
		defer s.pool.release(c)
		c.meter, err = s.pool.newMeter(t.Context(), s.base(), admin, Budget{})
		must(t, err)
		must(t, c.meter.cover(t.Context(), 90<<20))
		began, other := time.Now(), s.pool.Memory().Claim(ration.Write, ration.Owner{Member: "another"})
		defer other.Release()
		time.AfterFunc(time.Minute, func() { _ = other.Grow(t.Context(), 90<<20, ration.Patience) }) // it has only to wait
		err = c.guard(t.Context(), func() error {
			for !c.watchdog.stop.Load() && time.Since(began) < time.Minute+ration.Patience { // real SQL takes no virtual time
				time.Sleep(time.Second)
			}
			return nil
		})
		if wantFailure(t, err, failure.Overloaded, "others are waiting"); time.Since(began) < time.Minute {
			t.Error("it was stopped while in nobody's way")
		}
	})
}

func TestAnImportAndAnExportDrawOnTheBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, write := crampedStrand(t)
		dir := t.TempDir()
		path := filepath.Join(dir, "script.sql")
		must(t, os.WriteFile(path, []byte(`CREATE TABLE t AS SELECT length(randomblob(15000000) || randomblob(15000000)) AS n`), 0o600))
		run := func() error {
			_, cleanUp, err := Import(s.pool.ChargingFiles(t.Context(), ids.Strand{}), path, dbfile.TempSpace{Dir: dir})
			if err != nil {
				return err
			}
			return cleanUp()
		}
		wantFailure(t, run(), failure.Overloaded, "memory")

		var small []*ration.Claim
		for full := false; !full; {
			small = append(small, s.pool.Memory().Claim(ration.Write, ration.Owner{}))
			full = small[len(small)-1].Grow(t.Context(), claimStep/2, 0) != nil
		}
		export := func() error {
			return Export(s.pool.ChargingFiles(t.Context(), ids.Strand{}), s.base().Pages, filepath.Join(dir, "export.db"))
		}
		wantFailure(t, export(), failure.Overloaded, "memory")
		for _, claim := range append(small, write) {
			claim.Release()
		}
		if must(t, errors.Join(run(), export())); s.pool.Memory().Held() != 0 {
			t.Error(s.pool.Memory().Held(), "bytes are still held")
		}
	})
}

func TestATransactionThatWasGivenRowIDsInAdvanceGoesOnAfterGivingWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := crampedStrand(t)
		s.exec(`CREATE TABLE notes(id INTEGER PRIMARY KEY, v)`)
		const insert = `INSERT INTO notes(v) VALUES (7) RETURNING id`
		earlier := s.begin(admin)
		s.run(earlier, `INSERT INTO notes(v) VALUES (1)`)
		changes, _ := earlier.Conclude()
		earlier.Close()
		pending := s.base()
		pending.Pages, pending.Provisional = pages.Overlay{Base: pending.Pages, Changes: changes}, true
		env := admin
		env.Now = time.Now()
		behind, err := s.pool.Speculate(t.Context(), programs.NewRecord(env, true), s.base(), pending, env)
		must(t, err)
		defer behind.Close()
		for _, step := range [][2]string{{insert, "[[2]]"}, {insert, "[[3]]"}, {`SELECT id FROM notes WHERE v = 7`, "[[2] [3]]"}} {
			result, differs, err := behind.Run(t.Context(), stmt(step[0]))
			if must(t, err); differs || fmt.Sprint(result.Rows) != step[1] {
				t.Fatalf("%s gave %v; it differs: %t", step[0], result.Rows, differs)
			}
			crowdOut(t, s, behind.committed)
		}
	})
}

func TestAnOverhaulOutlastsAReadThatHasBorrowedItsMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStrand(t, `CREATE TABLE t(v)`)
		s.pool.FitMemory(128 << 20)
		own, read := s.pool.Memory().Claim(ration.Write, ration.Owner{}), s.pool.Memory().Claim(ration.Read, ration.Owner{Member: "bob"})
		must(t, own.Grow(t.Context(), 30<<20, 0))
		must(t, read.Grow(t.Context(), 36<<20, ration.Patience))
		go func() {
			defer read.Release()
			for !read.Outstays() && task.Sleep(t.Context(), time.Second) {
				continue
			}
		}()
		o := s.writer.BeginOverhaul(dbfile.TempSpace{Dir: t.TempDir()})
		defer o.Close()
		defer o.End()
		o.Ready(false)
		program := script(t, `CREATE TABLE u AS SELECT length(min(randomblob(15000000)`+strings.Repeat(`, randomblob(15000000)`, 4)+`)) AS v`)
		must(t, o.Run(t.Context(), s.head.clone(), admin, program, Budget{Claim: own}).Err)
	})
}
