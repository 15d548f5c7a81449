package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

var wholeTallyfield = population{members: 40000, devices: 110000, strands: 25000, servers: 12, rate: 6000, busiest: 400}

const (
	wholePhones    = 5000
	wholeLargestMB = 2000
	// A strand is busy from this many payments a second. Each of its members then keeps one device online.
	busyRate = 10
	// oneMachineScale is the default where no machines are named.
	oneMachineScale = 0.1
)

// tallyfield runs the whole network through its phases.
type tallyfield struct {
	layout                      crowd.Layout
	scale, auditShare           float64
	phases, without             []string
	warmup, phase, rest, linger time.Duration
	relayCores, largestMB       int
	formOnly                    bool
	phones                      phones

	size   population
	rates  []float64 // by strand
	growth growth
}

func tallyfieldCommand() *cobra.Command {
	t := &tallyfield{layout: crowd.Layout{Relays: 12, Profile: netlab.Broadband}, phones: phones{strands: 10, behindMB: 100, queued: 50}}
	cmd := scenario("tallyfield", "Runs the whole network: at its peak, far beyond it, and through each failure", t.run)
	flags := cmd.Flags()
	t.layout.AddFlags(flags)
	t.phones.addFlags(flags)
	flags.Lookup("phones").Usage += " (default: 5,000 times the scale)"
	flags.StringVar(&t.layout.Data, "data", "", "keep the network in this folder on each machine, and use the one that is there")
	flags.BoolVar(&t.formOnly, "form-only", false, "form the network in --data, and run no phase")
	flags.Float64Var(&t.scale, "scale", 0, "the share of 110,000 devices, 25,000 strands and 6,000 payments a second (default: 1 on several machines, 0.1 on one)")
	flags.IntVar(&t.size.servers, "servers", 0, "storage servers (default: 12 times the scale, and at least 3)")
	flags.IntVar(&t.relayCores, "relay-cores", 1, "cores for each relay during the phases (0: all)")
	flags.IntVar(&t.largestMB, "largest-mb", 0, "the size of the largest strand (default: 2,000 times the scale)")
	flags.StringSliceVar(&t.phases, "phases", usualPhases, "the phases, in order; also relay-flap, and xN for N times the load")
	flags.StringSliceVar(&t.without, "without", nil, "to find a cause, leave out some of: "+fmt.Sprint(habits))
	flags.DurationVar(&t.warmup, "warmup", 15*time.Second, "load before the first phase")
	flags.DurationVar(&t.phase, "phase", 30*time.Second, "the length of each phase; the storm lasts twice as long")
	flags.DurationVar(&t.rest, "rest", 15*time.Second, "the usual load after each phase but steady")
	flags.DurationVar(&t.linger, "linger", 3*time.Second, "how long a device stays online after it woke to pay")
	flags.Float64Var(&t.auditShare, "audit-share", 1, "the share of devices whose replicas are audited; servers always are")
	cmd.Args = cobra.MatchAll(positive("phase", "rest", "warmup", "phases", "phone-strands"), t.checkFlags)
	return cmd
}

func (t *tallyfield) checkFlags(*cobra.Command, []string) error {
	if _, err := t.schedule(time.Time{}); err != nil {
		return err
	}
	if t.scale < 0 || t.auditShare < 0 || min(t.size.servers, t.phones.count, t.relayCores, t.largestMB) < 0 {
		return errors.New("sizes can't be negative")
	}
	if t.formOnly && t.layout.Data == "" {
		return errors.New("--form-only needs --data")
	}
	return among("without", t.without, habits)
}

// fit turns the scale into sizes.
func (t *tallyfield) fit() {
	if t.scale == 0 {
		if t.scale = 1; !t.layout.Spread() {
			t.scale = oneMachineScale
		}
	}
	scaled := func(n, least int) int { return max(int(math.Round(float64(n)*t.scale)), least) }
	byDefault := func(flag *int, n, least int) {
		if *flag == 0 {
			*flag = scaled(n, least)
		}
	}
	whole := wholeTallyfield
	byDefault(&t.size.servers, whole.servers, 3)
	byDefault(&t.phones.count, wholePhones, 1)
	byDefault(&t.largestMB, wholeLargestMB, 1)
	t.size.members, t.size.devices, t.size.strands = scaled(whole.members, leastMembers), scaled(whole.devices, leastMembers), scaled(whole.strands, 1)
	t.size.rate = whole.rate * t.scale
	t.size.busiest = min(whole.busiest, t.size.rate/4)
	t.rates = t.size.rates()
	if t.formOnly {
		t.phases, t.warmup, t.auditShare = nil, time.Second, 0
	}
}

// plan is the same whatever the phases are, so that a kept network serves them all.
func (t *tallyfield) plan(random *rand.Rand) crowd.Plan {
	plan := t.size.plan(random)
	plan.Tables = []load.Statement{chatTable}
	t.growth = t.size.sizes(t.largestMB)
	for i := range plan.Strands {
		s := &plan.Strands[i]
		if _, s.Grows = t.growth[i]; i%laptopEvery == laptopEvery-1 && !s.Grows {
			s.Laptop, s.Servers = true, s.Servers[:len(s.Servers)-1]
		}
	}
	t.phones.addTo(&plan, t.size.serversOf)
	t.rates = append(t.rates, t.size.busiest/8) // the phones' first strand is in use
	for index, spurt := range t.phones.growth() {
		if plan.Strands[index].Grows = true; !slices.Contains(t.phases, stormPhase) {
			spurt.moreMB = 0
		}
		t.growth[index] = spurt
	}
	if !t.has(sizesHabit) {
		for index := range t.size.sizes(0) {
			t.growth[index] = spurt{}
		}
	}
	return plan
}

