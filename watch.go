package strandline

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// Watch yields a query's result at once, and again whenever it changes, until ctx ends or after an error.
// Results come from the local replica, so they are labelled stale. A slow receiver skips to the latest. It takes [WithQueued].
// On a device that keeps no copy, or is waiting for its first, they are fresh reads on a storage device.
// If [Strand.KeepViews] has kept all that the query needs, a stale result comes first.
// A query that asks for the time is run again every second. A result with LacksOwnWrites is followed by one without.
//
// Once it has given a result, it waits out an outage, a repair, and a lack of memory or disk. Until then it fails as a read
// would, after trying for 15 seconds if the trouble may soon pass. A query that needs more memory than the device has
// ends with [ErrOverloaded], and one that works for 25 seconds on one result with [ErrTooLarge].
func (s *Strand) Watch(ctx context.Context, query Statement, opts ...Option) iter.Seq2[*Result, error] {
	return s.watch(ctx, liveQuery{query: query, queued: gather(opts).queued})
}

func (s *Strand) watch(ctx context.Context, asked liveQuery) iter.Seq2[*Result, error] {
	return func(yield func(*Result, error) bool) {
		q := asked
		q.strand, q.yield, q.began = s, yield, time.Now()
		if err := s.held.Outlast(ctx, func(p *handle.Part) error {
			live, stop := p.WhileMember(ctx)
			defer stop()
			if err := q.follow(live, p); !errors.Is(err, errUnwanted) {
				return cmp.Or(context.Cause(live), err)
			}
			return nil
		}); err != nil && ctx.Err() == nil {
			yield(nil, err)
		}
	}
}

// liveQuery decides where a query runs, which results are shown, and which failures end it.
type liveQuery struct {
	query  Statement
	queued bool
	// patient says that it waits out whatever may pass. An application whose live query had ended would go on showing its last answer.
	patient bool

	strand *Strand
	yield  func(*Result, error) bool
	began  time.Time
	shown  *Result
	// failures counts those since its last result.
	failures int
}

// triesBeforeRemote gives a small copy a second or two to arrive, and so spares the voters.
const triesBeforeRemote = 4

// follow returns the error that has ended the query, or errUnwanted.
func (q *liveQuery) follow(ctx context.Context, p *handle.Part) error {
	for {
		follow, wasRemote := q.followCopy, q.shown != nil && q.shown.Remote
		if !q.queued && (p.KeepsNoCopy() || (wasRemote || q.failures >= triesBeforeRemote) && p.AwaitsCopy()) {
			follow = q.followVoters
		}
		err := follow(ctx, p)
		if q.failures++; !q.outlasts(err) || !task.Retry(ctx, q.failures, timing.FirstRetry, txn.LongestRest) {
			return err
		}
	}
}

func (q *liveQuery) outlasts(err error) bool {
	brief := live.Starves(err) || errors.Is(err, ErrCatchingUp) || errors.Is(err, store.ErrDamaged) || store.MayPass(err)
	if q.patient {
		return brief || errors.Is(err, ErrSnapshotExpired)
	}
	return engine.IsUnchecked(err) || brief && time.Since(q.began) < timing.Pursuit
}

// show yields a result unless it is the last one again.
func (q *liveQuery) show(r *Result) error {
	q.patient, q.failures = true, 0
	if q.shown != nil && sameAnswer(q.shown, r) && (!q.shown.LacksOwnWrites || r.LacksOwnWrites) {
		return nil
	}
	if q.shown = copyAnswer(r); !q.yield(r, nil) { // the application may change its own
		return errUnwanted
	}
	return nil
}

