//go:build unix

package store

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

var (
	ledgerMB  = flag.Int("ledger-mb", 20, "the size of the benchmarks' ledger")
	ledgerDir = flag.String("ledger-dir", "", "where to keep generated ledgers between runs")
)

func ledgerRows() int { return int(float64(*ledgerMB) * 1e6 / 220) }

// ledgerFile returns a plain SQLite file with a ledger of random text keys and two more indexes.
// The indexes grow row by row, as real ones do. Built afterwards they would be full, and every payment would split a page.
func ledgerFile(b *testing.B) string {
	path := filepath.Join(cmp.Or(*ledgerDir, b.TempDir()), fmt.Sprintf("ledger-%d.db", *ledgerMB))
	if _, err := os.Stat(path); err == nil {
		return path
	}
	db, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(b.Context(), 2<<30), path)
	ok(b, err)
	ok(b, errors.Join(db.Exec(fmt.Sprintf(`PRAGMA journal_mode=OFF; PRAGMA cache_size=-1000000;
		CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK(balance >= -1e12));
		CREATE TABLE ledger(seq INTEGER PRIMARY KEY, id TEXT NOT NULL, payer INT, payee INT, amount INT, at INT, memo TEXT);
		CREATE UNIQUE INDEX by_id ON ledger(id);
		CREATE INDEX by_payer ON ledger(payer, at); CREATE INDEX by_payee ON ledger(payee, at);
		WITH n(i) AS (SELECT 0 UNION ALL SELECT i+1 FROM n LIMIT 60) INSERT INTO accounts SELECT i, 0 FROM n;
		WITH n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT %d) INSERT INTO ledger
			SELECT i, lower(hex(randomblob(18))), i %% 60, i %% 59, i %% 500, i, printf('%%80d', i) FROM n;
`, ledgerRows())), db.Close()))
	return path
}

// loadLedger returns a strand that holds the ledger.
func loadLedger(b *testing.B, path string) *Pages {
	file, err := os.Open(path)
	ok(b, err)
	defer file.Close()
	info, err := file.Stat()
	ok(b, err)
	p, err := open(b, b.TempDir(), Options{}).Pages(strand)
	ok(b, err)
	for n, count := uint32(0), uint32(info.Size()/pages.Size); n < count; {
		c := pages.Changes{Pages: map[uint32]*pages.Page{}}
		for ; n < count && len(c.Pages) < 4096; n++ {
			c.Pages[n], c.Count = new(pages.Page), n+1
			_, err := file.ReadAt(c.Pages[n][:], offset(n))
			ok(b, err)
		}
		p.Advance(Mark{}, c)
		_, err := p.Checkpoint()
		ok(b, err)
	}
	return p
}

// measure also reports the process's CPU time, which includes background work and suffers less from a busy machine.
func measure(b *testing.B, operation func(i int)) {
	var before, after syscall.Rusage
	ok(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	written := bytesWritten()
	for i := 0; b.Loop(); i++ {
		operation(i)
	}
	ok(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(cpu(after)-cpu(before))/1e3/float64(b.N), "cpu-µs/op")
	b.ReportMetric((bytesWritten()-written)/float64(b.N), "written-B/op")
}

// bytesWritten counts what the process has passed to write calls. It is 0 except on Linux.
func bytesWritten() (written float64) {
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(text), "rchar: %f\nwchar: %f", new(float64), &written)
	return written
}

func cpu(r syscall.Rusage) time.Duration { return time.Duration(r.Utime.Nano() + r.Stime.Nano()) }

// latest reads whichever state is the head.
type latest struct{ *Snapshot }

func BenchmarkLedger(b *testing.B) {
	path := ledgerFile(b)
	p := loadLedger(b, path)
	rng := rand.New(rand.NewPCG(1, 0))
	b.Run("point", func(b *testing.B) { benchmarkReads(b, path, p, 1000, `SELECT amount FROM ledger WHERE seq = ?`) })
	b.Run("scan", func(b *testing.B) { benchmarkReads(b, path, p, 1, `SELECT sum(amount) FROM ledger WHERE amount != ?`) })
	b.Run("payment", func(b *testing.B) { benchmarkPayments(b, p, rng, 8) })
	b.Run("payment-alone", func(b *testing.B) { benchmarkPayments(b, p, rng, 1) })
}

// benchmarkReads takes turns between the store and the plain file, and reports the medians for one query.
// The plain file is read in one transaction with a prepared statement, which is its best case.
func benchmarkReads(b *testing.B, path string, p *Pages, turn int, sql string) {
	plain, err := sqlite3.Open(path)
	ok(b, errors.Join(err, plain.Exec("BEGIN")))
	defer plain.Close()
	stmt, _, err := plain.Prepare(sql)
	ok(b, err)
	defer stmt.Close()
	pool := engine.NewPool("")
	defer pool.Close()
	head := p.Head()
	defer head.Release()

	rng, times := rand.New(rand.NewPCG(2, 0)), map[string][]float64{}
	take := func(name string, query func(row int) error) {
		began := time.Now()
		for range turn {
			if err := query(1 + rng.IntN(ledgerRows())); err != nil {
				b.Fatal(err)
			}
		}
		times[name] = append(times[name], time.Since(began).Seconds()*1e6/float64(turn))
	}
	ok(b, pool.System(engine.Base{Pages: head}, func(db programs.System) error {
		for b.Loop() {
			take("plain-µs", func(row int) error { return errors.Join(stmt.BindInt(1, row), stmt.Exec()) })
			take("store-µs", func(row int) error { _, err := db.Query(sql, row); return err })
		}
		return nil
	}))
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2], name)
	}
}

