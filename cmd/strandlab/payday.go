package main

import (
	"context"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Payday's whole size.
const (
	paydayStrands, paydayMarkets, paydayServers = 50000, 100, 15
	paydayRate, busiestMarket, busiestSmall     = 2500, 100, 2
	marketsShare                                = 0.1
)

const (
	leastSmall, mostSmall = 10, 30
	// Every phone of one small strand in replicaEvery keeps a replica. So does one device in stallEvery of a market, which stays online.
	replicaEvery, stallEvery      = 10, 40
	sleepersPerPart, slicePerPart = 40000, 10000
	oneMachinePayday              = 0.02
	// A fifth has three hosts. Its three relays have a fifth of the bandwidth of twelve.
	paydaySlice = "--scale 0.2 --relays 3 --cap-mbit 12.8 --phases steady,both-die,x1.6 " + sliceTimes
)

// payday is a million members on small hosts and thin relays, nearly all of whom open their app to pay.
// The small strands come first in its plan, and then the markets.
type payday struct {
	drill
	servers, marketSize int
	capMbit             float64

	small, markets int
}

type paydayResult struct {
	drillResult
	// RelaysKB is that of the last steady phase, as if every phone of a small strand kept a replica.
	RelaysKB float64        `json:"relays_kb"`
	Payers   []payersResult `json:"payers"`
}

// payersResult divides a phase's payments by who made them.
type payersResult struct {
	Phase   string      `json:"phase"`
	Light   payersOfOne `json:"light"`
	Replica payersOfOne `json:"replica"`
	Market  payersOfOne `json:"market"`

	window load.Window
}

type payersOfOne struct {
	load.Summary
	// WakingKB is what a device sent and received from opening to closing.
	Wakings  int     `json:"wakings"`
	WakingKB float64 `json:"waking_kb"`
}

func paydayCommand() *cobra.Command {
	d := &payday{drill: drill{
		layout:     crowd.Layout{Relays: 12, Profile: netlab.LTE, FormsFast: true, CapsOnlyRelays: true, ServerMB: 4000, ServerCores: 1},
		auditShare: 1, phases: []string{steadyPhase, bothDiePhase},
	}}
	cmd := scenario("payday", "Runs a million members on small hosts and thin relays, and loses one of each", d.run)
	d.addFlags(cmd, "1,200,000 devices, 50,100 strands and 2,500 payments a second", oneMachinePayday, paydaySlice)
	flags := cmd.Flags()
	flags.IntVar(&d.servers, "servers", 0, "storage servers (default: 15 times the scale, and at least 3)")
	flags.IntVar(&d.marketSize, "market-size", 2000, "the members of each market")
	flags.Float64Var(&d.capMbit, "cap-mbit", 16, "the uplink of each relay during the phases (0: no cap)")
	cmd.Args = cobra.MatchAll(cmd.Args, positive("market-size"), func(*cobra.Command, []string) error {
		if d.servers < 0 || !(d.capMbit >= 0) {
			return errNegativeSize
		}
		return nil
	})
	return cmd
}

func (d *payday) run(ctx context.Context, env rig.Env) (paydayResult, error) {
	d.fit(oneMachinePayday)
	log.Printf("running at %g of Payday's size", d.scale)
	plan, l := d.plan(), &d.layout
	if l.StorageParts == 0 {
		l.StorageParts = plan.Servers
	}
	if machines := max(len(l.DeviceMachines), 1); l.DeviceParts == 0 {
		l.DeviceParts = machines * max(plan.Devices/machines/sleepersPerPart+1, min(plan.Devices/1000, 4))
		if d.slice { // enough to keep the machine busy while they join
			l.DeviceParts = max(l.DeviceParts, plan.Devices/slicePerPart)
		}
	}
	l.Cap, l.DeviceBytes = netlab.Rate(d.capMbit*float64(netlab.Mbit)), int64(plan.Devices/replicaEvery+1)*1e6
	script := crowd.Script[paydayResult]{Conduct: d.conduct, Relay: d.playRelay, Storage: d.playStorage, Device: d.playDevices}
	return crowd.Run(ctx, env, *l, plan, script)
}

// plan also sets the rates. It doesn't depend on the seed, so that a kept network serves them all.
func (d *payday) plan() crowd.Plan {
	if d.servers == 0 {
		d.servers = d.scaled(paydayServers, 3)
	}
	d.small, d.markets = d.scaled(paydayStrands, 2), d.scaled(paydayMarkets, 1)
	rate := paydayRate * d.scale
	small := population{strands: d.small, servers: d.servers, rate: rate * (1 - marketsShare), busiest: min(busiestSmall, rate/4)}
	markets := population{strands: d.markets, rate: rate * marketsShare, busiest: min(busiestMarket, rate*marketsShare/float64(min(d.markets, 2)))}
	d.rates = slices.Concat(small.rates(), markets.rates())

	plan := crowd.Plan{Servers: d.servers, Settled: true, Varied: true}
	for index := range d.small + d.markets {
		size := d.marketSize
		if !d.isMarket(index) {
			size = leastSmall + index%(mostSmall-leastSmall+1)
		}
		plan.AddStrand(small.serversOf(index), plan.AddDevices(size))
		plan.Strands[index].Economy.Accounts = max(size, leastMembers)
		for member := 1; member <= size; member++ {
			kind := crowd.Light
			if d.keepsReplicas(index) || d.isStall(index, member) {
				kind = crowd.Closing
			}
			plan.Kinds = append(plan.Kinds, kind)
		}
	}
	return plan
}

func (d *payday) isMarket(strand int) bool { return strand >= d.small }

func (d *payday) keepsReplicas(strand int) bool {
	return !d.isMarket(strand) && strand%replicaEvery == replicaEvery/2
}

// isStall picks other members in each market. Devices are dealt to processes in turn, so a few processes would get them all.
func (d *payday) isStall(strand, member int) bool {
	return d.isMarket(strand) && (member+strand-d.small)%stallEvery == 1
}

// groupOf returns the figures to which a strand's payers belong.
func (d *payday) groupOf(r *payersResult, strand int) *payersOfOne {
	switch {
	case d.isMarket(strand):
		return &r.Market
	case d.keepsReplicas(strand):
		return &r.Replica
	default:
		return &r.Light
	}
}

const missed = "missed"

func (d *payday) conduct(ctx context.Context, c *crowd.Conductor) (r paydayResult, err error) {
	r.Devices, r.Strands = c.Plan.Devices, len(c.Plan.Strands)
	if _, err := c.Meet(ctx, missed); err != nil {
		return r, err
	}
	log.Print("links are to get their delays and caps now")
	if err := c.CapLinks(ctx); err != nil {
		return r, err
	}
	load.SleepUntil(ctx, time.Now().Add(d.warmup/4)) // the relays restart with their caps, and the hosts must find them again
	start, err := c.Meet(ctx, inPlace)
	if err != nil {
		return r, err
	}
	err = d.conductPhases(ctx, c, start, &r.drillResult, func(p phase, during crowd.Outcome) error {
		payers := payersResult{Phase: p.Name, window: p.Window}
		for _, group := range []*payersOfOne{&payers.Light, &payers.Replica, &payers.Market} {
			group.Summary = load.Summarize(during.Select(func(strand int, _ load.Record) bool { return d.groupOf(&payers, strand) == group }), p.Window)
		}
		r.Payers = append(r.Payers, payers)
		return nil
	})
	if err != nil {
		return r, err
	}
	wakings, err := crowd.Gather[[]crowd.Waking](ctx, &c.Crowd, "wakings", c.Layout.Parts(crowd.Device))
	if err != nil {
		return r, err
	}
	d.countBytes(&r, slices.Concat(wakings...))
	logJSON("the payers", r.Payers)
	err = r.audit(ctx, c)
	return r, err
}

// countBytes charges each waking of a light device in a small strand as much as one with a replica took.
func (d *payday) countBytes(r *paydayResult, wakings []crowd.Waking) {
	for i := range r.Payers {
		payers, bytes := &r.Payers[i], map[*payersOfOne]int{}
		for _, w := range wakings {
			if group := d.groupOf(payers, w.Strand); w.At.After(payers.window.From) && w.At.Before(payers.window.To) {
				group.Wakings, bytes[group] = group.Wakings+1, bytes[group]+w.Bytes
			}
		}
		for group, total := range bytes {
			group.WakingKB = load.Ratio(total, 1000*group.Wakings)
		}
		if phase := r.Phases[i]; phase.Name == steadyPhase {
			spared := max(payers.Replica.WakingKB-payers.Light.WakingKB, 0) * float64(payers.Light.Wakings)
			r.RelaysKB = load.Ratio(phase.PerPayment.RelaysKB+load.Ratio(spared, float64(phase.All.Offered)), 1)
		}
	}
}

func (d *payday) playStorage(ctx context.Context, p *crowd.Part) error {
	if err := d.leaveBehind(ctx, p); err != nil {
		return err
	}
	if _, err := p.Meet(ctx, missed); err != nil {
		return err
	}
	if _, err := p.Meet(ctx, inPlace); err != nil {
		return err
	}
	return serve(ctx, p, func(crowd.Stage) {})
}

// leaveBehind makes the payments that each phone has missed. In the long run that is one by each other member,
// on average, but a run of minutes would see hardly any.
func (d *payday) leaveBehind(ctx context.Context, p *crowd.Part) error {
	return crowd.Each(ctx, p.Seats, func(ctx context.Context, s *crowd.Seat) error {
		if s.Rank > 0 || !d.keepsReplicas(s.Index) || d.formOnly {
			return nil
		}
		economy := p.Plan.Strands[s.Index].Economy
		payments := economy.Payments(p.Env.Random(-1 - s.Index))
		for range economy.Members - 1 {
			p.Note(s.Index, p.Teller(s).PayImpatiently(ctx, s.DB(), payments.Next(), time.Now()))
		}
		return nil
	})
}

func (d *payday) playDevices(ctx context.Context, p *crowd.Part) error {
	if _, err := p.Meet(ctx, missed); err != nil {
		return err
	}
	for _, s := range p.Seats {
		if s.Unaudited = !d.isAudited(s) || s.Index > 0 && s.Node.Kind == crowd.Light; d.isStall(s.Index, s.Member) {
			release, _ := s.Node.Hold()
			defer release()
		}
	}
	start, err := p.Meet(ctx, inPlace)
	if err != nil {
		return err
	}
	pay := func(ctx context.Context, s *crowd.Seat, payment load.Payment, start time.Time, linger time.Duration) load.Record {
		r := p.PayImpatiently(ctx, s, payment, start, linger)
		if d.keepsReplicas(s.Index) && r.Answered() {
			p.Count("balance", showBalance(ctx, s))
		}
		return r
	}
	streams := 0
	err = d.offerLoad(ctx, p, start, people{
		traffic: func(multiple float64) crowd.Traffic {
			return crowd.Traffic{Pay: pay, Rate: func(s *crowd.Seat) float64 {
				return multiple * d.share * d.rates[s.Index] / float64(len(p.Plan.Strands[s.Index].Members))
			}}
		},
		random:  func() *rand.Rand { streams++; return p.Env.Random(p.Stream(streams - 1)) },
		prepare: func(phase) {},
	})
	if err != nil {
		return err
	}
	load.SleepUntil(ctx, time.Now().Add(d.linger+time.Second))
	return crowd.Report(ctx, p, "wakings", p.Wakings())
}

// showBalance makes a phone catch up.
func showBalance(ctx context.Context, s *crowd.Seat) error {
	release, _ := s.Node.Hold()
	defer release()
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	_, err := s.DB().Query(ctx, strandline.SQL("SELECT balance, strand_position() FROM account WHERE id = ?", s.Member))
	return err
}
