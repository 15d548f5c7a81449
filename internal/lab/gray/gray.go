// Package gray makes one machine slow without stopping it, and measures what that costs the payments of a busy strand and of
// quiet ones. The kind of slowness, its strength and its onset are drawn by the seed.
package gray

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	warmUp = 2 * time.Second
	// quietRate is each quiet strand's payments a second.
	quietRate = 0.5
)

// Scenario describes a run.
type Scenario struct {
	// Each of the Cases gets a new network.
	Cases []string
	// Strength and Onset are drawn for each case, unless they are set.
	Strength float64
	Onset    string
	Profile  netlab.Profile
	// Devices pay into the busy strand at Rate, and share the Quiet strands.
	Devices, Quiet int
	Rate           float64
	Calm, Fault    time.Duration
	// SlowSync is a command that passes its further arguments to slowsync.Exec.
	SlowSync []string
}

// Result is a run's last line.
type Result struct {
	Profile string `json:"profile"`
	// Missed names the cases that missed a target.
	Missed []string `json:"missed"`
	// These are the worst of the cases with one slow machine or none, in busy or quiet strands.
	GoodputShare float64 `json:"goodput_share"`
	P99Ratio     float64 `json:"p99_ratio"`
	Trials       []Trial `json:"cases"`
	LoadAverage  float64 `json:"load_average"`
	rig.Verdict
}

// Trial is what happened in one case.
type Trial struct {
	Fault
	Met     bool     `json:"met"`
	Targets []Target `json:"targets"`
	// Elections counts the changes of leader in all strands.
	Elections int64 `json:"elections"`
	Busy      Waits `json:"busy"`
	Quiet     Waits `json:"quiet"`
	// Member is the cut-off device's part of the busy strand.
	Member Waits `json:"member,omitzero"`
	// WorstSyncMs is the longest that the real disk took over a tiny write of the lab's own.
	WorstSyncMs int64 `json:"worst_sync_ms"`
}

// Run runs the scenario.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (Result, error) {
	r := Result{Profile: s.Profile.Name, Missed: []string{}, GoodputShare: 1}
	for i, name := range s.Cases {
		fault, err := s.draw(env.Seed, name)
		if err != nil {
			return r, err
		}
		log.Print("starting ", fault)
		n := &network{Scenario: s, env: env, fault: fault}
		t, verdict, err := n.try(ctx, filepath.Join(env.Dir, fmt.Sprint(i+1, "-", fault.victim)))
		if closeErr := n.close(); closeErr != nil {
			verdict.Violate("%v", closeErr)
		}
		if err != nil {
			return r, fmt.Errorf("%v: %w", fault, err)
		}
		r.add(t)
		r.Add(verdict.Of(name))
	}
	return r, nil
}

func (r *Result) add(t Trial) {
	r.Trials, r.LoadAverage = append(r.Trials, t), max(r.LoadAverage, rig.LoadAverage())
	if !t.Met {
		r.Missed = append(r.Missed, t.Case)
	}
	if t.victim != allVoters && t.victim != cutOff {
		r.GoodputShare = min(r.GoodputShare, t.Busy.From3s.GoodputShare, t.Quiet.From3s.GoodputShare)
		r.P99Ratio = max(r.P99Ratio, t.Busy.tailRatio(), t.Quiet.tailRatio())
	}
}

func (n *network) try(ctx context.Context, dir string) (t Trial, v rig.Verdict, err error) {
	if err := n.start(ctx, dir); err != nil {
		return t, v, err
	}
	if n.fault.Kind == neighbours {
		var restore func() error
		if n.loops.Core, restore, err = n.bed.VacateCore(); err != nil {
			return t, v, err
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	t, err = n.measure(ctx)
	if crashes := n.bed.Crashes(); crashes.Violations > 0 { // which explain any error
		return t, crashes, ctx.Err()
	}
	if err != nil {
		return t, v, err
	}
	log.Printf("RESULT %v: met: %v, %d elections, %v", n.fault, t.Met, t.Elections, t.Targets)
	v, err = n.audit(ctx)
	return t, v, err
}

func (n *network) measure(ctx context.Context) (Trial, error) {
	t := Trial{Fault: n.fault}
	start, stopDisk := time.Now(), rig.WatchDisk(n.env.Dir)
	calm := load.Window{To: start.Add(warmUp)}.After(n.Calm)
	fault := calm.After(n.Fault)
	whole := load.Window{From: start, To: fault.To}
	var offering sync.WaitGroup
	offering.Go(func() { load.Books{n.busy}.Offer(ctx, n.env.Random(1), whole, n.Rate) })
	offering.Go(func() { n.quiet.Offer(ctx, n.env.Random(2), whole, quietRate*float64(n.Quiet)) })
	n.measureNeeds(ctx, calm)
	// The fault outlasts the load, or its end would make goodput of the last payments.
	elections, err := n.sufferAndCount(ctx, load.Window{From: fault.From, To: fault.To.Add(time.Second)})
	offering.Wait()
	worstSync, diskErr := stopDisk()

	busy, quiet := n.busy.Journal.Records(), n.quiet.Records()
	load.Trace(fault, busy, quiet)
	t.Busy, t.Quiet = waitsOf(busy, calm, fault), waitsOf(quiet, calm, fault)
	if t.victim == cutOff {
		own := slices.DeleteFunc(slices.Clone(busy), func(r load.Record) bool { return n.busy.PayerOf(r.Payment) != cutOffDevice })
		t.Member = waitsOf(own, calm, fault)
	}
	t.Elections, t.WorstSyncMs = elections, worstSync.Milliseconds()
	t.judge(4 * n.Profile.Storage.Delay)
	return t, errors.Join(err, diskErr)
}

// sufferAndCount inflicts the fault, and returns the changes of leader meanwhile.
func (n *network) sufferAndCount(ctx context.Context, fault load.Window) (int64, error) {
	before, err := n.bed.Leaderships(ctx)
	if err != nil {
		return 0, err
	}
	if err := n.suffer(ctx, fault); err != nil {
		return 0, err
	}
	after, err := n.bed.Leaderships(ctx)
	return after - before, err
}
