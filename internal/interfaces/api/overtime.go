package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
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

var errStoodStill = failure.New(failure.Overloaded, "the request has taken over %v, for most of which it was not running, as when this node is paused. "+
	"So this statement was stopped: try again", defaultLimit)

// due is when a request reaches defaultLimit.
type due struct {
	at time.Time
	// ran is for how much of that time its statements are known to have run.
	ran time.Duration
}

func dueOf(r *http.Request) due { return due{at: arrivalOf(r).Add(defaultLimit)} }

// overtime blames the request's size only if that is where its time has gone, since too_large tells a client not to try again.
func (d *due) overtime() error {
	if d.ran < defaultLimit/2 {
		return errStoodStill
	}
	return errOvertime
}

// timeRunning counts the time until stop in beats, of which a process that is paused misses all but one.
func timeRunning() (stop func() time.Duration) {
	const beat = time.Second
	var mu sync.Mutex
	var ran time.Duration
	var timer *time.Timer
	last, stopped := time.Now(), false
	count := func(end bool) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		if ran, last, stopped = ran+min(now.Sub(last), 2*beat), now, stopped || end; stopped {
			timer.Stop()
		} else {
			timer.Reset(beat)
		}
		return ran
	}
	task.Locked(&mu, func() { timer = time.AfterFunc(beat, func() { count(false) }) })
	return func() time.Duration { return count(true) }
}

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
		return d.start(ctx, statements, func(ctx context.Context) error { return d.runUntil(ctx, d.at.Add(sequencer.MaxSchemaTime), run) })
	}
	return d.runUntil(ctx, d.at, run)
}

func (d *due) runUntil(ctx context.Context, deadline time.Time, run func(context.Context) error) error {
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	stop := timeRunning()
	err := run(limited)
	if d.ran += stop(); err != nil && limited.Err() != nil && ctx.Err() == nil {
		return d.overtime()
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
		return d.overtime()
	}
	err := run(ctx)
	if took := time.Since(began); changesSchema(statements) {
		d.at = d.at.Add(took)
	} else {
		d.ran += min(took, timing.Patience) // which spares each payment a timer
	}
	return err
}

func changesSchema(statements []strandline.Statement) bool {
	return slices.ContainsFunc(statements, func(s strandline.Statement) bool {
		shape := sqltext.ShapeOf(s.SQL)
		return shape.Class == sqltext.ClassSchema && !shape.Temporary
	})
}
