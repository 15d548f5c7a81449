package strandline

import (
	"cmp"
	"context"
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/task"
)

// Watch yields a query's result at once, and again whenever it changes, until ctx ends or after an error.
// Results come from the local replica, so they are labelled stale. A slow receiver skips to the latest.
func (s *Strand) Watch(ctx context.Context, query Statement) iter.Seq2[*Result, error] {
	return func(yield func(*Result, error) bool) {
		live, stop := s.strand.WhileMember(ctx)
		defer stop()
		if err := s.follow(live, query, func(r *Result) bool { return yield(r, nil) }); err != nil && ctx.Err() == nil {
			yield(nil, cmp.Or(context.Cause(live), err))
		}
	}
}

func (s *Strand) follow(ctx context.Context, query Statement, show func(*Result) bool) error {
	watcher := s.strand.Watch() // before the first read, so that no change falls between
	defer watcher.Close()
	var shown *Result
	for {
		if err := s.strand.WaitReady(ctx); err != nil {
			return err
		}
		began := time.Now()
		r, tables, err := s.readWithTables(ctx, query)
		if err != nil {
			return err
		}
		took := time.Since(began)
		if shown == nil || !sameAnswer(shown, r) {
			if shown = r; !show(r) {
				return nil
			}
		}
		task.Sleep(ctx, took) // a slow query over a busy table takes half a core at most
		if err := awaitChange(ctx, watcher, tables); err != nil {
			return err
		}
	}
}

func (s *Strand) readWithTables(ctx context.Context, query Statement) (r *Result, tables []string, err error) {
	_, err = s.View(ctx, func(tx *Tx) (err error) {
		r, err = tx.Run(ctx, query)
		tables = tx.local.Tables()
		return err
	}, Stale())
	return r, tables, err
}

func awaitChange(ctx context.Context, watcher *strand.Watcher, tables []string) error {
	matters := func(changed string) bool {
		return changed == engine.AnyTable || slices.Contains(tables, engine.AnyTable) || slices.Contains(tables, changed)
	}
	for !slices.ContainsFunc(watcher.Changed(), matters) {
		select {
		case <-watcher.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func sameAnswer(a, b *Result) bool {
	return slices.Equal(a.Columns, b.Columns) && reflect.DeepEqual(a.Rows, b.Rows)
}
