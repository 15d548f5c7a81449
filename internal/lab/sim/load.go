package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// client makes one application's requests of one life of a node.
type client struct {
	*life
	strand *strand.Strand
}

var requests = []func(client){
	client.pay, client.pay, client.pay, client.payWithKey, client.payInteractively, client.contend, client.peekCarelessly,
	client.queue, client.queue, client.collectVerdicts, client.addBallast, client.expect,
	func(c client) { c.read(check.Fresh) }, func(c client) { c.read(check.Fresh) },
	func(c client) { c.read(check.Stale) }, func(c client) { c.read(check.Stale) }, func(c client) { c.read(check.Remote) },
}

// offerLoad starts requests without waiting for earlier ones.
func (l *life) offerLoad() {
	for l.world.faulting.Err() == nil {
		var request func(client)
		select {
		case <-l.ctx.Done():
			return
		case request = <-l.urge:
		case <-time.After(l.world.between(0, l.pause)):
			if l.world.idle.Load() {
				task.Sleep(l.ctx, time.Second)
				continue
			}
			request = oneOf(l.world.dice, requests...)
		}
		if s, err := l.node.Strand(strandName); err == nil && l.life.Load() == l && (l.member.Load() || l.removed.Load()) {
			l.requests.Go(func() { request(client{l, s}) })
		}
	}
}

// request has a running machine's client make a request now, unless it is about to make another.
func (m *machine) request(request func(client)) {
	if l := m.life.Load(); l != nil {
		select {
		case l.urge <- request:
		default:
		}
	}
}

// ask records a request, which do fills in, and returns it.
func (l *life) ask(op check.Op, do func(ctx context.Context, op *check.Op) error) check.Op {
	op.Node, op.Device, op.Start = l.name, l.id.String(), l.world.now()
	if l.life.Load() != l {
		op.Code = check.NotSent
		return op
	}
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	err := failure.From(do(ctx, &op))
	switch op.End = l.world.now(); {
	// A write that is being queued as its sync fails may be lost with the process, as its error says.
	case l.crashed.Load(), l.syncsFail.Load() && op.Kind == check.Queue && err != nil && err.Code == failure.UnknownOutcome:
		op.Code, op.Position, op.Ticket = check.NoReply, 0, ""
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		op.Code = check.TimedOut
	case err != nil:
		op.Code, op.Message, op.Ticket, op.Position = err.Code, err.Message, cmp.Or(err.ID, op.Ticket), 0
	}
	l.world.add(event{who: l.name, what: string(op.Kind) + " " + string(op.Code), details: []any{op}})
	l.world.recorder.Add(op)
	l.unrecorded.Note(op)
	return op
}

func (w *world) newTransfer() check.Transfer {
	payer := w.IntN(check.Accounts)
	return check.Transfer{
		ID: check.TransferID(w.transfers.Add(1)), Payer: payer, Payee: (payer + 1 + w.IntN(check.Accounts-1)) % check.Accounts,
		Amount: 1 + w.Int64N(check.OpeningBalance),
	}
}

func program(statements ...check.Statement) []byte {
	converted := make([]programs.Statement, len(statements))
	for i, s := range statements {
		converted[i] = programs.Statement{SQL: s.SQL, Args: s.Args}
	}
	p, err := programs.OneShot(converted, programs.OneShotOptions{})
	if err != nil {
		panic(err) // the workload's own SQL
	}
	return p
}

func (c client) submit(t check.Transfer, key string) check.Op {
	return c.ask(check.Op{Kind: check.Pay, Transfer: t}, func(ctx context.Context, op *check.Op) error {
		receipt, err := c.strand.Submit(ctx, strand.Request{Program: program(t.Relative()...), Key: key})
		op.Position = receipt.Position
		return err
	})
}

func (c client) pay() { c.submit(c.world.newTransfer(), "") }

// payNothing makes a transfer that can't be rejected.
func (c client) payNothing() check.Op {
	t := c.world.newTransfer()
	t.Amount = 0
	return c.submit(t, "")
}

// payWithKey sends a payment twice, whatever became of it the first time.
func (c client) payWithKey() {
	t := c.world.newTransfer()
	c.submit(t, fmt.Sprint(t.ID))
	c.submit(t, fmt.Sprint(t.ID))
}

