package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/rig"
)

// The ledger has no unique key, so that a payment which commits twice shows.
const (
	strandName = "bank"
	schema     = `CREATE TABLE ledger(id TEXT); CREATE TABLE total(n INT); INSERT INTO total VALUES (0);
		CREATE TRIGGER counts AFTER INSERT ON ledger BEGIN UPDATE total SET n = n + 1; END`
	insert = `INSERT INTO ledger VALUES (?)`
)

// refusals are the errors that an upgrade may cause, each of which says that nothing was committed.
var refusals = []error{
	client.ErrNoNode, failure.NoQuorum, failure.UpgradeRequired, failure.Overloaded, failure.CatchingUp, failure.Conflict, failure.SnapshotExpired,
}

// payment is what a client was told of one write. If it is neither committed nor refused, it may have committed.
type payment struct {
	id                 string
	by                 *devnet.Process
	keyed              bool
	committed, refused bool
	position           strandline.Position
}

func (p *payment) transaction() client.Transaction {
	t := client.Transaction{SQL: insert, Args: []any{p.id}}
	if p.keyed {
		t.Key = p.id
	}
	return t
}

// books records every answer. It is safe for concurrent use.
type books struct {
	mu       sync.Mutex
	verdict  rig.Verdict
	payments []*payment
	commits  int64
	errors   map[failure.Code]int
	// longestPause is the longest time between two commits since it was last taken.
	lastCommit   time.Time
	longestPause time.Duration
}

func (b *books) violate(format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.verdict.Violate(format, args...)
}

func (b *books) begin(by *devnet.Process, keyed bool) *payment {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := &payment{id: fmt.Sprint(by.Name, "/", len(b.payments)), by: by, keyed: keyed}
	b.payments = append(b.payments, p)
	return p
}

// note records the answer to one attempt. Under a key, a refusal speaks for that attempt alone.
func (b *books) note(p *payment, position strandline.Position, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		p.refused = !p.keyed && slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
		if f, fromNode := errors.AsType[*failure.Error](err); fromNode {
			b.errors[f.Code]++
		}
		return
	}
	p.committed, p.position = true, position
	b.commits++
	b.longestPause, b.lastCommit = max(b.longestPause, time.Since(b.lastCommit)), time.Now()
}

func (b *books) acknowledged() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.commits
}

func (b *books) takeLongestPause() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	pause := b.longestPause
	b.longestPause = 0
	return pause
}

func (b *books) payOnce(ctx context.Context, by *devnet.Process) {
	p := b.begin(by, false)
	result, err := by.Client().Strand(strandName).Run(ctx, p.transaction())
	b.note(p, result.Position, err)
}

// payUnderKey repeats a payment until it has committed, which may be under another program than its first attempt met.
func (b *books) payUnderKey(ctx context.Context, by *devnet.Process) {
	p := b.begin(by, true)
	for {
		result, err := by.Client().Strand(strandName).Run(ctx, p.transaction())
		b.note(p, result.Position, err)
		if err == nil || !task.Sleep(ctx, retryGap) {
			return
		}
	}
}

func (b *books) payInteractively(ctx context.Context, by *devnet.Process) {
	p, tx := b.begin(by, false), by.Client().DB(strandName, client.Fresh).BeginImmediate()
	reply, err := tx.Exec(ctx, insert, p.id)
	if err == nil {
		reply, err = tx.Commit(ctx)
	}
	b.note(p, reply.Position, err)
}

// read checks that a fresh read, if it answers, has every commit that was acknowledged before it.
func (b *books) read(ctx context.Context, by *devnet.Process) {
	least := b.acknowledged()
	reply, err := by.Client().DB(strandName, client.Fresh).Exec(ctx, `SELECT n >= ?, n FROM total`, least)
	if err == nil && reply.Rows()[0][0] != int64(1) {
		b.violate("a fresh read on %s counted %v payments, after %d had been acknowledged", by.Name, reply.Rows()[0][1], least)
	}
}

// repeatKeys checks that each key still gives its first position. The load must have ended.
func (b *books) repeatKeys(ctx context.Context) error {
	return rig.Each(ctx, len(b.payments), func(ctx context.Context, i int) error {
		p := b.payments[i]
		if !p.keyed || !p.committed {
			return nil
		}
		result, err := p.by.Client().Strand(strandName).Run(ctx, p.transaction())
		if err != nil || result.Position != p.position {
			b.violate("%s committed at %d, and its repeat gave %d, %v", p.id, p.position, result.Position, err)
		}
		return nil
	})
}

// audit compares one node's ledger with all that the clients were told. The load must have ended.
func (b *books) audit(ctx context.Context, on *devnet.Process) error {
	db := on.Client().DB(strandName, client.Fresh)
	if _, err := db.Exec(ctx, "SELECT 1"); err != nil { // which waits for the replica, as an unchanged ledger would not
		return fmt.Errorf("wait for the replica of %s: %w", on.Name, err)
	}
	reply, err := db.Batch(ctx, "", client.SQL(`SELECT n FROM total`), client.SQL(`SELECT id FROM ledger`))
	if err != nil {
		return fmt.Errorf("read the ledger on %s: %w", on.Name, err)
	}
	if total := reply.Results[0].Rows[0][0]; total != int64(len(reply.Rows())) {
		b.violate("%s has %d payments, and a total of %v", on.Name, len(reply.Rows()), total)
	}
	rows := map[any]int{}
	for _, row := range reply.Rows() {
		rows[row[0]]++
	}
	for _, p := range b.payments {
		switch n := rows[p.id]; {
		case n > 1:
			b.violate("%s has payment %s %d times", on.Name, p.id, n)
		case n == 0 && p.committed:
			b.violate("%s lacks payment %s, which committed at %d", on.Name, p.id, p.position)
		case n == 1 && p.refused:
			b.violate("%s has payment %s, which was refused", on.Name, p.id)
		}
	}
	return nil
}
