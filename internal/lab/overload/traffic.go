package overload

import (
	"context"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

// lateAfter is how long after its time the lab may begin a payment without being to blame for the outcome.
const lateAfter = 100 * time.Millisecond

// step is a stretch of load at one rate a second.
type step struct {
	load.Window
	rate float64
	late atomic.Int64
}

func (n *network) random() *rand.Rand {
	n.streams++
	return n.env.Random(n.streams)
}

// offer loads the busy strand in steps, and returns all its records so far.
func (n *network) offer(ctx context.Context, steps ...*step) []load.Record {
	var loops sync.WaitGroup
	for _, s := range steps {
		random := n.random()
		payments := n.busy.Economy.Payments(random)
		loops.Go(func() {
			load.OpenLoop(ctx, random, s.Window, s.rate, func(start time.Time) func() {
				p := payments.Next()
				return func() {
					if time.Since(start) > lateAfter {
						s.late.Add(1)
					}
					n.busy.Pay(ctx, p, start)
				}
			})
		})
	}
	loops.Wait()
	return n.busy.Journal.Records()
}

// saturate returns the payments a second that closed-loop clients get.
func (n *network) saturate(ctx context.Context) float64 {
	const clients = 200
	w := load.Window{To: time.Now().Add(time.Second)}.After(2 * time.Second)
	var loops sync.WaitGroup
	for range clients {
		payments := n.busy.Economy.Payments(n.random())
		loops.Go(func() {
			for now := time.Now(); now.Before(w.To) && ctx.Err() == nil; now = time.Now() {
				if !n.busy.Pay(ctx, payments.Next(), now).Answered() {
					time.Sleep(100 * time.Millisecond) // or the clients that are refused would be an overload by themselves
				}
			}
		})
	}
	loops.Wait()
	return load.Summarize(n.busy.Journal.Records(), w).AnsweredPerS
}

// findCapacity starts from what closed-loop clients get, since a long search from above would itself be an overload.
func (n *network) findCapacity(ctx context.Context) (float64, error) {
	return load.FindCapacity(n.saturate(ctx), func(rate float64) (bool, error) {
		if err := n.awaitCalm(ctx); err != nil {
			return false, err
		}
		// From rest, windows take seconds to open on a slow path, and the rate that was found would flatter every share of it.
		ramp := load.Window{To: time.Now()}.After(2 * time.Second)
		lead := ramp.After(time.Second)
		w := lead.After(3 * time.Second)
		whole := load.Window{From: lead.From, To: w.To}
		records := n.offer(ctx, &step{Window: ramp, rate: rate * 2 / 3}, &step{Window: whole, rate: rate})
		sustained := load.Sustains(records, w)
		log.Printf("%s: %.0f a second is sustained: %v", n.bottleneck, rate, sustained)
		return sustained, nil
	})
}

func (n *network) awaitCalm(ctx context.Context) error { return n.busy.AwaitCalm(ctx, n.random()) }
