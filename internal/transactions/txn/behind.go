package txn

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A transaction that needs more than its far-behind replica has runs on a voter, so all its answers hold at one fresh position.
// But no later read of the replica may go back on what it has shown. So an answer is shown only once
//
//   - the old replica has given the same one, and all before it, and the stamp is then the replica's; or
//   - the replica has reached the voter's snapshot, which is the stamp from then on.
//
// Automatic row ids are always the voter's, as those of a commit are the leader's.

const (
	// maxBehind bounds a strand's transactions of this kind on one device, and the rest wait for a place or for the replica.
	// A voter keeps only a few sessions for a device, and nobody has asked for a snapshot that can be lost.
	maxBehind = 8
	// longestPause is for how long after a statement the device keeps such a session alive.
	longestPause = 2 * time.Minute
)

// behind is the state of such a transaction. It is set only while Tx.remote is.
type behind struct {
	// old is nil once the replica has reached the voter's snapshot.
	old OldState
	// tried says that the transaction has failed to move to the replica.
	tried bool
	// stopKeeping lets the session go idle.
	stopKeeping func()
	// leave gives up its place among maxBehind. It may be called again.
	leave func()
}

// OldState is a transaction's twin on a replica that is far behind.
type OldState interface {
	Stamp() Stamp
	// Agrees runs the statements that a voter has just answered. It reports whether the twin has then seen all that record has.
	Agrees(ctx context.Context, statements []programs.Statement, results []*programs.Result, record *programs.Record) bool
	// Close may be called again.
	Close()
}

// GoBehind has the transaction run on a voter, at or after a read index, beside a twin that has env's time and seed.
// If too many do so already, it returns a channel that is closed once one of them has ended.
func (h Handle) GoBehind(readIndex uint64, env programs.Env, old OldState) (place <-chan struct{}) {
	m := h.tx.manager
	for place = m.leftBehind.Next(); ; {
		if open := m.behind.Load(); open >= maxBehind {
			return place
		} else if m.behind.CompareAndSwap(open, open+1) {
			break
		}
	}
	b := &behind{old: old, stopKeeping: func() {}, leave: sync.OnceFunc(func() {
		m.behind.Add(-1)
		m.leftBehind.Broadcast()
	})}
	h.tx.remote = &remote{Proxy: programs.NewProxy(env), manager: m, needs: readIndex, behind: b}
	return nil
}

func (b *behind) close() {
	b.stopKeeping()
	b.leave()
	if b.old != nil {
		b.old.Close()
	}
}

// stamp keeps the label that a freshness has on the replica, since the transaction may move there.
func (b *behind) stamp(freshness Freshness, onVoter uint64) Stamp {
	stale := freshness != Fresh
	if b.old == nil {
		return Stamp{Position: onVoter, Stale: stale}
	}
	old := b.old.Stamp()
	return Stamp{Position: old.Position, Stale: stale, LacksOwnWrites: stale && old.LacksOwnWrites, Behind: true}
}

// runBehind is [remote.run], but holds back the answers that can't be shown yet.
// It returns errCopyBegun if a transaction that has shown nothing had better begin on the replica.
func (r *remote) runBehind(ctx context.Context, statements []programs.Statement) ([]*programs.Result, error) {
	if err := r.Err(); err != nil {
		return nil, err
	}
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
	r.keepSession()
	switch answered := statements[:r.Statements()-before]; {
	case errors.Is(context.Cause(asking), errCopyBegun):
		return nil, errCopyBegun
	case r.opening && r.metLimit():
		return nil, errCopyBegun
	case r.metLimit():
		return nil, err
	case b.old == nil || b.old.Agrees(ctx, answered, results, &r.Record):
		return results, err
	case r.opening:
		return nil, errCopyBegun
	}
	b.old.Close() // or its snapshot would keep all the pages that the wait replaces
	if unreached := r.manager.copy.AwaitShown(ctx, began, Receipt{Position: r.position, Index: r.needs}); unreached != nil {
		return nil, r.End(unreached)
	}
	b.old = nil
	return results, err
}

// keepSession keeps the voter's snapshot while the transaction waits for the replica or for its application.
func (r *remote) keepSession() {
	r.behind.stopKeeping()
	if r.session == 0 {
		return
	}
	m, voter, step := r.manager, r.voter, &wire.Step{Session: r.session}
	ctx, stop := context.WithTimeout(m.strand.Context(), longestPause)
	r.behind.stopKeeping = stop
	m.strand.Go(func() { m.client.keepSession(ctx, voter, step) })
}

// metLimit reports whether a limit that the replica may not have has ended a transaction from behind.
func (r *remote) metLimit() bool {
	return r.behind != nil && (errors.Is(r.Err(), failure.Overloaded) || errors.Is(r.Err(), failure.TooLarge))
}

// comeHome moves a transaction to a replica that has caught up, where a statement costs no round trip.
// If what it has seen no longer holds there, it stays on the voter's snapshot.
func (t *Tx) comeHome(ctx context.Context) {
	r := t.remote
	if r == nil || r.behind == nil || r.behind.tried || r.Err() != nil || t.manager.strand.Held().Index < r.needs {
		return
	}
	r.behind.tried = true
	_ = t.resumeOnCopy(ctx, r.Record) // if not, it stays where it is
}

// resumeOnCopy waits for the replica, and goes on there from a record of all that has been shown.
func (t *Tx) resumeOnCopy(ctx context.Context, shown programs.Record) error {
	onCopy, err := t.manager.copy.Resume(ctx, Handle{t}, t.remote.needs, shown)
	if err != nil {
		return ExplainLoss(err, t.remote.writes)
	}
	t.remote.close()
	t.remote, t.local = nil, onCopy
	return nil
}
