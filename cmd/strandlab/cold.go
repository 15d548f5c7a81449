package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	coldSpacing = 50 * time.Millisecond
	joinSpacing = 250 * time.Millisecond
	// announcedBy is how long before a payment an app says that it is coming.
	announcedBy = time.Second
	// relayDeadFor gives the servers time to leave the dead relay. The links still name it.
	relayDeadFor = 15 * time.Second
)

// cold times payments from sleeping devices into idle strands. Each sample has a strand and a device of its own.
//
// Strand 0 has a trickle of payments, which keeps the circuits between three servers open. Those also store the next
// `samples` strands, and the last `announced` and `queued`, whose devices say that their payments are coming, or queue them.
// Each strand in between has three servers to itself, so it is fully cold.
type cold struct {
	layout                                       crowd.Layout
	samples, fullyCold, announced, queued, joins int
	idle                                         time.Duration
	joiners                                      []int
	behind                                       behind
}

type coldResult struct {
	Network string  `json:"network"`
	IdleS   float64 `json:"idle_s"`
	load.Summary
	FullyCold      load.Summary `json:"fully_cold"`
	FullyColdP99Ms float64      `json:"fully_cold_p99_ms"`
	Announced      load.Summary `json:"announced"`
	AnnouncedP99Ms float64      `json:"announced_p99_ms"`
	Queued         load.Summary `json:"queued"`
	QueuedP99Ms    float64      `json:"queued_p99_ms"`
	// JoinMs is the slowest time from a link to a first commit.
	JoinMs    float64 `json:"join_ms"`
	JoinP50Ms float64 `json:"join_p50_ms"`
	behindFigures
	LoadAverage float64 `json:"load_average"`
	rig.Verdict
}

func coldCommand() *cobra.Command {
	c := &cold{layout: crowd.Layout{Relays: 3, Profile: netlab.Broadband}}
	cmd := scenario("cold", "Times payments from sleeping devices into idle and busy strands, and joining by link", c.run)
	flags := cmd.Flags()
	c.layout.AddFlags(flags)
	flags.IntVar(&c.samples, "samples", 300, "payments into strands whose voters have circuits open")
	flags.IntVar(&c.fullyCold, "fully-cold", 100, "payments into strands whose voters are wholly idle")
	flags.IntVar(&c.announced, "announced", 300, "payments like those of --samples, which the app announces a second earlier")
	flags.IntVar(&c.queued, "queued", 300, "payments like those of --samples, which the app queues and then awaits")
	flags.IntVar(&c.joins, "joins", 20, "joins, with the inviter offline and one relay dead")
	flags.DurationVar(&c.idle, "idle", 2*time.Minute, "how long the strands rest first")
	c.behind.addFlags(cmd)
	cmd.AddCommand(behindCommand())
	cmd.Args = cobra.MatchAll(positive("samples", "fully-cold", "announced", "queued", "joins", "behind", "phones", "rate"), func(*cobra.Command, []string) error {
		if c.layout.Relays < 2 || c.joins > c.samples {
			return fmt.Errorf("cold needs two relays, and no more joins than its %d samples", c.samples)
		}
		return nil
	})
	return cmd
}

func (c *cold) run(ctx context.Context, env rig.Env) (coldResult, error) {
	var plan crowd.Plan
	shared := plan.AddServers(3)
	plan.AddStrand(shared, plan.AddDevices(5))
	for i := range c.samples {
		plan.AddStrand(rotated(shared, i), plan.AddDevices(1))
	}
	for range c.fullyCold {
		plan.AddStrand(plan.AddServers(3), plan.AddDevices(1))
	}
	for i := range c.announced + c.queued {
		plan.AddStrand(rotated(shared, i), plan.AddDevices(1))
	}
	c.joiners = plan.AddDevices(c.joins)
	c.layout.DeviceParts = 1 // links pass from inviter to joiner within it
	r, err := crowd.Run(ctx, env, c.layout.Fit(plan), plan, crowd.Script[coldResult]{Conduct: c.conduct, Device: c.play})
	if err != nil || c.layout.Self != "" { // the last part runs on one machine only
		return r, err
	}
	last, err := c.runBehind(ctx, env)
	r.behindFigures = last.behindFigures
	r.Add(last.Verdict)
	return r, err
}

// runBehind runs the far-behind phones in another process, since that one must move into a namespace of its own.
func (c *cold) runBehind(ctx context.Context, env rig.Env) (r behindResult, _ error) {
	self, err := os.Executable()
	if err != nil {
		return r, err
	}
	cmd := exec.CommandContext(ctx, self, "cold", "behind", "--program", env.Program, "--dir", env.Dir, "--profile", c.layout.Profile.Name,
		fmt.Sprint("--seed=", env.Seed), fmt.Sprint("--behind=", c.behind.mb), fmt.Sprint("--phones=", c.behind.phones), fmt.Sprint("--rate=", c.behind.rate),
		fmt.Sprint("--local=", c.behind.local), fmt.Sprint("--unpaid=", c.behind.unpaid))
	cmd.Stderr, cmd.Cancel = os.Stderr, func() error { return cmd.Process.Signal(os.Interrupt) } // so that it cleans up
	line, err := cmd.Output()
	if unread := json.Unmarshal(line, &r); unread != nil { // with violations it fails, but still has a result
		return r, cmp.Or(err, unread)
	}
	return r, nil
}