func (t *tallyfield) run(ctx context.Context, env rig.Env) (tallyfieldResult, error) {
	t.fit()
	log.Printf("running at %g of Tallyfield's size", t.scale)
	founding := env
	if t.layout.Data != "" {
		founding.Seed = 1 // a kept network serves every seed
	}
	plan := t.plan(founding.Random(0))
	if t.layout.StorageParts == 0 {
		t.layout.StorageParts = plan.Servers
	}
	t.layout.DeviceBytes = t.growth.deviceBytes(plan)
	script := crowd.Script[tallyfieldResult]{Conduct: t.conduct, Relay: t.playRelay, Storage: t.playStorage, Device: t.playDevices}
	return crowd.Run(ctx, env, t.layout.Fit(plan), plan, script)
}

func (t *tallyfield) isBusy(strand int) bool {
	return strand < len(t.rates) && t.rates[strand] >= busyRate
}

func (t *tallyfield) conduct(ctx context.Context, c *crowd.Conductor) (tallyfieldResult, error) {
	r := tallyfieldResult{Network: c.Layout.Network(), Scale: t.scale, Devices: t.size.devices, Strands: t.size.strands, Without: t.without}
	start, err := t.growth.conduct(ctx, c)
	if err != nil {
		return r, err
	}
	s, _ := t.schedule(start) // the flags have been checked
	if err := s.arrange(ctx, c); err != nil {
		return r, err
	}
	warmup, err := c.Interim(ctx, s.warmup)
	if err != nil {
		return r, err
	}
	calm := load.Summarize(warmup.Select(isLive), load.Window{From: s.warmup.From.Add(t.warmup / 3), To: s.warmup.To})
	r.CalmP50Ms, r.CalmP99Ms = calm.P50Ms, calm.P99Ms
	log.Printf("the warm-up ended with a p99 of %.0f ms", r.CalmP99Ms)
	for _, p := range s.phases {
		if err := t.measure(ctx, c, p, &r); err != nil {
			return r, err
		}
	}
	outcome, err := c.Finish(ctx)
	r.Levelling, r.Replicas, r.Verdict = c.Levelling, outcome.Replicas, outcome.Verdict
	return r, err
}

// measure logs a phase's figures as soon as it is over, in case the run never is.
func (t *tallyfield) measure(ctx context.Context, c *crowd.Conductor, p phase, r *tallyfieldResult) error {
	during, err := c.Interim(ctx, p.Stage)
	if err != nil {
		return err
	}
	r.LoadAverage = max(r.LoadAverage, rig.LoadAverage())
	result := t.sumUp(c, p, during)
	if p.Name == steadyPhase {
		r.CalmP50Ms, r.CalmP99Ms = min(r.CalmP50Ms, result.All.P50Ms), min(r.CalmP99Ms, result.All.P99Ms)
	}
	// A fault lasts the whole phase, so the network must get over it meanwhile. An overload must end first.
	result.RecoveredS, result.Recovered = load.Recovery(during.Select(p.counts(c)), p.Window, r.CalmP50Ms)
	if p.rest.Seconds() > 0 {
		after, err := c.Interim(ctx, p.rest)
		if err != nil {
			return err
		}
		records := after.Select(p.counts(c))
		if result.Rest = load.Summarize(records, p.rest.Window); p.multiple > 1 {
			result.RecoveredS, result.Recovered = load.Recovery(records, p.rest.Window, r.CalmP50Ms)
		}
	}
	r.add(result)
	log.Print(result)
	logJSON("not yet audited", result)
	if p.Name == stormPhase {
		r.Storm, err = t.phones.sumUp(ctx, c, p.Window)
		logJSON("the phones", r.Storm)
	}
	return err
}

func logJSON(what string, figures any) {
	text, _ := json.Marshal(figures) // results are plain data
	log.Printf("%s: %s", what, text)
}

func (t *tallyfield) playRelay(ctx context.Context, p *crowd.Part) error {
	start, err := crowd.Await[time.Time](ctx, &p.Crowd, "met/"+inPlace)
	if err != nil {
		return err
	}
	t.observe(ctx, p, start)
	if t.relayCores == 0 {
		return nil
	}
	return p.TakeCores(t.relayCores)
}

func (t *tallyfield) playStorage(ctx context.Context, p *crowd.Part) error {
	start, err := t.growth.lead(ctx, p)
	if err == nil {
		load.SleepUntil(ctx, t.observe(ctx, p, start).To)
	}
	return err
}

func (t *tallyfield) observe(ctx context.Context, p *crowd.Part, start time.Time) schedule {
	s, _ := t.schedule(start) // the flags have been checked
	p.Observe(ctx, s.stages())
	return s
}
