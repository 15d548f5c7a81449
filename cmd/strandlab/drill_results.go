package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/hop"
)

type drillResult struct {
	Network string  `json:"network"`
	Scale   float64 `json:"scale"`
	Slice   bool    `json:"slice,omitempty"`
	// HostsInMemory says that the servers' folders have no disk, so that their syncs cost nothing.
	HostsInMemory bool `json:"hosts_in_memory,omitempty"`
	Devices       int  `json:"devices"`
	Strands       int  `json:"strands"`
	// Each of these is the worst of the phases at the usual load.
	AnsweredShare float64 `json:"answered_share"`
	AnsweredPerS  float64 `json:"answered_per_s"`
	BusyP99Ms     float64 `json:"busy_p99_ms"`
	ColdP99Ms     float64 `json:"cold_p99_ms"`
	// RecoveredS is the worst of all phases.
	RecoveredS  float64         `json:"recovered_s"`
	CalmP50Ms   float64         `json:"calm_p50_ms"`
	CalmP99Ms   float64         `json:"calm_p99_ms"`
	Levelling   crowd.Levelling `json:"levelling"`
	Phases      []phaseResult   `json:"phases"`
	Replicas    int             `json:"audited_replicas"`
	LoadAverage float64         `json:"load_average"`
	// PeakMemoryMB is the most that any machine had in use, for anyone, until the audit.
	PeakMemoryMB int64      `json:"peak_memory_mb"`
	Seconds      runSeconds `json:"seconds"`
	// ElectionsPerS has each phase's, in order.
	ElectionsPerS []map[string]float64 `json:"elections_per_s"`
	// DiskStalls counts the times that a device's disk held up its closing or opening.
	DiskStalls int `json:"disk_stalls"`
	rig.Verdict

	headlined bool
}

// runSeconds divides a run's time. Forming includes levelling, and growing is whatever else comes before the load.
type runSeconds struct {
	Forming float64 `json:"forming"`
	Growing float64 `json:"growing"`
	Phases  float64 `json:"phases"`
	Audit   float64 `json:"audit"`
}

func secondsSince(moment time.Time) float64 { return time.Since(moment).Round(time.Second).Seconds() }

// describe notes all that is known when the load starts.
func (r *drillResult) describe(d *drill, c *crowd.Conductor, start time.Time) {
	r.Network, r.Scale, r.Slice = c.Layout.Network(), d.scale, d.slice
	r.HostsInMemory = !c.Layout.Spread() && rig.IsInMemory(cmp.Or(c.Layout.Data, c.Env.Dir))
	r.Seconds.Forming, r.Seconds.Growing = c.Formed.Round(time.Second).Seconds(), start.Sub(c.Ready).Round(time.Second).Seconds()
}

type phaseResult struct {
	Name     string  `json:"name"`
	Multiple float64 `json:"multiple"`
	// RecoveredS runs from the start of a fault, or from the end of an overload. It is the whole time if Recovered is false.
	RecoveredS float64 `json:"recovered_s"`
	Recovered  bool    `json:"recovered"`
	// Tainted says that the network had not recovered when the phase began.
	Tainted bool `json:"tainted,omitempty"`
	// RestedS is how long the rest afterwards lasted. Lulled says that it was not enough, so that the load was stopped for a while.
	RestedS    float64      `json:"rested_s,omitempty"`
	Lulled     bool         `json:"lulled,omitempty"`
	PerPayment paymentCost  `json:"per_payment"`
	All        load.Summary `json:"all"`
	// Busy is the payments by online devices into busy strands, and Cold those by devices that had no socket open.
	Busy load.Summary `json:"busy"`
	Cold load.Summary `json:"cold"`
	// These are the cold payments into busy strands, and into those that grew while the payer slept.
	ColdInBusy load.Summary `json:"cold_in_busy,omitzero"`
	ColdBehind load.Summary `json:"cold_behind,omitzero"`
	// Struck is the payments into a dead server's strands, and Spared the rest.
	Struck load.Summary                  `json:"struck,omitzero"`
	Spared load.Summary                  `json:"spared,omitzero"`
	Rest   load.Summary                  `json:"rest,omitzero"`
	Costs  map[crowd.Role]crowd.RoleCost `json:"costs"`
	// Where is what ran out, and Tail why the slowest payments were slow.
	Where map[crowd.Role]crowd.Breakdown `json:"where,omitempty"`
	Tail  map[string]crowd.Circumstance  `json:"tail,omitempty"`
	// ByFounder divides All by the server that founded each strand, and usually leads it.
	ByFounder []load.Summary `json:"by_founder"`
}

// paymentCost is all that a role spent in a phase, for each payment answered.
type paymentCost struct {
	ServersMs float64     `json:"servers_ms"`
	DevicesMs float64     `json:"devices_ms"`
	RelaysMs  float64     `json:"relays_ms"`
	RelaysKB  float64     `json:"relays_kb"`
	Relayed   relayedCost `json:"relayed"`
}

// relayedCost divides what the relays sent for each payment. Headers are those of IP, UDP and the relay, with its own answers.
type relayedCost struct {
	Packets   float64 `json:"packets"`
	VotersKB  float64 `json:"voters_kb"`
	LiveKB    float64 `json:"live_kb"`
	FeedsKB   float64 `json:"feeds_kb"`
	CatchUpKB float64 `json:"catch_up_kb"`
	HeadersKB float64 `json:"headers_kb"`
}

