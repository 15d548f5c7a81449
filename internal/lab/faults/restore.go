package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
)

// restoreExport takes a strand back to an export while users pay and nodes fail. Whatever is ordered before the restore
// must be undone, and say so when it is sent again. Whatever is ordered after it must build on the export.
func (f *fault) restoreExport() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		return f.restoreInRounds(3, check.Forever, func(int) {}, func(path string) check.Op { return f.restore(path, requestLimit) })
	})
}

func (f *fault) restoreInRounds(rounds int, faultsFor time.Duration, prepare func(round int), restore func(path string) check.Op) error {
	admin := f.admin()
	exported, path := f.useAndAudit(f.session), admin.process.Data+".export"
	defer os.Remove(path)
	f.await(f.ctx, check.Converges, "an export", func(ctx context.Context) error {
		_, err := admin.strand.Export(ctx, path, client.Fresh)
		return err
	})
	// A restore whose reply is lost could be neither placed nor repeated.
	admin.claimed.Lock()
	defer admin.claimed.Unlock()
	for round := 0; round < rounds && !f.stopped(); round++ {
		prepare(round)
		if f.useAndAudit(f.session); f.stopped() {
			break
		}
		f.Rewind(exported)
		var restored check.Op
		err := f.amidFor(faultsFor, func() {
			defer f.payAndRead()()
			f.wait(0, longestFault/2)
			restored = restore(path)
			f.wait(pollInterval, time.Second)
		})
		if err != nil || f.stopped() {
			return err
		}
		f.note("at position %d", restored.Position)
		f.Rewind(withoutUndone(f.Finish(check.Audit{}), len(exported.Ops), restored))
	}
	f.useAndAudit(f.session)
	return nil
}

// restore repeats a restore until one commits, and returns that one's position and end.
func (f *fault) restore(path string, limit time.Duration) (restored check.Op) {
	admin, ticket := f.admin(), ""
	f.await(f.ctx, check.Converges, "a restore", func(context.Context) (err error) {
		ctx, cancel := context.WithTimeout(f.ctx, limit)
		defer cancel()
		if ticket == "" {
			restored.Position, err = admin.strand.Restore(ctx, path)
			f.note("an attempt gave %v", err)
			answer, ok := errors.AsType[*failure.Error](err)
			if !ok || answer.Code != failure.UnknownOutcome {
				return err
			}
			ticket = answer.ID
		}
		verdict, err := admin.strand.Await(ctx, ticket)
		if restored.Position = verdict.Position; err == nil && verdict.State != "committed" {
			ticket, err = "", errors.New(verdict.Reason)
		}
		return err
	})
	restored.End = f.now()
	return restored
}

// payAndRead makes only requests whose replies have positions, and repeats each payment until it has such a reply.
func (f *fault) payAndRead() (stop func()) {
	running, cancel := context.WithCancel(f.ctx)
	var users sync.WaitGroup
	for _, n := range slices.Repeat(f.nodes(), 2) {
		u := f.newUser(n)
		users.Go(func() {
			var transfers []check.Transfer
			for ; running.Err() == nil; sleep(running, u.briefly()/8) {
				transfers = append(transfers, u.transfer())
				f.payUntilAnswered(u, transfers[len(transfers)-1])
				f.payUntilAnswered(u, oneOf(u.random, transfers...))
				u.read(n, oneOf(u.random, check.Fresh, check.Stale, check.Remote))
			}
		})
	}
	return func() {
		cancel()
		users.Wait()
	}
}

func (f *fault) payUntilAnswered(u *user, t check.Transfer) {
	f.await(f.ctx, check.Converges, u.node.name+" to pay", func(context.Context) error {
		if op := u.pay(t, strconv.FormatInt(t.ID, 10)); !served(op) && op.Code != failure.Undone {
			return failureOf(op)
		}
		return nil
	})
}

// withoutUndone drops the requests that a restore undid, but for the first few. One that began after the restore had ended stays,
// so that the checker objects to it, unless it is a stale read, or a repeat that didn't claim success.
// So does any answer that calls a payment undone which came after the restore.
func withoutUndone(r *check.Record, first int, restored check.Op) *check.Record {
	early := func(op check.Op) bool { return max(op.Position, op.FailedAt) < restored.Position }
	raced, undone, tickets := map[check.Transfer]bool{}, map[check.Transfer]bool{}, map[string]check.Transfer{}
	for _, op := range r.Ops[first:] {
		if op.Kind == check.Pay {
			raced[op.Transfer], tickets[op.Ticket] = raced[op.Transfer] || op.Start < restored.End, op.Transfer
			// Only a key's first verdict must have a position.
			if _, judged := undone[op.Transfer]; !judged && (served(op) || op.Code == failure.Undone) {
				undone[op.Transfer] = raced[op.Transfer] && early(op)
			}
		}
	}
	r.Ops = slices.Concat(r.Ops[:first], slices.DeleteFunc(slices.Clone(r.Ops[first:]), func(op check.Op) bool {
		switch op.Kind {
		case check.Read:
			return op.Code == "" && early(op) && (op.Level == check.Stale || op.Start < restored.End)
		case check.Settle:
			return op.Code == failure.Undone && undone[tickets[op.Ticket]]
		default:
			return undone[op.Transfer] && (op.Code != "" || op.Start < restored.End)
		}
	}))
	return r
}
