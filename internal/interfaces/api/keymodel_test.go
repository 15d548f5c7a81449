package api_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// keyState is the whole model: a key is free until its first outcome, which it then keeps.
type keyState string

const (
	free   keyState = "free"
	paid   keyState = "paid"
	closed keyState = "closed"
)

// An ending is one way to end a payment under a key. It returns nil only to say that the payment is made.
type ending struct {
	name string
	// makes is what becomes of a free key. It is empty if that depends on a race.
	makes keyState
	// exact says that it has the usual statement, and so gets the outcome of another such, and not just word of it.
	exact bool
	run   func(p *payer, key string) error
}

type payer struct {
	*device
	*testing.T
	strand *strandline.Strand
	random *rand.Rand
}

var errDeclined = errors.New("declined")

func payment(key string) string { return fmt.Sprintf("INSERT INTO payments VALUES ('%s')", key) }

func paying(key string) []strandline.Statement {
	return []strandline.Statement{strandline.SQL(payment(key))}
}

func (p *payer) await(id string) error {
	w := must(p.strand.Await(p.Context(), id))
	check(p.strand.Dismiss(id))
	if w.State == strandline.Committed {
		return nil
	}
	return failure.New(w.Code, "%s", w.Reason)
}

// pipeline sends a request under a key, and returns its responses but for that of the close.
func (d *device) pipeline(t *testing.T, key string, requests ...hrana.Request) []hrana.Response {
	t.Helper()
	reply, _, err := d.DB("bank", client.Fresh).Pipeline(t.Context(), hrana.Pipeline{Requests: append(requests, hrana.Request{Op: hrana.Close})}, key)
	check(err)
	return reply.Responses[:len(requests)]
}

func errorOf(e *hrana.Error) error {
	if e == nil {
		return nil
	}
	return e.Failure()
}

func stepIf(c hrana.Cond, sql string) hrana.Step {
	return hrana.Step{If: c, Stmt: hrana.Stmt{SQL: sql}}
}

func batchOf(steps ...hrana.Step) hrana.Request { return hrana.Request{Op: hrana.Batch, Steps: steps} }

func scriptOf(texts ...string) hrana.Request {
	return hrana.Request{Op: hrana.Sequence, Stmt: hrana.Stmt{SQL: strings.Join(texts, ";")}}
}

func executing(sql string) hrana.Request {
	return hrana.Request{Op: hrana.Execute, Stmt: hrana.Stmt{SQL: sql}}
}

func isPaid(key string) string {
	return fmt.Sprintf("EXISTS(SELECT 1 FROM payments WHERE key = '%s')", key)
}

var endings = []ending{
	{"Batch", paid, true, func(p *payer, key string) error {
		return errOf(p.strand.Batch(p.Context(), paying(key), strandline.Key(key)))
	}},
	{"JSON", paid, true, func(p *payer, key string) error {
		return errOf(p.Strand("bank").Run(p.Context(), client.Transaction{SQL: payment(key), Key: key}))
	}},
	{"chain", paid, true, func(p *payer, key string) error {
		return errOf(p.DB("bank", client.Fresh).Batch(p.Context(), key, client.SQL(payment(key))))
	}},
	{"after a read", paid, false, func(p *payer, key string) error {
		r := p.pipeline(p.T, key, executing("BEGIN"), executing("SELECT 1"), executing("COMMIT"), executing(payment(key)))
		return cmp.Or(errorOf(r[2].Err), errorOf(r[3].Err))
	}},
	{"after a bonus for the paid", paid, false, func(p *payer, key string) error {
		bonus := stepIf(hrana.After(0), payment(key))
		r := p.pipeline(p.T, key, batchOf(stepIf(hrana.Cond{}, "SELECT require("+isPaid(key)+", 'new')"), bonus, stepIf(hrana.Cond{}, payment(key))))[0]
		if r.Err != nil {
			return errorOf(r.Err)
		}
		steps := r.Steps
		if steps[1].Result != nil && steps[2].Result != nil {
			p.Errorf("under %s, two writes are said to have committed", key)
		}
		return errorOf(steps[2].Err)
	}},
	{"unless paid", paid, false, func(p *payer, key string) error {
		r := p.pipeline(p.T, key, batchOf(stepIf(hrana.Cond{}, "SELECT require(NOT "+isPaid(key)+", 'old')"), stepIf(hrana.After(0), payment(key))))[0]
		if r.Err != nil {
			return errorOf(r.Err)
		}
		return cmp.Or(errorOf(r.Steps[1].Err), errorOf(r.Steps[0].Err))
	}},
	{"script", paid, false, func(p *payer, key string) error {
		return errorOf(p.pipeline(p.T, key, scriptOf("UPDATE accounts SET balance = balance", payment(key)))[0].Err)
	}},
	{"Update", paid, false, func(p *payer, key string) error {
		return errOf(p.strand.Update(p.Context(), func(tx *strandline.Tx) error {
			var already bool
			if err := tx.QueryRow("SELECT " + isPaid(key)).Scan(&already); err != nil || already {
				return cmp.Or(err, errDeclined)
			}
			return errOf(tx.Exec(payment(key)))
		}, strandline.Key(key)))
	}},
	{"guard, then close", paid, false, func(p *payer, key string) error {
		tx := p.DB("bank", client.Fresh).Begin()
		tx.SetKey(key)
		defer func() { _ = tx.Rollback(p.Context()) }()
		if _, err := tx.Exec(p.Context(), "SELECT require(NOT "+isPaid(key)+", 'old')"); err != nil {
			return err
		}
		return errOf(tx.Commit(p.Context(), client.SQL(payment(key))))
	}},
	{"queue", paid, true, func(p *payer, key string) error {
		return p.await(must(p.strand.Queue(p.Context(), paying(key), strandline.Key(key))))
	}},
	{"doubt", "", true, func(p *payer, key string) error {
		ctx, cancel := context.WithTimeout(p.Context(), time.Duration(100+p.random.IntN(1500))*time.Microsecond)
		defer cancel()
		_, err := p.strand.Batch(ctx, paying(key), strandline.Key(key))
		if errors.Is(err, failure.UnknownOutcome) {
			return p.await(failure.From(err).ID)
		} else if err != nil && !errors.Is(err, failure.Rejected) && !errors.Is(err, failure.Invalid) { // it never left, and claims nothing
			return errOf(p.strand.Batch(p.Context(), paying(key), strandline.Key(key)))
		}
		return err
	}},
	{"decline", free, false, func(p *payer, key string) error {
		return errOf(p.strand.Update(p.Context(), func(*strandline.Tx) error { return errDeclined }, strandline.Key(key)))
	}},
	{"Rollback", free, false, func(p *payer, key string) error {
		tx := must(p.strand.Begin(p.Context(), strandline.Key(key)))
		must(tx.Exec(payment(key)))
		return cmp.Or(tx.Rollback(), errDeclined)
	}},
	{"ROLLBACK", free, false, func(p *payer, key string) error {
		tx := p.DB("bank", client.Fresh).Begin()
		tx.SetKey(key)
		must(tx.Exec(p.Context(), "SELECT 1"))
		return cmp.Or(tx.Rollback(p.Context()), errDeclined)
	}},
	{"cancel", closed, true, func(p *payer, key string) error {
		p.node.Suspend()
		id := must(p.strand.Queue(p.Context(), paying(key), strandline.Key(key)))
		p.cancel(id)
		p.node.Resume()
		return p.await(id)
	}},
	{"expiry", closed, true, func(p *payer, key string) error {
		return p.await(must(p.strand.Queue(p.Context(), paying(key), strandline.Key(key), strandline.Expires(time.Now().Add(-time.Hour)))))
	}},
	{"withdrawal", closed, true, func(p *payer, key string) error {
		return errOf(p.Strand("bank").Withdraw(p.Context(), key))
	}},
}

