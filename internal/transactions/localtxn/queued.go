package localtxn

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// maxQueuedPages bounds the pages that one queued write changes, which are in memory while it runs.
	maxQueuedPages = 64 << 20 / pages.Size
	// Once the writes have changed more than maxForecastPages, those go to a file.
	maxForecastPages = 32 << 20 / pages.Size
)

// forecast is what a snapshot would become if the device's queued writes ran on it now. It never changes.
type forecast struct {
	epoch, index uint64      // of the snapshot
	writes       []outbox.ID // that were considered
	included     int         // those of them that ran and succeeded
	// changes are on top of spilled, which is on top of the snapshot.
	changes pages.Changes
	spilled *spilled
	// name keeps its connections apart from those of every other state, since a queued write may change the schema.
	name uint64
	// toldTime, unless zero, is the time that the first of the writes to ask was told, and took is how long they all ran.
	toldTime time.Time
	took     time.Duration
}

// forecastRest is how many times as long as it took a forecast may be kept while the clock moves. Without that, an app
// that reads after each of a thousand writes would run half a million.
const forecastRest = 10

// holdsAt reports whether the writes need not be run again for a later time. Most of SQL's times are whole seconds.
func (o *forecast) holdsAt(now time.Time) bool {
	return o.toldTime.IsZero() || now.Unix() == o.toldTime.Unix() && now.Sub(o.toldTime) <= forecastRest*o.took
}

// on returns the forecast's pages, given those of its snapshot.
func (o *forecast) on(snapshot pages.Source) pages.Source {
	return pages.Overlay{Base: o.spilled.on(snapshot), Changes: o.changes}
}

// forecasts keeps the latest forecast, so that a read runs only the writes that were queued since the one before.
type forecasts struct {
	// running is held while queued writes run, which can take minutes.
	running task.LongLock

	mu     sync.Mutex
	latest forecast
	closed bool
}

// take returns the latest, with a use of what it has spilled.
func (f *forecasts) take() forecast {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest.spilled.retain()
	return f.latest
}

func (f *forecasts) keep(o forecast) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.closed {
		o.spilled.retain()
		f.latest.spilled.release()
		f.latest = o
	}
}

func (f *forecasts) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest.spilled.release()
	f.latest, f.closed = forecast{}, true
}

// readQueued is a stale read, with the queued writes that the snapshot lacks run on top of it.
func (m *Manager) readQueued(ctx context.Context) (*Reading, error) {
	// The outbox comes first. A write that has left it by then is one of the commits that the stale read waits for.
	writes, err := m.submitter.Outbox.Prospects(m.strandTime())
	if err != nil {
		return nil, err
	}
	r, err := m.reader.Stale(ctx, OwnWritesWait)
	if err != nil {
		return nil, err
	}
	for _, w := range writes {
		if at := w.GetTransaction().GetExpiresMs(); at != 0 && w.GetVerdict() == nil && (r.expiresMs == 0 || at < r.expiresMs) {
			r.expiresMs = at
		}
	}
	o, err := m.forecastOn(ctx, r, writes)
	if err != nil {
		if r.Release(); errors.Is(err, errDismissed) {
			return m.readQueued(ctx)
		}
		return nil, err
	}
	r.followsClock, r.spilled = !o.toldTime.IsZero(), o.spilled
	if r.Queued = o.included; o.included > 0 {
		r.Base.Epoch, r.Base.Pages = o.name, o.on(r.Base.Pages)
	}
	return r, nil
}

// strandTime is the time that a read would be given now.
func (m *Manager) strandTime() time.Time {
	var env programs.Env
	m.reader.Freshen(&env)
	return env.Now
}

func (t *transaction) Outdated() func() bool {
	clock, expiresMs, m := t.local.UsedClock() || t.reading.followsClock, t.reading.expiresMs, t.manager
	if !clock && expiresMs == 0 {
		return nil
	}
	return func() bool { return clock || m.strandTime().UnixMilli() > expiresMs }
}

