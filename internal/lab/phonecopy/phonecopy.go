// Package phonecopy has one phone copy a strand of random bytes while it pays, and the kernel's TCP cross the same link in turn.
package phonecopy

import (
	"context"
	"fmt"
	"log"
	"math"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// Scenario describes a run.
type Scenario struct {
	Profile netlab.Profile
	// Megabytes is the strand's size. Zero is a little more than the link can carry in one Duration.
	Megabytes int
	// Rate is the phone's payments a second.
	Rate float64
	// Each of the Rounds is a calm, a copy and a download by TCP, of one Duration each.
	Rounds   int
	Duration time.Duration
}

// Result is a run's last line.
type Result struct {
	Profile   string `json:"profile"`
	Megabytes int    `json:"megabytes"`
	// TCP names the kernel's congestion control.
	TCP string `json:"tcp"`
	// KBPerS and TCPShare are those of the worst rounds.
	KBPerS   float64 `json:"kb_per_s"`
	TCPShare float64 `json:"tcp_share"`
	// These are how much longer payments waited during the copies than in the calms.
	AddedP50Ms  float64 `json:"added_p50_ms"`
	AddedP99Ms  float64 `json:"added_p99_ms"`
	Rounds      []Round `json:"rounds"`
	LoadAverage float64 `json:"load_average"`
	rig.Verdict
}

// Round is one comparison.
type Round struct {
	Calm Spell `json:"calm"`
	Copy Spell `json:"copy"`
	TCP  Spell `json:"tcp"`
}

// Spell is what the phone fetched for a while, and how its payments fared meanwhile.
type Spell struct {
	// KBPerS counts useful bytes, and WireKBPerS all that reached the phone.
	KBPerS     float64 `json:"kb_per_s"`
	WireKBPerS float64 `json:"wire_kb_per_s"`
	load.Summary

	waits load.Durations
}

// Run runs the scenario.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (r Result, err error) {
	o := testbed.Options{Seed: env.Seed, Profile: s.Profile}
	o.Options = devnet.Options{Dir: env.Dir, Program: env.Program, Relays: 1, Storage: 3, Devices: 1, Relayed: true}
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return r, err
	}
	defer func() {
		if err := bed.Close(); err != nil {
			r.Violate("%v", err)
		}
	}()
	r = Result{Profile: s.Profile.Name, Megabytes: s.megabytes()}
	p := newPhone(env, bed, s, r.Megabytes)
	if err := p.prepare(ctx); err != nil {
		return r, err
	}
	// Relays add no delay, so a host on the storage's link is as far from the phone as a donor is.
	server, err := bed.Lab.AddHost("tcp", netlab.None, s.Profile.Storage)
	if err != nil {
		return r, err
	}
	source, err := startTCPSource(ctx, server)
	if err != nil {
		return r, err
	}
	defer source.Close()
	r.TCP = source.control
	for i := range s.Rounds {
		round, err := p.round(ctx, source)
		if err != nil {
			return r, fmt.Errorf("round %d: %w", i+1, err)
		}
		log.Printf("the copy got %.0f kB/s and %s %.0f; a payment's median was %.0f ms in the calm, %.0f beside the copy and %.0f beside TCP",
			round.Copy.KBPerS, r.TCP, round.TCP.KBPerS, round.Calm.P50Ms, round.Copy.P50Ms, round.TCP.P50Ms)
		r.Rounds = append(r.Rounds, round)
	}
	r.sumUp()
	log.Print("finishing the copy, and auditing every replica")
	r.Verdict, err = p.audit(ctx)
	return r, err
}

func (s *Scenario) megabytes() int {
	if s.Megabytes > 0 {
		return s.Megabytes
	}
	return 1 + int(1.1*s.Duration.Seconds()*float64(s.Profile.Device.Down)/8e6)
}

func (r *Result) sumUp() {
	r.KBPerS, r.TCPShare, r.LoadAverage = math.MaxFloat64, math.MaxFloat64, rig.LoadAverage()
	var calm, copying load.Durations
	for _, round := range r.Rounds {
		r.KBPerS, r.TCPShare = min(r.KBPerS, round.Copy.KBPerS), min(r.TCPShare, load.Ratio(round.Copy.KBPerS, round.TCP.KBPerS))
		calm, copying = append(calm, round.Calm.waits...), append(copying, round.Copy.waits...)
	}
	r.AddedP50Ms, r.AddedP99Ms = math.Round(copying.Ms(0.5)-calm.Ms(0.5)), math.Round(copying.Ms(0.99)-calm.Ms(0.99))
}
