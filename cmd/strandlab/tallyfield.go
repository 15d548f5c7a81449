package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

var wholeTallyfield = population{members: 40000, devices: 110000, strands: 25000, servers: 30, rate: 6000, busiest: 400}

const (
	wholePhones = 5000
	// A strand is busy from this many payments a second. Each of its members then keeps one device online.
	busyRate = 10
	// alwaysOnPercent of devices never sleep. The others wake to pay, and linger.
	alwaysOnPercent = 15
	// oneMachineScale is the default where no machines are named.
	oneMachineScale = 0.1
)

// The phases of a run, in order.
var tallyfieldPhases = []string{"steady", "double", "relay-death", "storm"}

// tallyfield runs the whole network through its phases.
type tallyfield struct {
	layout                crowd.Layout
	scale                 float64
	phases                []string
	warmup, phase, linger time.Duration
	phones                phones

	size  population
	rates []float64 // by strand
}

type tallyfieldResult struct {
	Network string  `json:"network"`
	Scale   float64 `json:"scale"`
	Devices int     `json:"devices"`
	Strands int     `json:"strands"`
	// These three are the first phase's.
	AnsweredPerS float64         `json:"answered_per_s"`
	BusyP99Ms    float64         `json:"busy_p99_ms"`
	ColdP99Ms    float64         `json:"cold_p99_ms"`
	Levelling    crowd.Levelling `json:"levelling"`
	Phases       []phaseResult   `json:"phases"`
	Storm        phonesResult    `json:"storm,omitzero"`
	Replicas     int             `json:"audited_replicas"`
	LoadAverage  float64         `json:"load_average"`
	rig.Verdict
}

type phaseResult struct {
	Name string       `json:"name"`
	All  load.Summary `json:"all"`
	Busy load.Summary `json:"busy"`
	// Cold is the payments by devices that had no socket open.
	Cold  load.Summary                  `json:"cold"`
	Costs map[crowd.Role]crowd.RoleCost `json:"costs,omitempty"`
}

func tallyfieldCommand() *cobra.Command {
	t := &tallyfield{layout: crowd.Layout{Relays: 12, Profile: netlab.Broadband}, phones: phones{strands: 10, behindMB: 100, queued: 50}}
	cmd := scenario("tallyfield", "Runs the whole network: steady, at twice the load, through a relay's death and through a storm", t.run)
	flags := cmd.Flags()
	t.layout.AddFlags(flags)
	t.phones.addFlags(flags)
	flags.Lookup("phones").Usage += " (default: 5,000 times the scale)"
	flags.Float64Var(&t.scale, "scale", 0, "the share of 110,000 devices, 25,000 strands and 6,000 payments a second (default: 1 on several machines, 0.1 on one)")
	flags.IntVar(&t.size.servers, "servers", 0, "storage servers (default: 30 times the scale, and at least 3)")
	flags.StringSliceVar(&t.phases, "phases", tallyfieldPhases, "which phases to run")
	flags.DurationVar(&t.warmup, "warmup", 15*time.Second, "load before the first phase")
	flags.DurationVar(&t.phase, "phase", time.Minute, "the length of each phase")
	flags.DurationVar(&t.linger, "linger", 3*time.Second, "how long a device stays online after it woke to pay")
	cmd.Args = cobra.MatchAll(positive("phase", "phases", "phone-strands"), func(*cobra.Command, []string) error {
		for _, name := range t.phases {
			if !slices.Contains(tallyfieldPhases, name) {
				return fmt.Errorf("no phase %q: use some of %v", name, tallyfieldPhases)
			}
		}
		if t.scale < 0 || t.size.servers < 0 || t.phones.count < 0 {
			return errors.New("sizes can't be negative")
		}
		return nil
	})
	return cmd
}

// fit turns the scale into sizes.
func (t *tallyfield) fit() {
	if t.scale == 0 {
		if t.scale = 1; !t.layout.Spread() {
			t.scale = oneMachineScale
		}
	}
	scaled := func(n, least int) int { return max(int(math.Round(float64(n)*t.scale)), least) }
	whole := wholeTallyfield
	if t.size.servers == 0 {
		t.size.servers = scaled(whole.servers, 3)
	}
	t.size.members, t.size.devices, t.size.strands = scaled(whole.members, leastMembers), scaled(whole.devices, leastMembers), scaled(whole.strands, 1)
	t.size.rate = whole.rate * t.scale
	t.size.busiest = min(whole.busiest, t.size.rate/4)
	t.rates = t.size.rates()
	switch {
	case !slices.Contains(t.phases, "storm"):
		t.phones.count = 0
	case t.phones.count == 0:
		t.phones.count = scaled(wholePhones, 1)
	}
}

func (t *tallyfield) run(ctx context.Context, env rig.Env) (tallyfieldResult, error) {
	t.fit()
	log.Printf("running at %g of Tallyfield's size", t.scale)
	plan := t.size.plan(env.Random(0))
	t.phones.addTo(&plan, t.size.serversOf)
	if t.layout.StorageParts == 0 {
		t.layout.StorageParts = plan.Servers
	}
	return crowd.Run(ctx, env, t.layout.Fit(plan), plan, crowd.Script[tallyfieldResult]{Conduct: t.conduct, Storage: t.phones.prepareStorage, Device: t.play})
}

