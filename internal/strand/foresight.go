package strand

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
)

// A guard that says yes only because the device's last payment is still in flight costs its application two round trips:
// one for the conflict, and one to confirm the decline, since nothing shows that the retry is part of the same call.
// So such a transaction waits for that payment, while its read index is already on its way.
// A guard that the device's writes leave alone, on the other hand, needn't wait for its last commit to come by the feed.
// This only decides when a transaction starts. It sees a committed snapshot, and is validated like any other.

const (
	// With more writes pending than maxForeseen, the strand is so busy that other devices' writes matter as much.
	maxForeseen = 6
	// A program that is larger or slower than this isn't worth running twice.
	maxForeseenBytes = 8 << 10
	foresightTime    = 20 * time.Millisecond
)

// readForGuard is read, once the device's pending writes would no longer flip the first query, if that is a guard.
func (s *Strand) readForGuard(ctx context.Context, level Level, first engine.Statement) (*Reading, error) {
	// An application whose transactions overlap must be ready for conflicts. Any other relies on seeing its last commit.
	eager := level == Chained && s.pending.overlapping() && !s.misread.Load()
	if !s.conflicted.Load() && (!eager || s.replica.State().Index >= s.acknowledged.Load()) {
		return s.read(ctx, level)
	}
	asked, outlook := s.awaitFlip(ctx, first)
	if eager && outlook == steady {
		level = foreseen
	}
	r, err := s.read(ctx, level)
	if err != nil {
		asked.drop()
		return nil, err
	}
	r.asked = asked
	return r, nil
}

// outlook is what the device's pending writes will do to a guard.
type outlook int

const (
	unknown outlook = iota
	steady
	flips
)

// awaitFlip returns the question that it asked, if it had to wait. If the wait runs out, the transaction takes its chance.
func (s *Strand) awaitFlip(ctx context.Context, guard engine.Statement) (asked *question, _ outlook) {
	ctx, cancel := context.WithTimeout(ctx, ownWritesWait)
	defer cancel()
	for ctx.Err() == nil {
		advanced, answered := s.replica.Advanced().Next(), s.pending.answered.Next()
		if o := s.foresee(ctx, guard); o != flips {
			return asked, o
		}
		if asked == nil {
			asked = s.ask()
		}
		select {
		case <-advanced:
		case <-answered:
		case <-ctx.Done():
		}
	}
	return asked, flips
}

// foresee compares a query's yes or no on the replica's head with its answer after the pending writes.
func (s *Strand) foresee(ctx context.Context, guard engine.Statement) outlook {
	own := s.acknowledged.Load()
	head, err := s.replica.Head()
	if err != nil {
		return unknown
	}
	defer head.Release()
	programs, latest := s.pending.after(head.Index)
	env, err := s.env(head, s.device.Self)
	if err != nil || len(programs) == 0 || len(programs) > maxForeseen || latest < own {
		return unknown
	}
	ctx, cancel := context.WithTimeout(ctx, foresightTime)
	defer cancel()
	record := s.recordGuard(ctx, head.Base(), env, guard)
	if record == nil {
		return unknown
	}
	var changes pages.Changes
	for _, program := range programs {
		written, _ := s.device.Pool.Rehearse(ctx, overlaid(head.Base(), changes), env, program, engine.Budget{}) // one that fails writes nothing
		changes = merge(changes, written)
	}
	switch err := s.device.Pool.Trial(ctx, overlaid(head.Base(), changes), env, record, false, engine.Budget{}).Err; {
	case err == nil:
		return steady
	case errors.Is(err, failure.Conflict):
		return flips
	default:
		return unknown
	}
}

// recordGuard returns a program that checks a query's answer, or nil unless that is a yes or a no.
func (s *Strand) recordGuard(ctx context.Context, base engine.Base, env engine.Env, query engine.Statement) []byte {
	tx, err := s.device.Pool.Begin(base, env, true)
	if err != nil {
		return nil
	}
	defer tx.Close()
	if _, err := tx.Run(ctx, query); err != nil || !tx.IsGuard(1) {
		return nil
	}
	return tx.Program(false)
}
