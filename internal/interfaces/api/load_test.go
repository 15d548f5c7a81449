package api_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// Clients hang up in mid-request, abandon transactions and race for one row. Each payment must still count once.
func TestUnrulyClients(t *testing.T) {
	t.Parallel()
	const clients, rounds = 16, 15
	d, ctx := startBank(t), t.Context()
	db := d.DB("bank", client.Fresh)
	var running sync.WaitGroup
	for c := range clients {
		running.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(c)))
			for round := range rounds {
				patience := time.Duration(random.IntN(2000)) * time.Microsecond
				if err := errors.Join(
					errOf(db.BeginImmediate().Exec(ctx, "UPDATE accounts SET balance = 0")),
					payImpatiently(ctx, db, fmt.Sprint(c, "-", round), patience),
					readAndIncrement(ctx, db),
				); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	running.Wait()
	d.wantBalances(t, 100+clients*rounds, 100+clients*rounds)
}

func payImpatiently(ctx context.Context, db *client.DB, key string, patience time.Duration) error {
	pay := client.SQL("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := db.Batch(brief, key, pay); err == nil {
		return nil
	}
	return errOf(db.Batch(ctx, key, pay))
}

func readAndIncrement(ctx context.Context, db *client.DB) error {
	for {
		tx := db.BeginImmediate()
		read, err := tx.Exec(ctx, balance)
		if err == nil {
			_, err = tx.Commit(ctx, client.SQL("UPDATE accounts SET balance = ? WHERE id = 1", read.Rows()[0][0].(int64)+1))
		}
		if !errors.Is(err, failure.Conflict) {
			return err
		}
	}
}

func benchmarkPayments(b *testing.B, pay func(db *client.DB, writes []client.Stmt) error) {
	d := startBank(b)
	db := d.DB("bank", client.Fresh)
	must(db.Exec(b.Context(), "UPDATE accounts SET balance = 1e12"))
	var ids atomic.Int64
	b.SetParallelism(16)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := pay(db, []client.Stmt{
				client.SQL("UPDATE accounts SET balance = balance - ? WHERE id = ?", 7, 1),
				client.SQL("UPDATE accounts SET balance = balance + ? WHERE id = ?", 7, 2),
				client.SQL("INSERT INTO ledger VALUES (?, ?)", fmt.Sprint(ids.Add(1)), 7),
			}); err != nil {
				b.Error(err)
				return
			}
		}
	})
}

func BenchmarkOneShotPayment(b *testing.B) {
	benchmarkPayments(b, func(db *client.DB, writes []client.Stmt) error { return errOf(db.Batch(b.Context(), "", writes...)) })
}

func BenchmarkInteractivePayment(b *testing.B) {
	benchmarkPayments(b, func(db *client.DB, writes []client.Stmt) error {
		tx := db.BeginImmediate()
		_, err := tx.Exec(b.Context(), "SELECT balance >= ? FROM accounts WHERE id = ?", 7, 1)
		return errors.Join(err, errOf(tx.Commit(b.Context(), writes...)))
	})
}

// BenchmarkEmptyRequest is the cost of HTTP and of Hrana's framing, at both ends.
func BenchmarkEmptyRequest(b *testing.B) {
	benchmarkPayments(b, func(db *client.DB, _ []client.Stmt) error { return errOf(db.Exec(b.Context(), "ROLLBACK")) })
}
