package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
	"github.com/strandline/strandline/internal/network/link"
)

const (
	natRate = 20 // payments a second by each device
	// natPatience is long, since this scenario judges whether things happen, and only reports how fast.
	natPatience = 30 * time.Second
	natPoll     = 25 * time.Millisecond
)

// natGrid pairs every kind of NAT at a device with every kind at the storage nodes.
type natGrid struct {
	profile        netlab.Profile
	kinds          []string
	storage, crowd int
	watch          time.Duration
}

type natResult struct {
	Pairings []pairing `json:"pairings"`
	// These are the slowest pairing's.
	DirectMs   float64 `json:"direct_ms"`
	FallbackMs float64 `json:"fallback_ms"`
	// Crowd is the payments of many devices behind one carrier-grade address.
	Crowd       load.Summary `json:"crowd"`
	LoadAverage float64      `json:"load_average"`
	rig.Verdict
}

type pairing struct {
	Device  netlab.NAT `json:"device"`
	Storage netlab.NAT `json:"storage"`
	Path    string     `json:"path"`
	// DirectMs runs from a started device's first payment to a direct path to the leader.
	DirectMs float64 `json:"direct_ms,omitempty"`
	// FallbackMs is the longest wait of a payment once that path has gone silent.
	FallbackMs float64 `json:"fallback_ms,omitempty"`
}

// punchable says whether a direct path is always possible.
func (p pairing) punchable() bool {
	both := []netlab.NAT{p.Device, p.Storage}
	return !slices.Contains(both, netlab.TCPOnly) && (slices.Contains(both, netlab.None) || p.Device == netlab.Cone && p.Storage == netlab.Cone)
}

func natCommand() *cobra.Command {
	g := &natGrid{profile: netlab.Broadband}
	var all []string
	for _, kind := range netlab.NATs {
		all = append(all, string(kind))
	}
	cmd := scenario("nat", "Joins, pays, punches and falls back through every pairing of NATs", g.run)
	flags := cmd.Flags()
	flags.Var(&g.profile, "profile", "the links' delay and loss")
	flags.StringSliceVar(&g.kinds, "kinds", all, "the kinds of NAT to pair")
	flags.IntVar(&g.storage, "storage", 3, "storage nodes behind each kind")
	flags.IntVar(&g.crowd, "crowd", 500, "devices behind one carrier-grade address")
	flags.DurationVar(&g.watch, "watch", 4*time.Second, "how long devices pay while no direct path is expected, and after one is cut")
	cmd.Args = cobra.MatchAll(positive("kinds", "storage", "crowd", "watch"), func(*cobra.Command, []string) error {
		if slices.ContainsFunc(g.kinds, func(kind string) bool { return !slices.Contains(all, kind) }) {
			return fmt.Errorf("--kinds takes some of %s", strings.Join(all, ", "))
		}
		return nil
	})
	return cmd
}

