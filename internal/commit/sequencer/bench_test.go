package sequencer

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// soleLeader leads strands that have no other voter and no network.
type soleLeader struct {
	tb       testing.TB
	disk     *store.Store
	options  Options
	proposed chan func() // each commits an entry
	verdicts chan *wire.Verdict
}

var founder = ids.Device{1}

func newSoleLeader(tb testing.TB) *soleLeader {
	l := &soleLeader{tb: tb, proposed: make(chan func(), 1<<16), verdicts: make(chan *wire.Verdict, 1<<16)}
	turns := loop.New()
	tb.Cleanup(turns.Close)
	l.options = Options{
		NewTask: turns.NewTask,
		Level:   level.Latest, Term: 2, Pool: engine.NewPool(""), Cores: new(Cores), Intake: new(Intake), Oversized: new(Oversized),
		Room: ampleRoom{}, Disks: ampleRoom{}, Transients: ampleRoom{}, Credits: ampleRoom{}, Unasked: ampleRoom{},
		Logger: slog.New(slog.DiscardHandler), Abandon: func() {},
		Now: func() (earliest, latest time.Time) { return time.Now(), time.Now() },
		Send: func(_ ids.Device, _ link.Lane, e *wire.Envelope) {
			for _, v := range e.GetVerdicts().GetVerdicts() {
				l.verdicts <- v
			}
		},
	}
	var err error
	l.options.Pool.FitMemory(4 << 30)
	l.disk, err = store.Open(tb.TempDir(), store.Options{})
	l.check(err)
	tb.Cleanup(func() { l.options.Pool.Close(); l.check(l.disk.Close()) })
	return l
}

func (l *soleLeader) check(err error) {
	if err != nil {
		l.tb.Fatal(err)
	}
}

func (l *soleLeader) found(n int, schema string) *Sequencer {
	o := l.options
	o.Strand = ids.Strand{1, byte(n), byte(n >> 8)}
	held, err := l.disk.Pages(o.Strand)
	l.check(err)
	genesis := func(s programs.System) error {
		founding := roster.Founding{Name: "s", Strand: o.Strand, Device: founder, Seat: 1, Consent: make([]byte, 64), Level: o.Level}
		return errors.Join(roster.Genesis(s, founding), CreateTables(s), s.Exec(schema))
	}
	beginning := replica.Beginning{From: pages.Empty{}, Change: genesis, Councils: []*wire.Council{council.New(0, 0, founder)}, Seat: 1}
	l.check(beginning.Install(l.tb.Context(), o.Pool, held))
	o.Replica, err = replica.Open(replica.Options{
		Strand: o.Strand, Disk: l.disk, Pool: o.Pool, Logger: o.Logger,
		KeepLog: func(*replica.State) (bool, uint64) { return false, 0 }, Unpin: func(uint64) {}, Changed: func() {},
	})
	l.check(err)
	l.tb.Cleanup(func() { l.check(o.Replica.Close()) })
	return l.lead(o)
}

// lead begins a tenure.
func (l *soleLeader) lead(o Options) *Sequencer {
	var s *Sequencer
	last := o.Replica.State().Index
	o.Propose = func(data []byte) (uint64, error) {
		last++
		entries := []*raftpb.Entry{{Index: new(last), Term: &o.Term, Data: data}}
		l.proposed <- func() {
			l.check(errors.Join(o.Replica.Log().AppendCommitted(entries), o.Replica.Apply(entries)))
			s.Applied()
		}
		return last, nil
	}
	s = New(o)
	l.tb.Cleanup(func() { s.Stop(); s.Wait() })
	return s
}

// nextVerdict commits entries until there is one.
func (l *soleLeader) nextVerdict() *wire.Verdict {
	for {
		select {
		case commit := <-l.proposed:
			commit()
		case v := <-l.verdicts:
			return v
		}
	}
}

// BenchmarkPayment times the leader's part of a keyed payment, with the append and the apply. Over many strands the
// traffic is skewed, and every other one has tables of its own. Run it with -cpu 1.
func BenchmarkPayment(b *testing.B) {
	const ledger = `CREATE TABLE account(id INTEGER PRIMARY KEY, balance BIGINT NOT NULL, credit BIGINT NOT NULL, CHECK(balance >= -credit));
		CREATE TABLE ledger(id TEXT PRIMARY KEY, payer INTEGER NOT NULL, payee INTEGER NOT NULL, amount BIGINT NOT NULL, at BIGINT NOT NULL);
		CREATE INDEX ledger_payer ON ledger(payer, at); CREATE INDEX ledger_payee ON ledger(payee, at);
		INSERT INTO account SELECT value, 0, 1e12 FROM generate_series(0, 29)`
	defer func(was uint32) { Budget.MaxPages = was }(Budget.MaxPages) // TestMain has lowered it
	Budget.MaxPages = MaxStrandPages
	for _, count := range []int{1, 800} {
		l, random := newSoleLeader(b), rand.New(rand.NewPCG(1, 2))
		var strands []*Sequencer
		sequences, popularity := make([]uint64, count), rand.NewZipf(random, 1.01, 20, uint64(count-1))
		pay := func(i int) {
			const add = "UPDATE account SET balance = balance + ? WHERE id = ?"
			id := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
			payer, payee, amount := random.IntN(30), random.IntN(30), 1+random.IntN(100)
			program, err := programs.OneShot([]programs.Statement{
				{SQL: "INSERT INTO ledger(id, payer, payee, amount, at) VALUES (?, ?, ?, ?, ?)", Args: []any{id, payer, payee, amount, time.Now().UnixMicro()}},
				{SQL: add, Args: []any{-amount, payer}}, {SQL: add, Args: []any{amount, payee}},
			}, programs.OneShotOptions{})
			l.check(err)
			sequences[i]++
			tx := &wire.Transaction{Sequence: sequences[i], Program: program, Key: id}
			strands[i].Submit(founder, &wire.Submit{Incarnation: 1, Floor: sequences[i], JoinedAt: 1, Transactions: []*wire.Transaction{tx}})
			if f := l.nextVerdict().GetFailure(); f != nil {
				b.Fatal(f)
			}
		}
		b.Run(fmt.Sprintf("strands=%d", count), func(b *testing.B) {
			for i := len(strands); i < count; i++ {
				schema := ledger
				for table := range i % 2 * (1 + random.IntN(5)) {
					schema = fmt.Sprintf("CREATE TABLE own_%d_%d(id INTEGER PRIMARY KEY, a TEXT, b REAL, c, d); CREATE INDEX by_%[2]d ON own_%[1]d_%[2]d(a);", i, table) + schema
				}
				strands = append(strands, l.found(i, schema))
				pay(i)
			}
			b.ReportAllocs()
			for b.Loop() {
				pay(int(popularity.Uint64()))
			}
		})
	}
}
