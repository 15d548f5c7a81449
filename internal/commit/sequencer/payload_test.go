package sequencer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// till makes the lab's keyed payments, with all that the leader records of them, and encodes their deltas.
type till struct {
	testing.TB
	*memory
	state    pages.Overlay
	sum      pages.Checksum
	random   *rand.Rand
	position uint64
	encode   func(pages.Source, pages.Checksum, pages.Changes) ([]byte, pages.Checksum, error)
	// These add up over the cuts.
	deltaBytes         int
	encoding, decoding time.Duration
}

func newTill(t testing.TB) *till {
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(func() { pool.Close() })
	l := &till{TB: t, random: rand.New(rand.NewPCG(1, 2)), encode: new(pages.Encoder).Encode}
	l.state = pages.Overlay{Base: pages.Empty{}, Changes: pages.Changes{Pages: map[uint32]*pages.Page{}}}
	writer, err := pool.NewWriter(&l.state)
	l.must(err)
	t.Cleanup(writer.Close)
	l.memory = &memory{writer: writer, sessions: map[sessionName]*session{}, clock: time.Unix(1_800_000_000, 0)}
	l.must(writer.System(func(s programs.System) error {
		return errors.Join(CreateTables(s),
			s.Exec(`CREATE TABLE account(id INTEGER PRIMARY KEY, balance BIGINT NOT NULL, credit BIGINT NOT NULL)`),
			s.Exec(`CREATE TABLE ledger(id TEXT PRIMARY KEY, payer INT NOT NULL, payee INT NOT NULL, amount BIGINT NOT NULL, at BIGINT NOT NULL)`),
			s.Exec(`CREATE INDEX ledger_payer ON ledger(payer, at)`), s.Exec(`CREATE INDEX ledger_payee ON ledger(payee, at)`),
			s.Exec(`WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 60) INSERT INTO account SELECT i, 0, 1 << 40 FROM n`))
	}))
	return l
}

func (l *till) must(err error) {
	if err != nil {
		l.Helper()
		l.Fatal(err)
	}
}

func (l *till) pay() {
	const add = "UPDATE account SET balance = balance + ? WHERE id = ?"
	id := fmt.Sprintf("%016x%016x", l.random.Uint64(), l.random.Uint64())
	payer, payee, amount := l.random.Int64N(40), l.random.Int64N(60), 1+l.random.Int64N(1000)
	l.clock = l.clock.Add(time.Duration(l.random.Int64N(int64(100 * time.Millisecond))))
	program, err := programs.OneShot([]programs.Statement{
		{SQL: "INSERT INTO ledger VALUES (?, ?, ?, ?, ?)", Args: []any{id, payer, payee, amount, l.clock.UnixMicro()}},
		{SQL: add, Args: []any{-amount, payer}}, {SQL: add, Args: []any{amount, payee}},
	}, programs.OneShotOptions{})
	l.must(err)
	env := programs.Env{Device: ids.Device{byte(payer)}, Member: fmt.Sprintf("%016x", payer*0x9e3779b97f4a7c1), Caps: caps.Of(caps.Write), Now: l.clock}
	s, err := l.load(sessionName{device: env.Device, incarnation: 1})
	l.must(err)
	next := s.GetHighest() + 1
	j := &job{tx: &wire.Transaction{Sequence: next, Key: id, Program: program}, submit: &wire.Submit{Floor: next}}
	outcome := l.writer.Run(env, program, engine.Budget{Time: time.Minute})
	l.position++
	verdict := &wire.Verdict{Position: l.position, Results: outcome.Results}
	recordKey := func(s programs.System) error {
		facts := ledger.Facts{Write: ledger.WriteOf(j.tx, false)}
		return l.book.Record(s, env.Member, j.tx, &facts, verdict, true, ledger.Terms{Now: l.clock, Life: roster.DefaultKeyLifetime})
	}
	l.must(errors.Join(outcome.Err, l.writer.System(recordKey), l.record(s, j, verdict)))
}

// cut checks that the delta gives the leader's pages.
func (l *till) cut() {
	l.must(l.save())
	began := time.Now()
	changes, _ := l.writer.Cut()
	delta, after, err := l.encode(&l.state, l.sum, changes)
	l.must(err)
	encoded := time.Now()
	decoded, sum, err := pages.Decode(&l.state, l.sum, delta)
	l.encoding, l.decoding = l.encoding+encoded.Sub(began), l.decoding+time.Since(encoded)
	if err != nil || sum != after {
		l.Fatalf("the delta gave other pages, or %v", err)
	}
	for page := range maps.Values(decoded.Pages) {
		pages.Recycle(page)
	}
	l.state.Changes.Absorb(changes)
	l.sum, l.deltaBytes = after, l.deltaBytes+len(delta)
}

