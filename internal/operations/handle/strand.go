package handle

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Strand outlasts its being folded, the drop of its copy, and the replacement of its node.
type Strand struct {
	Owner *Node
	part  atomic.Pointer[Part]
}

// Part is a strand in the node that opened it.
type Part struct {
	*strand.Strand
	Node *node.Node
}

// Part returns the strand in the present node or, if that lacks it, the closed one that went before.
func (s *Strand) Part() *Part {
	p := s.part.Load()
	present := s.Owner.Inner()
	// Dropping a copy reopens the strand. So do folding, a Forget that is refused at the last moment, and a backup's finding that it has joined again.
	closed := !p.Use() || task.IsClosed(p.Closed())
	if reopened := present != p.Node || p.Membership().GetEraseCopy() || closed && !p.Removed(); reopened || closed {
		if next, err := present.StrandByID(p.ID()); err == nil && (reopened || next.Removed()) {
			p = &Part{next, present}
			s.part.Store(p)
		}
	}
	return p
}

// Outlast runs a long wait, and runs it again if it failed because it was folded, its copy was dropped, or its node was damaged or found that it had joined again.
func (s *Strand) Outlast(ctx context.Context, wait func(*Part) error) error {
	for {
		p := s.Part()
		err := wait(p)
		if err != nil && task.IsClosed(p.Closed()) && s.Part().Membership().GetJoinedAt() > p.Membership().GetJoinedAt() {
			continue
		}
		if dropped := errors.Is(err, strand.ErrClosed) && p.Transactions().Retired(); dropped && p.Node.Reopen(p.Strand) == nil && s.Part().Strand != p.Strand {
			continue
		}
		if errors.Is(err, strand.ErrClosed) && !p.Use() && s.Part() != p {
			continue
		}
		if err == nil || !task.IsClosed(p.Node.Damaged()) {
			return err
		}
		over := func() bool { return s.Owner.Inner() != p.Node || task.IsClosed(s.Owner.closed) }
		if ended := s.Owner.replaced.Until(ctx, over); ended != nil || s.Part() == p {
			return cmp.Or(ended, err)
		}
	}
}

// Name is the strand's name on this device.
func (s *Strand) Name() string { return s.Part().Name() }

// Confirm returns once the local replica is as current as asked.
func (s *Strand) Confirm(ctx context.Context, fresh txn.Freshness) error {
	if s.Part().KeepsNoCopy() && fresh != strand.Stale {
		return s.Part().RenewOutline(ctx)
	}
	reading, err := s.Part().Read(ctx, fresh)
	if err == nil {
		reading.Release()
	}
	return err
}

// ReadsRemotely reports whether a voter answers such a read.
func (s *Strand) ReadsRemotely(from txn.Freshness) bool {
	return from == txn.Remote || from != txn.Stale && s.Part().KeepsNoCopy()
}

// Roster is as of a fresh, stale or remote read.
func (s *Strand) Roster(ctx context.Context, from txn.Freshness) (*roster.Roster, error) {
	if s.ReadsRemotely(from) {
		return s.Part().AskRoster(ctx, true)
	}
	if err := s.Confirm(ctx, from); err != nil {
		return nil, err
	}
	return s.Part().Roster()
}

// Settings is Roster for a caller that needs no other members. That is far shorter, and a confined member may have it.
func (s *Strand) Settings(ctx context.Context, from txn.Freshness) (*roster.Roster, error) {
	if s.ReadsRemotely(from) {
		return s.Part().AskRoster(ctx, false)
	}
	return s.Roster(ctx, from)
}

// Ask has a voter run some queries on one fresh snapshot.
func (s *Strand) Ask(ctx context.Context, queries ...programs.Statement) ([]programs.Result, error) {
	program, err := programs.OneShot(queries, programs.OneShotOptions{})
	if err != nil {
		return nil, err
	}
	receipt, err := s.Part().Remote(ctx, program)
	if err != nil {
		return nil, err
	}
	results, err := programs.DecodeResults(receipt.Results)
	if err == nil && len(results) != len(queries) {
		return nil, programs.ErrMalformed()
	}
	return results, err
}

// ownChangeWait is how long a change of roster waits to show in the local replica.
const ownChangeWait = time.Second

// Change commits a change of roster.
func (s *Strand) Change(ctx context.Context, op []byte) (strand.Receipt, error) {
	receipt, err := s.Part().Submit(ctx, strand.Request{Op: op})
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, ownChangeWait)
		defer cancel()
		_ = s.Part().WaitApplied(ctx, receipt.Index) // it has committed either way
	}
	return receipt, err
}

// ChargingFiles returns a context under which an export or a restore draws on the node's memory.
func (s *Strand) ChargingFiles(ctx context.Context) context.Context {
	return s.Owner.Inner().Pool().ChargingFiles(ctx, s.Part().ID())
}
