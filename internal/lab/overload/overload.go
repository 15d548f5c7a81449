// Package overload offers a strand several times what it can take, with each part of the network in turn as the bottleneck.
// It measures what still gets through, and how soon all is well again.
package overload

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// The bottlenecks.
const (
	Leader = "leader"
	Relay  = "relay"
	Link   = "link"
	Device = "device"
)

// Bottlenecks lists them all.
var Bottlenecks = []string{Leader, Relay, Link, Device}

// Scenario describes a run.
type Scenario struct {
	Bottlenecks []string
	Profile     netlab.Profile
	// Members pay from a device each, unless one device is the bottleneck.
	Members int
	// Slowdown is how many busy processes share the bottleneck's core, itself included. Zero chooses by the bottleneck.
	Slowdown int
	// LinkMbit is the relay's bandwidth when that is the bottleneck.
	LinkMbit int
	// Capacity skips the search for it, unless it is zero.
	Capacity float64
	// Pulse is the length of each overload, and Rest that of the half load around it.
	Pulse, Rest time.Duration
	// QuietPayer is a command that calls [PayQuietly].
	QuietPayer []string
}

// Figures are those that have targets.
type Figures struct {
	// Goodput is a share of the capacity.
	Goodput2x  float64 `json:"goodput_2x"`
	Goodput10x float64 `json:"goodput_10x"`
	// ShedShare is, of the payments that were no goodput, those refused as overloaded within half a second.
	ShedShare float64 `json:"shed_share"`
	// RecoveredS is the whole rest if that was not enough.
	RecoveredS float64 `json:"recovered_s"`
	// ControlRecoveredS is the same for a rest that follows no overload. Unless it is 0, the machine was too unsteady to tell.
	ControlRecoveredS float64 `json:"control_recovered_s"`
	Elections         int64   `json:"elections"`
	// MemoryRatio is the most that a process grew, from the largest that it was while the capacity was found.
	MemoryRatio float64 `json:"memory_ratio"`
	// QuietGoodput is the share of goodput in another strand on the same nodes.
	QuietGoodput float64 `json:"quiet_goodput"`
}

func (f Figures) worst(g Figures) Figures {
	return Figures{
		min(f.Goodput2x, g.Goodput2x), min(f.Goodput10x, g.Goodput10x), min(f.ShedShare, g.ShedShare), max(f.RecoveredS, g.RecoveredS),
		max(f.ControlRecoveredS, g.ControlRecoveredS), max(f.Elections, g.Elections), max(f.MemoryRatio, g.MemoryRatio), min(f.QuietGoodput, g.QuietGoodput),
	}
}

func (f Figures) meetTargets() bool {
	return f.Goodput2x >= 0.9 && f.Goodput10x >= 0.75 && f.ShedShare >= 0.95 && f.RecoveredS <= 3 && f.QuietGoodput >= load.Sustained
}

var perfect = Figures{Goodput2x: math.MaxFloat64, Goodput10x: math.MaxFloat64, ShedShare: 1, QuietGoodput: 1}

// Result is a run's last line. Each of its own figures is that of the worst bottleneck.
type Result struct {
	Figures
	Met         bool    `json:"met"`
	Profile     string  `json:"profile"`
	Trials      []Trial `json:"bottlenecks"`
	LoadAverage float64 `json:"load_average"`
	rig.Verdict
}

// Trial is what happened at one bottleneck.
type Trial struct {
	Bottleneck string  `json:"bottleneck"`
	Slowdown   int     `json:"slowdown"`
	Capacity   float64 `json:"capacity_per_s"`
	Figures
	Calm   load.Summary `json:"calm"`
	Pulses []Pulse      `json:"pulses"`
}

// Pulse is one period of overload.
type Pulse struct {
	Multiple float64 `json:"multiple"`
	load.Summary
	// NoDeadlineGoodputPerS is the part of the goodput that went to the half of the payers who state no deadline.
	NoDeadlineGoodputPerS float64 `json:"no_deadline_goodput_per_s"`
	RecoveredS            float64 `json:"recovered_s"`
	Recovered             bool    `json:"recovered"`
	// LabLateShare is the share of payments that the lab itself began late. Unless it is near 0, the pulse measures the lab.
	LabLateShare float64 `json:"lab_late_share"`
	// Cores shows whether the intended process was the one that ran out. "lab" makes the load, and holds the embedded devices.
	Cores map[string]float64 `json:"cores"`
}