// run returns the bytes for each of so many payments, in batches of a size.
func (l *till) run(payments, batch int) float64 {
	l.deltaBytes, l.encoding, l.decoding = 0, 0, 0
	for n := 1; n <= payments; n++ {
		if l.pay(); n%batch == 0 || n == payments {
			l.cut()
		}
	}
	return float64(l.deltaBytes) / float64(payments)
}

func TestAPaymentsDeltaIsSmall(t *testing.T) {
	l := newTill(t)
	l.run(2000, 500)
	if alone, inRuns := l.run(1000, 1), l.run(1000, 16); alone > 190 || inRuns > 160 {
		t.Errorf("a payment takes %.0f bytes alone, and %.0f in runs of 16", alone, inRuns)
	}
	l.encode = new(pages.Encoder).EncodeDense
	if dense := l.run(1000, 100); dense > 75 {
		t.Errorf("a payment takes %.0f bytes in a dense run of 100", dense)
	}
	if row, err := l.row(`PRAGMA integrity_check`); column[string](row, 0) != "ok" {
		t.Errorf("the packed pages are %v, %v", row, err)
	}
}

// The dense form was made for payments. Other tables must come through it whole, and take no more bytes for it.
func TestADenseDeltaSuitsOtherTables(t *testing.T) {
	const words = `printf('%s met %s at the %s', ?2 % 97, ?2 % 89, iif(?2 % 3, 'market in the square', 'station'))`
	for name, c := range map[string]struct{ schema, write string }{
		"no row ids": {`CREATE TABLE x(k TEXT PRIMARY KEY, n, t) WITHOUT ROWID; CREATE INDEX y ON x(n DESC, t)`, `INSERT INTO x VALUES (printf('%x', ?2), ?1 % 7, ` + words + `)`},
		"documents":  {`CREATE TABLE x(body); CREATE INDEX y ON x(body ->> 'n')`, `INSERT INTO x VALUES (json_object('n', ?2 % 1000, 'text', ` + words + `, 'tags', json_array('new', ?1)))`},
		"updates":    {`CREATE TABLE x(id INTEGER PRIMARY KEY, r REAL, t UNIQUE)`, `REPLACE INTO x VALUES (?2 % 300 - 150, ?1 / 7.0, ?2)`},
		"long rows":  {`CREATE TABLE x(id INTEGER PRIMARY KEY, t)`, `INSERT INTO x VALUES (?2, printf('%.*c', ?2 % 5000, 'x') || ?1)`},
	} {
		t.Run(name, func(t *testing.T) {
			l, dense := newTill(t), 0
			l.encode = func(base pages.Source, sum pages.Checksum, changes pages.Changes) ([]byte, pages.Checksum, error) {
				delta, after, err := new(pages.Encoder).EncodeDense(base, sum, changes)
				plain, _, _ := new(pages.Encoder).Encode(base, sum, changes)
				dense, l.deltaBytes = dense+len(delta), l.deltaBytes+len(plain)-len(delta)
				return delta, after, err
			}
			for statement := range strings.SplitSeq(c.schema, ";") {
				l.must(l.writer.System(func(s programs.System) error { return s.Exec(statement) }))
			}
			l.cut()
			dense, l.deltaBytes = 0, 0
			for n := range int64(1000) {
				if l.must(l.writer.System(func(s programs.System) error { return s.Exec(c.write, n, l.random.Int64()) })); n%50 == 49 {
					l.cut()
				}
			}
			if t.Logf("%d bytes plain, and %d dense", l.deltaBytes, dense); dense > l.deltaBytes {
				t.Error("the dense form is the larger")
			}
		})
	}
}

func BenchmarkDelta(b *testing.B) {
	l := newTill(b)
	l.run(20_000, 500)
	l.measure(b, 1, 4, 16, 64, 240, 1000)
}

func (l *till) measure(b *testing.B, batches ...int) {
	for _, batch := range batches {
		b.Run(fmt.Sprint("batch=", batch), func(b *testing.B) {
			b.ReportMetric(l.run(b.N, batch), "bytes/op")
			b.ReportMetric(float64(l.encoding)/float64(b.N), "encode-ns/op")
			b.ReportMetric(float64(l.decoding)/float64(b.N), "decode-ns/op")
		})
	}
}

func BenchmarkDenseDelta(b *testing.B) {
	l := newTill(b)
	l.run(20_000, 500)
	l.encode = new(pages.Encoder).EncodeDense
	l.measure(b, 1, 4, 16, 64, 240, 1000)
}