func costOfEach(costs map[crowd.Role]crowd.RoleCost, paymentsPerS float64) paymentCost {
	each := func(perSecond float64) float64 { return load.Ratio(perSecond, paymentsPerS) }
	milliseconds := func(role crowd.Role) float64 { return each(1000 * costs[role].Cores) }
	relays := costs[crowd.Relay]
	kilobytes := func(class hop.Class) float64 { return each(relays.Relayed[class.String()] / 1000) }
	sent := each(relays.SentMbit * 1000 / 8)
	r := relayedCost{each(relays.Relayed[crowd.Packets]), kilobytes(hop.Quorum), kilobytes(hop.Live), kilobytes(hop.Feed), kilobytes(hop.Bulk), 0}
	r.HeadersKB = load.Ratio(max(sent-r.VotersKB-r.LiveKB-r.FeedsKB-r.CatchUpKB, 0), 1)
	return paymentCost{milliseconds(crowd.Storage), milliseconds(crowd.Device), milliseconds(crowd.Relay), sent, r}
}

// electionsPerS divides those that the servers won by cause.
func (p phaseResult) electionsPerS() map[string]float64 {
	byCause := map[string]float64{}
	for name, rate := range p.Where[crowd.Storage].Counts {
		if cause, is := strings.CutPrefix(name, "elections."); is {
			byCause[cause] = rate
		}
	}
	return byCause
}

func (r *drillResult) add(p phaseResult) {
	r.ElectionsPerS = append(r.ElectionsPerS, p.electionsPerS())
	r.Phases, r.RecoveredS = append(r.Phases, p), max(r.RecoveredS, p.RecoveredS)
	if p.Multiple > 1 {
		return
	}
	if !r.headlined {
		r.AnsweredShare, r.AnsweredPerS, r.headlined = p.All.AnsweredShare, p.All.AnsweredPerS, true
	}
	r.AnsweredShare, r.AnsweredPerS = min(r.AnsweredShare, p.All.AnsweredShare), min(r.AnsweredPerS, p.All.AnsweredPerS)
	r.BusyP99Ms, r.ColdP99Ms = max(r.BusyP99Ms, p.Busy.P99Ms), max(r.ColdP99Ms, p.Cold.P99Ms)
}

// audit ends the run.
func (r *drillResult) audit(ctx context.Context, c *crowd.Conductor) error {
	began := time.Now()
	outcome, err := c.Finish(ctx)
	r.PeakMemoryMB, r.Seconds.Audit = outcome.PeakMemoryMB(), secondsSince(began)
	r.Levelling, r.Replicas, r.DiskStalls, r.Verdict = c.Levelling, outcome.Replicas, outcome.DiskStalls, outcome.Verdict
	return err
}

func (p phaseResult) String() string {
	lines := []string{fmt.Sprintf("RESULT %s: %.2f%% answered, goodput %.0f/s; p99 %.0f ms, busy %.0f, cold %.0f; recovered: %v after %.1f s; each payment %+v; elections a second %v",
		p.Name, 100*p.All.AnsweredShare, p.All.GoodputPerS, p.All.P99Ms, p.Busy.P99Ms, p.Cold.P99Ms, p.Recovered, p.RecoveredS, p.PerPayment, p.electionsPerS())}
	for _, role := range slices.Sorted(maps.Keys(p.Where)) {
		lines = append(lines, fmt.Sprintf("  %s: %s", role, p.Where[role]))
	}
	return strings.Join(lines, "\n")
}

func (d *drill) sumUp(c *crowd.Conductor, p phase, outcome crowd.Outcome) phaseResult {
	counts, busiest := p.counts(c), slices.Index(d.rates, slices.Max(d.rates))
	of := func(keep func(strand int, class uint8) bool) load.Summary {
		kept := outcome.Select(func(strand int, r load.Record) bool { return keep(strand, r.Class) && counts(strand, r) })
		if len(kept) == 0 {
			return load.Summary{}
		}
		return load.Summarize(kept, p.Window)
	}
	r := phaseResult{Name: p.Name, Multiple: p.multiple, Costs: outcome.Costs(p.Window)}
	r.All = of(func(int, uint8) bool { return true })
	r.Busy = of(func(strand int, class uint8) bool { return class == crowd.Awake && d.isBusy(strand) })
	r.Cold = of(func(_ int, class uint8) bool { return class == crowd.Woken })
	r.ColdInBusy = of(func(strand int, class uint8) bool { return class == crowd.Woken && d.isBusy(strand) })
	r.ColdBehind = of(func(strand int, class uint8) bool { return class == crowd.Woken && c.Plan.Strands[strand].Grows })
	if p.breakdown[crowd.Storage] != "" {
		r.Struck = of(func(strand int, _ uint8) bool { return p.strikes(c, strand) })
		r.Spared = of(func(strand int, _ uint8) bool { return !p.strikes(c, strand) })
	}
	for server := range c.Plan.Servers {
		r.ByFounder = append(r.ByFounder, of(func(strand int, _ uint8) bool { return c.Plan.Strands[strand].Servers[0] == server }))
	}
	r.Where, r.Tail = outcome.Breakdowns(p.Window), c.Tail(outcome, p.Window, counts, map[string]crowd.Trait{
		"busy_strand":    func(strand int, _ load.Record) bool { return d.isBusy(strand) },
		"busiest_strand": func(strand int, _ load.Record) bool { return strand == busiest },
		"founder_struck": func(strand int, _ load.Record) bool {
			return p.breakdown[crowd.Storage] != "" && c.Layout.PartOf(crowd.Storage, c.Plan.Strands[strand].Servers[0]) == victim(c.Layout, crowd.Storage)
		},
	})
	r.PerPayment = costOfEach(r.Costs, r.All.AnsweredPerS)
	return r
}
