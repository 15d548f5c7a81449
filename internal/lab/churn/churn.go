// Package churn has a pool's hosts die, leave and join under load, while every admin and the keeper are off.
package churn

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// skew leaves about half of 10,000 strands idle for a minute at a time.
const skew = 0.85

// Scenario describes a run. The process must have been through netlab.Isolate.
type Scenario struct {
	Hosts, Sites, Strands, Devices int
	Profile                        netlab.Profile
	Rate                           float64
	Calm, ReplaceAfter             time.Duration
}

// Result is a run's last line.
type Result struct {
	Hosts   int `json:"hosts"`
	Strands int `json:"strands"`
	// RepairsPerS is that of the slower repair after a death.
	RepairsPerS float64 `json:"repairs_per_s"`
	// Missed counts the payments that got no answer, and Refused those of which any try was refused.
	Payments int `json:"payments"`
	Missed   int `json:"missed"`
	Refused  int `json:"refused"`
	// MigrationsPerS is how fast the payers' devices applied a signed migration to every strand.
	MigrationsPerS float64 `json:"migrations_per_s"`
	Phases         []Phase `json:"phases"`
	LoadAverage    float64 `json:"load_average"`
	rig.Verdict
}

// Phase is one event, and what followed until the pool was at rest.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// Moved counts the strands that left the host, or came to it. After a death, their rate runs from when the pool gave the host up.
	Moved     int     `json:"moved,omitempty"`
	MovedPerS float64 `json:"moved_per_s,omitempty"`
	// Fewest and Most are the strands on one host afterwards. FatalPairs is the share of pairs of hosts that have one in common.
	Fewest     int          `json:"fewest"`
	Most       int          `json:"most"`
	FatalPairs float64      `json:"fatal_pairs"`
	Payments   load.Summary `json:"payments"`
}

// Run runs the scenario.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (r Result, err error) {
	n, err := s.start(ctx, env)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	r = Result{Hosts: s.Hosts, Strands: s.Strands}
	for _, event := range []struct {
		name string
		play func(context.Context, *Phase) error
	}{
		{"calm", func(ctx context.Context, _ *Phase) error { load.SleepUntil(ctx, time.Now().Add(s.Calm)); return nil }},
		{"death", n.kill},
		{"drain", n.drain},
		{"new host and migration", func(ctx context.Context, p *Phase) error {
			var both errgroup.Group
			both.Go(func() error { return n.addHost(ctx, p) })
			both.Go(func() (err error) { r.MigrationsPerS, err = n.migrate(ctx); return err })
			return both.Wait()
		}},
		{"second death", n.kill},
	} {
		p := Phase{Name: event.name}
		if err := n.underLoad(ctx, &p, event.play); err != nil {
			r.Violate("%s: %v", event.name, err)
			break
		}
		r.Add(n.takeCensus(ctx, &p).Of(event.name))
		log.Printf("%+v", p)
		r.Phases = append(r.Phases, p)
	}
	r.LoadAverage = rig.LoadAverage()
	r.sumUp(n.books.Records())
	if r.Add(n.crashes()); r.Violations > 0 {
		return r, ctx.Err()
	}
	log.Print("paying in every strand, and auditing every ledger on each of its hosts")
	ledgers, err := n.audit(ctx)
	r.Add(ledgers)
	return r, err
}

func (r *Result) sumUp(records []load.Record) {
	for _, record := range records {
		if r.Payments++; !record.Answered() {
			r.Missed++
		}
		r.Refused += min(record.Refusals, 1)
	}
	if last := len(r.Phases) - 1; last > 0 {
		r.RepairsPerS = min(r.Phases[1].MovedPerS, r.Phases[last].MovedPerS)
	}
}

