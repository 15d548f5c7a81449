package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const ledger = `CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK(balance >= -1e12));
	CREATE TABLE ledger(seq INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, payer INT, payee INT, amount INT, at INT);
	CREATE INDEX by_payer ON ledger(payer, at); CREATE INDEX by_payee ON ledger(payee, at);
	INSERT INTO accounts SELECT value, 0 FROM generate_series(0, 59);
	INSERT INTO ledger SELECT NULL, lower(hex(randomblob(18))), value % 60, value % 59, 1, 0 FROM generate_series(1, 100000)`

func payment(r *rand.Rand, at int) []programs.Statement {
	payer, payee, amount := r.IntN(60), r.IntN(60), 1+r.IntN(500)
	id := fmt.Sprintf("%016x%016x0000", r.Uint64(), r.Uint64())
	return []programs.Statement{
		stmt(`UPDATE accounts SET balance = balance - ? WHERE id = ?`, amount, payer),
		stmt(`UPDATE accounts SET balance = balance + ? WHERE id = ?`, amount, payee),
		stmt(`INSERT INTO ledger(id, payer, payee, amount, at) VALUES(?, ?, ?, ?, ?)`, id, payer, payee, amount, at),
	}
}

func payments(n int) [][]programs.Statement {
	r := rand.New(rand.NewPCG(1, 2))
	all := make([][]programs.Statement, n)
	for i := range all {
		all[i] = payment(r, i)
	}
	return all
}

var sequencerBudget = Budget{Elapsed: time.Minute, MaxPages: 1 << 20, MaxDirtyPages: 1 << 14}