// rotated varies which server founds, and so leads, a strand.
func rotated(servers []int, by int) []int {
	return slices.Concat(servers[by%len(servers):], servers[:by%len(servers)])
}

func (c *cold) window(ready time.Time) load.Window {
	return load.Window{To: ready.Add(c.idle)}.After(time.Duration(c.samples+c.fullyCold+c.announced+c.queued) * coldSpacing)
}

func (c *cold) conduct(ctx context.Context, conductor *crowd.Conductor) (coldResult, error) {
	r := coldResult{Network: conductor.Layout.Network(), IdleS: c.idle.Seconds()}
	log.Printf("resting for %v, then paying", c.idle)
	if _, err := conductor.Meet(ctx, "paid"); err != nil {
		return r, err
	}
	r.LoadAverage = rig.LoadAverage()
	if err := conductor.FailRelay(ctx, 0, crowd.Silence); err != nil {
		return r, err
	}
	outcome, err := conductor.Finish(ctx)
	if err != nil {
		return r, err
	}
	window := c.window(conductor.Ready)
	between := func(first, last int) []load.Record {
		return outcome.Select(func(strand int, _ load.Record) bool { return first <= strand && strand <= last })
	}
	r.Summary = load.Summarize(between(1, c.samples), window)
	r.FullyCold = load.Summarize(between(c.samples+1, c.samples+c.fullyCold), window)
	r.Announced = load.Summarize(between(c.samples+c.fullyCold+1, c.samples+c.fullyCold+c.announced), window)
	r.Queued = load.Summarize(between(c.samples+c.fullyCold+c.announced+1, c.samples+c.fullyCold+c.announced+c.queued), window)
	r.AnnouncedP99Ms, r.QueuedP99Ms = r.Announced.P99Ms, r.Queued.P99Ms
	joins := load.Summarize(between(1, c.joins), window.After(time.Hour))
	r.FullyColdP99Ms, r.JoinMs, r.JoinP50Ms, r.Verdict = r.FullyCold.P99Ms, joins.MaxMs, joins.P50Ms, outcome.Verdict
	if joins.AnsweredShare < 1 {
		r.Violate("not every joiner could commit: %v", joins.Misses)
	}
	return r, nil
}

func (c *cold) play(ctx context.Context, p *crowd.Part) error {
	sleepers := p.Seats[len(p.Plan.Strands[0].Members):]
	links, err := inviteJoiners(ctx, sleepers[:c.joins])
	if err != nil {
		return err
	}
	window, random := c.window(p.Ready), p.Env.Random(1)
	var payers sync.WaitGroup
	payers.Go(func() {
		p.Offer(ctx, p.Env.Random(2), crowd.Traffic{
			Window: load.Window{From: p.Ready, To: window.To}, Linger: time.Minute,
			Rate: func(s *crowd.Seat) float64 { return float64(max(1-s.Index, 0)) },
		})
	})
	for i, s := range sleepers {
		start, payment := window.From.Add(time.Duration(i)*coldSpacing), p.Draw(random, s)
		payers.Go(func() {
			pay := p.Pay
			if i >= c.samples+c.fullyCold+c.announced {
				pay = p.PayByQueue
			} else if i >= c.samples+c.fullyCold {
				load.SleepUntil(ctx, start.Add(-announcedBy))
				release, _ := s.Node.Hold()
				defer release()
				s.Strand().Expect()
			}
			load.SleepUntil(ctx, start)
			pay(ctx, s, payment, start, 0)
		})
	}
	payers.Wait()

	relayDied, err := p.Meet(ctx, "paid")
	if err != nil {
		return err
	}
	for i, link := range links {
		start, payment := relayDied.Add(relayDeadFor+time.Duration(i)*joinSpacing), p.Draw(random, sleepers[i])
		payers.Go(func() {
			load.SleepUntil(ctx, start)
			p.Note(sleepers[i].Index, joinAndPay(ctx, p.Node(crowd.Device, c.joiners[i]), link, p.Teller(sleepers[i]), payment, start))
		})
	}
	payers.Wait()
	return nil
}

// inviteJoiners has each of the seats make a link, and go back to sleep.
func inviteJoiners(ctx context.Context, inviters []*crowd.Seat) ([]string, error) {
	links := make([]string, len(inviters))
	err := crowd.Each(ctx, inviters, func(ctx context.Context, s *crowd.Seat) error {
		release, _ := s.Node.Hold()
		defer release()
		invitation, err := s.Strand().Invite(ctx, strandline.InviteOptions{Can: "write"})
		links[slices.Index(inviters, s)] = invitation.Link
		return err
	})
	return links, err
}

// joinAndPay returns the record of a payment whose wait includes the join.
func joinAndPay(ctx context.Context, node *crowd.Node, link string, teller load.Teller, payment load.Payment, start time.Time) load.Record {
	teller.Patience = time.Minute
	release, _ := node.Hold()
	defer release()
	ctx, cancel := context.WithTimeout(ctx, teller.Patience)
	defer cancel()
	strand, err := node.Join(ctx, link, strandline.JoinOptions{As: "newcomer"})
	if err != nil {
		log.Print("join: ", err)
		return load.Record{Payment: payment, Start: start.UnixNano(), End: time.Now().UnixNano(), Outcome: load.Refused, Code: "join_failed"}
	}
	return teller.Pay(ctx, load.Embedded{Strand: strand}, payment, start)
}
