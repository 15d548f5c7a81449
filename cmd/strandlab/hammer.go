package main

import (
	"context"
	"errors"
	"log"
	"slices"
	"sort"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// hammer has many members, each on a relayed device, offer one strand payments in an open loop.
type hammer struct {
	shape            load.Shape
	profile          netlab.Profile
	via              string
	fee              bool
	members, relays  int
	rate             float64
	warmup, duration time.Duration
	profiles         string
}

// urlLevels gives the URL that each --via uses, unless its devices are embedded.
var urlLevels = map[string]client.Level{"http": client.Fresh, "optimistic": client.Optimistic}

var embedders = map[string]func(*testbed.Bed, context.Context, int) ([]load.DB, error){
	"go": (*testbed.Bed).Embed, "mobile": (*testbed.Bed).EmbedPhones, "light": (*testbed.Bed).EmbedLight,
}

type hammerResult struct {
	Shape       load.Shape `json:"shape"`
	Profile     string     `json:"profile"`
	Via         string     `json:"via"`
	Fee         bool       `json:"fee"`
	Members     int        `json:"members"`
	OfferedPerS float64    `json:"offered_per_s"`
	FloorMs     int64      `json:"floor_ms"`
	load.Summary
	WorstMemberShare float64 `json:"worst_member_share"`
	WorstPayeeShare  float64 `json:"worst_payee_share"`
	// FeedBytes is all that a device that only watches receives, IP headers included. Loopback has no such count.
	FeedBytes float64 `json:"feed_bytes_per_payment,omitempty"`
	// These run from the payer's acknowledgement to a live query's update on another device. They can be negative.
	SeenP50Ms float64 `json:"payee_sees_p50_ms"`
	SeenP99Ms float64 `json:"payee_sees_p99_ms"`
	// Elections counts the times that a voter began to lead, from the first payment to the end of the audit.
	Elections   int64               `json:"elections"`
	Costs       map[string]rig.Cost `json:"costs"`
	LoadAverage float64             `json:"load_average"`
	rig.Verdict
}

func hammerCommand() *cobra.Command {
	h := &hammer{shape: load.OneShot, profile: netlab.Broadband}
	cmd := scenario("hammer", "Has many members pay into one strand at once, through relays", h.run)
	flags := cmd.Flags()
	flags.Var(&h.shape, "shape", "how a payment is written")
	flags.Var(&h.profile, "profile", "the links' delay and loss; only loopback runs without root")
	flags.StringVar(&h.via, "via", "go", "go, mobile or light (devices embedded in this process), or a process each and http (the default URL) or optimistic (/optimistic/)")
	flags.BoolVar(&h.fee, "fee", false, "also credit one fee account with every payment")
	flags.IntVar(&h.members, "members", 40, "members who pay, each on a device")
	flags.IntVar(&h.relays, "relays", 2, "relays")
	flags.Float64Var(&h.rate, "rate", 400, "payments offered a second")
	flags.DurationVar(&h.warmup, "warmup", 3*time.Second, "load before measuring")
	flags.DurationVar(&h.duration, "duration", 20*time.Second, "load to measure")
	flags.StringVar(&h.profiles, "cpu-profiles", "", "a folder for CPU profiles")
	cmd.Args = cobra.MatchAll(positive("members", "relays", "rate", "duration"), func(*cobra.Command, []string) error {
		if embedders[h.via] == nil && urlLevels[h.via] == "" {
			return errors.New("--via must be go, mobile, light, http or optimistic")
		}
		return nil
	})
	cmd.PreRunE = isolateUnless(&h.profile)
	return cmd
}

// isolateUnless is isolate for a scenario that runs bare on loopback. The profile is read once the flags have set it.
func isolateUnless(profile *netlab.Profile) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if *profile == netlab.Loopback {
			return nil
		}
		return isolate(cmd, args)
	}
}

func (h *hammer) economy() load.Economy {
	e := load.Economy{Accounts: max(60, h.members), Members: h.members, Numbered: h.shape == load.RowID}
	if h.fee {
		e.Fee = 1
	}
	return e
}

func (h *hammer) run(ctx context.Context, env rig.Env) (r hammerResult, err error) {
	o := testbed.Options{Seed: env.Seed, Profile: h.profile, Bare: h.profile == netlab.Loopback}
	o.Options = devnet.Options{Dir: env.Dir, Program: env.Program, Relays: h.relays, Storage: 3, Devices: 1, Relayed: true}
	embed := embedders[h.via]
	if embed == nil {
		o.Devices += h.members
	}
	log.Printf("starting %d relays, 3 storage nodes and %d devices on %s", h.relays, h.members+1, h.profile)
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return r, err
	}
	defer func() { logFailure(bed.Close()) }()
	if err := bed.DBs(bed.Admin())[0].Batch(ctx, h.economy().Schema()); err != nil {
		return r, err
	}
	// The first device only watches.
	payers, replicas := bed.Applications(urlLevels[h.via], bed.Processes(devnet.Device)[1:]...), bed.DBs(bed.Nodes()...)
	if embed != nil {
		if payers, err = embed(bed, ctx, h.members); err != nil {
			return r, err
		}
		replicas = append(replicas, payers...)
	}
	for _, db := range replicas { // a fresh read waits for the schema
		if _, err := load.ReadLedger(ctx, db); err != nil {
			return r, err
		}
	}
	return h.measure(ctx, env, bed, payers, replicas)
}

