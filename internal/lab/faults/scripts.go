package faults

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/lab/check"
)

// scripted spreads a transfer over two transactions of one script, which must still be all or nothing.
// Its temporary table would clash with the next script's, if it outlived this one.
func (u *user) scripted() check.Op {
	t := u.transfer()
	steps := t.Relative()
	script := fmt.Sprintf("CREATE TEMP TABLE scratch(n); BEGIN; %s; %s; COMMIT; INSERT INTO scratch VALUES (1); BEGIN; %s; COMMIT",
		inline(steps[0]), inline(steps[1]), inline(steps[2]))
	return u.request(u.node, check.Op{Kind: check.Pay, Transfer: t}, func(ctx context.Context, op *check.Op) error {
		reply, err := u.node.strand.Run(ctx, client.Transaction{SQL: script})
		op.Position = reply.Position
		return err
	})
}

var parameter = regexp.MustCompile(`\?\d?`)

// inline writes a statement's arguments, which are all integers, into its text.
func inline(s check.Statement) string {
	number := 0
	return parameter.ReplaceAllStringFunc(s.SQL, func(name string) string {
		if number++; name != "?" {
			number = int(name[1] - '0')
		}
		return fmt.Sprintf("(%d)", s.Args[number-1])
	})
}

// keyedStepwise repeats a transaction of two requests under one key. It moves nothing, so that every repeat sees the same.
func (u *user) keyedStepwise() (op check.Op) {
	t := u.transfer()
	t.Amount = 0
	opening := []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("BEGIN IMMEDIATE")}}
	for _, s := range forHrana(t.Relative()) {
		opening = append(opening, hrana.Request{Op: hrana.Batch, Steps: []hrana.Step{{If: inTransaction, Stmt: s}}})
	}
	closing := []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("COMMIT")}, {Op: hrana.Close}}
	for range 2 + u.random.IntN(2) {
		op = u.request(u.node, check.Op{Kind: check.Pay, Transfer: t, Saw: []check.Balance{covers(t.Payer, 0, true)}}, func(ctx context.Context, op *check.Op) error {
			db := u.db(client.Fresh)
			reply, _, err := db.Pipeline(ctx, hrana.Pipeline{Requests: opening}, strconv.FormatInt(t.ID, 10))
			if err != nil {
				return err
			}
			if err := firstError(reply); err != nil {
				_, _, _ = db.Pipeline(ctx, hrana.Pipeline{Baton: reply.Baton, Requests: closing[1:]}, "") // the node ends a stream that this can't
				return err
			}
			reply, stamp, err := db.Pipeline(ctx, hrana.Pipeline{Baton: reply.Baton, Requests: closing}, "")
			if op.Position = stamp.Position; err != nil {
				return err
			}
			return firstError(reply)
		})
		if !served(op) {
			time.Sleep(pollInterval)
		}
	}
	return op
}

var inTransaction = hrana.Cond{Kind: hrana.Not, Of: []hrana.Cond{{Kind: hrana.IsAutocommit}}}

func firstError(reply hrana.Reply) error {
	for _, response := range reply.Responses {
		if response.Err != nil {
			return response.Err.Failure()
		}
		for _, step := range response.Steps {
			if step.Err != nil {
				return step.Err.Failure()
			}
		}
	}
	return nil
}