// cancel doesn't wait for the answer.
func (p *payer) cancel(id string) {
	gone, cancel := context.WithCancel(p.Context())
	cancel()
	check(p.strand.Cancel(gone, id))
}

func (d *device) payments(t *testing.T, key string) int64 {
	t.Helper()
	return must(d.DB("bank", client.Fresh).Exec(t.Context(), "SELECT count(*) FROM payments WHERE key = ?", key)).Rows()[0][0].(int64)
}

// tellsOfCommit reports whether an answer leaves its reader knowing that the payment is made.
func tellsOfCommit(err error) bool {
	return err == nil || errors.Is(err, failure.Invalid) && strings.Contains(err.Error(), "committed at position")
}

func TestEveryEndingKeepsToItsKeysOneOutcome(t *testing.T) {
	t.Parallel()
	bank := startBank(t, startRelay(t))
	must(bank.Strand("bank").Run(t.Context(), client.Transaction{SQL: "CREATE TABLE payments(key TEXT)"}))
	p := &payer{device: startDevice(t), T: t, random: rand.New(rand.NewPCG(22, 1))}
	p.strand = must(p.node.Join(t.Context(), must(bank.Strand("bank").Invite(t.Context(), strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ben"}))

	states, exact := map[string]keyState{}, map[string]bool{}
	for i := range 3 * len(endings) {
		key, state, story := fmt.Sprint("order-", i), free, []string{}
		for step := range 6 {
			e := endings[p.random.IntN(len(endings))]
			if step == 0 {
				e = endings[i%len(endings)]
			}
			err := e.run(p, key)
			story = append(story, fmt.Sprintf("%s: %v", e.name, err))
			if state == free {
				state, exact[key] = cmp.Or(e.makes, map[bool]keyState{true: paid, false: free}[err == nil]), e.exact
			}
			told := tellsOfCommit(err)
			if rows := bank.payments(t, key); told != (state == paid) || rows != map[bool]int64{true: 1}[told] || told && err != nil && e.exact && exact[key] {
				t.Fatalf("%s should be %s, and has %d payments after\n%s", key, state, rows, strings.Join(story, "\n"))
			}
		}
		states[key] = state
	}

	// A removal ends them all.
	p.node.Suspend()
	ids := map[string]string{}
	for key := range states {
		ids[key] = must(p.strand.Queue(t.Context(), paying(key), strandline.Key(key)))
	}
	must(bank.Strand("bank").Remove(t.Context(), "ben"))
	p.node.Resume()
	for key, id := range ids {
		queued, withdrawn := p.await(id), errOf(p.strand.Withdraw(t.Context(), key))
		repeated := errOf(p.strand.Batch(t.Context(), paying(key), strandline.Key(key)))
		for _, err := range []error{queued, withdrawn, repeated} {
			if made := states[key] == paid; tellsOfCommit(err) != made || !made && !errors.Is(err, failure.Removed) {
				t.Errorf("%s is %s, and its removed device is told %v, %v and %v", key, states[key], queued, withdrawn, repeated)
			}
		}
	}
}