func (h *hammer) measure(ctx context.Context, env rig.Env, bed *testbed.Bed, payers, replicas []load.DB) (hammerResult, error) {
	r := hammerResult{
		Shape: h.shape, Profile: h.profile.Name, Via: h.via, Fee: h.fee, Members: h.members,
		OfferedPerS: h.rate, FloorMs: h.profile.Floor().Milliseconds(),
	}
	leader, err := bed.Leader(ctx)
	if err != nil {
		return r, err
	}
	earlier, err := bed.Leaderships(ctx)
	if err != nil {
		return r, err
	}
	log.Printf("offering %.0f %s payments a second through %s for %v", h.rate, h.shape, h.via, h.warmup+h.duration)
	economy, start := h.economy(), time.Now()
	window := load.Window{To: start.Add(h.warmup)}.After(h.duration)
	devices := bed.Processes(devnet.Device)
	costs := observer{h.profiles, leader}.watch(ctx, window, slices.Concat(bed.Processes(devnet.Relay, devnet.Storage), devices[:min(2, len(devices))]))
	payee := watchAsPayee(ctx, bed, devices[0], window)

	var journal load.Journal
	teller, payments := economy.Teller(h.shape), economy.Payments(env.Random(1))
	load.OpenLoop(ctx, env.Random(2), load.Window{From: start, To: window.To}, h.rate, func(start time.Time) func() {
		p := payments.Next()
		return func() { journal.Add(teller.Pay(ctx, payers[p.Payer-1], p, start)) }
	})
	records := journal.Records()
	r.Summary, r.Costs, r.LoadAverage = load.Summarize(records, window), costs(), rig.LoadAverage()
	r.WorstMemberShare, r.WorstPayeeShare = load.WorstMemberShare(records, window, h.members), load.WorstPayeeShare(records, window)
	log.Printf("%.0f answered a second, p50 %.1f ms, p99 %.1f ms; racing for the last credit, and auditing %d replicas",
		r.AnsweredPerS, r.P50Ms, r.P99Ms, len(replicas))

	if r.Verdict, err = economy.RaceForLastCredit(ctx, env.Random(3), h.shape, payers, &journal); err != nil {
		return r, err
	}
	ledger, verdict, err := load.Audit{Economy: economy, Records: journal.Records()}.Replicas(ctx, replicas)
	if err != nil {
		return r, err
	}
	r.Add(verdict)
	view := payee()
	lags := view.lags(ledger, records, window)
	r.SeenP50Ms, r.SeenP99Ms = lags.Ms(0.5), lags.Ms(0.99)
	r.FeedBytes = load.Ratio(float64(view.bytes), r.CommitsPerS*window.Seconds())
	leaderships, err := bed.Leaderships(ctx)
	r.Elections = leaderships - earlier
	return r, errors.Join(err, view.err)
}

// payeeView is what a device that only watches got.
type payeeView struct {
	sightings []sighting
	bytes     int64 // received in the window
	err       error
}

// sighting is the moment at which a live query showed the ledger up to a row.
type sighting struct{ rowID, unixNano int64 }

// watchAsPayee follows the ledger with a live query until its result is called.
func watchAsPayee(ctx context.Context, bed *testbed.Bed, device *devnet.Process, w load.Window) func() payeeView {
	var view payeeView
	received := make(chan int64, 1)
	go func() {
		defer close(received)
		if bed.Lab != nil {
			load.SleepUntil(ctx, w.From)
			before := bed.Host(device).Traffic().ReceivedBytes
			load.SleepUntil(ctx, w.To)
			received <- bed.Host(device).Traffic().ReceivedBytes - before
		}
	}()
	watching, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for result, err := range device.Client().Strand(bed.Strand()).Watch(watching, "SELECT coalesce(max(rowid), 0) FROM ledger") {
			if err != nil && watching.Err() == nil {
				view.err = err
			}
			if len(result.Rows) == 1 {
				rowID, _ := result.Rows[0][0].(int64)
				view.sightings = append(view.sightings, sighting{rowID, time.Now().UnixNano()})
			}
		}
	}()
	return func() payeeView {
		stop()
		<-done
		view.bytes = <-received
		return view
	}
}

// lags returns, for each payment of the window, how long after its acknowledgement it was seen.
func (v payeeView) lags(ledger load.Ledger, records []load.Record, w load.Window) (lags load.Durations) {
	acknowledged := map[load.ID]int64{}
	for _, r := range records {
		if r.Outcome == load.Committed && r.Start >= w.From.UnixNano() {
			acknowledged[r.ID] = r.End
		}
	}
	for _, entry := range ledger.Entries {
		if at, ok := acknowledged[entry.ID]; ok {
			seen := time.Now().UnixNano() // at the soonest
			if i := sort.Search(len(v.sightings), func(i int) bool { return v.sightings[i].rowID >= entry.RowID }); i < len(v.sightings) {
				seen = v.sightings[i].unixNano
			}
			lags = append(lags, time.Duration(seen-at))
		}
	}
	return lags
}
