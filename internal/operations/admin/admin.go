// Package admin carries out the changes that take several steps: of a strand's members, hosts and relays, its recovery,
// and a host's eviction of its guests.
//
// A step may fail after an earlier one has taken effect. The error then says so, and the call can be repeated to carry on.
package admin

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Strand has the calls on one strand.
type Strand struct{ *handle.Strand }

// Node has those on a whole device.
type Node struct{ *handle.Node }

// AwaitRelay gives an only voter that has just started or woken a moment to reach a relay. A link that no second clock saw made
// would end as soon as another machine led.
func (s Strand) AwaitRelay(ctx context.Context) {
	const patience = time.Second
	p := s.Part()
	if p.Node.Suspended() || !slices.Equal(p.Status().Storage, []ids.Device{p.Node.Device()}) {
		return
	}
	connecting := func() bool {
		relays := p.Node.Network().Relays(p.ID())
		return slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Problem == "" }) &&
			!slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Reserved && !r.TimeLapsed || !r.Time.IsZero() })
	}
	for began := time.Now(); connecting() && time.Since(began) < patience && ctx.Err() == nil; {
		task.Sleep(ctx, 10*time.Millisecond)
	}
}

// Issue commits an invitation that has a key.
func (s Strand) Issue(ctx context.Context, key ed25519.PrivateKey, offer roster.Offer) (invite.Link, roster.Invitation, error) {
	return s.Part().Issue(key, offer, func(op []byte) (strand.Receipt, error) { return s.Change(ctx, op) })
}

// Remove removes a member or a device. Unless revokeKeys is set, it leaves the recovery keys that can do no more than bring that member back.
func (s Strand) Remove(ctx context.Context, who string, revokeKeys bool) (strand.Receipt, error) {
	receipt, err := txn.Remove(ctx, who, !revokeKeys, func(r txn.Request) (txn.Receipt, error) {
		if r.Harmless {
			return s.Part().Submit(ctx, r)
		}
		return s.Change(ctx, r.Op)
	})
	if errors.Is(err, failure.UnknownOutcome) && ctx.Err() == nil {
		if advice := s.Part().IrreplaceableLeader(); advice != "" {
			err = failure.Unfinished(err, "%v. But %s", err, advice)
		}
	}
	return receipt, err
}

// askRow has a voter run a query that gives one row.
func (s Strand) askRow(ctx context.Context, sql string, args ...any) ([]any, error) {
	results, err := s.Ask(ctx, programs.Statement{SQL: sql, Args: args})
	if err != nil {
		return nil, err
	}
	return results[0].Rows[0], nil
}
