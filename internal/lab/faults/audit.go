package faults

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
)

const rowsPerRequest = 20_000

func (s *session) createTables(ctx context.Context, n *node) error {
	_, err := n.client.DB(s.strand, client.Fresh).Batch(ctx, "schema", append(forHrana(check.Schema()), createCards...)...)
	if err != nil {
		return fmt.Errorf("create the ledger: %w", err)
	}
	// From here on even a stale read must find the tables.
	return each(s.nodes(), func(n *node) error { _, err := s.catchUp(ctx, n); return err })
}

// converge stops the load, waits for every member to work again, audits them, and returns the whole record.
func (s *session) converge(ctx context.Context) *check.Record {
	nodes := s.nodes()
	all := func(do func(*node)) { _ = each(nodes, func(n *node) error { do(n); return nil }) }
	all(func(n *node) { n.stopLoad() })
	s.logf("the load has stopped; auditing %d nodes", len(nodes))

	var working sync.Map
	all(func(n *node) {
		u := s.newUser(n)
		commits := s.await(ctx, check.Converges, n.name+" to commit", func(context.Context) error { return failureOf(u.useMajority()) })
		working.Store(n, commits && s.awaitVerdicts(ctx, n))
	})

	var audit check.Audit
	for _, n := range nodes {
		if works, _ := working.Load(n); works == true {
			s.await(ctx, check.Converges, n.name+" to be read", func(ctx context.Context) error { return s.audit(ctx, n, &audit) })
		}
	}
	return s.Finish(audit)
}

func (s *session) awaitVerdicts(ctx context.Context, n *node) bool {
	return s.await(ctx, check.Settled, n.name+"'s outbox to drain", func(ctx context.Context) error { return s.collectVerdicts(ctx, n) })
}

// audit adds one replica. The first one also gives the ledger and the roster.
func (s *session) audit(ctx context.Context, n *node, a *check.Audit) error {
	head, err := s.catchUp(ctx, n)
	if err != nil {
		return err
	}
	ledger, err := s.ledger(ctx, n)
	if err != nil {
		return err
	}
	integrity, err := n.client.DB(s.strand, client.Stale).Exec(ctx, "PRAGMA integrity_check")
	if err != nil {
		return err
	}
	if found := fmt.Sprint(integrity.Rows()); found != "[[ok]]" {
		s.breach(check.Converges, "%s ended with an unsound database: %.500s", n.name, found)
	}
	cards, err := n.client.DB(s.strand, client.Stale).Exec(ctx, "SELECT count(*) FROM cards")
	if err != nil {
		return err
	}
	if found := cards.Rows()[0][0]; found != int64(check.Accounts) {
		s.breach(check.Durable, "%s ended with %v cards, though no request deleted any", n.name, found)
	}
	if len(a.Replicas) == 0 {
		members, err := n.strand.Members(ctx, client.Fresh)
		if err != nil {
			return err
		}
		a.Ledger, a.Devices = ledger, devicesOf(members)
	}
	a.Replicas = append(a.Replicas, check.Replica{Node: n.name, State: head.State, Ledger: check.Digest(ledger)})
	return nil
}

func devicesOf(members []strandline.Member) (devices []string) {
	for _, m := range members {
		for _, d := range m.Devices {
			devices = append(devices, d.ID)
		}
	}
	return devices
}

// ledger reads the rows that a node itself holds.
func (s *session) ledger(ctx context.Context, n *node) (ledger []check.Row, err error) {
	for last := int64(0); ; last = ledger[len(ledger)-1].Seq {
		reply, err := n.client.DB(s.strand, client.Stale).Exec(ctx, check.SelectRows, last, rowsPerRequest)
		if err != nil || len(reply.Rows()) == 0 {
			return ledger, err
		}
		for _, values := range reply.Rows() {
			row, err := check.NewRow(values)
			if err != nil {
				return nil, err
			}
			ledger = append(ledger, row)
		}
	}
}

// each runs do for all items at once.
func each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}
