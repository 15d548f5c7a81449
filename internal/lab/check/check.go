package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Promise names what a violation breaks. docs/guarantees.md states each one.
type Promise string

// The promises.
const (
	Durable       Promise = "durable"        // an acknowledged commit is in the ledger
	RefusalFinal  Promise = "refusal_final"  // nothing refused, or never asked for, is in the ledger
	AtMostOnce    Promise = "at_most_once"   // no transfer is in the ledger twice
	NoOverspend   Promise = "no_overspend"   // no credit is spent twice
	Serializable  Promise = "serializable"   // what a transaction saw, or was rejected for, held at its place in the order
	RealConflict  Promise = "real_conflict"  // a transaction conflicts only if something that it saw has changed
	RealTime      Promise = "real_time"      // the order puts a commit after all that ended before it began
	FreshRead     Promise = "fresh_read"     // a fresh read has all that ended before it began
	Snapshot      Promise = "snapshot"       // a read shows a prefix of the order
	Provisional   Promise = "provisional"    // a provisional read shows a prefix of the order, and then only the device's own transactions
	Stamp         Promise = "stamp"          // positions agree with the order, and labels with the level
	Monotonic     Promise = "monotonic"      // a replica's position never decreases
	OwnWrites     Promise = "own_writes"     // a stale read has the node's own commits, or says that it lacks them
	LiveQuery     Promise = "live_query"     // a live query keeps up with its replica
	Settled       Promise = "settled"        // a queued write or unknown outcome gets one verdict
	Forecasts     Promise = "forecast"       // a read with queued writes counts each of them once
	OutboxOrder   Promise = "outbox_order"   // queued writes commit in the order queued
	Capability    Promise = "capability"     // a device commits nothing that it has no capability for
	RemovedWrites Promise = "removed_writes" // a device commits nothing once it is removed, or may only read
	RemovedReads  Promise = "removed_reads"  // a removed device gets nothing ordered after its removal
	SingleUse     Promise = "single_use"     // an invitation admits one device, unless revoked or expired
	Confined      Promise = "confined"       // a confined member gets nothing that it is not granted
	OwnView       Promise = "own_view"       // what it gets, live or kept, is its whole view at one position
	AllOrNothing  Promise = "all_or_nothing" // a photo, a large migration or a large restore takes effect whole, at one position
	Deletion      Promise = "deletion"       // a deleted strand leaves its hosts, and its members keep their copies
	NoQuorum      Promise = "no_quorum"      // without a majority, commits are refused promptly
	StaleWorks    Promise = "stale_works"    // without a majority, stale reads work
	Answered      Promise = "answered"       // a running node answers, with an error that fits, and doesn't crash
	Converges     Promise = "converges"      // once faults stop, all replicas work and agree
)

// Violation is one breach, with the requests that show it.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
	Ops     []Op    `json:"ops,omitempty"`
}

func (v Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s", v.Promise, v.Detail)
	for _, op := range v.Ops {
		line, _ := json.Marshal(op) // an Op holds nothing that can fail
		fmt.Fprintf(&b, "\n    at %v: %s", op.Start.Round(time.Millisecond), line)
	}
	return b.String()
}

// Report is the verdict on a record.
type Report struct {
	// Broken counts the violations of each promise that has any.
	Broken map[Promise]int
	// Examples holds the first few violations of each.
	Examples []Violation
	// Tested counts the cases to which each promise applied. A run says nothing of a promise that it never tested.
	Tested map[Promise]int
}

const examplesPerPromise = 5

// Violations returns their total number.
func (r *Report) Violations() (n int) {
	for _, count := range r.Broken {
		n += count
	}
	return n
}

func (r *Report) add(v Violation) {
	if r.Broken[v.Promise]++; r.Broken[v.Promise] <= examplesPerPromise {
		r.Examples = append(r.Examples, v)
	}
}

// checker holds a record and the indexes that its checks share.
type checker struct {
	record *Record
	report *Report
	ops    []*Op              // by start
	faults map[string][]Fault // by node
	states []model            // by seq
	writes []*write           // by first attempt
	stamps []stamp            // by position

	wallets [Accounts][]walletSpan

	byID     map[int64]*write
	byTicket map[string]*write
}

// Check judges a record against every promise.
func Check(r *Record) *Report {
	deleted := r.Audit.DeletedBeyond > 0
	if deleted {
		r = withToldCommits(*r)
	}
	c := &checker{
		record: r,
		report: &Report{Broken: map[Promise]int{}, Tested: map[Promise]int{}},
		faults: map[string][]Fault{},
	}
	for i := range r.Ops {
		c.ops = append(c.ops, &r.Ops[i])
	}
	slices.SortStableFunc(c.ops, func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) })
	for _, f := range r.Faults {
		c.faults[f.Node] = append(c.faults[f.Node], f)
	}
	for _, v := range r.Findings {
		c.report.add(v)
	}

	c.gatherWrites()
	c.checkAnswers()
	c.checkOutages()
	c.checkExcuses()
	c.checkMonotonic()
	c.checkInvitations()
	c.checkVersions()
	if !c.expect(len(r.Audit.Replicas) > 0, Converges, "no replica could be audited, so the order is unknown") {
		return c.report
	}
	if deleted {
		c.completeLedger()
	}
	c.replayLedger()
	c.checkWrites()
	c.checkOutboxes()
	c.checkForecasts()
	c.checkSnapshots()
	c.checkStamps()
	c.checkLooks()
	c.checkLiveQueries()
	c.checkWallets()
	c.checkRealTime()
	c.checkRemovals()
	if deleted {
		c.checkRemains()
	} else {
		c.checkReplicas()
	}
	return c.report
}

// expect counts one test of a promise, and reports a violation unless it held.
func (c *checker) expect(held bool, p Promise, detail string, evidence ...*Op) bool {
	c.report.Tested[p]++
	if !held {
		v := Violation{Promise: p, Detail: detail}
		for _, op := range evidence {
			if op != nil {
				v.Ops = append(v.Ops, *op)
			}
		}
		c.report.add(v)
	}
	return held
}

// suffered reports whether one of the effects applied to a node at any time in [from, to].
func (c *checker) suffered(node string, from, to time.Duration, effects ...Effect) bool {
	for i := range c.faults[node] {
		if f := &c.faults[node][i]; f.Start <= to && from <= f.End && slices.Contains(effects, f.Effect) {
			return true
		}
	}
	return false
}

// anyoneSuffered is suffered for an effect that can reach other nodes' requests, as a leader's trouble does.
func (c *checker) anyoneSuffered(from, to time.Duration, effect Effect) bool {
	return slices.ContainsFunc(c.record.Faults, func(f Fault) bool { return f.Effect == effect && f.Start <= to && from <= f.End })
}

// sweep visits items, which must be sorted by start. Before each begins, it passes to ended all that ended earlier.
func sweep[T any](items []T, span func(T) (start, end time.Duration), begin, ended func(T)) {
	endOf := func(item T) time.Duration { _, end := span(item); return end }
	byEnd := slices.Clone(items)
	slices.SortStableFunc(byEnd, func(a, b T) int { return cmp.Compare(endOf(a), endOf(b)) })
	for _, item := range items {
		for start, _ := span(item); len(byEnd) > 0 && endOf(byEnd[0]) < start; byEnd = byEnd[1:] {
			ended(byEnd[0])
		}
		begin(item)
	}
}

func opSpan(op *Op) (start, end time.Duration) { return op.Start, op.End }
