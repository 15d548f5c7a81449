package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

const (
	quietRate = 10
	// calmPatience is far longer than a recovery should take.
	calmPatience = 3 * time.Minute
)

// step is a stretch of load at one rate a second.
type step struct {
	load.Window
	rate float64
}

func (n *network) random() *rand.Rand {
	n.streams++
	return n.env.Random(n.streams)
}

// pay makes a payment from its payer's device. One for which the lab has no room is a miss like any other.
func (l *ledger) pay(ctx context.Context, teller load.Teller, p load.Payment, start time.Time) load.Record {
	r := load.Record{Payment: p, Start: start.UnixNano(), End: time.Now().UnixNano(), Outcome: load.Refused, Code: "unsent"}
	select {
	case l.places <- struct{}{}:
		r = teller.PayImpatiently(ctx, l.payers[p.Payer%len(l.payers)].(load.KeyedDB), p, start)
		<-l.places
	default:
	}
	l.journal.Add(r)
	return r
}

// offer loads the busy strand in steps, and the quiet one for a window, and returns all records of each so far.
func (n *network) offer(ctx context.Context, quiet load.Window, steps ...step) (busyRecords, quietRecords []load.Record) {
	var loops sync.WaitGroup
	run := func(l *ledger, s step) {
		random := n.random()
		teller, payments := l.economy.Teller(load.OneShot), l.economy.Payments(random)
		loops.Go(func() {
			load.OpenLoop(ctx, random, s.Window, s.rate, func(start time.Time) func() {
				p := payments.Next()
				return func() { l.pay(ctx, teller, p, start) }
			})
		})
	}
	run(n.quiet, step{quiet, quietRate})
	for _, s := range steps {
		run(n.busy, s)
	}
	loops.Wait()
	return n.busy.journal.Records(), n.quiet.journal.Records()
}

// saturate returns the payments a second that closed-loop clients get.
func (n *network) saturate(ctx context.Context) float64 {
	const clients = 200
	w := load.Window{To: time.Now().Add(time.Second)}.After(2 * time.Second)
	teller := n.busy.economy.Teller(load.OneShot)
	var loops sync.WaitGroup
	for range clients {
		payments := n.busy.economy.Payments(n.random())
		loops.Go(func() {
			for now := time.Now(); now.Before(w.To) && ctx.Err() == nil; now = time.Now() {
				if !n.busy.pay(ctx, teller, payments.Next(), now).Answered() {
					time.Sleep(100 * time.Millisecond) // or the clients that are refused would be an overload by themselves
				}
			}
		})
	}
	loops.Wait()
	return load.Summarize(n.busy.journal.Records(), w).AnsweredPerS
}

// sustains reports whether a rate has its goodput without a growing queue, which a short trial would otherwise hide.
func (n *network) sustains(ctx context.Context, rate float64) bool {
	const keepsPace = 0.96
	lead := load.Window{To: time.Now()}.After(time.Second)
	w := lead.After(3 * time.Second)
	whole := load.Window{From: lead.From, To: w.To}
	records, _ := n.offer(ctx, whole, step{whole, rate})
	s := load.Summarize(records, w)
	return s.GoodputShare >= load.Sustained && s.AnsweredPerS*w.Seconds() >= keepsPace*float64(s.Offered)
}

// awaitCalm waits until every device has had a few payments in a row answered in good time.
func (n *network) awaitCalm(ctx context.Context) error {
	const inARow = 3
	teller, payments := n.busy.economy.Teller(load.OneShot), n.busy.economy.Payments(n.random())
	for good, deadline := 0, time.Now().Add(calmPatience); good < inARow; good++ {
		if time.Now().After(deadline) || !load.SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			return errors.Join(ctx.Err(), fmt.Errorf("payments still fail %v after the load ended", calmPatience))
		}
		var round sync.WaitGroup
		var missed atomic.Bool
		for payer := range n.busy.payers {
			p := payments.By(payer + 1)
			round.Go(func() { missed.CompareAndSwap(false, !n.busy.pay(ctx, teller, p, time.Now()).Good()) })
		}
		if round.Wait(); missed.Load() {
			good = -1
		}
	}
	return nil
}
