package faults

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
)

// guarded asks whether the payer has enough, and whether a third account does. Nothing but validation protects the
// second answer, so it exposes write skew. After a conflict it asks the same again at once, as the manual advises.
func (u *user) guarded() (op check.Op) {
	t, third := u.transfer(), u.random.IntN(check.Accounts)
	ask := []client.Stmt{client.SQL(check.SelectCovered, t.Amount, t.Payer), client.SQL(check.SelectCovered, t.Amount, third)}
	if u.random.IntN(3) == 0 {
		ask = ask[:1]
	}
	for range 3 {
		op = u.interact(t, ask, answered(func(answers []int64) ([]check.Balance, []check.Statement) {
			saw := []check.Balance{covers(t.Payer, t.Amount, answers[0] != 0)}
			if len(answers) > 1 {
				saw = append(saw, covers(third, t.Amount, answers[1] != 0))
			}
			if answers[0] == 0 {
				return saw, nil
			}
			return saw, u.node.statements(t)
		}))
		if !failure.BeginAgain(op.Code) {
			break
		}
		t.ID = u.transfer().ID
	}
	return op
}

// counted debits the payer if it has enough, and goes by the row count.
func (u *user) counted() check.Op {
	t := u.transfer()
	debit, rest := t.Counted()
	return u.interact(t, forHrana([]check.Statement{debit}), func(reply client.Reply, err error) (d decision, _ error) {
		if err != nil {
			return d, err
		}
		enough := reply.Results[0].RowsAffected == 1
		return decision{saw: []check.Balance{covers(t.Payer, t.Amount, enough)}, pays: enough, writes: rest}, nil
	})
}

// hopeful pays first, and goes by whether that fails. The error is an answer like any other, and the trigger's other writes go with it.
func (u *user) hopeful() check.Op {
	t := u.transfer()
	return u.interact(t, forHrana(t.Triggered()), func(_ client.Reply, err error) (d decision, _ error) {
		if err != nil && !errors.Is(err, failure.Rejected) {
			return d, err
		}
		return decision{saw: []check.Balance{covers(t.Payer, t.Amount, err == nil)}, pays: err == nil}, nil
	})
}

func covers(account int, amount int64, enough bool) check.Balance {
	if enough {
		return check.Balance{Account: account, Min: amount, Max: math.MaxInt64}
	}
	return check.Balance{Account: account, Min: math.MinInt64, Max: amount - 1}
}

// raw reads both balances and writes absolute values, as an ORM does. It exposes lost updates.
func (u *user) raw() check.Op {
	t := u.transfer()
	ask := []client.Stmt{client.SQL(check.SelectBalance, t.Payer), client.SQL(check.SelectBalance, t.Payee)}
	return u.interact(t, ask, answered(func(answers []int64) ([]check.Balance, []check.Statement) {
		return decideRaw(t, answers[0], answers[1])
	}))
}

func decideRaw(t check.Transfer, payer, payee int64) (saw []check.Balance, writes []check.Statement) {
	saw = []check.Balance{{Account: t.Payer, Min: payer, Max: payer}, {Account: t.Payee, Min: payee, Max: payee}}
	if payer < t.Amount {
		return saw, nil
	}
	return saw, t.Absolute(payer, payee)
}

// decision is what an application makes of its transaction's first reply. Unless it pays, it commits with no more writes.
type decision struct {
	saw    []check.Balance
	pays   bool
	writes []check.Statement
}

type decider func(client.Reply, error) (decision, error)

// answered decides from queries that each return one number.
func answered(decide func([]int64) ([]check.Balance, []check.Statement)) decider {
	return func(reply client.Reply, err error) (decision, error) {
		answers := make([]int64, len(reply.Results))
		for i := 0; err == nil && i < len(answers); i++ {
			err = scan(reply.Results[i].Rows, &answers[i])
		}
		if err != nil {
			return decision{}, err
		}
		saw, writes := decide(answers)
		return decision{saw, writes != nil, writes}, nil
	}
}

// interact runs a transaction: it asks, and commits whatever decide makes of the reply.
// The writes go with the commit, or as most ORMs send them, each in a request of its own.
func (u *user) interact(t check.Transfer, ask []client.Stmt, decide decider) check.Op {
	begin, level := (*client.DB).BeginImmediate, oneOf(u.random, check.Optimistic, check.Fresh)
	if u.random.IntN(3) == 0 && !u.stampeding() {
		begin, level = (*client.DB).Begin, check.Fresh
	}
	stepwise := u.random.IntN(4) == 0
	return u.request(u.node, check.Op{Kind: check.Pay, Transfer: t}, func(ctx context.Context, op *check.Op) error {
		tx := begin(u.db(client.Level(level)))
		defer func() { _ = tx.Rollback(ctx) }() // the node ends a transaction that this can't
		reply, err := tx.Run(ctx, ask...)
		op.PartlyAnswered = reply.Succeeded > 0
		d, err := decide(reply, err)
		if err != nil {
			return err
		}
		if op.Saw = d.saw; !d.pays {
			op.Kind, d.writes = check.Decline, nil
		}
		u.noteLook(op, op.Start, level, reply.Stamp)
		writes := forHrana(d.writes)
		for ; stepwise && len(writes) > 0; writes = writes[1:] {
			if _, err := tx.Run(ctx, writes[0]); err != nil {
				return err
			}
		}
		reply, err = tx.Commit(ctx, writes...)
		op.Position = reply.Position
		return err
	})
}

// noteLook records what a transaction that began at start has just been shown.
func (u *user) noteLook(of *check.Op, start time.Duration, level check.Level, stamp strandline.Stamp) {
	look := check.Op{Kind: check.Look, Node: of.Node, Device: of.Device, Start: start, End: u.now(), Level: level, Saw: of.Saw}
	noteStamp(&look, stamp)
	of.SawAt = stamp.Position
	u.Add(look)
}

// peekCarelessly believes what BEGIN IMMEDIATE shows it on the default URL, and ignores how the transaction ends,
// as most client libraries do when the application declines.
func (u *user) peekCarelessly() check.Op {
	return u.request(u.node, check.Op{Kind: check.Look, Level: check.Fresh}, func(ctx context.Context, op *check.Op) error {
		tx := u.db(client.Fresh).BeginImmediate()
		defer func() { _ = tx.Rollback(ctx) }()
		reply, err := tx.Exec(ctx, check.SelectState)
		if err != nil {
			return err
		}
		noteStamp(op, reply.Stamp)
		op.State, err = stateOf(reply.Rows())
		return err
	})
}

// peek reads the whole state in a transaction that may be given a place in a chain, and rolls back.
func (u *user) peek() check.Op {
	return u.request(u.node, check.Op{Kind: check.Look, Level: check.Optimistic}, func(ctx context.Context, op *check.Op) error {
		tx := u.db(client.Level(check.Optimistic)).BeginImmediate()
		defer func() { _ = tx.Rollback(ctx) }() // the node ends a transaction that this can't
		reply, err := tx.Run(ctx, client.SQL(check.SelectTail), client.SQL(check.SelectState))
		if err != nil {
			return err
		}
		if noteStamp(op, reply.Stamp); op.Provisional {
			for _, row := range reply.Results[0].Rows {
				id, _ := row[0].(int64) // anything else is no transfer's id
				op.Tail = append(op.Tail, id)
			}
		}
		op.State, err = stateOf(reply.Rows())
		op.RolledBack = tx.Rollback(ctx) == nil
		return err
	})
}
