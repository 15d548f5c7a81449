package strandline

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// Watch yields a query's result at once, and again whenever it changes, until ctx ends or after an error.
// Results come from the local replica, so they are labelled stale. A slow receiver skips to the latest. It takes [WithQueued].
// On a device that keeps no copy they are fresh reads on a storage device.
// A query that asks for the time is run again every second. A result with LacksOwnWrites is followed by one without.
func (s *Strand) Watch(ctx context.Context, query Statement, opts ...Option) iter.Seq2[*Result, error] {
	queued := gather(opts).queued
	return func(yield func(*Result, error) bool) {
		var shown *Result
		show := func(r *Result) bool {
			if shown != nil && sameAnswer(shown, r) && (!shown.LacksOwnWrites || r.LacksOwnWrites) {
				return true
			}
			shown = copyAnswer(r) // the application may change its own
			return yield(r, nil)
		}
		if err := s.outlast(ctx, func(p *part) error {
			live, stop := p.WhileMember(ctx)
			defer stop()
			if err := s.follow(live, p, query, queued, show); err != nil {
				return cmp.Or(context.Cause(live), err)
			}
			return nil
		}); err != nil && ctx.Err() == nil {
			yield(nil, err)
		}
	}
}

func (s *Strand) follow(ctx context.Context, p *part, query Statement, queued bool, show func(*Result) bool) error {
	if p.KeepsNoCopy() && !queued {
		if err := followRemotely(ctx, p, query, show); !errors.Is(err, errCopyBegun) {
			return err
		}
	}
	watcher := p.Watch() // before the first read, so that no change falls between
	defer watcher.Close()
	for answered := false; ; answered = true {
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
		applied := watcher.Position()
		var outboxChanged <-chan struct{}
		level := Stale()
		if queued {
			outboxChanged, level = p.Outbox().Changed(), WithQueued()
		}
		var r *Result
		var from inputs
		var took time.Duration
		err := p.node.Pool().InBackground(ctx, func(ctx context.Context) (err error) {
			began := time.Now()
			r, from, err = s.readWithInputs(ctx, query, level)
			took = min(time.Since(began), longestRest)
			return err
		})
		// These pass, and an application whose live query had ended would go on showing its last answer.
		if (answered || engine.IsUnchecked(err)) && ctx.Err() == nil && (errors.Is(err, ErrOverloaded) || errors.Is(err, ErrCatchingUp)) {
			task.Sleep(ctx, max(took, timing.Progress))
			continue
		}
		if err != nil {
			return err
		}
		if queued && (r.Queued > 0 || p.Outbox().Waiting() > 0) {
			from.tables = []string{engine.AnyTable} // a queued write may read any of them
		}
		if timed := from.outdated; r.LacksOwnWrites { // they may be to other tables, whose changes don't wake it
			from.outdated = func() bool { return !p.MayLackOwnWrites() || timed != nil && timed() }
		}
		if !show(r) {
			return nil
		}
		task.Sleep(ctx, took) // a slow query over a busy table leaves some of its core
		if r.Position < applied {
			task.Sleep(ctx, timing.Progress) // the disk has yet to take the change, and no other need follow
		} else if err := awaitChange(ctx, watcher, from, outboxChanged); err != nil {
			return err
		}
	}
}

var errCopyBegun = errors.New("the device has begun a copy")

// followRemotely fails at once if no voter answers, but outlasts any later outage.
func followRemotely(ctx context.Context, p *part, query Statement, show func(*Result) bool) error {
	bound, ended := query.bind()
	if ended != nil {
		return ended
	}
	answered := false
	err := p.Live().Watch(ctx, bound, "", func(a live.Answer) bool {
		switch {
		case !p.KeepsNoCopy(): // the copy may be older than this answer, and the next read of it would go back
			ended = errCopyBegun
		case a.Result != nil:
			answered = true
			return show(newResult(a.Result, Stamp{Position: a.Position, Remote: true}))
		case !answered:
			ended = a.Trouble
		}
		return ended == nil
	})
	return cmp.Or(ended, err)
}

// longestRest bounds the pause after a live query has run. Most of the time that it took may have been a frozen process's, or a hung disk's.
const longestRest = 2 * time.Second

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
	tables := convert(from.tables, wire.Text) // as a commit names them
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
	return &Result{Stamp: r.Stamp, Columns: slices.Clone(r.Columns), Rows: convert(r.Rows, func(row []any) []any { return convert(row, copyValue) })}
}
