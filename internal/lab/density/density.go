// Package density measures what a payment costs three small hosts that share many strands, and how many they can take.
// PostgreSQL takes the same payments on the same cores, in turns.
package density

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	hostCount = 3
	// skew gives the busiest of 2,500 strands 6.5% of the payments.
	skew = 0.85
)

// Scenario describes a run. The process must have been through netlab.Isolate.
type Scenario struct {
	Strands, Devices int
	Profile          netlab.Profile
	// Subscribers gives each strand a device with a replica and a live query.
	Subscribers bool
	Postgres    bool
	// Rounds is how often each figure is measured.
	Rounds int
	// Each of the Rates is offered for Duration. The hosts then get at least Settle for the work that they put off.
	Rates            []int
	Duration, Settle time.Duration
	// Trial is how long a rate must be sustained in the search for the capacity. Zero leaves the search out.
	Trial time.Duration
	// Quick makes many strands at once, and doesn't wait beyond Settle for the servers to be idle. It saves minutes when
	// profiling. It is off because the costs then leave out work that was put off. See journal/host-cost.md.
	Quick bool
}

func (s *Scenario) atOnce() int {
	if s.Quick {
		return 8 * rig.StrandsAtOnce
	}
	return rig.StrandsAtOnce
}

// Result is a run's last line. Each of its own figures is the worst of all rates and rounds.
type Result struct {
	Strands     int    `json:"strands"`
	Profile     string `json:"profile"`
	Subscribers bool   `json:"subscribers"`
	// LabCores is how many the load and the relay had. With none they shared the hosts', and no figure means much.
	LabCores int `json:"lab_cores"`
	// The ratios are of Strandline's figure to PostgreSQL's in the same round.
	CPURatio      float64 `json:"cpu_ratio,omitempty"`
	CapacityRatio float64 `json:"capacity_ratio,omitempty"`
	CapacityPerS  float64 `json:"capacity_per_s,omitempty"`
	DiskKB        float64 `json:"disk_kb"`
	RelayKB       float64 `json:"relay_kb"`
	Strandline    Figures `json:"strandline"`
	Postgres      Figures `json:"postgres,omitzero"`
	LoadAverage   float64 `json:"load_average"`
	rig.Verdict
}

// Figures are all of one system's, in the order in which they were measured.
type Figures struct {
	// RestingCores is what the three servers use with no payments.
	RestingCores float64    `json:"resting_cores"`
	Costs        []Cost     `json:"costs"`
	Capacities   []Capacity `json:"capacities,omitempty"`
}

// Run runs the scenario.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (r Result, err error) {
	cores, others, err := divideCores()
	if err != nil {
		return r, err
	}
	r = Result{Strands: s.Strands, Profile: s.Profile.Name, Subscribers: s.Subscribers, LabCores: others}
	economies := drawEconomies(env.Random(0), s.Strands)
	var benches []*bench
	if s.Postgres { // first, since it takes seconds to start or to fail, and the strands take minutes
		p, err := startPostgres(ctx, env, cores, economies)
		if err != nil {
			return r, err
		}
		defer p.Close()
		benches = append(benches, &bench{contender: p, Scenario: s, name: "PostgreSQL", env: env, figures: &r.Postgres})
	}
	h, err := s.startHosts(ctx, env, cores, economies)
	if err != nil {
		return r, err
	}
	defer func() {
		if err := h.Close(); err != nil {
			r.Violate("%v", err)
		}
	}()
	benches = append(benches, &bench{contender: h, Scenario: s, name: "Strandline", env: env, figures: &r.Strandline})

	if err := s.measure(ctx, benches); err != nil {
		return r, err
	}
	r.LoadAverage = rig.LoadAverage()
	r.sumUp()
	err = inTurn(benches, func(b *bench) error {
		log.Printf("auditing every ledger on every replica of %s", b.name)
		verdict, err := b.audit(ctx)
		r.Add(verdict.Of(b.name))
		return err
	})
	return r, err
}

// divideCores returns a core for each host, and confines this process to the others, if there are any.
func divideCores() (hosts []int, others int, err error) {
	cores, err := rig.Cores()
	if err != nil {
		return nil, 0, err
	}
	if len(cores) <= hostCount {
		log.Printf("with only %d cores the hosts can't have their own, so only the audit counts", len(cores))
		return slices.Repeat(cores, hostCount)[:hostCount], 0, nil
	}
	return cores[:hostCount], len(cores) - hostCount, rig.Confine(os.Getpid(), cores[hostCount:]...)
}

func newBooks(economies []load.Economy) load.Books {
	books := make(load.Books, len(economies))
	for i, e := range economies {
		books[i] = load.NewBook(e)
	}
	return books
}

// measure takes the costs first, so that they don't depend on how much the search for the capacity has added to the ledgers.
func (s *Scenario) measure(ctx context.Context, benches []*bench) error {
	if err := inTurn(benches, func(b *bench) error { return b.warmUp(ctx) }); err != nil {
		return err
	}
	for _, rate := range slices.Repeat(s.Rates, s.Rounds) {
		if err := inTurn(benches, func(b *bench) error { return b.measureCost(ctx, float64(rate)) }); err != nil {
			return err
		}
	}
	if s.Trial == 0 {
		return nil
	}
	return inTurn(slices.Repeat(benches, s.Rounds), func(b *bench) error { return b.measureCapacity(ctx, float64(slices.Max(s.Rates))) })
}

func inTurn(benches []*bench, step func(*bench) error) error {
	for _, b := range benches {
		if err := step(b); err != nil {
			return fmt.Errorf("%s: %w", b.name, err)
		}
	}
	return nil
}

func (r *Result) sumUp() {
	for _, c := range r.Strandline.Costs {
		r.DiskKB, r.RelayKB = max(r.DiskKB, c.DiskKB), max(r.RelayKB, c.RelayKB)
	}
	for i, theirs := range r.Postgres.Costs {
		r.CPURatio = max(r.CPURatio, load.Ratio(r.Strandline.Costs[i].CPUMs, theirs.CPUMs))
	}
	for _, c := range r.Strandline.Capacities {
		r.CapacityPerS = min(cmp.Or(r.CapacityPerS, c.PerS), c.PerS)
	}
	for i, theirs := range r.Postgres.Capacities {
		ratio := load.Ratio(r.Strandline.Capacities[i].PerS, theirs.PerS)
		r.CapacityRatio = min(cmp.Or(r.CapacityRatio, ratio), ratio)
	}
}
