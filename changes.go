package strandline

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/operations/rewind"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/trust/roster"
)

// HistoryKept returns for how long the strand keeps each commit's author and rows, or 0. It is fresh unless given [Stale].
func (s *Strand) HistoryKept(ctx context.Context, opts ...Option) (time.Duration, error) {
	r, err := s.settings(ctx, opts)
	if err != nil {
		return 0, err
	}
	return r.Changelog.Keep, nil
}

// KeepHistory has the storage devices keep later commits for so long, deleted rows included. 0 erases them. It takes an admin.
func (s *Strand) KeepHistory(ctx context.Context, keep time.Duration) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.KeepChangelog(keep)))
}

// Commit is one entry of a strand's history.
type Commit struct {
	Position Position  `json:"position"`
	Time     time.Time `json:"time"`
	// Member and Device are the ids of its author.
	Member  string   `json:"member"`
	Device  string   `json:"device"`
	Changes []Change `json:"changes"`
	// Restore says that it is a restore or an undo, which took earlier commits back.
	Restore bool `json:"restore,omitempty"`
	// Truncated says that its rows are left out: they are over 100,000 or 32 MiB, or are many and this device keeps no copy.
	// A consumer that needs them starts again from [Strand.ExportAt] its position.
	Truncated bool `json:"truncated,omitempty"`
}

// Change is what a commit did to one row or one definition, all told.
//
// Op is insert, update or delete for a row. Old and New then have its values by column, but for generated ones.
// It is create, alter or drop for a definition, and they have its "type" and "sql". Those come first in a commit.
// A table that is created or altered is then empty, and an insert follows for each of its rows.
type Change struct {
	Table string `json:"table"`
	Op    string `json:"op"`
	// RowID is nil in a table that has none.
	RowID *int64         `json:"rowid,omitempty"`
	Old   map[string]any `json:"old"`
	New   map[string]any `json:"new"`
}

// Log yields the commits after a position, in order, up to the last that was acknowledged before it began, or a little further.
// After 0 it starts with the first that this member may see. It fails with [ErrHistoryGone] rather than pass over one,
// or go on from one that the strand has lost.
func (s *Strand) Log(ctx context.Context, after Position) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		cursor := rewind.Cursor{Position: after}
		if err := s.readLog(ctx, &cursor, yield); err != nil && !errors.Is(err, errUnwanted) {
			yield(Commit{}, err)
		}
	}
}

// Changes is [Strand.Log], but goes on to yield each new commit, until ctx ends or after an error. It waits out an outage.
func (s *Strand) Changes(ctx context.Context, after Position) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		cursor := rewind.Cursor{Position: after}
		catchUp := func() error {
			for attempt := 1; ; attempt++ {
				err := s.readLog(ctx, &cursor, yield)
				mayPass := errors.Is(err, ErrNoQuorum) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrCatchingUp) || errors.Is(err, ErrSnapshotExpired)
				if !mayPass || !task.Sleep(ctx, task.Backoff(attempt, timing.FirstRetry, timing.Answer)) {
					return err
				}
			}
		}
		err := catchUp()
		if err == nil {
			for now, ended := range s.watch(ctx, liveQuery{query: SQL("SELECT strand_position()"), patient: true}) {
				if err = ended; err == nil && now.Position != cursor.Position { // a lower one may be another history's
					err = catchUp()
				}
				if err != nil {
					break
				}
			}
		}
		if err != nil && !errors.Is(err, errUnwanted) && ctx.Err() == nil {
			yield(Commit{}, err)
		}
	}
}

var errUnwanted = errors.New("the caller has left the loop")

// readLog moves a cursor past each commit that it yields.
func (s *Strand) readLog(ctx context.Context, cursor *rewind.Cursor, yield func(Commit, error) bool) error {
	unrecorded := s.strand().Differences()
	defer unrecorded.Close()
	return s.past().ReadSteps(ctx, cursor, nil, func(position Position, record *changelogpb.Record, step *changelogpb.Step) error {
		difference, err := s.past().DifferenceOf(ctx, unrecorded, position, step)
		device, _ := ids.DeviceFrom(step.GetDevice()) // the leader wrote it
		if err == nil && !yield(Commit{
			Position: position, Time: time.UnixMilli(record.GetTimeMs()).UTC(), Member: step.GetMember(), Device: device.String(),
			Changes: changesOf(difference), Restore: step.GetRestores(), Truncated: difference.Truncated,
		}, nil) {
			return errUnwanted
		}
		return err
	})
}

func changesOf(d engine.Difference) []Change {
	return append(lists.Map(d.Objects, func(o engine.ObjectChange) Change {
		definition := func(sql string) map[string]any {
			if sql == "" {
				return nil
			}
			return map[string]any{"type": o.Type, "sql": sql}
		}
		return Change{Table: o.Name, Old: definition(o.Old), New: definition(o.New)}.called("create", "alter", "drop")
	}), lists.Map(d.Rows, func(r engine.RowChange) Change {
		c := Change{Table: r.Table.Name}
		byColumn := func(row []any) (values map[string]any) {
			if row != nil {
				values = map[string]any{}
			}
			for i, value := range row {
				if id, ok := value.(int64); ok && i == 0 && r.Table.HasRowID {
					c.RowID = &id
				} else {
					values[r.Table.Columns[i]] = value
				}
			}
			return values
		}
		c.Old, c.New = byColumn(r.Old), byColumn(r.New)
		return c.called("insert", "update", "delete")
	})...)
}

func (c Change) called(added, changed, removed string) Change {
	if c.Op = changed; c.Old == nil {
		c.Op = added
	} else if c.New == nil {
		c.Op = removed
	}
	return c
}
