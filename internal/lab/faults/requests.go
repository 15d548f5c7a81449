package faults

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/lab/check"
)

// keyedRequest repeats a batch of several transactions under one key, which the leader runs as one program. Each attempt
// is checked as a payment that read the state back, so a repeat that ran again, or got another's results, is a breach.
func (u *user) keyedRequest() check.Op {
	t := u.transfer()
	steps := []hrana.Step{{Stmt: client.SQL("BEGIN")}}
	add := func(condition hrana.Cond, s client.Stmt) int {
		steps = append(steps, hrana.Step{If: condition, Stmt: s})
		return len(steps) - 1
	}
	commit := 0
	for _, s := range append(forHrana(u.node.statements(t)), client.SQL("COMMIT")) {
		commit = add(hrana.After(commit), s)
	}
	add(hrana.Cond{}, client.SQL("ROLLBACK"))
	// If this credit outlived its failed debit, the audit would find money made from nothing.
	add(hrana.Cond{}, client.SQL("BEGIN"))
	add(hrana.Cond{}, client.SQL("UPDATE accounts SET balance = balance + 1 WHERE id = ?", int64(t.Payee)))
	doomed := add(hrana.Cond{}, client.SQL("UPDATE OR ROLLBACK accounts SET balance = -1 WHERE id = ?", int64(t.Payer)))
	add(hrana.Cond{}, client.SQL("COMMIT"))
	readBack := add(hrana.After(commit), client.SQL(check.SelectState))
	pipeline := hrana.Pipeline{Requests: []hrana.Request{{Op: hrana.Batch, Steps: steps}, {Op: hrana.Close}}}

	send := func(ctx context.Context, op *check.Op) error {
		reply, stamp, err := u.db(client.Fresh).Pipeline(ctx, pipeline, strconv.FormatInt(t.ID, 10))
		if err != nil || reply.Responses[0].Err != nil {
			return cmp.Or(err, firstError(reply))
		}
		told := reply.Responses[0].Steps
		failed := slices.IndexFunc(told[:commit+1], func(o hrana.Outcome) bool { return o.Err != nil })
		if told[doomed].Err == nil || (failed < 0) != (told[readBack].Result != nil) {
			u.breach(check.Stamp, "the steps of transfer %d contradict each other: %+v", t.ID, told)
			return errors.New("a wrong reply")
		}
		if failed >= 0 {
			why := told[failed].Err.Failure()
			if errors.Is(why, failure.Rejected) { // a refusal for want of a right rests on no balance
				op.FailedAt = stamp.Position
			}
			return why
		}
		op.Position = stamp.Position
		op.State, err = stateOf(told[readBack].Result.Rows)
		return err
	}
	return u.insist(func() check.Op { return u.request(u.node, check.Op{Kind: check.Pay, Transfer: t, Keyed: true}, send) })
}