func (c client) queue() {
	t := c.world.newTransfer()
	c.ask(check.Op{Kind: check.Queue, Transfer: t}, func(_ context.Context, op *check.Op) (err error) {
		op.Ticket, err = c.strand.Outbox().Add(context.Background(), program(t.Relative()...), "", time.Time{})
		return err
	})
}

// inTransaction runs fn on a snapshot.
func (c client) inTransaction(ctx context.Context, level txn.Freshness, fn func(*localtxn.Reading, *engine.Tx) error) error {
	reading, err := c.strand.Read(ctx, level)
	if err != nil {
		return err
	}
	defer reading.Release()
	tx, err := c.node.Pool().Begin(reading.Base, reading.Env, false)
	if err != nil {
		return err
	}
	defer tx.Close()
	return fn(reading, tx)
}

// runner is a transaction of either package.
type runner interface {
	Run(context.Context, programs.Statement) (*programs.Result, error)
}

func query(ctx context.Context, tx runner, sql string, args ...any) ([][]any, error) {
	result, err := tx.Run(ctx, programs.Statement{SQL: sql, Args: args})
	if err != nil {
		return nil, err
	}
	return result.Rows, nil
}

func (c client) payInteractively() { _ = c.attempt(c.world.newTransfer(), c.anyWay()) }

// How each URL begins a transaction that writes.
var (
	byDefault      = txn.Options{Freshness: txn.Fresh, Declared: true}
	optimistically = txn.Options{Freshness: txn.Chained}
	onAVoter       = txn.Options{Freshness: txn.Remote, Declared: true}
)

func (c client) anyWay() txn.Options { return oneOf(c.world.dice, optimistically, byDefault, onAVoter) }

// peekCarelessly believes what a fresh transaction is shown, and drops it without asking how it ended.
// Only one that asked for a voter may be ahead of the replica.
func (c client) peekCarelessly() {
	level, way := check.Fresh, byDefault
	if c.world.oneIn(4) {
		level, way = check.Remote, onAVoter
	}
	c.ask(check.Op{Kind: check.Look, Level: level}, func(ctx context.Context, op *check.Op) error {
		tx, err := c.strand.Transactions().Begin(ctx, way)
		if err != nil {
			return err
		}
		defer tx.Close()
		rows, err := query(ctx, tx, check.SelectState)
		if err != nil {
			return err
		}
		stamp := tx.Stamp()
		op.State, op.Position, op.LabelledStale, op.Provisional = stateOf(rows[0]), stamp.Position, stamp.Stale, stamp.Provisional
		return nil
	})
}

// contend makes several payments from one account at once, and repeats those that conflict, which forms chains.
func (c client) contend() {
	way := c.anyWay()
	for range 3 {
		c.requests.Go(func() {
			for range 3 {
				t := c.world.newTransfer()
				t.Payer, t.Payee, t.Amount = 0, max(t.Payee, 1), 1+t.Amount/20
				if c.attempt(t, way) != failure.Conflict {
					return
				}
				if c.world.oneIn(3) {
					c.requests.Go(c.peekCarelessly)
				}
			}
		})
	}
}

// attempt decides in the application, from balances that may be old or provisional.
// A payment's request begins with its commit. A decline may rest on any state since its transaction began.
func (c client) attempt(t check.Transfer, way txn.Options) failure.Code {
	began := c.world.now()
	tx, err := c.strand.Transactions().Begin(c.ctx, way)
	if err != nil {
		return check.NotSent
	}
	defer tx.Close()
	op := check.Op{Kind: check.Pay, Transfer: t}
	if decide(c.ctx, tx, &op) == nil {
		op = c.ask(op, func(ctx context.Context, op *check.Op) error {
			if op.Kind == check.Decline {
				op.Start = began
			}
			receipt, err := tx.Finish(ctx, op.Kind == check.Pay)
			op.Position = receipt.Position
			return err
		})
	}
	return op.Code
}

