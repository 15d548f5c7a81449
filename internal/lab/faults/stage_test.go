package faults

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

var program = sync.OnceValues(func() (string, error) { return rig.FindProgram(context.Background(), "") })

// stage is a cluster for a scripted scenario. When the test ends, all members must converge and the whole record must
// pass the checker, so a scenario asserts only what is particular to it.
type stage struct {
	*fault
	t       *testing.T
	voters  []*machine
	devices []*machine
}

func newStage(t *testing.T, unprivileged bool) *stage {
	t.Parallel()
	path, err := program()
	if err != nil {
		t.Fatal(err)
	}
	o := Options{Relays: 1, Storage: 3, Devices: 2, Rate: 400, Unprivileged: unprivileged}
	o.Env = rig.Env{Seed: 1, Dir: t.TempDir(), Program: path}
	ctx := context.WithoutCancel(t.Context()) // the audit comes after the test
	c, err := startCluster(ctx, o, netlab.Loopback)
	if err != nil {
		t.Fatal(err)
	}
	c.log = log.New(t.Output(), "", 0)
	s := &stage{t: t, voters: c.lasting(devnet.Storage), devices: c.lasting(devnet.Device)}
	s.fault = &fault{cluster: c, ctx: ctx, name: "script", random: rand.New(rand.NewPCG(o.Seed, 0))}
	t.Cleanup(s.finish)
	return s
}

func (s *stage) finish() {
	if !s.t.Failed() {
		for _, v := range check.Check(s.converge(s.ctx)).Examples {
			s.t.Error(v)
		}
	}
	for _, n := range s.nodes() {
		n.stopLoad()
	}
	if err := s.close(); err != nil {
		s.t.Error(err)
	}
	if s.t.Failed() {
		s.printLogs()
	}
}

func (s *stage) printLogs() {
	logs, _ := filepath.Glob(filepath.Join(s.options.Dir, "*.log")) // the pattern is sound
	for _, path := range logs {
		text, _ := os.ReadFile(path) // what can't be read shows as empty
		s.t.Logf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-3000):])
	}
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
	if s.breached.Load() {
		s.t.Fatal("stopped at the breach above")
	}
}

func (s *stage) loadAll() {
	for _, n := range s.nodes() {
		s.load(n, s.options.ratePerNode())
	}
}

// without runs meanwhile while some machines are down.
func (s *stage) without(machines []*machine, meanwhile func()) {
	s.t.Helper()
	if len(machines) == 0 {
		meanwhile()
		return
	}
	s.must(s.takeDown(s.ctx, machines[0], kill, func() error {
		s.without(machines[1:], meanwhile)
		return nil
	}))
}

func (s *stage) crash(m *machine) { s.without([]*machine{m}, func() {}) }

// leaderAndFollowers wakes the strand, and returns its voters with the leader first.
func (s *stage) leaderAndFollowers() (leader *machine, followers []*machine) {
	s.commit(s.devices[0])
	leader, err := s.awaitLeader(s.ctx)
	s.must(err)
	return leader, slices.DeleteFunc(s.lasting(devnet.Storage), func(m *machine) bool { return m == leader })
}

// commit repeats a small payment until one commits.
func (s *stage) commit(m *machine) (op check.Op) {
	s.await(s.ctx, check.Converges, m.name+" to commit", func(context.Context) error {
		op = s.newUser(m.node).oneShot()
		return failureOf(op)
	})
	s.must(nil)
	return op
}

func (s *stage) transfer(payer, payee int, amount int64) check.Transfer {
	return check.Transfer{ID: check.TransferID(s.transfers.Add(1)), Payer: payer, Payee: payee, Amount: amount}
}

// enqueue queues a transfer and returns its id.
func (s *stage) enqueue(m *machine, t check.Transfer) string {
	s.t.Helper()
	op := s.newUser(m.node).enqueue(check.Op{Transfer: t}, time.Time{})
	s.must(failureOf(op))
	return op.Ticket
}

func (s *stage) verdict(m *machine, id string) client.Write {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, recoveryLimit)
	defer cancel()
	w, err := m.strand.Await(ctx, id)
	s.must(err)
	return w
}

// bloat rewrites a table of random bytes until the strand's log has outgrown what voters keep, so that whoever has
// missed it needs pages.
func (s *stage) bloat(megabytes int) {
	s.t.Helper()
	const fill = `REPLACE INTO bloat SELECT ?1 * 250 + value, randomblob(4000) FROM
		(WITH RECURSIVE n(value) AS (SELECT 0 UNION ALL SELECT value + 1 FROM n WHERE value < 249) SELECT value FROM n)`
	db := s.devices[0].client.DB(s.strand, client.Fresh)
	for i := range megabytes {
		s.await(s.ctx, check.Converges, fmt.Sprint("megabyte ", i), func(ctx context.Context) error {
			_, err := db.Batch(ctx, "", client.SQL(`CREATE TABLE IF NOT EXISTS bloat(id INTEGER PRIMARY KEY, bytes BLOB)`), client.SQL(fill, i))
			return err
		})
		s.must(nil)
	}
}

// within fails the test if fn takes longer than limit.
func (s *stage) within(limit time.Duration, what string, fn func()) {
	s.t.Helper()
	began := time.Now()
	if fn(); time.Since(began) > limit {
		s.t.Errorf("%s took %v, more than %v", what, time.Since(began), limit)
	}
}