// benchmarkPayments does a leader's work on pages: SQL, the delta both ways, and a checkpoint for every 32 MiB.
func benchmarkPayments(b *testing.B, p *Pages, rng *rand.Rand, batch int) {
	base := &latest{p.Head()}
	defer func() { base.Release() }()
	w, err := engine.NewPool("").NewWriter(base)
	ok(b, err)
	defer w.Close()
	var encoder pages.Encoder
	var bytes int
	var encoding, decoding time.Duration
	payees := rand.NewZipf(rng, 1.01, 1, 59)
	measure(b, func(i int) {
		payer, payee, amount := rng.IntN(40), int(payees.Uint64()), 1+rng.IntN(500)
		ok(b, w.System(func(db programs.System) error {
			return errors.Join(db.Exec(`UPDATE accounts SET balance = balance - ? WHERE id = ?`, amount, payer),
				db.Exec(`UPDATE accounts SET balance = balance + ? WHERE id = ?`, amount, payee),
				db.Exec(`INSERT INTO ledger VALUES(NULL, ?, ?, ?, ?, ?, 'bread and eggs')`,
					fmt.Sprintf("%016x%020x", rng.Uint64(), rng.Uint64()), payer, payee, amount, 1e9+i))
		}))
		if i%batch < batch-1 {
			return
		}
		changes, _ := w.Cut()
		began := time.Now()
		delta, _, err := encoder.Encode(base, 0, changes)
		encoded := time.Now()
		changes, _, err2 := pages.Decode(base, 0, delta)
		bytes, encoding, decoding = bytes+len(delta), encoding+encoded.Sub(began), decoding+time.Since(encoded)
		ok(b, errors.Join(err, err2))
		if p.Advance(Mark{}, changes); p.Dirty() > 32<<20 {
			_, err := p.Checkpoint()
			ok(b, err)
		}
		base.Release()
		base.Snapshot = p.Head()
	})
	b.ReportMetric(float64(bytes)/float64(b.N), "delta-B/op")
	b.ReportMetric(encoding.Seconds()*1e6/float64(b.N), "encode-µs/op")
	b.ReportMetric(decoding.Seconds()*1e6/float64(b.N), "decode-µs/op")
}

// BenchmarkIdleStrands writes one small checkpoint for each of N strands, then restarts. Use -benchtime 10000x.
func BenchmarkIdleStrands(b *testing.B) {
	dir, rng := b.TempDir(), rand.New(rand.NewPCG(1, 0))
	s := open(b, dir, Options{})
	name := func(i int) ids.Strand { return ids.Strand{byte(i), byte(i >> 8), byte(i >> 16)} }
	measure(b, func(i int) {
		p, err := s.Pages(name(i))
		ok(b, err)
		_, c := model{}.change(rng, 12, 12)
		p.Advance(Mark{}, c)
		checkpoint(b, p)
		p.Rest()
	})
	ok(b, s.Close())
	before, began := heap(), time.Now()
	s = open(b, dir, Options{})
	for i := range b.N {
		_, err := s.Pages(name(i))
		ok(b, err)
	}
	b.ReportMetric(time.Since(began).Seconds(), "restart-s")
	b.ReportMetric((heap()-before)/float64(b.N), "heap-B/strand")
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkIdleStores opens N stores and leaves them alone. Use -benchtime 500x.
func BenchmarkIdleStores(b *testing.B) {
	dir, before, goroutines := b.TempDir(), heap(), runtime.NumGoroutine()
	measure(b, func(i int) { ok(b, put(open(b, filepath.Join(dir, fmt.Sprint(i)), Options{}), "key", "value")) })
	b.ReportMetric((heap()-before)/float64(b.N), "heap-B/store")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutines)/float64(b.N), "goroutines/store")
	var from, to syscall.Rusage
	time.Sleep(time.Second)
	ok(b, syscall.Getrusage(syscall.RUSAGE_SELF, &from))
	time.Sleep(2 * time.Second)
	ok(b, syscall.Getrusage(syscall.RUSAGE_SELF, &to))
	b.ReportMetric(float64(cpu(to)-cpu(from))/1e3/2/float64(b.N), "idle-µs/s/store")
}

// BenchmarkSyncedCommit has one writer for each CPU, as set by -cpu.
func BenchmarkSyncedCommit(b *testing.B) {
	s, value := open(b, b.TempDir(), Options{}), string(make([]byte, 400))
	var n atomic.Int64
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			ok(b, put(s, fmt.Sprintf("%012d", n.Add(1)), value))
		}
	})
}