func decide(ctx context.Context, tx runner, op *check.Op) error {
	t := op.Transfer
	for _, account := range []int{t.Payer, t.Payee} {
		rows, err := query(ctx, tx, check.SelectBalance, int64(account))
		if err != nil {
			return err
		}
		balance := rows[0][0].(int64)
		op.Saw = append(op.Saw, check.Balance{Account: account, Min: balance, Max: balance})
	}
	if op.Saw[0].Min < t.Amount {
		op.Kind = check.Decline
		return nil
	}
	for _, s := range t.Absolute(op.Saw[0].Min, op.Saw[1].Min) {
		if _, err := query(ctx, tx, s.SQL, s.Args...); err != nil {
			return err
		}
	}
	return nil
}

func stateOf(row []any) check.State {
	return check.NewState(row[0].(int64), row[1].(int64), row[2].(string))
}

func (c client) read(level check.Level) check.Op {
	return c.ask(check.Op{Kind: check.Read, Level: level}, func(ctx context.Context, op *check.Op) error {
		if level == check.Remote {
			return c.readRemotely(ctx, op)
		}
		local := strand.Fresh
		if level == check.Stale {
			local = strand.Stale
		}
		return c.inTransaction(ctx, local, func(reading *localtxn.Reading, tx *engine.Tx) error {
			rows, err := query(ctx, tx, check.SelectState)
			if err == nil {
				op.State, op.Position = stateOf(rows[0]), reading.Env.Position
				op.LabelledStale, op.LacksOwnWrites = reading.Env.Stale, reading.LacksOwnWrites
			}
			return err
		})
	})
}

func (c client) readRemotely(ctx context.Context, op *check.Op) error {
	receipt, err := c.strand.Remote(ctx, program(check.Statement{SQL: check.SelectState}))
	if err != nil {
		return err
	}
	results, err := programs.DecodeResults(receipt.Results)
	if err == nil {
		op.State, op.Position = stateOf(results[0].Rows[0]), receipt.Position
	}
	return err
}

// collectVerdicts records what the outbox has settled, and dismisses some of it.
func (c client) collectVerdicts() { c.takeVerdicts(2) }

// awaitUnrecorded records the verdict of a write in doubt that the outbox may not list.
func (c client) awaitUnrecorded(ticket string) error {
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	write, err := c.strand.Outbox().Await(ctx, ticket)
	if err != nil {
		return err
	}
	op := c.ask(check.Op{Kind: check.Settle, Ticket: ticket, Position: write.Position}, func(context.Context, *check.Op) error { return write.Reason })
	if op.Code == check.NoReply || op.Code == check.NotSent {
		return context.Canceled
	}
	return nil
}

func (c client) takeVerdicts(dismissOdds int) {
	_ = c.unrecorded.Settle(c.id.String(), c.awaitUnrecorded) // one that is never settled is a violation
	writes, err := c.strand.Outbox().List()
	if err != nil {
		return // the node has stopped
	}
	for _, write := range writes {
		if write.State == outbox.Queued {
			continue
		}
		if _, seen := c.seen.LoadOrStore(write.ID, true); seen {
			continue
		}
		op := c.ask(check.Op{Kind: check.Settle, Ticket: write.ID, Position: write.Position}, func(context.Context, *check.Op) error { return write.Reason })
		if op.Code != check.NoReply && op.Code != check.NotSent && c.world.oneIn(dismissOdds) {
			_ = c.strand.Outbox().Dismiss(context.Background(), write.ID) // if this fails, the verdict is collected again after a restart
		}
	}
}

// addBallast fills the log, a few times in the runs that have any.
func (c client) addBallast() {
	if c.world.ballast.Add(-1) >= 0 {
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		fill := program(check.Statement{SQL: `REPLACE INTO ballast VALUES(1, randomblob(300000))`})
		_, _ = c.strand.Submit(ctx, strand.Request{Program: fill, Harmless: true}) // it needn't commit
	}
}

func (c client) ledger() (ledger []check.Row, err error) {
	err = c.inTransaction(c.ctx, strand.Fresh, func(_ *localtxn.Reading, tx *engine.Tx) error {
		rows, err := query(c.ctx, tx, check.SelectRows, int64(0), int64(math.MaxInt32))
		for _, values := range rows {
			row, malformed := check.NewRow(values)
			ledger, err = append(ledger, row), errors.Join(err, malformed)
		}
		return err
	})
	return ledger, err
}
