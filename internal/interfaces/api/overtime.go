package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// The leader limits what it runs, but a statement that runs on this device could go on for ever, and so could a pipeline.
// So unless a request names its own timeout, those end at defaultLimit. A write that has left is never cut short, since
// that would put it in doubt.

// defaultLimit leaves time to answer within [timing.Call].
const defaultLimit = timing.Call - timing.Patience

var errOvertime = failure.New(failure.TooLarge, "the request has taken over %v, so this statement was stopped: send less at once, or allow more time with the header %s",
	defaultLimit, jsonapi.TimeoutHeader)

// due is when a request reaches defaultLimit.
type due struct{ at time.Time }

func dueOf(r *http.Request) due { return due{arrivalOf(r).Add(defaultLimit)} }

func arrivalOf(r *http.Request) time.Time { return cmp.Or(passageOf(r).arrived, time.Now()) }

func (d *due) applies(ctx context.Context) bool {
	_, named := ctx.Deadline()
	return !named && !d.at.IsZero()
}

// limit runs statements on this device.
func (d *due) limit(ctx context.Context, statements []strandline.Statement, run func(context.Context) error) error {
	switch {
	case !d.applies(ctx):
		return run(ctx)
	case changesSchema(statements):
		return d.start(ctx, statements, func(ctx context.Context) error { return runUntil(ctx, d.at.Add(sequencer.MaxSchemaTime), run) })
	}
	return runUntil(ctx, d.at, run)
}

func runUntil(ctx context.Context, deadline time.Time, run func(context.Context) error) error {
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := run(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return errOvertime
	}
	return err
}

// start runs statements to their end, unless it is too late to begin. A migration's time doesn't count.
func (d *due) start(ctx context.Context, statements []strandline.Statement, run func(context.Context) error) error {
	if !d.applies(ctx) {
		return run(ctx)
	}
	began := time.Now()
	if began.After(d.at) {
		return errOvertime
	}
	err := run(ctx)
	if changesSchema(statements) {
		d.at = d.at.Add(time.Since(began))
	}
	return err
}

func changesSchema(statements []strandline.Statement) bool {
	return slices.ContainsFunc(statements, func(s strandline.Statement) bool {
		shape := sqltext.ShapeOf(s.SQL)
		return shape.Class == sqltext.ClassSchema && !shape.Temporary
	})
}