// Run tries each bottleneck on a network of its own.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (Result, error) {
	r := Result{Figures: perfect, Profile: s.Profile.Name}
	for _, bottleneck := range s.Bottlenecks {
		n, err := s.start(ctx, env, bottleneck)
		if err != nil {
			return r, fmt.Errorf("start the network for the %s: %w", bottleneck, err)
		}
		trial, verdict, err := s.try(ctx, n)
		r.LoadAverage = max(r.LoadAverage, rig.LoadAverage())
		if closeErr := n.bed.Close(); closeErr != nil {
			verdict.Violate("%v", closeErr)
		}
		if err != nil {
			return r, fmt.Errorf("overload the %s: %w", bottleneck, err)
		}
		r.Figures, r.Trials = r.worst(trial.Figures), append(r.Trials, trial)
		r.Add(verdict)
	}
	r.Met = r.meetTargets()
	return r, nil
}

func (s *Scenario) try(ctx context.Context, n *network) (t Trial, v rig.Verdict, err error) {
	release, err := n.constrict(ctx)
	if err != nil {
		return t, v, err
	}
	t, err = s.measure(ctx, n)
	var stuck error
	if err == nil && n.bottleneck == Link { // lifting the cap restarts the relay, which would cure one that is stuck
		stuck = n.awaitCalm(ctx)
	}
	if err := errors.Join(err, release()); err != nil {
		return t, v, err
	}
	log.Printf("%s: %+v; auditing", n.bottleneck, t.Figures)
	if v, err = n.audit(ctx); stuck != nil {
		v.Violate("%s: %v", n.bottleneck, stuck)
	}
	return t, v, err
}

func (s *Scenario) measure(ctx context.Context, n *network) (t Trial, err error) {
	t = Trial{Bottleneck: n.bottleneck, Slowdown: n.slowdown, Capacity: s.Capacity, Figures: perfect}
	if t.Capacity == 0 {
		if t.Capacity, err = n.findCapacity(ctx); err != nil {
			return t, err
		}
	}
	leaderships, err := n.bed.Leaderships(ctx)
	if err != nil {
		return t, err
	}
	if err := n.awaitCalm(ctx); err != nil {
		return t, err
	}
	log.Printf("%s: the capacity is %.0f a second", n.bottleneck, t.Capacity)

	// The search was an overload too. Feeds that have made way for it would leave the calm quicker than any rest can be.
	settling := load.Window{To: time.Now()}.After(s.Rest)
	calm := settling.After(s.Pulse)
	control := calm.After(s.Rest)
	whole := load.Window{From: settling.From, To: control.To}
	steps := []*step{{Window: whole, rate: t.Capacity / 2}}
	for _, multiple := range []float64{2, 10} {
		pulse := whole.After(s.Pulse)
		rest := pulse.After(s.Rest)
		steps, whole.To = append(steps, &step{Window: pulse, rate: multiple * t.Capacity}, &step{Window: rest, rate: t.Capacity / 2}), rest.To
		t.Pulses = append(t.Pulses, Pulse{Multiple: multiple})
	}
	meters := n.meter(ctx, calm.To, steps[1].Window, steps[3].Window)
	quietSeed, quietEnded := n.random().Uint64(), make(chan error, 1)
	go func() { quietEnded <- n.payQuietly(ctx, s.QuietPayer, quietSeed, whole) }()
	busy := n.offer(ctx, steps...)
	cores, memoryRatio := meters()
	if err := <-quietEnded; err != nil {
		return t, err
	}
	quiet := n.quiet.Journal.Records()
	load.Trace(whole, busy, quiet)

	t.Calm, t.MemoryRatio = load.Summarize(busy, calm), memoryRatio
	t.ControlRecoveredS, _ = load.Recovery(busy, control, t.Calm.P50Ms)
	hangingUp := slices.DeleteFunc(slices.Clone(busy), load.Record.StatesDeadline)
	for i := range t.Pulses {
		p, pulse, rest := &t.Pulses[i], steps[2*i+1].Window, steps[2*i+2].Window
		p.Summary, p.Cores = load.Summarize(busy, pulse), cores[i]
		p.LabLateShare = load.Ratio(int(steps[2*i+1].late.Load()), p.Offered)
		p.NoDeadlineGoodputPerS = load.Summarize(hangingUp, pulse).GoodputPerS
		p.RecoveredS, p.Recovered = load.Recovery(busy, rest, t.Calm.P50Ms)
		t.RecoveredS = max(t.RecoveredS, p.RecoveredS)
		t.QuietGoodput = min(t.QuietGoodput, load.Summarize(quiet, pulse).GoodputShare)
		if p.GoodputShare < 1 {
			t.ShedShare = min(t.ShedShare, p.ShedShare)
		}
	}
	t.Goodput2x, t.Goodput10x = load.Ratio(t.Pulses[0].GoodputPerS, t.Capacity), load.Ratio(t.Pulses[1].GoodputPerS, t.Capacity)
	after, err := n.bed.Leaderships(ctx)
	t.Elections = after - leaderships
	return t, errors.Join(err, ctx.Err())
}
