package strand

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/sequencer"
)

// Commit closes tx, releases the reading that it ran on, and validates what it saw. If write is false, nothing
// is committed. It returns a conflict once the replica holds the state that the next attempt needs.
// The receipt's index, unless it is 0, covers every commit acknowledged before the transaction began.
func (s *Strand) Commit(ctx context.Context, r *Reading, tx *engine.Tx, write bool) (Receipt, error) {
	began, request := time.Now(), Request{Program: tx.Program(write), Harmless: !write}
	if write {
		request.Key = r.Key
	}
	asked := r.asked
	r.asked = nil // it outlives the reading
	defer asked.drop()
	end := sync.OnceFunc(func() { tx.Close(); r.Release() })
	defer end()
	receipt, err := s.request(ctx, request, func(ctx context.Context) (Receipt, error) {
		chained := r.place != nil && ctx.Err() == nil && r.place.leave(request.transaction())
		end()
		switch {
		case chained:
			return s.collect(ctx, r.place, write)
		case write:
			return s.submit(ctx, request.transaction(), true)
		case r.Fresh != 0 && r.snapshot.Index >= r.Fresh && !r.Base.Provisional:
			return Receipt{Position: r.Env.Position, Index: r.Fresh}, nil
		}
		return s.confirm(ctx, r, request, asked)
	})
	conflict := errors.Is(err, failure.Conflict)
	// A guard that flips is not contention. Its retry usually stands, and a chain would only make it wait.
	misread := conflict && !tx.IsGuard(failure.From(err).Statement)
	if r.level >= Chained {
		s.gate.Note(misread)
	}
	if misread {
		s.misread.Store(true)
	}
	if conflict {
		s.conflicted.Store(true)
		s.keepClose()
		err = cmp.Or(s.finishWaiting(ctx, began, receipt.Index), err)
	}
	return receipt, err
}

// keepClose gives later transactions newer snapshots, and the device's own commits along with their verdicts.
// Other voters learn of a commit half a round trip after the leader.
func (s *Strand) keepClose() {
	if f := s.follower.Load(); f != nil {
		f.Prefer(s.courier.Leader())
	}
}

// confirm validates a transaction that changes nothing. It may take its place at any state that a fresh read could
// return. The first of those is a round trip of the quorum older than the leader's head, so less has changed by then.
func (s *Strand) confirm(ctx context.Context, r *Reading, request Request, q *question) (Receipt, error) {
	if q == nil || q.failed() {
		q = s.ask()
		defer q.drop()
	}
	answered := q.answered
	// A change that arrives within this time was committed before the leader was asked, so the answer needn't be awaited.
	surelyEarlier := s.courier.Trip() * 3 / 5
	check := recheck{held: Receipt{Position: r.Env.Position, Index: r.snapshot.Index}, tried: r.snapshot.Index}
	if r.Base.Provisional {
		check = recheck{}
	}
	var fresh uint64
	var stalled <-chan time.Time
	for {
		advanced := s.replica.Advanced().Next()
		if fresh == 0 || check.held.Index < fresh {
			s.replay(ctx, request.Program, &check)
		}
		switch {
		case fresh != 0 && check.held.Index >= fresh:
			return check.held, nil
		case check.conflict != nil && (fresh != 0 && check.tried >= fresh || fresh == 0 && time.Since(q.asked) < surelyEarlier):
			return Receipt{Index: fresh}, check.conflict
		}
		select {
		case <-advanced:
		case <-answered:
			if q.err != nil {
				return Receipt{}, q.err
			}
			s.need(q.index)
			fresh, answered, stalled = q.index, nil, time.After(ownWritesWait)
		case <-stalled: // the replica is far behind, or can't run the program
			return s.submit(ctx, request.transaction(), false)
		case <-ctx.Done():
			return Receipt{}, context.Cause(ctx)
		}
	}
}

// recheck is what is known of a transaction from replaying it on the local replica.
type recheck struct {
	// held is the latest state on which it would have seen the same.
	held Receipt
	// tried is the index of the latest replay, and conflict what that found.
	tried    uint64
	conflict error
}

// replay runs a program on the replica's head, if that is new.
func (s *Strand) replay(ctx context.Context, program []byte, c *recheck) {
	head, err := s.replica.Head()
	if err != nil {
		return
	}
	defer head.Release()
	env, err := s.env(head, s.device.Self)
	if err != nil || head.Index <= c.tried {
		return
	}
	switch err := s.device.Pool.Trial(ctx, head.Base(), env, program, false, sequencer.Budget).Err; {
	case err == nil:
		*c = recheck{held: Receipt{Position: head.Position, Index: head.Index}, tried: head.Index}
	case errors.Is(err, failure.Conflict):
		c.tried, c.conflict = head.Index, err
	}
}
