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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
)

// A strand is busy from this many payments a second.
const busyRate = 10

// sliceTimes keeps a slice within ten minutes.
const sliceTimes = "--warmup 20s --phase 20s --rest 10s --audit-share 0.05"

var errNegativeSize = errors.New("sizes can't be negative")

// drill takes a whole network through phases of faults and overload. tallyfield and payday each add their people.
type drill struct {
	layout                      crowd.Layout
	scale, share, auditShare    float64
	warmup, phase, rest, linger time.Duration
	formOnly, slice             bool
	// phases are those to run. ownPhases are those that the scenario has besides the faults.
	phases, ownPhases []string

	rates []float64 // by strand
}

// addFlags takes the flags that --slice stands for.
func (d *drill) addFlags(cmd *cobra.Command, whole string, oneMachineScale float64, slice string) {
	flags := cmd.Flags()
	d.layout.AddFlags(flags)
	flags.StringVar(&d.layout.Data, "data", "", "keep the network in this folder on each machine, and use the one that is there")
	flags.BoolVar(&d.formOnly, "form-only", false, "form the network in --data, and run no phase")
	flags.BoolVar(&d.slice, "slice", false, "run three hosts, each with its full-size load: short for "+slice+", unless those are given")
	flags.Float64Var(&d.scale, "scale", 0, fmt.Sprintf("the share of %s (default: 1 on several machines, %g on one)", whole, oneMachineScale))
	flags.Float64Var(&d.share, "load", 1, "the share of the peak load that is usual; with phases xN it finds the capacity")
	flags.IntVar(&d.layout.RelayCores, "relay-cores", 1, "cores for each relay during the phases (0: all)")
	flags.IntVar(&d.layout.ServerCores, "server-cores", d.layout.ServerCores, "cores for each server during the phases (0: all)")
	flags.StringSliceVar(&d.phases, "phases", d.phases, "the phases, in order: "+d.phaseNames())
	flags.DurationVar(&d.warmup, "warmup", 30*time.Second, "load before the first phase")
	flags.DurationVar(&d.phase, "phase", 30*time.Second, "the length of each phase; a storm lasts twice as long")
	flags.DurationVar(&d.rest, "rest", 15*time.Second, "the least time at the usual load after each phase but steady; the next waits for recovery")
	flags.DurationVar(&d.linger, "linger", 3*time.Second, "how long a device stays online after it woke to pay")
	flags.Float64Var(&d.auditShare, "audit-share", d.auditShare, "the share of devices whose replicas are audited; servers always are")
	cmd.Args = cobra.MatchAll(d.expandSlice(slice), positive("phase", "rest", "warmup", "phases", "load"), d.checkFlags)
}

func (d *drill) expandSlice(line string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, _ []string) (err error) {
		for pair := range slices.Chunk(strings.Fields(line), 2) {
			if name := strings.TrimPrefix(pair[0], "--"); d.slice && !cmd.Flags().Changed(name) {
				err = errors.Join(err, cmd.Flags().Set(name, pair[1]))
			}
		}
		return err
	}
}

func (d *drill) checkFlags(*cobra.Command, []string) error {
	if d.scale < 0 || d.auditShare < 0 || min(d.layout.RelayCores, d.layout.ServerCores) < 0 {
		return errNegativeSize
	}
	if d.formOnly && d.layout.Data == "" {
		return errors.New("--form-only needs --data")
	}
	return d.checkPhases()
}

// fit fills in what the flags left open.
func (d *drill) fit(oneMachineScale float64) {
	if d.scale == 0 {
		if d.scale = 1; !d.layout.Spread() {
			d.scale = oneMachineScale
		}
	}
	d.layout.DeviceThreads = 2 // more would only look for work, and wake each other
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

func logJSON(what string, figures any) {
	text, _ := json.Marshal(figures) // results are plain data
	log.Printf("%s: %s", what, text)
}

func (d *drill) playRelay(ctx context.Context, p *crowd.Part) error {
	if _, err := crowd.Await[time.Time](ctx, &p.Crowd, "met/"+inPlace); err != nil {
		return err
	}
	return serve(ctx, p, func(crowd.Stage) {})
}

// serve keeps a part on its own cores through the phases.
func serve(ctx context.Context, p *crowd.Part, begin func(crowd.Stage)) error {
	leave, err := p.TakeCores(ctx)
	if err != nil {
		return err
	}
	defer leave()
	return p.FollowStages(ctx, begin)
}

// people is how the devices of one part play a scenario.
type people struct {
	// traffic gives a multiple of the usual load, without its window.
	traffic func(multiple float64) crowd.Traffic
	random  func() *rand.Rand
	// prepare is told of each phase ahead of time.
	prepare func(phase)
}

// offerLoad offers the usual load until the conductor has ended the phases, and returns once every payment has ended.
func (d *drill) offerLoad(ctx context.Context, p *crowd.Part, start time.Time, who people) error {
	var offering sync.WaitGroup
	defer offering.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	var lull atomic.Pointer[load.Window]
	inLull := func(moment time.Time) bool {
		w := lull.Load()
		return w != nil && moment.After(w.From) && moment.Before(w.To)
	}
	offer := func(w load.Window, multiple float64) {
		t, random := who.traffic(multiple), who.random()
		t.Window, t.Linger, t.Until, t.Skip = w, d.linger, running, inLull
		offering.Go(func() { p.Offer(ctx, random, t) })
	}
	offer(load.Window{From: start, To: start.AddDate(1, 0, 0)}, 1)
	return serve(ctx, p, func(s crowd.Stage) {
		if s.Name == lullStage {
			lull.Store(&s.Window)
		}
		if phase, err := d.phaseAt(s.Name, s.From); err == nil {
			if who.prepare(phase); phase.multiple > 1 {
				offer(phase.Window, phase.multiple-1)
			}
		}
	})
}
