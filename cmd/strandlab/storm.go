package main

import (
	"context"
	"log"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// storm compares busy strands before and while thousands of phones come back. Three servers store every strand.
type storm struct {
	layout               crowd.Layout
	phones               phones
	busy, members        int
	rate                 float64
	capMbit              int
	warmup, calm, window time.Duration
}

type stormResult struct {
	Network string `json:"network"`
	phonesResult
	stormRatios
	Overtime stormRatios `json:"overtime,omitzero"`
	// LateSpareUsed leaves out the first minute, in which the queued writes take their share.
	LateSpareUsed float64      `json:"spare_used_after_60s"`
	SpareMbit     float64      `json:"spare_mbit_s"`
	Calm          load.Summary `json:"calm"`
	Storm         load.Summary `json:"storm"`
	// These are the busy strands' p99 in each of the storm's first seconds and in each ten, and what storage sent in each ten.
	Onset       []float64                     `json:"busy_p99_ms_by_1s"`
	Timeline    []float64                     `json:"busy_p99_ms_by_10s"`
	StorageSent []int                         `json:"storage_mbit_s_by_10s"`
	CalmCosts   map[crowd.Role]crowd.RoleCost `json:"calm_costs"`
	StormCosts  map[crowd.Role]crowd.RoleCost `json:"storm_costs"`
	Replicas    int                           `json:"audited_replicas"`
	LoadAverage float64                       `json:"load_average"`
	rig.Verdict
}

// stormRatios compare a period with the calm.
type stormRatios struct {
	BusyRateRatio float64 `json:"busy_rate_ratio"`
	BusyP99Ratio  float64 `json:"busy_p99_ratio"`
	// SpareUsed is the useful catch-up, as a share of what the tighter of relays and servers had to spare in the calm.
	SpareUsed float64 `json:"spare_used"`
}

const (
	stormServers = 3
	timelineStep = 10 * time.Second
)

func stormCommand() *cobra.Command {
	s := &storm{
		layout: crowd.Layout{Relays: 4, StorageParts: stormServers, Profile: netlab.Broadband, DirectStorage: true},
		phones: phones{count: 5000, strands: 10, behindMB: 1000, queued: 50},
	}
	cmd := scenario("storm", "Brings thousands of phones back at once, far behind, beside busy strands", s.run)
	flags := cmd.Flags()
	s.layout.AddFlags(flags)
	s.phones.addFlags(flags)
	flags.IntVar(&s.busy, "busy-strands", 3, "busy strands; the nth takes an nth of the rate")
	flags.IntVar(&s.members, "members", 40, "members of each, who are online throughout")
	flags.Float64Var(&s.rate, "rate", 400, "payments a second on the busiest strand")
	flags.IntVar(&s.capMbit, "cap-mbit", 100, "the uplink of each relay and server")
	flags.StringSliceVar(&s.layout.ApartMachines, "member-machines", nil, "machines for the busy strands' members (default: the first device machines)")
	flags.DurationVar(&s.warmup, "warmup", 15*time.Second, "load that is not measured, while everyone returns to the relays, which restart with their cap")
	flags.DurationVar(&s.calm, "calm", 30*time.Second, "load to measure before the phones return")
	flags.DurationVar(&s.window, "window", 3*time.Minute, "the storm that is measured")
	flags.DurationVar(&s.phones.overtime, "overtime", 0, "how much longer the storm goes on, so that phones can finish")
	cmd.Args = positive("phones", "phone-strands", "behind-mb", "busy-strands", "members", "rate", "cap-mbit", "calm", "window")
	return cmd
}

func (s *storm) run(ctx context.Context, env rig.Env) (stormResult, error) {
	var plan crowd.Plan
	servers := plan.AddServers(stormServers)
	serversOf := func(strand int) []int { return rotated(servers, strand) }
	for i := range s.busy {
		plan.AddStrand(serversOf(i), plan.AddDevices(s.members))
	}
	s.layout.Apart = plan.Devices
	s.phones.addTo(&plan, serversOf, 0)
	s.layout.Cap = netlab.Rate(s.capMbit) * netlab.Mbit
	grow := func(ctx context.Context, p *crowd.Part) error {
		_, err := s.phones.growth().lead(ctx, p)
		return err
	}
	return crowd.Run(ctx, env, s.layout.Fit(plan), plan, crowd.Script[stormResult]{Conduct: s.conduct, Storage: grow, Device: s.play})
}

func (s *storm) windows(start time.Time) (calm, storm load.Window) {
	calm = load.Window{To: start.Add(s.warmup)}.After(s.calm)
	return calm, calm.After(s.window)
}

func (s *storm) conduct(ctx context.Context, c *crowd.Conductor) (r stormResult, err error) {
	start, err := s.phones.growth().conduct(ctx, c)
	if err != nil {
		return r, err
	}
	if err := c.CapLinks(ctx); err != nil {
		return r, err
	}
	calm, storm := s.windows(start)
	log.Printf("links are to be capped within %v; then %v of calm, and %v of storm", s.warmup, s.calm, s.window+s.phones.overtime)
	if r.phonesResult, err = s.phones.sumUp(ctx, c, storm); err != nil {
		return r, err
	}
	logJSON("the phones", r.phonesResult)
	r.Network, r.LoadAverage = c.Layout.Network(), rig.LoadAverage()
	outcome, err := c.Finish(ctx)
	if err != nil {
		return r, err
	}
	s.compare(&r, outcome, calm, storm)
	r.Replicas, r.Verdict = outcome.Replicas, outcome.Verdict
	return r, nil
}

func (s *storm) compare(r *stormResult, outcome crowd.Outcome, calm, storm load.Window) {
	busy := outcome.Select(func(_ int, r load.Record) bool { return r.Class != crowd.Queued })
	overtime := storm.After(s.phones.overtime)
	r.Calm, r.Storm = load.Summarize(busy, calm), load.Summarize(busy, storm)
	r.CalmCosts, r.StormCosts = outcome.Costs(calm), outcome.Costs(storm)
	for w := calm.After(time.Second); !w.To.After(storm.To) && len(r.Onset) < int(timelineStep.Seconds()); w = w.After(time.Second) {
		r.Onset = append(r.Onset, load.Summarize(busy, w).P99Ms)
	}
	for w := calm.After(timelineStep); !w.To.After(overtime.To); w = w.After(timelineStep) {
		r.Timeline = append(r.Timeline, load.Summarize(busy, w).P99Ms)
		r.StorageSent = append(r.StorageSent, int(outcome.Costs(w)[crowd.Storage].SentMbit))
	}
	r.SpareMbit = min(float64(s.capMbit*stormServers)-r.CalmCosts[crowd.Storage].SentMbit, float64(s.capMbit*s.layout.Relays)-r.CalmCosts[crowd.Relay].SentMbit)
	ratios := func(w load.Window, usefulMB int64) stormRatios {
		during := load.Summarize(busy, w)
		return stormRatios{
			// Shares of what was offered, since the offered rate itself varies by chance.
			BusyRateRatio: load.Ratio(during.AnsweredShare, r.Calm.AnsweredShare),
			BusyP99Ratio:  load.Ratio(during.P99Ms, r.Calm.P99Ms),
			SpareUsed:     load.Ratio(float64(usefulMB)*8, r.SpareMbit*w.Seconds()),
		}
	}
	if r.stormRatios = ratios(storm, r.UsefulMB); s.phones.overtime > 0 {
		r.Overtime = ratios(overtime, r.OvertimeMB)
	}
	r.LateSpareUsed = load.Ratio(float64(r.LateUsefulMB)*8, r.SpareMbit*max(s.window-settlingTime, 0).Seconds())
}

func (s *storm) play(ctx context.Context, p *crowd.Part) error {
	isBusy := func(seat *crowd.Seat) bool { return seat.Index < s.busy && !s.phones.owns(seat) }
	for _, seat := range p.Seats {
		if isBusy(seat) {
			release, _ := seat.Node.Hold()
			defer release()
		}
	}
	sleepers, err := s.phones.queue(ctx, p)
	if err != nil {
		return err
	}
	start, err := s.phones.growth().follow(ctx, p, isBusy)
	if err != nil {
		return err
	}
	_, storm := s.windows(start)
	var paying sync.WaitGroup
	defer paying.Wait()
	paying.Go(func() {
		p.Offer(ctx, p.Env.Random(p.Stream(0)), crowd.Traffic{Window: load.Window{From: start, To: storm.To.Add(s.phones.overtime)}, Rate: func(seat *crowd.Seat) float64 {
			if !isBusy(seat) {
				return 0
			}
			return s.rate / float64((seat.Index+1)*s.members)
		}})
	})
	return s.phones.comeBack(ctx, p, sleepers, storm)
}
