package strand

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// A guard that says yes only because the device's last payment is still in flight costs its application two round trips:
// one for the conflict, and one to confirm the decline, since nothing shows that the retry is part of the same call.
// So such a transaction waits for that payment, while its read index is already on its way.
// This only decides when it starts. It sees a committed snapshot, and is validated like any other.

const (
	// With more in flight than maxForeseen, the strand is so busy that other devices' writes matter as much.
	maxForeseen = 6
	// A program that is larger or slower than this isn't worth running twice.
	maxForeseenBytes = 8 << 10
	foresightTime    = 20 * time.Millisecond
)

// inFlight holds a few of the device's transactions that await their verdicts, oldest first. The zero value is empty.
type inFlight struct {
	answered task.Signal

	mu  sync.Mutex
	txs []*wire.Transaction
}

func (f *inFlight) add(tx *wire.Transaction) (remove func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if size := len(tx.GetProgram()); size == 0 || size > maxForeseenBytes || len(f.txs) > maxForeseen {
		return func() {}
	}
	f.txs = append(f.txs, tx)
	return func() {
		defer f.answered.Broadcast()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.txs = slices.DeleteFunc(f.txs, func(other *wire.Transaction) bool { return other == tx })
	}
}

func (f *inFlight) list() []*wire.Transaction {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.txs)
}

// readPastFlip is read, once the device's writes in flight would no longer flip a guard.
func (s *Strand) readPastFlip(ctx context.Context, level Level, guard engine.Statement) (*Reading, error) {
	asked := s.awaitFlip(ctx, guard)
	r, err := s.read(ctx, level)
	if err != nil {
		asked.drop()
		return nil, err
	}
	r.asked = asked
	return r, nil
}

// awaitFlip returns the question that it asked, if it had to wait. If the wait runs out, the transaction takes its chance.
func (s *Strand) awaitFlip(ctx context.Context, guard engine.Statement) (asked *question) {
	ctx, cancel := context.WithTimeout(ctx, ownWritesWait)
	defer cancel()
	for ctx.Err() == nil {
		advanced, answered := s.replica.Advanced().Next(), s.inFlight.answered.Next()
		if !s.wouldFlip(ctx, guard) {
			break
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
	return asked
}

// wouldFlip reports whether a query answers yes or no on the replica's head, and otherwise after the writes in flight.
func (s *Strand) wouldFlip(ctx context.Context, guard engine.Statement) bool {
	txs := s.inFlight.list()
	if len(txs) == 0 || len(txs) > maxForeseen {
		return false
	}
	head, err := s.replica.Head()
	if err != nil {
		return false
	}
	defer head.Release()
	env, err := s.env(head, s.device.Self)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, foresightTime)
	defer cancel()
	record := s.recordGuard(ctx, head.Base(), env, guard)
	if record == nil {
		return false
	}
	var changes pages.Changes
	for _, tx := range txs {
		written, _ := s.device.Pool.Rehearse(ctx, overlaid(head.Base(), changes), env, tx.GetProgram(), engine.Budget{}) // one that fails writes nothing
		changes = merge(changes, written)
	}
	return errors.Is(s.device.Pool.Trial(ctx, overlaid(head.Base(), changes), env, record, false, engine.Budget{}).Err, failure.Conflict)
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
