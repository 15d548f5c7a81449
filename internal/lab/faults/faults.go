// Package faults runs real nodes under load while things go wrong, records every request and reply, and has package
// check judge the record. docs/guarantees.md lists the promises and the faults.
//
// A seed decides which faults are drawn and what clients ask for, but not how processes interleave, so it repeats a run
// only roughly. The saved record and the nodes' logs are the evidence.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Options describes a run.
type Options struct {
	rig.Env
	Relays, Storage, Devices int
	// Phones counts the devices that run in this process. With root, it must have been through [netlab.Isolate].
	Phones int
	// Quiet counts the further strands, which the devices store and seldom use.
	Quiet int
	// Relayed forbids direct paths.
	Relayed bool
	Profile netlab.Profile
	// Duration is how long new faults keep starting, and Rate the requests a second that clients offer in all.
	Duration time.Duration
	Rate     float64
	// Only and Skip narrow the [Kinds] of fault.
	Only, Skip []string
	// Failovers is how many times a leader is killed, and how many times silenced, to time the recovery.
	Failovers int
	// Unprivileged leaves out what needs root: faults of the network, of power and of disk space, and failovers.
	Unprivileged bool
	// Network is the path of a network.json whose nodes are to be loaded, in place of starting any.
	Network string
}

func (o Options) ratePerNode() float64 { return o.Rate / float64(o.Storage+o.Devices) }

func (o Options) validate() error {
	for _, name := range slices.Concat(o.Only, o.Skip) {
		if !slices.Contains(Kinds(), name) {
			return fmt.Errorf("no fault is called %q; there are %v", name, Kinds())
		}
	}
	if o.Storage < 3 || o.Devices < 1 || o.Rate <= 0 {
		return errors.New("faults need at least three storage nodes, one device and a positive rate")
	}
	if o.Quiet > 0 && o.Devices < quietVoters {
		return errors.New("quiet strands need at least three devices")
	}
	return nil
}

// Result is a run's last line.
type Result struct {
	rig.Verdict
	Seed uint64 `json:"seed"`
	// Operations counts the requests that a node answered, and Outcomes all requests by their outcome.
	Operations int            `json:"operations"`
	Outcomes   map[string]int `json:"outcomes"`
	// Commits counts the ledger's rows.
	Commits     int            `json:"commits"`
	Faults      int            `json:"faults"`
	FaultCounts map[string]int `json:"fault_counts,omitempty"`
	// Tested counts the cases to which each promise applied, and Broken its violations.
	Tested map[check.Promise]int `json:"tested"`
	Broken map[check.Promise]int `json:"broken,omitempty"`
	// FailoverMS is the median of all trials.
	FailoverMS      int64    `json:"failover_ms,omitempty"`
	WorstFailoverMS int64    `json:"worst_failover_ms,omitempty"`
	Failover        Failover `json:"failover,omitzero"`
}

// Run runs the faults, and then the failovers.
func Run(ctx context.Context, o Options) (r Result, err error) {
	if err := o.validate(); err != nil {
		return r, err
	}
	r = newResult(o.Seed)
	if o.Network != "" {
		records, err := runExternal(ctx, o)
		err = r.take(o.Dir, "record", err, records...)
		return r, err
	}
	if err := netlab.Available(); err != nil && !o.Unprivileged {
		log.Printf("leaving out the faults that need root: %v", err)
		o.Unprivileged = true
	}
	if o.Duration > 0 {
		records, counts, err := runFaults(ctx, o)
		if err := r.take(o.Dir, "record", err, records...); err != nil {
			return r, err
		}
		r.FaultCounts = counts
		for _, n := range counts {
			r.Faults += n
		}
	}
	if o.Failovers > 0 && !o.Unprivileged {
		record, failover, err := measureFailover(ctx, o)
		if err := r.take(o.Dir, "failover", err, record); err != nil {
			return r, err
		}
		trials := slices.Sorted(slices.Values(slices.Concat(failover.Killed, failover.Silent)))
		r.Failover, r.FailoverMS, r.WorstFailoverMS = failover, trials[len(trials)/2], slices.Max(trials)
		r.Faults += len(trials)
	}
	return r, nil
}

// Recheck judges a record that an earlier run saved.
func Recheck(path string) (Result, error) {
	r := newResult(0)
	file, err := os.Open(path)
	if err != nil {
		return r, err
	}
	defer file.Close()
	record, err := check.Load(file)
	if err == nil {
		r.judge(record)
	}
	return r, err
}

// runFaults returns the busy strand's record, and then those of the others.
func runFaults(ctx context.Context, o Options) (_ []*check.Record, counts map[string]int, err error) {
	c, err := startCluster(ctx, o, o.Profile, netlab.TCPOnly)
	if err != nil {
		return nil, nil, err
	}
	for _, n := range c.nodes() {
		c.load(n, o.ratePerNode())
	}
	stopQuiet := stir(c.quiet)
	counts, err = c.schedule(ctx)
	stopQuiet()
	if !c.breached.Load() {
		_ = each(c.lasting(devnet.Storage), func(m *machine) error { c.awaitWhole(ctx, m); return nil })
	}
	if c.breached.Load() {
		c.keepStacks()
	}
	for _, m := range c.lasting(devnet.Storage, devnet.Device) {
		m.stopLoad() // the dead are no longer among the session's nodes
	}
	records := slices.Concat(c.convergeWith(ctx, c.quiet), c.histories)
	if closeErr := c.close(); closeErr != nil {
		records[0].Findings = append(records[0].Findings, check.Violation{Promise: check.Answered, Detail: closeErr.Error()})
	}
	return records, counts, errors.Join(err, ctx.Err())
}

func newResult(seed uint64) Result {
	return Result{Seed: seed, Outcomes: map[string]int{}, Tested: map[check.Promise]int{}, Broken: map[check.Promise]int{}}
}

// take saves records, even of a run that failed, and judges them if the run didn't.
func (r *Result) take(dir, name string, err error, records ...*check.Record) error {
	for i, record := range records {
		path := filepath.Join(dir, name+".jsonl.gz")
		if i > 0 {
			path = filepath.Join(dir, fmt.Sprintf("other-%d.jsonl.gz", i))
		}
		if record == nil {
			continue
		}
		if err = errors.Join(err, save(record, path)); err == nil {
			r.judge(record)
		}
	}
	return err
}

func save(record *check.Record, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(record.Save(file), file.Close())
}

func (r *Result) judge(record *check.Record) {
	r.Commits += len(record.Audit.Ledger)
	for _, op := range record.Ops {
		switch {
		case op.Kind == check.Settle || op.Kind == check.Drained || op.Kind == check.Look || op.Kind == check.Live:
			continue
		case op.Code != check.NotSent && op.Code != check.NoReply && op.Code != check.TimedOut:
			r.Operations++
		}
		r.Outcomes[cmp.Or(string(op.Code), "ok")]++
	}
	report := check.Check(record)
	for promise, n := range report.Tested {
		r.Tested[promise] += n
	}
	for promise, n := range report.Broken {
		r.Broken[promise] += n
	}
	r.Violations += report.Violations()
	for _, v := range report.Examples {
		r.Details = append(r.Details, v.String())
	}
}
