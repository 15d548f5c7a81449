package idle

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// settleTime is how long a strand that has been used takes to write its pages and rest again.
const settleTime = 33 * time.Second

// Cold is what one payment into a quiet strand costs the three servers together, until the strand is idle again.
type Cold struct {
	Payments  int     `json:"payments"`
	P99Ms     float64 `json:"p99_ms"`
	ServersMs float64 `json:"servers_ms"`
	// SettlingMs is the part of that which was spent after the last payment's answer.
	SettlingMs float64 `json:"settling_ms"`
	// Wakings counts the times that one of their threads went to sleep.
	Wakings float64 `json:"wakings"`
}

// joinEverywhere makes the device a member of every idle strand, unless it is one.
func (r *run) joinEverywhere(ctx context.Context, device *devnet.Process) error {
	if _, err := device.Client().DB(strandName(r.Strands-1), client.Stale).Exec(ctx, "SELECT 1"); err == nil {
		return nil
	}
	return rig.Each(ctx, r.Strands, func(ctx context.Context, i int) error {
		return testbed.Admit(ctx, strandName(i), r.servers[i%len(r.servers)], device)
	})
}

// payCold pays into the idle strands in turn, and goes round them as often as the scenario says.
func (r *run) payCold(ctx context.Context, device *devnet.Process) (*Cold, error) {
	// A first round trip finds or elects each leader, which a strand that is merely idle has kept.
	err := rig.Each(ctx, r.Strands, func(ctx context.Context, i int) error {
		return insist(ctx, func() error { _, err := secretIn(ctx, device.Client().DB(strandName(i), client.Fresh)); return err })
	})
	if err != nil {
		return nil, err
	}
	load.SleepUntil(ctx, time.Now().Add(settleTime))

	economy := load.Economy{Accounts: 10, Members: 10}
	teller, payments := economy.Teller(load.OneShot), economy.Payments(r.env.Random(time.Now().Nanosecond()))
	gap := time.Duration(float64(time.Second) / r.ColdRate)
	window := load.Window{To: time.Now()}.After(gap * time.Duration(r.Strands*r.ColdRounds))
	var journal load.Journal
	var paying sync.WaitGroup
	paying.Go(func() { r.profile(ctx, window.To.Add(settleTime)) })
	began := r.serversUsage()
	next := 0
	load.OpenLoop(ctx, r.env.Random(2), window, r.ColdRate, func(start time.Time) func() {
		db, payment := load.HTTP{DB: device.Client().DB(strandName(next%r.Strands), client.Fresh)}, payments.Next()
		if next++; next > r.Strands*r.ColdRounds {
			return func() {}
		}
		return func() { journal.Add(teller.Pay(ctx, db, payment, start)) }
	})
	answered := r.serversUsage()
	load.SleepUntil(ctx, time.Now().Add(settleTime))
	rested := r.serversUsage()
	paying.Wait()

	records := journal.Records()
	for _, record := range records {
		if !record.Answered() {
			r.result.Violate("a payment into an idle strand got no answer: %+v", record)
		}
	}
	each := func(total float64) float64 { return load.Ratio(total, float64(len(records))) }
	cold := &Cold{
		Payments: len(records), P99Ms: load.Summarize(records, window).P99Ms, Wakings: each(float64(rested.wakings - began.wakings)),
		ServersMs: each((rested.cpu - began.cpu).Seconds() * 1e3), SettlingMs: each((rested.cpu - answered.cpu).Seconds() * 1e3),
	}
	log.Printf("cold: %+v", *cold)
	return cold, ctx.Err()
}

type serversUsage struct {
	cpu     time.Duration
	wakings int64
}

// serversUsage counts no wakings where there is no /proc.
func (r *run) serversUsage() (total serversUsage) {
	for _, p := range r.servers {
		total.cpu += rig.UsageOf(p.PID()).CPU
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.PID())) // the pattern is well formed
		for _, thread := range threads {
			status, _ := os.ReadFile(thread) // a thread that has ended counts no more
			_, count, _ := strings.Cut(string(status), "\nvoluntary_ctxt_switches:")
			var wakings int64
			_, _ = fmt.Sscan(count, &wakings)
			total.wakings += wakings
		}
	}
	return total
}

// profile saves the first server's CPU profile up to a moment, if one is wanted.
func (r *run) profile(ctx context.Context, until time.Time) {
	if r.CPUProfile == "" {
		return
	}
	data, err := r.servers[0].Client().Profile(ctx, fmt.Sprintf("profile?seconds=%.0f", time.Until(until).Seconds()))
	if err == nil {
		err = os.WriteFile(r.CPUProfile, data, 0o600)
	}
	if err != nil {
		log.Print("no profile: ", err)
	}
}
