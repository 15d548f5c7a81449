package idle

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Events lists what can happen beside the busy strand. The victim is a server that doesn't lead it, unless the name says so.
var Events = []string{"calm", "crash", "restart", "flap", "relay-crash", "leader-crash"}

const (
	flaps    = 3
	flapTime = 2 * time.Second
)

// Event is what the busy strand's payers saw, and what the servers spent.
type Event struct {
	load.Beside
	// ServingMs runs from the start of the new process until it has committed to an idle strand and read it afresh.
	ServingMs int64 `json:"serving_ms,omitempty"`
	// StoppingMs is how long a clean stop took.
	StoppingMs int64               `json:"stopping_ms,omitempty"`
	Costs      map[string]rig.Cost `json:"costs"`
}

func (r *run) event(ctx context.Context, name string) error {
	leader, err := r.bed.Leader(ctx)
	if err != nil {
		return err
	}
	victim := r.servers[(slices.Index(r.servers, leader)+1)%len(r.servers)]
	if name == "leader-crash" {
		victim = leader
	}
	e, meters := Event{Costs: map[string]rig.Cost{}}, map[string]func() rig.Cost{"leader": rig.Meter(leader.PID())}
	e.Beside, err = r.busy.During(ctx, r.Watch, func() error {
		meters["victim"] = rig.Meter(victim.PID())
		load.SleepUntil(ctx, time.Now().Add(r.Watch/10))
		switch name {
		case "calm":
			return nil
		case "flap":
			return flap(ctx, victim)
		case "relay-crash":
			return r.bed.Processes(devnet.Relay)[0].Restart(ctx)
		case "restart":
			began := time.Now()
			if err := victim.Stop(); err != nil {
				return err
			}
			e.StoppingMs = time.Since(began).Milliseconds()
		}
		if err := victim.Kill(); err != nil {
			return err
		}
		began := time.Now()
		err := victim.Restart(ctx)
		meters["victim"] = rig.Meter(victim.PID())
		if err == nil {
			err = r.serve(ctx, victim)
		}
		e.ServingMs = time.Since(began).Milliseconds()
		return err
	})
	for who, read := range meters {
		e.Costs[who] = read()
	}
	log.Printf("%s: payments p50 %.1f, p99 %.1f, max %.0f ms; worst sync %d ms; serving after %d ms; %v", name, e.P50Ms, e.P99Ms, e.MaxMs, e.WorstSyncMs, e.ServingMs, e.Costs)
	r.result.Events[name], r.result.ServingMs = e, max(r.result.ServingMs, e.ServingMs)
	return err
}

// serve uses the last strands by name, of which each server founded one, all at once.
func (r *run) serve(ctx context.Context, p *devnet.Process) error {
	last := min(len(r.servers), r.Strands)
	results := make(chan error, last)
	for i := r.Strands - last; i < r.Strands; i++ {
		go func() {
			results <- insist(ctx, func() error { _, err := r.use(ctx, p, i); return err })
		}()
	}
	var err error
	for range last {
		err = errors.Join(err, <-results)
	}
	return err
}

// flap freezes a server again and again, each time for long enough that its peers give it up.
func flap(ctx context.Context, p *devnet.Process) error {
	for range flaps {
		for _, step := range []func() error{p.Pause, p.Resume} {
			if err := step(); err != nil {
				return err
			}
			load.SleepUntil(ctx, time.Now().Add(flapTime))
		}
	}
	return nil
}