func (n *network) underLoad(ctx context.Context, p *Phase, play func(context.Context, *Phase) error) error {
	log.Print(p.Name)
	playing, over := context.WithTimeoutCause(ctx, 2*time.Minute+n.ReplaceAfter+time.Duration(n.Strands)*20*time.Millisecond, errors.New("the pool never came to rest"))
	w := load.Window{From: time.Now()}
	var offering sync.WaitGroup
	offering.Go(func() {
		for second := (load.Window{To: w.From}).After(time.Second); load.SleepUntil(playing, second.From); second = second.After(time.Second) {
			random := n.env.Random(int(n.streams.Add(1)))
			offering.Go(func() { n.books.OfferSkewed(ctx, random, second, n.Rate, skew) })
		}
	})
	err := play(playing, p)
	w.To = time.Now()
	over()
	offering.Wait()
	p.Seconds, p.Payments = load.Ratio(w.Seconds(), 1), load.Summarize(n.books.Records(), w)
	return err
}

func (p *Phase) moved(strands int, since time.Time) {
	p.Moved, p.MovedPerS = strands, load.Ratio(float64(strands), time.Since(since).Seconds())
}

// dismiss picks a host to lose, from a site that has as many as any, and counts its strands.
func (n *network) dismiss() (host *devnet.Process, strands int) {
	sites := map[string]int{}
	for _, h := range n.hosts {
		sites[h.Site]++
	}
	n.env.Random(int(n.streams.Add(1))).Shuffle(len(n.hosts), func(i, j int) { n.hosts[i], n.hosts[j] = n.hosts[j], n.hosts[i] })
	host = slices.MaxFunc(n.hosts, func(a, b *devnet.Process) int { return sites[a.Site] - sites[b.Site] })
	n.hosts = slices.DeleteFunc(n.hosts, func(h *devnet.Process) bool { return h == host })
	for _, holders := range n.holders {
		if slices.Contains(holders, host) {
			strands++
		}
	}
	return host, strands
}

func (n *network) kill(ctx context.Context, p *Phase) error {
	host, strands := n.dismiss()
	if err := host.Kill(); err != nil {
		return err
	}
	if err := n.awaitTable(ctx, func(t table) bool { return t[host.Device].State == "failed" }); err != nil {
		return err
	}
	began := time.Now()
	err := n.awaitReplacement(ctx, host)
	p.moved(strands, began)
	return errors.Join(err, n.awaitRest(ctx, func(table) {}))
}

func (n *network) drain(ctx context.Context, p *Phase) error {
	host, strands := n.dismiss()
	began := time.Now()
	if _, err := host.Client().Drain(ctx); err != nil {
		return err
	}
	err := poll(ctx, func() (bool, error) {
		drain, err := host.Client().Draining(ctx)
		return drain.Remaining == 0, err
	})
	p.moved(strands, began)
	if guests, unlisted := host.Client().Guests(ctx); err == nil && (unlisted != nil || len(guests.Guests) > 0) {
		err = errors.Join(unlisted, fmt.Errorf("the drained host still has %d guests", len(guests.Guests)))
	}
	return errors.Join(err, host.Stop(), n.awaitRest(ctx, func(table) {}))
}

func (n *network) addHost(ctx context.Context, p *Phase) error {
	emptied := n.Processes(devnet.Host)[slices.IndexFunc(n.Processes(devnet.Host), func(h *devnet.Process) bool { return !h.Running() })]
	host, err := n.Add(ctx, devnet.Host)
	if err != nil {
		return err
	}
	host.Site, n.hosts = emptied.Site, append(n.hosts, host)
	began := time.Now()
	if _, err := host.Client().JoinPool(ctx, n.spareLink, strandline.JoinPoolOptions{Site: host.Site}); err != nil {
		return err
	}
	return n.awaitRest(ctx, func(t table) { p.moved(t[host.Device].Strands, began) })
}

// migrate has each strand's payer, who has no right to change the schema, apply a signed migration.
func (n *network) migrate(ctx context.Context) (perS float64, err error) {
	began := time.Now()
	err = rig.EachAtOnce(ctx, n.Strands, atOnce/2, func(ctx context.Context, i int) error {
		return poll(ctx, func() (bool, error) {
			migrated, err := n.payer(i).Migrate(ctx, n.migrations)
			return migrated.Version == 1, err
		})
	})
	return load.Ratio(float64(n.Strands), time.Since(began).Seconds()), err
}
