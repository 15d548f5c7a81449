package live

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/programs"
)

// The kept results are stored together, so that no crash can leave them at different positions. They are durable before
// their position is shown, by a round or by any other read.

// MaxKeptBytes bounds them, since a round that changes one writes them all.
const MaxKeptBytes = 8 << 20

// ErrTooMuchKept says that they have passed that.
var ErrTooMuchKept error = failure.New(failure.TooLarge, "what a device keeps of a strand may take 8 MiB in all")

// Stored is the kept results of one state.
type Stored struct {
	Position, Index uint64
	// Results has each name with its program and result. It is nil if there are none.
	Results []byte
}

// Shelf is where they are stored. Write returns once they are durable.
type Shelf interface {
	Read() (Stored, error)
	Write(context.Context, Stored) error
}

// Load reads the kept results.
func (l *Queries) Load() error {
	stored, err := l.shelf.Read()
	if stored.Results == nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.position, l.index, l.onDisk = stored.Position, stored.Index, true
	for d := (programs.Decoder{Rest: stored.Results}); len(d.Rest) > 0; {
		name, program, result := d.Bytes(), d.Bytes(), d.Bytes()
		q, err := l.enter(program, string(name))
		if err != nil || d.Bad { // the voters can answer them again
			l.client.Log.Warn("the kept results of live queries are damaged, and have been dropped", "error", err)
			l.list = nil
			break
		}
		q.outcome, q.keptFrom = outcome{pieces: programs.Cut(result), position: l.position}, 0
	}
	return nil
}

// save puts a round's kept results on disk. If they don't fit, it erases the older ones, which could no longer be shown.
func (l *Queries) save(r *round) error {
	stored, needed := l.encode(r)
	if !needed {
		return nil
	}
	unsaved := ErrTooMuchKept
	if len(stored.Results) <= MaxKeptBytes {
		unsaved = l.write(stored)
	}
	var before error
	task.Locked(&l.mu, func() { before, l.unsaved = l.unsaved, unsaved })
	if unsaved != nil && stored.Results != nil {
		if before == nil {
			l.client.Log.Warn("the results of live queries can't be kept", "error", unsaved)
		}
		return l.write(Stored{})
	}
	return unsaved
}

func (l *Queries) encode(r *round) (s Stored, needed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.Position, s.Index = r.position, r.index
	for i, q := range r.queries {
		if !q.keeps(r.outcomes[i], r.position) {
			continue
		}
		for _, name := range q.names {
			s.Results = programs.AppendBytes(programs.AppendBytes(programs.AppendBytes(s.Results, name), q.program), r.outcomes[i].result())
		}
	}
	l.onDisk = l.onDisk || s.Results != nil // already, in case the last name goes while it is written
	return s, l.onDisk
}

func (l *Queries) write(s Stored) error {
	if err := l.shelf.Write(l.client.Context(), s); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.onDisk = s.Results != nil
	return nil
}

// Keeping is some queries that are kept, and up to date, until one fails for good. Their results outlast it.
type Keeping struct {
	lane    *Queries
	queries []*query
	refusal error
}

// Keep begins to keep queries under their names. The caller must call [Keeping.Wait].
func (l *Queries) Keep(named map[string]programs.Statement) *Keeping {
	k := &Keeping{lane: l}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if q, _, err := l.subscribe(named[name], name); err != nil {
			k.refusal = err
		} else {
			k.queries = append(k.queries, q)
		}
	}
	return k
}

// Err returns the failure of one of them, if there has been any.
func (k *Keeping) Err() error {
	k.lane.mu.Lock()
	defer k.lane.mu.Unlock()
	err := k.refusal
	for _, q := range k.queries {
		err = cmp.Or(err, q.err)
	}
	return err
}

// Wait returns, and ends the keeping, once ctx has ended or there is an [Keeping.Err].
func (k *Keeping) Wait(ctx context.Context) {
	_ = k.lane.changed.Until(ctx, func() bool { return k.Err() != nil }) // the caller looks at both
	for _, q := range k.queries {
		k.lane.unsubscribe(q)
	}
}

// Kept is what a device may show as stale.
type Kept struct {
	Position, Index uint64
	// Results are by their names.
	Results map[string]*programs.Pieces
	// Confirmed says that a voter has given them since they were loaded, and Unsaved why they are not on disk.
	Confirmed bool
	Unsaved   error
}

// Kept returns the present results.
func (l *Queries) Kept() Kept {
	l.mu.Lock()
	defer l.mu.Unlock()
	k := Kept{Position: l.position, Index: l.index, Results: map[string]*programs.Pieces{}, Unsaved: l.unsaved}
	for _, q := range l.list {
		if q.pieces != nil && q.keeps(q.outcome, l.position) {
			k.Confirmed = q.answered > 0
			for _, name := range q.names {
				k.Results[name] = q.pieces
			}
		}
	}
	return k
}

// Refresh returns after a round that began after the call, if anything is kept.
func (l *Queries) Refresh(ctx context.Context) error { return l.Reach(ctx, math.MaxUint64) }

// Forget ends the keeping of queries, and returns once their results have left the disk.
func (l *Queries) Forget(names ...string) error {
	return l.amend(func() {
		for _, name := range names {
			l.unname(name)
		}
		l.prune()
		l.hurry()
	})
}

// amend changes what is kept, under l.mu, and saves what is left of the last round's results.
func (l *Queries) amend(change func()) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	change()
	last := l.newRound()
	l.mu.Unlock()
	return l.save(last)
}

// ReachOrDrop is Reach for what must be shown even if the strand can no longer be asked. It then drops the kept results.
func (l *Queries) ReachOrDrop(ctx context.Context, position uint64) error {
	if l.Reach(ctx, position) == nil {
		return nil
	}
	return l.amend(func() {
		for _, q := range l.list {
			q.keptFrom = l.begun + 1
		}
		l.changed.Broadcast()
	})
}

// Reach must precede the showing of any other read, which has been answered at a position. It returns once no kept result
// is older. A round that begins now is fresh, and so can't be. A higher position proves nothing, since it may be of a
// history that has been given up.
func (l *Queries) Reach(ctx context.Context, position uint64) error {
	l.mu.Lock()
	since, lags := l.begun, l.position != position && (l.onDisk || slices.ContainsFunc(l.list, (*query).isKept))
	if lags {
		l.hurry()
	}
	if l.mu.Unlock(); !lags {
		return nil
	}
	ctx, done, err := l.client.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	ended := l.changed.Until(ctx, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.position != position && l.ended > since {
			err = l.trouble
		}
		return l.position == position || l.ended > since
	})
	return errors.Join(ended, err)
}
