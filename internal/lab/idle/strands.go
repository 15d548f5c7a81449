package idle

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// wakeEvery is the share of the strands that the audit also writes to.
	wakeEvery = 50
	patience  = time.Minute
)

func strandName(i int) string { return fmt.Sprintf("idle-%05d", i) }

// secret is the number that a strand keeps, by which the audit knows it.
func (r *run) secret(i int) int64 { return r.env.Random(100 + i).Int64() }

func (r *run) formStrands(ctx context.Context) error {
	if _, err := r.servers[0].Client().DB(strandName(r.Strands-1), client.Stale).Exec(ctx, "SELECT 1"); err == nil {
		return nil
	}
	began := time.Now()
	return rig.Each(ctx, r.Strands, func(ctx context.Context, i int) error {
		if i%1000 == 0 {
			log.Printf("making strands: %d of %d after %v", i, r.Strands, time.Since(began).Round(time.Second))
		}
		return r.form(ctx, i)
	})
}

// form makes one strand, with a ledger's schema and all the servers as its voters. They take turns to found and so to lead.
func (r *run) form(ctx context.Context, i int) error {
	schema := append(load.Economy{Accounts: 10}.Schema(), strandline.SQL(fmt.Sprintf("CREATE TABLE secret AS SELECT %d AS n", r.secret(i))))
	return r.bed.Found(ctx, strandName(i), r.servers[i%len(r.servers)], schema)
}

// insist repeats a step for as long as it fails in a way that passes.
func insist(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(patience); ; {
		err := step()
		passing := errors.Is(err, failure.CatchingUp) || errors.Is(err, failure.NoQuorum)
		if !passing || time.Now().After(deadline) || !load.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
			return err
		}
	}
}

// use commits to a strand through one server, and then reads it afresh.
func (r *run) use(ctx context.Context, p *devnet.Process, i int) (secret int64, err error) {
	db := p.Client().DB(strandName(i), client.Fresh)
	if _, err := db.Exec(ctx, "UPDATE account SET credit = credit + 1 WHERE id = 1"); err != nil {
		return 0, err
	}
	return secretIn(ctx, db)
}

func secretIn(ctx context.Context, db *client.DB) (int64, error) {
	reply, err := db.Exec(ctx, "SELECT n FROM secret")
	if err != nil {
		return 0, err
	}
	return load.Scalar(reply.Rows())
}

// auditStrands checks that every server holds every strand, and that a sample of them can still commit.
func (r *run) auditStrands(ctx context.Context) error {
	var mu sync.Mutex
	check := func(p *devnet.Process, i int, got int64, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil || got != r.secret(i) {
			r.result.Violate("%s on %s gave %d (%v), not %d", strandName(i), p.Name, got, err, r.secret(i))
		}
	}
	return rig.Each(ctx, r.Strands, func(ctx context.Context, i int) error {
		for _, p := range r.servers {
			got, err := secretIn(ctx, p.Client().DB(strandName(i), client.Stale))
			check(p, i, got, err)
		}
		if i%wakeEvery == 0 {
			p := r.servers[i/wakeEvery/len(r.servers)%len(r.servers)]
			got, err := r.use(ctx, p, i)
			check(p, i, got, err)
		}
		return ctx.Err()
	})
}
