package localtxn

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// holdBeat is how often a device hears that its read is still held, and so about how soon it notices a voter's death.
const holdBeat = 2 * time.Second

// liveRead is the remote read of a device's live queries.
type liveRead struct {
	*Server
	who     holder
	program []byte
	asked   *wire.Live
	promise member.Promise
}

// liveAnswer is what they give on one snapshot.
type liveAnswer struct {
	*wire.Reply
	epoch uint64
	// results counts those in the body. news says that the device lacks one, or must ask for more.
	results int
	news    bool
}

// RunLive answers the remote read of a device's live queries, without the results that the device has.
// Holding it back decides only when it runs. It is then as fresh as any other, and the device's rights are checked as for any.
func (s *Server) RunLive(ctx context.Context, from ids.Device, program []byte, live *wire.Live, promise member.Promise) (_ *wire.Reply, err error) {
	l := liveRead{s, holder{caller{Strand: s.ID, Device: from}, live.GetSlow()}, program, live, promise}
	var found *liveAnswer
	if live.GetHoldMs() > 0 {
		if found, err = l.hold(ctx); err != nil {
			return nil, err
		}
	}
	r, err := unlessClosed(s.readFor(ctx, from, 0))
	if err != nil {
		return nil, err
	}
	defer r.Release()
	if found != nil && found.epoch == r.Base.Epoch && found.GetIndex() == r.Snapshot.Index {
		return found.Reply, nil
	}
	return s.inTurn(ctx, from, promise, func(ctx context.Context) (*wire.Reply, error) {
		a, err := l.answer(ctx, r)
		return a.Reply, err
	})
}

// answer runs each query by itself, with all the limits of a read, until the device's slice of time or the reply is full.
func (l liveRead) answer(ctx context.Context, r *Reading) (*liveAnswer, error) {
	a := &liveAnswer{Reply: &wire.Reply{Position: r.Env.Position, Index: r.Snapshot.Index, RestoredAt: r.Snapshot.Roster.Restores.Latest()}, epoch: r.Base.Epoch}
	if l.asked.GetSliceMs() == 0 { // an older program can't take a part
		return a, l.run(ctx, r, l.program, a)
	}
	queries, err := programs.DecodeOneShot(l.program)
	if err != nil {
		return a, err
	}
	over := time.Now().Add(min(time.Duration(l.asked.GetSliceMs())*time.Millisecond, protocol.MaxTime))
	for i := 0; err == nil && i < len(queries) && (i == 0 || time.Now().Before(over)); i++ {
		err = l.runAlone(ctx, r, queries[i], a)
	}
	switch a.news = a.news || a.results < len(queries); {
	case err == nil, errors.Is(err, errReplyFull):
	case ctx.Err() == nil && (failure.IsShortage(err) || !txn.Passing(failure.From(err))):
		a.NextFailed = wire.FailureOf(err)
	default: // it is this voter's, and no fault of the query
		return a, err
	}
	return a, nil
}

func (l liveRead) runAlone(ctx context.Context, r *Reading, query programs.Statement, a *liveAnswer) error {
	program, err := programs.OneShot([]programs.Statement{query}, programs.OneShotOptions{})
	if err != nil {
		return err
	}
	began := time.Now()
	if err = l.run(ctx, r, program, a); err == nil {
		a.TookUs = append(a.TookUs, uint64(time.Since(began).Microseconds()))
	}
	return err
}

var errReplyFull = errors.New("the reply has no room for another result")

// run adds a program's results to an answer. One that the device has is left empty.
func (l liveRead) run(ctx context.Context, r *Reading, program []byte, a *liveAnswer) error {
	outcome := l.Device.Pool.Trial(ctx, r.Base, r.Env, program, true, sequencer.Budget)
	if outcome.Err != nil {
		return outcome.Err
	}
	parts, err := programs.SplitResults(outcome.Results)
	if err == nil && len(parts) != 1 && l.asked.GetSliceMs() > 0 {
		return txn.ErrNotOneQuery
	}
	for _, part := range parts {
		if seen := l.asked.GetSeen(); a.results < len(seen) && bytes.Equal(seen[a.results], programs.AppendDigest(nil, part)) {
			part = nil
		} else if len(a.Body)+len(part) > txn.MaxLiveReply {
			return errReplyFull
		}
		a.Body, a.news = programs.AppendBytes(a.Body, part), a.news || part != nil
		a.results++
	}
	a.UsedClock = a.UsedClock || outcome.UsedClock
	return err
}

// hold returns once a result seems to have changed, or the time is up. It gives the answer of a look that has found a change.
func (l liveRead) hold(ctx context.Context) (*liveAnswer, error) {
	asker, err := l.MemberOf(l.who.Device)
	if err != nil {
		return nil, err
	}
	var beating sync.WaitGroup
	defer beating.Wait()
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(l.asked.GetHoldMs())*time.Millisecond, txn.LongestHold))
	defer cancel()
	leave, ok := l.shared.holds.enter(l.who, asker, cancel)
	if !ok {
		return nil, failure.New(failure.Overloaded, "the storage member has too many live queries")
	}
	defer leave()
	beating.Go(func() {
		for wait := txn.HedgeAfter / 4; task.Sleep(ctx, wait); wait = holdBeat {
			l.promise(holdBeat + txn.HedgeAfter)
		}
	})
	return l.awaitNews(ctx), nil
}

// awaitNews looks after each commit. It gives nothing if a look fails, since the fresh read will say why.
func (l liveRead) awaitNews(ctx context.Context) *liveAnswer {
	watcher := l.Replica.Watch()
	defer watcher.Close()
	l.reader.readStale() // so that a voter which doesn't lead is told of commits at once
	for seen := l.asked.GetPosition(); ctx.Err() == nil && l.votes(); {
		if watcher.Position() <= seen {
			select {
			case <-watcher.C:
				watcher.Changed()
			case <-ctx.Done():
			}
			continue
		}
		task.Sleep(ctx, l.shared.holds.restLeft(l.who))
		position := watcher.Position()
		switch a, err := l.look(ctx); {
		case errors.Is(err, failure.Overloaded):
			task.Sleep(ctx, timing.Progress)
		case err != nil:
			return nil
		case a.news:
			return a
		default:
			seen = position
		}
	}
	return nil
}

// look answers from this voter's replica alone.
func (l liveRead) look(ctx context.Context) (a *liveAnswer, err error) {
	err = l.inSpareTurn(ctx, l.who.Device, func(ctx context.Context) error {
		r, err := l.reader.reading(ctx, l.who.Device, txn.Fresh)
		if err != nil {
			return err
		}
		defer r.Release()
		began := time.Now()
		a, err = l.answer(ctx, r)
		l.shared.holds.beginRest(l.who, time.Since(began))
		return err
	})
	return a, err
}