// forecastOn gives its caller a use of what the forecast has spilled.
func (m *Manager) forecastOn(ctx context.Context, r *Reading, writes []outbox.Prospect) (_ *forecast, err error) {
	writes = slices.DeleteFunc(writes, func(w outbox.Prospect) bool {
		return w.GetVerdict() != nil && w.GetVerdict().GetPosition() <= r.Env.Position
	})
	names := make([]outbox.ID, len(writes))
	for i, w := range writes {
		names[i] = outbox.ID{Incarnation: w.GetIncarnation(), Sequence: w.GetTransaction().GetSequence()}
	}
	if err := m.forecasts.running.LockUnless(ctx); err != nil {
		return nil, err
	}
	defer m.forecasts.running.Unlock()
	o := m.forecasts.take()
	if o.changes.Pages == nil || o.epoch != r.Base.Epoch || o.index != r.Base.Index || !o.holdsAt(r.Env.Now) ||
		len(o.writes) > len(names) || !slices.Equal(o.writes, names[:len(o.writes)]) {
		o.spilled.release()
		o = forecast{epoch: r.Base.Epoch, index: r.Base.Index, changes: pages.Changes{Count: r.Base.Pages.Count(), Pages: map[uint32]*pages.Page{}}}
		m.forecasts.keep(o) // so that the old one's memory and files are free for this
	}
	for rest := writes[len(o.writes):]; len(rest) > 0; {
		if rest, err = m.runQueued(ctx, r, &o, rest); err != nil {
			o.spilled.release()
			return nil, err
		}
	}
	o.writes = names
	m.forecasts.keep(o)
	return &o, nil
}

var errDismissed = errors.New("a queued write has left the outbox since it was listed")

// runQueued runs more writes on top of o, as the leader would. One that fails is left out, and doesn't block the rest.
// It stops once their pages must go to a file, and returns those that it has yet to run.
func (m *Manager) runQueued(ctx context.Context, r *Reading, o *forecast, writes []outbox.Prospect) (rest []outbox.Prospect, _ error) {
	writer, err := m.pool.NewWriter(o.on(r.Base.Pages))
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	verdicts, env := sequencer.VerdictsIn(writer, r.Snapshot.Roster, r.Env), r.Env
	for rest = writes; len(rest) > 0 && len(o.changes.Pages)+writer.Dirty() <= maxForecastPages; rest = rest[1:] {
		w, err := m.submitter.Outbox.Whole(rest[0])
		switch {
		case err != nil:
			return nil, err
		case w == nil:
			return nil, errDismissed
		case w.GetTransaction().GetProgram() == nil:
			continue
		}
		judged, err := verdicts.Cover(w)
		if err != nil {
			return nil, err
		} else if judged {
			continue
		}
		m.reader.Freshen(&env)
		env.Position = r.Env.Position + uint64(o.included)
		budget := sequencer.Budget
		budget.MaxDirtyPages, budget.ProvesSuspects = maxQueuedPages, true
		began := time.Now()
		outcome := writer.RunUntil(ctx, env, w.GetTransaction().GetProgram(), budget)
		if o.took += time.Since(began); outcome.ToldTime && o.toldTime.IsZero() {
			o.toldTime = env.Now
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case outcome.OutOfPages:
			return nil, failure.New(failure.TooLarge, "a queued write changes over %d MiB, which is too much to show in a read", maxQueuedPages*pages.Size>>20)
		case outcome.Wrote:
			o.included++
		case failure.IsShortage(outcome.Err), outcome.Err != nil && failure.From(outcome.Err).Code == failure.Internal:
			return nil, outcome.Err
		}
	}
	added, _ := writer.Cut()
	o.changes, o.name = pages.Changes{Count: added.Count, Pages: maps.Clone(o.changes.Pages)}, ids.Nonce()
	maps.Copy(o.changes.Pages, added.Pages)
	if len(o.changes.Pages) <= maxForecastPages {
		return rest, nil
	}
	top, err := m.spill(o.spilled, o.changes)
	if err == nil {
		o.spilled = top
	}
	return rest, err
}
