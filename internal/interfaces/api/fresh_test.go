package api_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// joinBank starts a second member of d's strand, which doesn't vote.
func joinBank(t *testing.T, d *device, o strandline.JoinOptions) *device {
	phone := startDevice(t)
	must(phone.Join(t.Context(), must(d.Strand("bank").Invite(t.Context(), strandline.InviteOptions{})).Link, o))
	return phone
}

func TestBeginImmediateSeesEveryAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t, startRelay(t)), t.Context()
	phone := joinBank(t, d, strandline.JoinOptions{})
	for i := range int64(30) {
		must(d.DB("bank", client.Fresh).Exec(ctx, "UPDATE accounts SET balance = ? WHERE id = 1", i))
		tx := phone.DB("bank", []client.Level{client.Fresh, client.Stale, client.Remote}[i%3]).BeginImmediate()
		read := must(tx.Exec(ctx, balance))
		equal(t, read.Rows(), [][]any{{i}})
		equal(t, read.Stale, false)
		check(tx.Rollback(ctx))
	}
}

// Each writer sets a balance to a mark of its own, while a one-shot makes most of them fail. No client checks its rollback.
func TestContendedTransactionsSeeOnlyCommittedData(t *testing.T) {
	t.Parallel()
	db, ctx := startBank(t).DB("bank", client.Fresh), t.Context()
	const writers, rounds, firstMark = 16, 40, 1000
	var committed, seen sync.Map
	var conflicts atomic.Int32
	var clients sync.WaitGroup
	for w := range int64(writers) {
		clients.Go(func() {
			for n := range int64(rounds) {
				tx := db.BeginImmediate()
				read := must(tx.Exec(ctx, balance))
				seen.Store(read.Rows()[0][0], true)
				if read.Stale || read.Provisional {
					t.Errorf("a read was stamped %+v", read.Stamp)
				}
				if w == 0 {
					must(db.Exec(ctx, "UPDATE accounts SET balance = ? WHERE id = 1", n))
				}
				mark := firstMark + n*writers + w
				switch _, err := tx.Commit(ctx, client.SQL("UPDATE accounts SET balance = ? WHERE id = 1", mark)); {
				case err == nil:
					committed.Store(mark, true)
				case errors.Is(err, failure.Conflict):
					conflicts.Add(1)
				default:
					t.Error(err)
				}
			}
		})
	}
	clients.Wait()
	for saw := range seen.Range {
		if _, ok := committed.Load(saw); !ok && saw.(int64) >= firstMark {
			t.Errorf("a transaction saw %d, which was never committed", saw)
		}
	}
	if conflicts.Load() < 11 {
		t.Errorf("only %d conflicts, so the device was never contended", conflicts.Load())
	}
}

func TestAKeyProtectsATransactionOfSeveralRequests(t *testing.T) {
	t.Parallel()
	// run sends each statement in a request of its own, with its key, and returns the last one's error.
	run := func(db *client.DB, keys []string, statements ...string) error {
		var reply hrana.Reply
		for i, sql := range statements {
			request := hrana.Pipeline{Baton: reply.Baton, Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL(sql)}}}
			var err error
			reply, _, err = db.Pipeline(t.Context(), request, keys[i])
			check(err)
		}
		if e := reply.Responses[0].Err; e != nil {
			return e.Failure()
		}
		return nil
	}
	for _, level := range []client.Level{client.Fresh, client.Optimistic} {
		d := startBank(t)
		db := d.DB("bank", level)
		for i, keys := range [][]string{{"all", "all", "all"}, {"first", "", ""}, {"", "middle", ""}, {"", "", "last"}} {
			check(run(db, keys, "BEGIN IMMEDIATE", debit, "COMMIT"))
			check(run(db, keys, "BEGIN IMMEDIATE", debit, "COMMIT"))
			d.wantBalances(t, int64(90-10*i), 100)
		}
		// The repeat reads the balance that the first attempt left, so its own answers never came true.
		keys := []string{"raw", "raw", "raw", "raw"}
		check(run(db, keys, "BEGIN", balance, debit, "COMMIT"))
		wantCode(t, run(db, keys, "BEGIN", balance, debit, "COMMIT"), failure.Invalid)
		d.wantBalances(t, 50, 100)
	}
}