func (g *natGrid) run(ctx context.Context, env rig.Env) (r natResult, err error) {
	if r, err = g.runCrowd(ctx, env); err != nil { // first, since the crowd's own processes come this way too
		return r, err
	}
	rows, verdicts := make([][]pairing, len(g.kinds)), make([]rig.Verdict, len(g.kinds))
	group, running := errgroup.WithContext(ctx)
	for i, kind := range g.kinds {
		group.Go(func() (err error) {
			if rows[i], verdicts[i], err = g.runRow(running, env, netlab.NAT(kind)); err != nil {
				return fmt.Errorf("storage behind %s: %w", kind, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return r, err
	}
	r.Pairings = slices.Concat(rows...)
	for _, p := range r.Pairings {
		log.Printf("device %-9s  storage %-9s  %-7s  direct after %4.0f ms, fallback in %4.0f ms", p.Device, p.Storage, p.Path, p.DirectMs, p.FallbackMs)
		r.DirectMs, r.FallbackMs = max(r.DirectMs, p.DirectMs), max(r.FallbackMs, p.FallbackMs)
	}
	for _, v := range verdicts {
		r.Add(v)
	}
	r.LoadAverage = rig.LoadAverage()
	return r, nil
}

// runRow tries a device of each kind against storage of one kind.
func (g *natGrid) runRow(ctx context.Context, env rig.Env, storage netlab.NAT) ([]pairing, rig.Verdict, error) {
	row, kindOf := make([]pairing, len(g.kinds)), map[string]netlab.NAT{}
	for i, kind := range g.kinds {
		row[i] = pairing{Device: netlab.NAT(kind), Storage: storage}
		kindOf[fmt.Sprint("device-", i+1)] = row[i].Device
	}
	economy := load.Economy{Accounts: 60, Members: len(row)}
	bed, err := testbed.Start(ctx, testbed.Options{
		Seed: env.Seed, Profile: g.profile, NAT: func(name string) netlab.NAT { return cmp.Or(kindOf[name], storage) },
		Options: devnet.Options{Dir: filepath.Join(env.Dir, string(storage)), Program: env.Program, Relays: 2, Storage: g.storage, Devices: len(row)},
	})
	if err != nil {
		return nil, rig.Verdict{}, err
	}
	defer func() { logFailure(bed.Close()) }()
	if err := bed.DBs(bed.Admin())[0].Batch(ctx, economy.Schema()); err != nil {
		return nil, rig.Verdict{}, err
	}

	var journal load.Journal
	group, running := errgroup.WithContext(ctx)
	for i, device := range bed.Processes(devnet.Device) {
		t := natTrial{bed: bed, device: device, economy: economy, member: i + 1, env: env, journal: &journal}
		group.Go(func() error { return t.run(running, &row[i], g.watch) })
	}
	if err := group.Wait(); err != nil {
		return nil, rig.Verdict{}, err
	}
	v, err := auditAllAnswered(ctx, env, economy, &journal, bed.DBs(bed.Processes(devnet.Device)...), bed.DBs(bed.Nodes()...))
	for _, p := range row {
		if p.punchable() && p.Path != link.Direct {
			v.Violate("a device behind %s found no direct path to storage behind %s", p.Device, p.Storage)
		}
	}
	return row, v, err
}

// natTrial is one device's part of a row.
type natTrial struct {
	bed     *testbed.Bed
	device  *devnet.Process
	economy load.Economy
	member  int
	env     rig.Env
	journal *load.Journal
}

// run restarts the device, so that it has no path, and pays while a direct one is found and then cut.
func (t natTrial) run(ctx context.Context, p *pairing, watch time.Duration) error {
	if err := t.device.Restart(ctx); err != nil {
		return err
	}
	paying, stop := context.WithCancel(ctx)
	defer stop()
	start := time.Now()
	records := make(chan []load.Record, 1)
	go func() { records <- t.pay(ctx, paying, start) }()

	patience := watch
	if p.punchable() {
		patience = natPatience
	}
	if p.Path = t.awaitDirect(ctx, start.Add(patience)); p.Path == link.Direct {
		p.DirectMs = float64(time.Since(start).Milliseconds())
	}
	load.SleepUntil(ctx, time.Now().Add(time.Second)) // so that nothing still in flight at the cut was sent before the path changed
	cut := load.Window{To: time.Now()}.After(watch)
	if p.Path == link.Direct {
		for _, storage := range t.bed.Processes(devnet.Storage) {
			t.bed.Lab.Partition([]*netlab.Host{t.bed.Host(t.device)}, []*netlab.Host{t.bed.Host(storage)})
		}
		load.SleepUntil(ctx, cut.To)
	}
	stop()
	all := <-records
	t.journal.Add(all...)
	if p.Path == link.Direct {
		p.FallbackMs = load.Summarize(all, load.Window{From: cut.From.Add(-time.Second / 4), To: cut.To}).MaxMs
	}
	return ctx.Err()
}

// pay offers payments until offering ends, and lets each run to its answer.
func (t natTrial) pay(ctx, offering context.Context, start time.Time) []load.Record {
	var journal load.Journal
	db, teller, random := t.bed.DBs(t.device)[0], t.economy.Teller(load.OneShot), t.env.Random(t.member)
	teller.Patience = natPatience
	load.OpenLoop(offering, random, load.Window{To: start}.After(time.Hour), natRate, func(start time.Time) func() {
		payment := t.economy.Payments(random).By(t.member)
		return func() { journal.Add(teller.Pay(ctx, db, payment, start)) }
	})
	return journal.Records()
}

// awaitDirect returns the kind of the device's path to the leader, as soon as it is direct or at the deadline.
func (t natTrial) awaitDirect(ctx context.Context, deadline time.Time) (kind string) {
	strand := t.bed.StrandOn(t.device)
	for kind != link.Direct && time.Now().Before(deadline) && load.SleepUntil(ctx, time.Now().Add(natPoll)) {
		if status, err := strand.Status(ctx); err == nil {
			kind = status.Paths[status.Leader].Kind
		}
	}
	return kind
}

// runCrowd has many devices behind one address join strands of the usual size, and pay all at once.
func (g *natGrid) runCrowd(ctx context.Context, env rig.Env) (natResult, error) {
	var plan crowd.Plan
	servers := plan.AddServers(g.storage)
	for members := range slices.Chunk(plan.AddDevices(g.crowd), mostMembers) {
		plan.AddStrand(servers, members)
	}
	layout := crowd.Layout{Relays: 2, DeviceParts: 1, Profile: g.profile, DeviceNAT: netlab.Carrier, DirectStorage: true, DirectDevices: true}
	if layout.Profile == netlab.Loopback {
		layout.Profile.Name = "no delay" // a crowd on loopback would have no NAT
	}
	return crowd.Run(ctx, env, layout.Fit(plan), plan, crowd.Script[natResult]{
		Device: func(ctx context.Context, p *crowd.Part) error {
			for _, node := range p.Nodes {
				node.Hold() // for good
			}
			var paying sync.WaitGroup
			random := env.Random(0)
			load.SleepUntil(ctx, p.Ready)
			for _, s := range p.Seats {
				payment := p.Draw(random, s)
				paying.Go(func() { p.Pay(ctx, s, payment, p.Ready, 0) })
			}
			paying.Wait()
			return nil
		},
		Conduct: func(ctx context.Context, c *crowd.Conductor) (natResult, error) {
			outcome, err := c.Finish(ctx)
			records := outcome.Select(func(int, load.Record) bool { return true })
			r := natResult{Crowd: load.Summarize(records, load.Window{To: c.Ready}.After(g.watch)), Verdict: outcome.Verdict}
			requireAnswers(records, &r.Verdict)
			return r, err
		},
	})
}

func requireAnswers(records []load.Record, v *rig.Verdict) {
	for _, r := range records {
		if !r.Answered() {
			v.Violate("a payment by member %d was lost: %s", r.Payer, r.Code)
		}
	}
}

// auditAllAnswered ends a run in which no payment may be missed.
func auditAllAnswered(ctx context.Context, env rig.Env, economy load.Economy, journal *load.Journal, payers, replicas []load.DB) (rig.Verdict, error) {
	v, err := economy.RaceForLastCredit(ctx, env.Random(-1), load.OneShot, payers, journal)
	if err != nil {
		return v, err
	}
	requireAnswers(journal.Records(), &v)
	_, audited, err := load.Audit{Economy: economy, Records: journal.Records()}.Replicas(ctx, replicas)
	v.Add(audited)
	return v, err
}
