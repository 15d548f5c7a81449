package strandline

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/replication/changelog"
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
	return positionOf(s.change(ctx, roster.KeepChangelog(keep)))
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
		cursor := logCursor{position: after}
		if err := s.readLog(ctx, &cursor, yield); err != nil && !errors.Is(err, errUnwanted) {
			yield(Commit{}, err)
		}
	}
}

// Changes is [Strand.Log], but goes on to yield each new commit, until ctx ends or after an error. It waits out an outage.
func (s *Strand) Changes(ctx context.Context, after Position) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		cursor := logCursor{position: after}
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
				if err = ended; err == nil && now.Position != cursor.position { // a lower one may be another history's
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

// logCursor is the last commit that was read. Its tenure is 0 until a voter has named that.
type logCursor struct {
	position Position
	tenure   uint64
}

// readLog moves a cursor past each commit that it yields.
func (s *Strand) readLog(ctx context.Context, cursor *logCursor, yield func(Commit, error) bool) error {
	unrecorded := s.strand().Differences()
	defer unrecorded.Close()
	return s.readSteps(ctx, cursor, nil, func(position Position, record *changelogpb.Record, step *changelogpb.Step) error {
		difference, err := s.differenceOf(ctx, unrecorded, position, step)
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

// readSteps moves a cursor past each commit that visit accepts. Unless meeting is nil, it may pass over those that
// don't meet the footprint which that encodes.
func (s *Strand) readSteps(ctx context.Context, cursor *logCursor, meeting []byte, visit func(Position, *changelogpb.Record, *changelogpb.Step) error) error {
	for goal := Position(0); goal == 0 || cursor.position < goal; {
		answer, err := s.recordsAfter(ctx, *cursor, meeting)
		if err != nil {
			return err
		}
		if *cursor = (logCursor{answer.GetPosition(), answer.GetTenure()}); goal == 0 {
			goal = answer.GetLatest()
		}
		for _, record := range answer.GetRecords() {
			for _, step := range record.GetSteps() {
				if err := visit(cursor.position+1, record, step); err != nil {
					return err
				}
				*cursor = logCursor{cursor.position + 1, record.GetTenure()}
			}
		}
	}
	return nil
}

// recordsAfter fails if the strand may have gone on without the commit that a cursor stands for.
func (s *Strand) recordsAfter(ctx context.Context, cursor logCursor, meeting []byte) (*changelogpb.Answer, error) {
	answer, err := s.strand().AskChangelog()(ctx, &changelogpb.Query{After: cursor.position, FromStart: cursor.position == 0, Meeting: meeting})
	tenure := answer.GetTenure()
	if answer.GetPosition() != cursor.position {
		tenure = answer.GetTenureBeforeLeap()
	}
	switch {
	case changelog.IsUnreached(err): // the answer is fresh, so no commit of this history has been given that position
		err = failure.New(ErrHistoryGone, "%s: if it once had, it has since been rolled back, or another history has been chosen", failure.From(err).Message)
	case err != nil || tenure == 0:
	case cursor.tenure == 0:
		err = s.strand().Cursors().Check(cursor.position, tenure)
	case tenure != cursor.tenure:
		err = changelog.ErrAbandoned(cursor.position)
	}
	if err != nil {
		return nil, err
	}
	return answer, s.strand().Cursors().Note(ctx, changelog.SpansOf(answer)...)
}

// differenceOf compares the states before and after a commit, unless its rows are on record.
func (s *Strand) differenceOf(ctx context.Context, unrecorded *changelog.Differences, position Position, step *changelogpb.Step) (d engine.Difference, err error) {
	if !step.GetUnrecorded() {
		d.Rows, err = engine.DecodeChanges(step.GetRows())
		return d, err
	} else if s.strand().KeepsNoCopy() {
		return engine.Difference{Truncated: true}, nil
	}
	return unrecorded.At(ctx, position)
}

func changesOf(d engine.Difference) []Change {
	return append(convert(d.Objects, func(o engine.ObjectChange) Change {
		definition := func(sql string) map[string]any {
			if sql == "" {
				return nil
			}
			return map[string]any{"type": o.Type, "sql": sql}
		}
		return Change{Table: o.Name, Old: definition(o.Old), New: definition(o.New)}.called("create", "alter", "drop")
	}), convert(d.Rows, func(r engine.RowChange) Change {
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
