package faults

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// Most real strands are quiet: they rest, close their files, and are woken by one request. These share the busy strand's
// nodes, and so its faults, its disks and its connections. Each has a record of its own.

const quietVoters = 3

// quietGaps are shorter than a leader stays awake, about as long, and longer than a replica stays open.
var quietGaps = []time.Duration{200 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second, 10 * time.Second, 40 * time.Second}

func entryOf(n *node, votes bool) devnet.Entry {
	e := devnet.Entry{Name: n.name, Role: devnet.Device, URL: n.client.URL(), Token: n.client.Token()}
	if votes {
		e.Role = devnet.Storage
	}
	return e
}

func (s *session) formQuiet(ctx context.Context, count int, entries []devnet.Entry) (quiet []*session, err error) {
	for i := range count {
		q := newSession(fmt.Sprintf("%s-quiet-%d", s.strand, i+1), s.random().Uint64())
		q.began = s.began
		if err := q.form(ctx, entries); err != nil {
			return nil, fmt.Errorf("form %s: %w", q.strand, err)
		}
		quiet = append(quiet, q)
	}
	return quiet, nil
}

// stir uses the strands now and then, until stop. Every other one has a live query on each node, which may keep it awake.
func stir(quiet []*session) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for i, q := range quiet {
		running.Go(func() { q.useNowAndThen(ctx) })
		for _, n := range q.nodes() {
			if i%2 == 0 {
				running.Go(func() { q.followLive(ctx, n) })
			}
		}
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *session) useNowAndThen(ctx context.Context) {
	actions := slices.Concat(onlineActions, []action{(*user).queue, (*user).queue, (*user).queue, (*user).rebuild})
	var running sync.WaitGroup
	defer running.Wait()
	for random := s.random(); ctx.Err() == nil; sleep(ctx, between(random, 0, oneOf(random, quietGaps...))) {
		for range 1 + random.IntN(3) {
			u := s.newUser(oneOf(random, s.nodes()...))
			running.Go(func() {
				u.staleRead()
				oneOf(u.random, actions...)(u)
				u.staleRead()
				_ = s.collectVerdicts(ctx, u.node) // the node may be down; convergence insists later
			})
		}
	}
}

// followLive keeps a live query open, and records how long each of its results stood.
func (s *session) followLive(ctx context.Context, n *node) {
	for ; ctx.Err() == nil; sleep(ctx, pollInterval) {
		var shown []check.Op
		for result, err := range n.strand.Watch(ctx, check.SelectState) {
			op := check.Op{Kind: check.Live, Node: n.name, Device: n.device, Start: s.now()}
			if err != nil || noteState(&op, result) != nil {
				break // the other reads record why a node fails
			}
			shown = append(shown, op)
		}
		next := check.Op{Start: s.now(), Position: math.MaxUint64}
		for _, op := range slices.Backward(shown) {
			if next.Position < op.Position {
				s.breach(check.Monotonic, "a live query on %s went from position %d to %d", n.name, op.Position, next.Position)
			}
			op.End, next = next.Start, op
			s.Add(op)
		}
	}
}

func (s *session) nodeNamed(name string) *node {
	nodes := s.nodes()
	if i := slices.IndexFunc(nodes, func(n *node) bool { return n.name == name }); i >= 0 {
		return nodes[i]
	}
	return nil
}

// isWhole returns nil if a node is current and knows that all voters vote, or is no member.
func (s *session) isWhole(ctx context.Context, name string) error {
	n := s.nodeNamed(name)
	if n == nil {
		return nil
	}
	if _, err := s.catchUp(ctx, n); err != nil {
		return fmt.Errorf("in %s: %w", s.strand, err)
	}
	status, err := n.strand.Status(ctx)
	if err == nil && (status.State != strandline.Ready || len(status.Storage) != quietVoters) {
		err = fmt.Errorf("in %s it is %s, with the voters %v", s.strand, status.State, status.Storage)
	}
	return err
}

// convergeWith returns the session's record, and then those of the quiet strands on its nodes.
func (s *session) convergeWith(ctx context.Context, quiet []*session) []*check.Record {
	records := []*check.Record{s.converge(ctx)}
	shared := slices.DeleteFunc(slices.Clone(records[0].Faults), func(f check.Fault) bool { return f.Effect == check.NoMajority })
	for _, q := range quiet {
		for _, n := range q.nodes() {
			if s.nodeNamed(n.name) == nil { // its death has been reported
				q.dismiss(n)
			}
		}
		record := q.converge(ctx)
		record.Faults = shared
		records = append(records, record)
	}
	return records
}
