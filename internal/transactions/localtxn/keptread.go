package localtxn

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// mayShow is false for results that have come back with an old folder, since the device may have shown later ones.
func (k *KeptViews) mayShow(kept live.Kept) bool {
	return kept.Confirmed || k.Device.Witness.FateOf(k.shelf.disk.Load()).Intact
}

// begin starts a stale read. Like one of a copy, it waits a moment for the device's own commits.
func (k *KeptViews) begin(ctx context.Context) (txn.Local, error) {
	kept := k.live().Kept()
	if kept.Index < k.Own.Acknowledged() || k.isPartial(kept) {
		brief, cancel := context.WithTimeout(ctx, OwnWritesWait)
		_ = k.live().Refresh(brief) // the stamp or the error below says what is missing
		cancel()
		kept = k.live().Kept()
	}
	if k.Own.Forgetful() {
		k.Once(&k.recalling, k.recallOwnCommits)
	}
	base, err := k.baseFor(kept)
	if err != nil {
		return nil, err
	}
	env := programs.Env{Device: k.Device.Self, Member: k.Membership().GetMember(), Caps: engine.KeptCaps, Position: kept.Position, Stale: true}
	k.Freshen(&env)
	tx, err := k.Device.Pool.BeginUntil(ctx, base, env, false)
	if err != nil {
		return nil, err
	}
	return &keptRead{tx, txn.Stamp{Position: kept.Position, Stale: true, LacksOwnWrites: k.Own.MayLack(kept.Index)}}, nil
}

// recallOwnCommits takes a fresh round's index, which covers those that a crash has lost track of.
func (k *KeptViews) recallOwnCommits(ctx context.Context) {
	if k.live().Refresh(ctx) != nil {
		return // the next stale read asks again
	}
	if kept := k.live().Kept(); kept.Confirmed {
		k.Own.Recall(kept.Index)
	}
}

// isPartial reports whether a view is missing that the next round may bring.
func (k *KeptViews) isPartial(kept live.Kept) bool {
	held := k.held(kept)
	return !k.mayShow(kept) || len(held)+len(k.refused(k.wanted(), held)) < len(k.wanted())
}

// baseFor decodes the results, unless they are those of the last call.
func (k *KeptViews) baseFor(kept live.Kept) (base engine.Base, err error) {
	views, digests := k.held(kept), ""
	if refused := k.refused(k.wanted(), views); len(views) == 0 && len(refused) > 0 {
		return base, refused[0]
	} else if len(views) == 0 || !k.mayShow(kept) {
		return base, failure.New(failure.CatchingUp, "this device must reach the strand's storage devices before it has its kept views")
	}
	for _, view := range k.wanted() {
		if views[view].Rows != nil {
			digests += view + string(kept.Results[columnsOf(view)].Digest) + string(kept.Results[rowsOf(view)].Digest)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if digests != k.baseOf {
		if base, err = engine.KeptBase(k.ID, views); err != nil {
			return base, err
		}
		k.base, k.baseOf = base, digests
	}
	return k.base, nil
}

// keptRead is the [txn.Local] of a stale read of kept views.
type keptRead struct {
	*engine.Tx
	stamp txn.Stamp
}

func (r *keptRead) Record() *programs.Record { return &r.Tx.Record }
func (r *keptRead) Stamp() txn.Stamp         { return r.stamp }
func (r *keptRead) Ahead() bool              { return false }
func (r *keptRead) Ran() bool                { return r.Statements() > 0 }
func (r *keptRead) Outdated() func() bool    { return nil }
func (r *keptRead) Release()                 { r.Close() }

func (r *keptRead) Describe(ctx context.Context, sql string) (programs.Description, error) {
	return r.Tx.Describe(ctx, sql, engine.Budget{})
}

func (r *keptRead) Finish(context.Context, bool) (txn.Receipt, error) {
	if err := r.Err(); failure.BeginAgain(err) {
		return txn.Receipt{}, err
	}
	return txn.Receipt{Position: r.stamp.Position}, nil
}
