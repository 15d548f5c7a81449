package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/peers"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// peak finds one strand's ceiling, or a peer's, with closed-loop clients on loopback.
type peak struct {
	shape            load.Shape
	clients          []int
	cores            int
	warmup, duration time.Duration
	postgres, rqlite []string
	profiles         string
}

type peakResult struct {
	System string     `json:"system"`
	Shape  load.Shape `json:"shape"`
	Cores  int        `json:"cores"`
	// The first run's figures stand at the top.
	peakRun
	Runs        []peakRun `json:"runs,omitempty"`
	LoadAverage float64   `json:"load_average"`
	rig.Verdict
}

type peakRun struct {
	Clients int `json:"clients"`
	load.Summary
	Costs map[string]rig.Cost `json:"costs,omitempty"`
}

// contender is a running database with empty tables.
type contender struct {
	// replicas starts with the leader, which takes the load.
	replicas   []load.DB
	readLedger func(context.Context, load.DB) (load.Ledger, error)
	processes  []*devnet.Process
	leader     *devnet.Process
	close      func() error
}

var peakEconomy = load.Economy{Accounts: 60}

func peakCommand() *cobra.Command {
	p := &peak{shape: load.OneShot}
	cmd := scenario("peak", "Finds the most payments a second that one strand, or a peer database, commits", p.run)
	flags := cmd.Flags()
	flags.Var(&p.shape, "shape", "how a payment is written; payer is the interactive one")
	flags.IntSliceVar(&p.clients, "clients", []int{40, 256}, "closed-loop clients; each number is a run on new data")
	flags.IntVar(&p.cores, "cores", 8, "cores for everything that this command starts")
	flags.DurationVar(&p.warmup, "warmup", 2*time.Second, "load before measuring")
	flags.DurationVar(&p.duration, "duration", 8*time.Second, "load to measure")
	flags.StringSliceVar(&p.postgres, "postgres", nil, "drive PostgreSQL at these loopback addresses, the primary first")
	flags.StringSliceVar(&p.rqlite, "rqlite", nil, "drive rqlite at these loopback addresses, the leader first")
	flags.StringVar(&p.profiles, "cpu-profiles", "", "a folder for CPU profiles")
	cmd.MarkFlagsMutuallyExclusive("postgres", "rqlite")
	cmd.Args = cobra.MatchAll(positive("clients", "cores", "duration"), func(*cobra.Command, []string) error {
		if p.shape == load.RowID || p.rqlite != nil && p.shape != load.OneShot {
			return errors.New("peak has no rowid shape, and rqlite has only oneshot")
		}
		return nil
	})
	return cmd
}

func (p *peak) run(ctx context.Context, env rig.Env) (r peakResult, err error) {
	r.Shape, r.System = p.shape, "strandline"
	start := p.startStrandline
	switch {
	case p.postgres != nil:
		r.System, start = "postgres", p.dialPeer
	case p.rqlite != nil:
		r.System, start = "rqlite", p.dialPeer
	}
	if r.Cores, err = rig.Pin(p.cores); err != nil {
		return r, err
	}
	for _, clients := range p.clients {
		c, err := start(ctx, env, clients)
		if err != nil {
			return r, err
		}
		run, verdict, err := p.measure(ctx, env, c, clients)
		logFailure(c.close())
		if err != nil {
			return r, err
		}
		log.Printf("%s, %s, %d clients: %.0f commits/s, p99 %.1f ms", r.System, p.shape, clients, run.CommitsPerS, run.P99Ms)
		r.Runs = append(r.Runs, run)
		r.Add(verdict)
	}
	if r.peakRun = r.Runs[0]; len(r.Runs) == 1 {
		r.Runs = nil
	}
	r.LoadAverage = rig.LoadAverage()
	return r, nil
}

func (p *peak) measure(ctx context.Context, env rig.Env, c contender, clients int) (peakRun, rig.Verdict, error) {
	from := time.Now().Add(p.warmup)
	window := load.Window{From: from, To: from.Add(p.duration)}
	costs := observer{p.profiles, c.leader}.watch(ctx, window, c.processes)
	teller := peakEconomy.Teller(p.shape)
	var journal load.Journal
	var loops sync.WaitGroup
	for client := range clients {
		loops.Go(func() {
			payments := peakEconomy.Payments(env.Random(client + 1))
			for now := time.Now(); now.Before(window.To) && ctx.Err() == nil; now = time.Now() {
				journal.Add(teller.Pay(ctx, c.replicas[0], payments.Next(), now))
			}
		})
	}
	loops.Wait()
	run := peakRun{Clients: clients, Summary: load.Summarize(journal.Records(), window), Costs: costs()}

	verdict, err := peakEconomy.RaceForLastCredit(ctx, env.Random(0), p.shape, slices.Repeat(c.replicas[:1], clients), &journal)
	if err != nil {
		return run, verdict, err
	}
	if c.leader == nil {
		time.Sleep(time.Second) // a peer's replicas give no fresh reads
	}
	for _, replica := range c.replicas {
		ledger, err := c.readLedger(ctx, replica)
		if err != nil {
			return run, verdict, err
		}
		verdict.Add(load.Audit{Economy: peakEconomy, Records: journal.Records()}.Check(ledger))
	}
	return run, verdict, nil
}

func (p *peak) startStrandline(ctx context.Context, env rig.Env, clients int) (c contender, err error) {
	dir := filepath.Join(env.Dir, fmt.Sprint(clients, "-clients-", time.Now().Unix()))
	bed, err := testbed.Start(ctx, testbed.Options{Bare: true, Options: devnet.Options{Dir: dir, Program: env.Program, Relays: 1, Storage: 3}})
	if err != nil {
		return c, err
	}
	c = contender{readLedger: load.ReadLedger, processes: bed.Processes(), close: bed.Close}
	if c.leader, err = bed.Leader(ctx); err == nil {
		followers := slices.DeleteFunc(bed.Nodes(), func(node *devnet.Process) bool { return node == c.leader })
		c.replicas = append(bed.DBs(c.leader), bed.DBs(followers...)...)
		err = c.replicas[0].Batch(ctx, peakEconomy.Schema())
	}
	if err != nil {
		return c, errors.Join(err, bed.Close())
	}
	return c, nil
}

// dialPeer makes the tables, which must not exist, and drops them when the run is over.
func (p *peak) dialPeer(ctx context.Context, _ rig.Env, clients int) (c contender, err error) {
	var connections []peers.Peer
	disconnect := func() {
		for _, peer := range connections {
			peer.Close()
		}
	}
	dial := peers.DialRqlite
	c.readLedger = load.ReadLedger
	if p.postgres != nil {
		dial, c.readLedger = peers.DialPostgres, load.ReadUnorderedLedger
	}
	for _, address := range slices.Concat(p.postgres, p.rqlite) {
		peer, err := dial(ctx, address, clients)
		if err != nil {
			disconnect()
			return c, err
		}
		connections, c.replicas = append(connections, peer), append(c.replicas, peer)
		clients = 1 // the other replicas are only audited
	}
	if err := c.replicas[0].Batch(ctx, peakEconomy.Schema()); err != nil {
		disconnect()
		return c, fmt.Errorf("make the tables account and ledger: %w", err)
	}
	c.close = func() error {
		defer disconnect()
		return c.replicas[0].Batch(context.WithoutCancel(ctx), []load.Statement{{SQL: "DROP TABLE ledger"}, {SQL: "DROP TABLE account"}})
	}
	return c, nil
}
