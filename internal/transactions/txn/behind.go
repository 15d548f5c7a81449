package txn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A Fresh transaction whose replica is far behind runs on a voter, so all its answers hold at one fresh position.
// But no later read of the replica may go back on what it has shown. So an answer is shown only once
//
//   - the old replica has given the same one, and all before it, and the stamp is then the replica's; or
//   - the replica has reached the voter's snapshot, which is the stamp from then on.
//
// Automatic row ids are always the voter's, as those of a commit are the leader's.

// behind is the state of such a transaction. It is set only while Tx.remote is.
type behind struct {
	// old is nil once the replica has reached the voter's snapshot.
	old OldState
	// tried says that the transaction has failed to move to the replica.
	tried bool
}

// OldState is a transaction's twin on a replica that is far behind.
type OldState interface {
	Position() uint64
	// Agrees runs the statements that a voter has just answered. It reports whether the twin has then seen all that record has.
	Agrees(ctx context.Context, statements []programs.Statement, results []*programs.Result, record *programs.Record) bool
	// Close may be called again.
	Close()
}

// GoBehind has the transaction run on a voter, at or after a read index, beside a twin that has env's time and seed.
func (h Handle) GoBehind(readIndex uint64, env programs.Env, old OldState) {
	t := h.tx
	t.remote = &remote{Proxy: programs.NewProxy(env), manager: t.manager, needs: readIndex, behind: &behind{old: old}}
}

func (b *behind) stamp(onVoter uint64) Stamp {
	if b.old == nil {
		return Stamp{Position: onVoter}
	}
	return Stamp{Position: b.old.Position(), Behind: true}
}

// runBehind is [remote.run], but holds back the answers that can't be shown yet.
// It returns errCopyBegun if a transaction that has shown nothing had better begin on the replica.
func (r *remote) runBehind(ctx context.Context, statements []programs.Statement) ([]*programs.Result, error) {
	b, before, began := r.behind, r.Statements(), time.Now()
	asking, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if needs := r.needs; r.opening {
		r.manager.strand.Go(func() {
			if r.manager.copy.Reaches(asking, needs) {
				stop(errCopyBegun)
			}
		})
	}
	results, err := r.run(asking, statements, false)
	switch answered := statements[:r.Statements()-before]; {
	case errors.Is(context.Cause(asking), errCopyBegun):
		return nil, errCopyBegun
	case r.opening && (errors.Is(err, failure.Overloaded) || errors.Is(err, failure.TooLarge)): // the replica has no such limits
		return nil, errCopyBegun
	case b.old == nil || b.old.Agrees(ctx, answered, results, &r.Record):
		return results, err
	case r.opening:
		return nil, errCopyBegun
	}
	if unreached := r.manager.copy.AwaitShown(ctx, began, Receipt{Position: r.position, Index: r.needs}); unreached != nil {
		return nil, r.End(unreached)
	}
	b.old.Close()
	b.old = nil
	return results, err
}

// comeHome moves a transaction to a replica that has caught up, where a statement costs no round trip.
// If what it has seen no longer holds there, it stays on the voter's snapshot.
func (t *Tx) comeHome(ctx context.Context) {
	r := t.remote
	if r == nil || r.behind == nil || r.behind.tried || r.Err() != nil || t.manager.strand.Held().Index < r.needs {
		return
	}
	r.behind.tried = true
	if onCopy, err := t.manager.copy.Resume(ctx, Handle{t}, r.needs, r.Record); err == nil {
		r.close()
		t.remote, t.local = nil, onCopy
	}
}
