package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"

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
	// oneMachineScale is the default where no machines are named.
	oneMachineScale = 0.1
	// A quarter has three hosts. A seventh of its devices is as large a share as 15,000 of 110,000.
	// Each host stores a quarter of the ten strands to which phones return. Together the phones lack five times what they can fetch in a storm.
	tallyfieldSlice = "--scale 0.25 --relays 7 --phone-strands 3 --behind-mb 20 --phases steady,relay-death,server-death,storm,x3 " + sliceTimes
)

const (
	// sliceDeviceBytes is enough, since few of a slice's sleepers have the time to catch up.
	sliceDeviceBytes = 40e9
	// The devices' heaps hold 30 GB, and so can't be let to double.
	sliceDeviceGarbage = 30
)

// tallyfield runs the whole network through its phases.
type tallyfield struct {
	drill
	without   []string
	largestMB int
	phones    phones

	size   population
	growth growth
}

type tallyfieldResult struct {
	drillResult
	Without []string     `json:"without,omitempty"`
	Storm   phonesResult `json:"storm,omitzero"`
}

func tallyfieldCommand() *cobra.Command {
	t := &tallyfield{phones: phones{strands: 10, behindMB: 100, queued: 50}, drill: drill{
		layout: crowd.Layout{Relays: 12, Profile: netlab.Broadband, ServerCores: 2}, auditShare: 1,
		phases:    []string{steadyPhase, herdPhase, relayDeathPhase, relayCrawlPhase, serverDeathPhase, stormPhase, "x4", "x10"},
		ownPhases: []string{herdPhase, stormPhase},
	}}
	cmd := scenario("tallyfield", "Runs the whole network: at its peak, far beyond it, and through each failure", t.run)
	t.addFlags(cmd, "110,000 devices, 25,000 strands and 6,000 payments a second", oneMachineScale, tallyfieldSlice)
	flags := cmd.Flags()
	t.phones.addFlags(flags)
	flags.Lookup("phones").Usage += " (default: 5,000 times the scale)"
	flags.IntVar(&t.size.servers, "servers", 0, "storage servers (default: 12 times the scale, and at least 3)")
	flags.IntVar(&t.largestMB, "largest-mb", 0, "the size of the largest strand (default: 2,000 times the scale)")
	flags.StringSliceVar(&t.without, "without", nil, "to find a cause, leave out some of: "+fmt.Sprint(habits))
	cmd.Args = cobra.MatchAll(cmd.Args, positive("phone-strands"), func(*cobra.Command, []string) error {
		if min(t.size.servers, t.phones.count, t.largestMB) < 0 {
			return errNegativeSize
		}
		return among("without", t.without, habits)
	})
	return cmd
}

// fit turns the scale into sizes.
func (t *tallyfield) fit() {
	t.drill.fit(oneMachineScale)
	scaled := t.scaled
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
	if t.size.busiest = min(whole.busiest, t.size.rate/4); t.slice { // some hosts have the whole of it
		t.size.busiest = min(whole.busiest, t.size.rate/3)
	}
	t.rates = t.size.rates()
}

// plan is the same whatever the phases are, so that a kept network serves them all.
func (t *tallyfield) plan(random *rand.Rand) crowd.Plan {
	plan := t.size.plan(random)
	plan.Tables, plan.Varied = []load.Statement{chatTable}, true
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
			spurt.freshMB = 0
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
	if t.layout.DeviceBytes = t.growth.deviceBytes(plan); t.slice {
		t.layout.DeviceBytes = min(t.layout.DeviceBytes, sliceDeviceBytes)
		t.layout.DeviceGarbage = sliceDeviceGarbage
	}
	script := crowd.Script[tallyfieldResult]{Conduct: t.conduct, Relay: t.playRelay, Storage: t.playStorage, Device: t.playDevices}
	return crowd.Run(ctx, env, t.layout.Fit(plan), plan, script)
}

func (t *tallyfield) conduct(ctx context.Context, c *crowd.Conductor) (r tallyfieldResult, err error) {
	r.Devices, r.Strands, r.Without = t.size.devices, t.size.strands, t.without
	start, err := t.growth.conduct(ctx, c)
	if err != nil {
		return r, err
	}
	err = t.conductPhases(ctx, c, start, &r.drillResult, func(p phase, _ crowd.Outcome) (err error) {
		if p.Name == stormPhase {
			r.Storm, err = t.phones.sumUp(ctx, c, p.Window)
			logJSON("the phones", r.Storm)
		}
		return err
	})
	if err != nil {
		return r, err
	}
	err = r.audit(ctx, c)
	return r, err
}

func (t *tallyfield) playStorage(ctx context.Context, p *crowd.Part) error {
	if _, err := t.growth.lead(ctx, p); err != nil {
		return err
	}
	return serve(ctx, p, func(crowd.Stage) {})
}
