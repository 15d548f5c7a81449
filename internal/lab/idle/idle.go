// Package idle measures what servers pay for storing many strands that nobody uses, and what those strands do to a busy
// one when a server or the relay restarts or flaps.
package idle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// Scenario has three servers store the same idle strands, and one busy strand.
type Scenario struct {
	Strands int
	Profile netlab.Profile
	// Rate is the busy strand's payments a second.
	Rate float64
	// Rest is the wait before the idle cost is measured, and Watch the length of that and of each event.
	Rest, Watch time.Duration
	Events      []string
	// ColdRate, unless 0, is how many of the idle strands get one payment each second. CPUProfile may name a file for a profile of that.
	ColdRate   float64
	ColdRounds int
	CPUProfile string
	// Data, if set, keeps the servers' folders, and carries on with the strands that are there.
	Data string
}

// Result gives the worst server's figures.
type Result struct {
	Strands int    `json:"strands"`
	Profile string `json:"profile"`
	// Cost is measured once the strands have been made, and CostAfter once every event is over.
	Cost
	CostAfter   Cost             `json:"after_events"`
	ServingMs   int64            `json:"serving_ms"`
	Cold        *Cold            `json:"cold,omitempty"`
	Events      map[string]Event `json:"events"`
	LoadAverage float64          `json:"load_average"`
	rig.Verdict
}

// Cost is what an idle server takes.
type Cost struct {
	MemoryMB  int64   `json:"memory_mb"`
	Cores     float64 `json:"cores"`
	OpenFiles int64   `json:"open_files"`
	// MessageBytes is all that it said to other nodes, consensus included.
	MessageBytes int64 `json:"message_bytes"`
	// BytesPerS is all traffic both ways, with IP headers. It is not measured on loopback.
	BytesPerS float64 `json:"bytes_per_s"`
}

type run struct {
	Scenario
	env     rig.Env
	bed     *testbed.Bed
	servers []*devnet.Process
	busy    *load.Bystanders
	result  Result
}

// Run runs the scenario.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (_ Result, err error) {
	o := testbed.Options{Seed: env.Seed, Profile: s.Profile, Bare: s.Profile == netlab.Loopback}
	o.Options = devnet.Options{Dir: cmp.Or(s.Data, env.Dir), Program: env.Program, Relays: 1, Storage: 3, Devices: 1}
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	r := &run{
		Scenario: *s, env: env, bed: bed, servers: bed.Processes(devnet.Storage),
		busy: &load.Bystanders{
			Economy: load.Economy{Accounts: 60, Members: 40}, Rate: s.Rate, Random: env.Random(1), Devices: bed.DBs(bed.Processes(devnet.Device)...),
			Dir: o.Dir,
		},
		result: Result{Strands: s.Strands, Profile: s.Profile.Name, Events: map[string]Event{}},
	}
	err = r.measure(ctx)
	r.result.LoadAverage = rig.LoadAverage()
	return r.result, err
}

func (r *run) measure(ctx context.Context) (err error) {
	empty := []load.Statement{{SQL: "DROP TABLE IF EXISTS ledger"}, {SQL: "DROP TABLE IF EXISTS account"}}
	if err := r.busy.Devices[0].Batch(ctx, append(empty, r.busy.Economy.Schema()...)); err != nil {
		return err
	}
	if err := r.formStrands(ctx); err != nil {
		return err
	}
	if r.result.Cost, err = r.idleCost(ctx); err != nil {
		return err
	}
	for _, name := range r.Events {
		if err := r.event(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if r.ColdRate > 0 {
		device := r.bed.Processes(devnet.Device)[0]
		if err := r.joinEverywhere(ctx, device); err != nil {
			return err
		}
		if r.result.Cold, err = r.payCold(ctx, device); err != nil {
			return err
		}
	}
	if r.result.CostAfter, err = r.idleCost(ctx); err != nil {
		return err
	}
	log.Print("auditing every strand on every server")
	_, verdict, err := load.Audit{Economy: r.busy.Economy, Records: r.busy.Journal.Records()}.Replicas(ctx, r.bed.DBs(r.bed.Nodes()...))
	if r.result.Add(verdict); err != nil {
		return err
	}
	return r.auditStrands(ctx)
}

// reading is a server's totals at one moment.
type reading struct {
	rig.Usage
	said, files, traffic int64
}

func (r *run) read(ctx context.Context) ([]reading, error) {
	readings := make([]reading, len(r.servers))
	for i, p := range r.servers {
		metrics, err := p.Client().Metrics(ctx)
		if err != nil {
			return nil, err
		}
		said, err := rig.Metric(metrics, "strandline_mesh_sent_bytes_total")
		if err != nil {
			return nil, fmt.Errorf("%s doesn't count the bytes that it sends: %w", p.Name, err)
		}
		files, _ := rig.Metric(metrics, "process_open_fds") // not every system counts them
		readings[i] = reading{Usage: rig.UsageOf(p.PID()), said: said, files: files}
		if r.bed.Lab != nil {
			traffic := r.bed.Host(p).Traffic()
			readings[i].traffic = traffic.SentBytes + traffic.ReceivedBytes
		}
	}
	return readings, nil
}

func (r *run) idleCost(ctx context.Context) (worst Cost, err error) {
	window := load.Window{To: time.Now().Add(r.Rest)}.After(r.Watch)
	load.SleepUntil(ctx, window.From)
	before, err := r.read(ctx)
	if err != nil {
		return worst, err
	}
	load.SleepUntil(ctx, window.To)
	after, err := r.read(ctx)
	for i, a := range after {
		worst.MemoryMB = max(worst.MemoryMB, a.Memory/1e6)
		worst.OpenFiles = max(worst.OpenFiles, a.files)
		worst.Cores = max(worst.Cores, load.Ratio(a.CPU-before[i].CPU, r.Watch))
		worst.MessageBytes = max(worst.MessageBytes, a.said-before[i].said)
		worst.BytesPerS = max(worst.BytesPerS, load.Ratio(float64(a.traffic-before[i].traffic), window.Seconds()))
	}
	log.Printf("idle: %+v", worst)
	return worst, err
}