// BenchmarkPayment compares the Writer, cutting a batch every 64 payments, with SQLite alone in memory.
func BenchmarkPayment(b *testing.B) {
	b.Run("plain", func(b *testing.B) {
		db := openPlain(b)
		must(b, db.Exec(ledger))
		cache := map[string]*sqlite3.Stmt{}
		run := func(s programs.Statement) (err error) {
			if cache[s.SQL] == nil {
				cache[s.SQL], _, err = db.Prepare(s.SQL)
				b.Cleanup(func() { must(b, cache[s.SQL].Close()) })
			}
			for i, arg := range s.Args {
				if text, ok := arg.(string); ok {
					err = errors.Join(err, cache[s.SQL].BindText(i+1, text))
				} else {
					err = errors.Join(err, cache[s.SQL].BindInt(i+1, arg.(int)))
				}
			}
			return errors.Join(err, cache[s.SQL].Exec())
		}
		all := payments(b.N)
		b.ResetTimer()
		for _, p := range all {
			if err := errors.Join(run(stmt("BEGIN")), run(p[0]), run(p[1]), run(p[2]), run(stmt("COMMIT"))); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("writer", func(b *testing.B) {
		var programs [][]byte
		for _, p := range payments(b.N) {
			programs = append(programs, oneShot(b, p...))
		}
		benchWriter(b, newStrand(b, ledger), member("bob", "write"), programs)
	})
	b.Run("wallet", func(b *testing.B) {
		s := newWallet(b)
		s.exec(`UPDATE accounts SET credit = 1000000000`)
		var programs [][]byte
		for _, p := range payments(b.N) {
			programs = append(programs, oneShot(b, stmt(`INSERT INTO pay VALUES(?, 'ann', 1)`, p[2].Args[0])))
		}
		benchWriter(b, s, member("bob", walletCaps), programs)
	})
}

func benchWriter(b *testing.B, s *testStrand, env programs.Env, programs [][]byte) {
	b.ReportAllocs()
	b.ResetTimer()
	changed := 0
	for i, program := range programs {
		if o := s.writer.Run(env, program, sequencerBudget); o.Err != nil {
			b.Fatal(o.Err)
		}
		if i%64 == 63 {
			changed += s.writer.Dirty()
			s.cut()
		}
	}
	b.ReportMetric(float64(changed)/float64(b.N), "pages/op")
}

// BenchmarkColdPayment times the first payment in a strand that holds no connection. The node has none at all, or
// has an idle one from another strand, whose schema is different or the same.
func BenchmarkColdPayment(b *testing.B) {
	env, pay := member("bob", walletCaps), stmt(`INSERT INTO pay VALUES('0190a000-0000-7000-8000-000000000000', 'ann', 1)`)
	program, s := oneShot(b, pay), newWallet(b)
	s.exec(`UPDATE accounts SET credit = 1000`)
	base := s.base()
	for _, where := range []string{"leader", "device"} {
		for _, idle := range []string{"none", "different", "same"} {
			b.Run(where+"/"+idle, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if base.Epoch++; where == "leader" {
						w, err := s.pool.NewWriter(s.head)
						must(b, err)
						must(b, w.Run(env, program, sequencerBudget).Err)
						w.Close()
					} else {
						tx, err := s.pool.Begin(base, env, true)
						must(b, err)
						s.run(tx, `SELECT balance + credit >= 1 FROM accounts WHERE member = strand_member()`)
						s.run(tx, pay.SQL)
						tx.Close()
					}
					s.pool.closeIdle(func(c *pooled) bool {
						c.schema.partial, c.idleSince = idle != "same", c.idleSince.Add(-spareAfter)
						return idle == "none"
					})
				}
			})
		}
	}
}

func BenchmarkSystemUpsert(b *testing.B) {
	s := newStrand(b, "")
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		err := s.writer.System(func(sys programs.System) error {
			return sys.Exec(`INSERT INTO strand_private_marks VALUES(?, ?) ON CONFLICT DO UPDATE SET seq = excluded.seq`, int64(i%40), int64(i))
		})
		if err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkTx times whole transactions, from Begin to Close, each on a snapshot that is new to its connection.
func BenchmarkTx(b *testing.B) {
	s := newStrand(b, ledger)
	bulk := make([]programs.Statement, 10_000)
	for i, p := range payments(len(bulk)) {
		bulk[i] = p[2]
	}
	for _, c := range []struct {
		name       string
		statements []programs.Statement
		cold       bool
	}{
		{name: "point", statements: []programs.Statement{stmt(`SELECT * FROM ledger WHERE seq = ?`, 777)}},
		{name: "cold", statements: []programs.Statement{stmt(`SELECT * FROM ledger WHERE seq = ?`, 777)}, cold: true},
		{name: "payment", statements: payments(1)[0]},
		{name: "scan", statements: []programs.Statement{stmt(`SELECT sum(amount) FROM ledger`)}},
		{name: "100k rows", statements: []programs.Statement{stmt(`SELECT * FROM ledger`)}},
		{name: "10k inserts", statements: bulk},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			base := s.base()
			for b.Loop() {
				if base.Index++; c.cold {
					s.pool.Rest(base.Strand)
				}
				tx, err := s.pool.Begin(base, admin, sqltext.Writes(c.statements[0].SQL))
				for i := 0; err == nil && i < len(c.statements); i++ {
					_, err = tx.Run(b.Context(), c.statements[i])
				}
				if err != nil {
					b.Fatal(err)
				}
				tx.Close()
			}
		})
	}
}

// BenchmarkPlainFile runs BenchmarkTx's reads, prepared once, on an ordinary file.
func BenchmarkPlainFile(b *testing.B) {
	path := filepath.Join(b.TempDir(), "plain.db")
	must(b, Export(b.Context(), newStrand(b, ledger).head, path))
	db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READONLY)
	must(b, err)
	defer func() { must(b, db.Close()) }()
	for name, sql := range map[string]string{
		"point": `SELECT * FROM ledger WHERE seq = 777`, "scan": `SELECT sum(amount) FROM ledger`, "100k rows": `SELECT * FROM ledger`,
	} {
		b.Run(name, func(b *testing.B) {
			stmt, _, err := db.Prepare(sql)
			for err == nil && b.Loop() {
				var rows [][]any
				for err == nil && stmt.Step() {
					rows = append(rows, make([]any, stmt.ColumnCount()))
					err = stmt.Columns(rows[len(rows)-1]...)
				}
				err = errors.Join(err, stmt.Reset())
			}
			must(b, errors.Join(err, stmt.Close()))
		})
	}
}
