package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// A strand is busy from this many payments a second.
const busyRate = 10

var errNegativeSize = errors.New("sizes can't be negative")

// drill takes a whole network through phases of faults and overload. tallyfield and payday each add their people.
type drill struct {
	layout                      crowd.Layout
	scale, share, auditShare    float64
	warmup, phase, rest, linger time.Duration
	relayCores, serverCores     int
	formOnly                    bool
	// phases are those to run. ownPhases are those that the scenario has besides the faults.
	phases, ownPhases []string

	rates []float64 // by strand
}

func (d *drill) addFlags(cmd *cobra.Command, whole string, oneMachineScale float64) {
	flags := cmd.Flags()
	d.layout.AddFlags(flags)
	flags.StringVar(&d.layout.Data, "data", "", "keep the network in this folder on each machine, and use the one that is there")
	flags.BoolVar(&d.formOnly, "form-only", false, "form the network in --data, and run no phase")
	flags.Float64Var(&d.scale, "scale", 0, fmt.Sprintf("the share of %s (default: 1 on several machines, %g on one)", whole, oneMachineScale))
	flags.Float64Var(&d.share, "load", 1, "the share of the peak load that is usual; with phases xN it finds the capacity")
	flags.IntVar(&d.relayCores, "relay-cores", 1, "cores for each relay during the phases (0: all)")
	flags.IntVar(&d.serverCores, "server-cores", d.serverCores, "cores for each server during the phases (0: all)")
	flags.StringSliceVar(&d.phases, "phases", d.phases, "the phases, in order: "+d.phaseNames())
	flags.DurationVar(&d.warmup, "warmup", 30*time.Second, "load before the first phase")
	flags.DurationVar(&d.phase, "phase", 30*time.Second, "the length of each phase; a storm lasts twice as long")
	flags.DurationVar(&d.rest, "rest", 15*time.Second, "the usual load after each phase but steady")
	flags.DurationVar(&d.linger, "linger", 3*time.Second, "how long a device stays online after it woke to pay")
	flags.Float64Var(&d.auditShare, "audit-share", d.auditShare, "the share of devices whose replicas are audited; servers always are")
	cmd.Args = cobra.MatchAll(positive("phase", "rest", "warmup", "phases", "load"), d.checkFlags)
}

func (d *drill) checkFlags(*cobra.Command, []string) error {
	if d.scale < 0 || d.auditShare < 0 || min(d.relayCores, d.serverCores) < 0 {
		return errNegativeSize
	}
	if d.formOnly && d.layout.Data == "" {
		return errors.New("--form-only needs --data")
	}
	_, err := d.schedule(time.Time{})
	return err
}

// fit fills in what the flags left open.
func (d *drill) fit(oneMachineScale float64) {
	if d.scale == 0 {
		if d.scale = 1; !d.layout.Spread() {
			d.scale = oneMachineScale
		}
	}
	if d.formOnly {
		d.phases, d.warmup, d.auditShare = nil, time.Second, 0
	}
}

func (d *drill) scaled(n, least int) int { return max(int(math.Round(float64(n)*d.scale)), least) }

// isAudited picks the share of the devices. The first strand's all race for its last credit.
func (d *drill) isAudited(s *crowd.Seat) bool {
	return s.Index == 0 || float64(scatter(s.Node.Number)) < 100*d.auditShare
}

func (d *drill) isBusy(strand int) bool {
	return strand < len(d.rates) && d.rates[strand] >= busyRate
}

// conductPhases adds each phase's figures to r, and then calls after with what happened during it.
func (d *drill) conductPhases(ctx context.Context, c *crowd.Conductor, start time.Time, r *drillResult, after func(phase, crowd.Outcome) error) error {
	r.Network, r.Scale = c.Layout.Network(), d.scale
	s, _ := d.schedule(start) // the flags have been checked
	if err := s.arrange(ctx, c); err != nil {
		return err
	}
	warmup, err := c.Interim(ctx, s.warmup)
	if err != nil {
		return err
	}
	calm := load.Summarize(warmup.Select(isLive), load.Window{From: s.warmup.From.Add(d.warmup / 3), To: s.warmup.To})
	r.CalmP50Ms, r.CalmP99Ms = calm.P50Ms, calm.P99Ms
	log.Printf("the warm-up ended with a p99 of %.0f ms", r.CalmP99Ms)
	for _, p := range s.phases {
		during, err := c.Interim(ctx, p.Stage)
		if err != nil {
			return err
		}
		if err := d.measure(ctx, c, p, during, r); err != nil {
			return err
		}
		if err := after(p, during); err != nil {
			return err
		}
	}
	return nil
}

// measure logs a phase's figures as soon as it is over, in case the run never is.
func (d *drill) measure(ctx context.Context, c *crowd.Conductor, p phase, during crowd.Outcome, r *drillResult) error {
	r.LoadAverage = max(r.LoadAverage, rig.LoadAverage())
	result := d.sumUp(c, p, during)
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
	return nil
}

func logJSON(what string, figures any) {
	text, _ := json.Marshal(figures) // results are plain data
	log.Printf("%s: %s", what, text)
}

func (d *drill) playRelay(ctx context.Context, p *crowd.Part) error {
	start, err := crowd.Await[time.Time](ctx, &p.Crowd, "met/"+inPlace)
	if err != nil {
		return err
	}
	d.observe(ctx, p, start)
	return p.TakeCores(d.relayCores)
}

// serve is a server's part in the phases.
func (d *drill) serve(ctx context.Context, p *crowd.Part, start time.Time) error {
	if err := p.TakeCores(d.serverCores); err != nil {
		return err
	}
	load.SleepUntil(ctx, d.observe(ctx, p, start).To)
	return nil
}

func (d *drill) observe(ctx context.Context, p *crowd.Part, start time.Time) schedule {
	s, _ := d.schedule(start) // the flags have been checked
	p.Observe(ctx, s.stages())
	return s
}