func (t *tallyfield) window(start time.Time, phase int) load.Window {
	return load.Window{To: start.Add(t.warmup + time.Duration(phase)*t.phase)}.After(t.phase)
}

func (t *tallyfield) isBusy(strand int) bool {
	return strand < len(t.rates) && t.rates[strand] >= busyRate
}

func (t *tallyfield) conduct(ctx context.Context, c *crowd.Conductor) (tallyfieldResult, error) {
	r := tallyfieldResult{Network: c.Layout.Network(), Scale: t.scale, Devices: t.size.devices, Strands: t.size.strands}
	start, err := t.phones.conductPreparation(ctx, c)
	for i, name := range t.phases {
		if err != nil {
			return r, err
		}
		load.SleepUntil(ctx, t.window(start, i).From)
		log.Print("phase: ", name)
		go t.logPhase(ctx, c, name, t.window(start, i))
		switch name {
		case "relay-death":
			err = c.FailRelay(ctx, c.Layout.Relays-1, crowd.Silence)
		case "storm":
			r.Storm, err = t.phones.sumUp(ctx, c, t.window(start, i))
			logJSON("the phones", r.Storm)
		}
		r.LoadAverage = max(r.LoadAverage, rig.LoadAverage())
	}
	if err != nil {
		return r, err
	}
	outcome, err := c.Finish(ctx)
	if err != nil {
		return r, err
	}
	for i, name := range t.phases {
		r.Phases = append(r.Phases, t.sumUp(name, outcome, t.window(start, i)))
	}
	first := r.Phases[0]
	r.AnsweredPerS, r.BusyP99Ms, r.ColdP99Ms = first.All.AnsweredPerS, first.Busy.P99Ms, first.Cold.P99Ms
	r.Levelling, r.Replicas, r.Verdict = c.Levelling, outcome.Replicas, outcome.Verdict
	return r, nil
}

func (t *tallyfield) sumUp(name string, outcome crowd.Outcome, w load.Window) phaseResult {
	all := outcome.Select(func(_ int, r load.Record) bool { return r.Class != crowd.Queued })
	busy := outcome.Select(func(strand int, r load.Record) bool { return r.Class == crowd.Awake && t.isBusy(strand) })
	cold := outcome.Select(func(_ int, r load.Record) bool { return r.Class == crowd.Woken })
	return phaseResult{name, load.Summarize(all, w), load.Summarize(busy, w), load.Summarize(cold, w), outcome.Costs(w)}
}

// logPhase prints a phase's figures as soon as it is over, in case the run never is.
func (t *tallyfield) logPhase(ctx context.Context, c *crowd.Conductor, name string, w load.Window) {
	if outcome, err := c.Interim(ctx, w); err == nil {
		logJSON("not yet audited", t.sumUp(name, outcome, w))
	}
}

func logJSON(what string, figures any) {
	text, _ := json.Marshal(figures) // results are plain data
	log.Printf("%s: %s", what, text)
}

func (t *tallyfield) play(ctx context.Context, p *crowd.Part) error {
	online := func(s *crowd.Seat) bool { return t.isBusy(s.Index) && s.Rank == 0 }
	for _, s := range p.Seats {
		if online(s) || s.Node.Number < t.size.devices && s.Node.Number*37%100 < alwaysOnPercent { // 37 scatters them over the parts
			release, _ := s.Node.Hold()
			defer release()
		}
	}
	sleepers, start, err := t.phones.prepareDevices(ctx, p, online)
	if err != nil {
		return err
	}
	for i := range t.phases {
		go p.ReportInterim(ctx, t.window(start, i))
	}
	var paying sync.WaitGroup
	defer paying.Wait()
	offer := func(stream int, w load.Window) {
		paying.Go(func() {
			p.Offer(ctx, p.Env.Random(p.Stream(stream)), crowd.Traffic{Window: w, Linger: t.linger, Rate: func(s *crowd.Seat) float64 { return t.rateOf(p.Plan, s) }})
		})
	}
	offer(0, load.Window{From: start, To: t.window(start, len(t.phases)-1).To})
	if i := slices.Index(t.phases, "double"); i >= 0 {
		offer(1, t.window(start, i))
	}
	if i := slices.Index(t.phases, "storm"); i >= 0 {
		return t.phones.comeBack(ctx, p, sleepers, t.window(start, i))
	}
	return nil
}

// rateOf shares a strand's payments equally among its members. In a quiet strand they use all their devices.
func (t *tallyfield) rateOf(plan crowd.Plan, s *crowd.Seat) float64 {
	if s.Index >= len(t.rates) || t.phones.owns(s) || t.isBusy(s.Index) && s.Rank > 0 {
		return 0
	}
	members := plan.Strands[s.Index].Members
	rate := t.rates[s.Index] / float64(len(members))
	if t.isBusy(s.Index) {
		return rate
	}
	return rate / float64(len(members[s.Member-1]))
}