// followCopy runs the query on the replica until it fails.
func (q *liveQuery) followCopy(ctx context.Context, p *handle.Part) error {
	watcher := p.Watch() // before the first read, so that no change falls between
	defer watcher.Close()
	runs := p.Node.Pool().NewLiveQuery()
	for {
		applied := watcher.Position()
		var outboxChanged <-chan struct{}
		level := Stale()
		if q.queued {
			outboxChanged, level = p.Outbox().Changed(), WithQueued()
		}
		var r *Result
		var from inputs
		took, err := runs.Run(ctx, func(ctx context.Context) (err error) {
			r, from, err = q.strand.readWithInputs(ctx, q.query, level)
			return err
		})
		if err != nil {
			return err
		}
		if q.queued && (r.Queued > 0 || p.Outbox().Waiting() > 0) {
			from.tables = []string{engine.AnyTable} // a queued write may read any of them
		}
		if timed := from.outdated; r.LacksOwnWrites { // they may be to other tables, whose changes don't wake it
			from.outdated = func() bool { return !p.MayLackOwnWrites() || timed != nil && timed() }
		}
		if err := q.show(r); err != nil {
			return err
		}
		task.Sleep(ctx, min(took, txn.LongestRest)) // a slow query over a busy table leaves some of its core
		if r.Position < applied {
			task.Sleep(ctx, timing.Progress) // the disk has yet to take the change, and no other need follow
		} else if err := awaitChange(ctx, watcher, from, outboxChanged); err != nil {
			return err
		}
	}
}

var errCopyArrived = failure.New(ErrCatchingUp, "this device's copy of the strand has only just arrived")

// followVoters has the voters run the query until the device has a copy.
func (q *liveQuery) followVoters(ctx context.Context, p *handle.Part) error {
	bound, ended := q.query.bind()
	if ended != nil {
		return ended
	}
	if !q.patient && p.Kept().Any() {
		if r, err := q.strand.Query(ctx, q.query, Stale()); err == nil { // otherwise it needs more than is kept
			if err := q.show(r); err != nil {
				return err
			}
			q.shown = nil // the first fresh result follows, even if it is the same
		}
	}
	take := func(a live.Answer) error {
		copying := !p.KeepsNoCopy()
		switch {
		case copying && !p.AwaitsCopy():
			return errCopyArrived
		case a.Result == nil && q.patient:
			return nil
		case a.Result == nil:
			return a.Trouble
		case copying:
			if err := p.RunAhead(ctx); err != nil {
				return failure.New(ErrCatchingUp, "this device is waiting for its copy of the strand, and for its disk: %v", err)
			}
		}
		return q.show(newResult(a.Result, Stamp{Position: a.Position, Remote: true}))
	}
	err := p.Live().Watch(ctx, bound, "", func(a live.Answer) bool { ended = take(a); return ended == nil })
	return cmp.Or(ended, err)
}

// inputs is what can change a live query's answer.
type inputs struct {
	tables []string
	// outdated, if there are others, such as the time, reports whether they may have changed it.
	outdated func() bool
}

// clockTick is how often a live query looks at the time. A timer for the very moment would miss it on a device that slept.
const clockTick = time.Second

func (s *Strand) readWithInputs(ctx context.Context, query Statement, level Option) (r *Result, from inputs, err error) {
	_, err = s.View(ctx, func(tx *Tx) (err error) {
		r, err = tx.Run(ctx, query)
		from = inputs{tx.inner.Tables(), tx.inner.Outdated()}
		return err
	}, level)
	return r, from, err
}

func awaitChange(ctx context.Context, watcher *strand.Watcher, from inputs, outboxChanged <-chan struct{}) error {
	tables := lists.Map(from.tables, wire.Text) // as a commit names them
	matters := func(changed string) bool { return changed == engine.AnyTable || slices.Contains(tables, changed) }
	var ticks <-chan time.Time
	if from.outdated != nil {
		ticks = time.Tick(clockTick)
	}
	for {
		select {
		case <-watcher.C:
			if slices.ContainsFunc(watcher.Changed(), matters) || slices.Contains(from.tables, engine.AnyTable) {
				return nil
			}
		case <-ticks:
			if from.outdated() {
				return nil
			}
		case <-outboxChanged:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func sameAnswer(a, b *Result) bool {
	return a.Queued == b.Queued && slices.Equal(a.Columns, b.Columns) && reflect.DeepEqual(a.Rows, b.Rows)
}

func copyAnswer(r *Result) *Result {
	copyValue := func(value any) any {
		if blob, ok := value.([]byte); ok {
			return slices.Clone(blob)
		}
		return value
	}
	return &Result{Stamp: r.Stamp, Columns: slices.Clone(r.Columns), Rows: lists.Map(r.Rows, func(row []any) []any { return lists.Map(row, copyValue) })}
}
