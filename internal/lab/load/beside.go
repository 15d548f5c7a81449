package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/rig"
)

// Bystanders pay at a steady rate while something else happens, to show what it does to them.
type Bystanders struct {
	Economy Economy
	Rate    float64
	Random  *rand.Rand
	// Devices are shared among the members.
	Devices []DB
	Journal Journal
	// Dir is on the nodes' disk.
	Dir string
}

// Beside is what bystanders saw.
type Beside struct {
	Summary
	// WorstSyncMs is the longest that the disk took over a tiny write of the lab's own.
	WorstSyncMs int64 `json:"worst_sync_ms"`
}

// During offers one-shot payments while work runs, and for at least the given time.
func (b *Bystanders) During(ctx context.Context, least time.Duration, work func() error) (Beside, error) {
	const forever = 1000 * time.Hour
	teller, payments := b.Economy.Teller(OneShot), b.Economy.Payments(b.Random)
	window := Window{From: time.Now()}
	offering, stop := context.WithCancel(ctx)
	stopDisk := rig.WatchDisk(b.Dir)
	var loop sync.WaitGroup
	loop.Go(func() {
		OpenLoop(offering, b.Random, Window{To: window.From}.After(forever), b.Rate, func(start time.Time) func() {
			p := payments.Next()
			return func() { b.Journal.Add(teller.Pay(ctx, b.Devices[p.Payer%len(b.Devices)], p, start)) }
		})
	})
	err := work()
	if err == nil {
		SleepUntil(ctx, window.From.Add(least))
	}
	end := time.Now()
	stop()
	loop.Wait()
	window.To = end
	worst, diskErr := stopDisk()
	return Beside{Summarize(b.Journal.Records(), window), worst.Milliseconds()}, errors.Join(err, diskErr)
}
