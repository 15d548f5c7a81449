package strandline

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// PositionAt returns the position of the last commit that is no later than a time, if the strand's history has it.
func (s *Strand) PositionAt(ctx context.Context, t time.Time) (Position, error) {
	answer, err := s.strand().AskChangelog()(ctx, &changelogpb.Query{TimeMs: new(t.UnixMilli())})
	return answer.GetPosition(), err
}

// ExportAt is [Strand.Export] as it would have been at a position of the strand's history.
func (s *Strand) ExportAt(ctx context.Context, path string, position Position) error {
	return s.strand().AtPosition(ctx, position, func(past engine.Base, mark engine.Mark) error {
		return engine.ExportAt(ctx, past.Pages, mark, path)
	})
}

// RestoreAt is [Strand.Restore] of an export at a position.
func (s *Strand) RestoreAt(ctx context.Context, position Position) (Position, error) {
	dir, err := s.owner.tempSpace().NewFolder("the earlier state")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, fmt.Sprint("position-", position))
	if err := s.ExportAt(ctx, path, position); err != nil {
		return 0, err
	}
	return s.Restore(ctx, path)
}

// Undo reverses the rows of the commit at a position, in a new commit, and keeps all later ones. No trigger fires. It takes an admin.
// It fails with [ErrConflict], and names the rows, if a value that the commit wrote has changed since.
// The write becomes [Undone], as after a restore.
func (s *Strand) Undo(ctx context.Context, position Position) (Position, error) {
	rows, vacated, err := s.rowsToUndo(ctx, position)
	if err != nil {
		return 0, err
	}
	// What looks like an update of such a row may have been one row's deletion and another's insertion.
	doubtful := slices.DeleteFunc(rowsAmong(rows, vacated), func(r engine.RowChange) bool { return r.Old == nil })
	changed, err := s.notStanding(ctx, slices.Concat(rows, asWholeRows(doubtful)))
	for checked, attempts := position, 0; err == nil && len(changed) == 0; attempts++ {
		if attempts == undoAttempts {
			return 0, failure.New(ErrConflict, "nothing was undone, because the strand's schema or the rows beside the commit's kept changing: try again")
		}
		if changed, err = s.replacedSince(ctx, position, &checked, rows); err == nil && len(changed) == 0 {
			if at, err := s.submitUndo(ctx, position, checked, rows); !engine.IsOvertaken(err) {
				return at, err
			}
		}
	}
	if err != nil {
		return 0, err
	}
	names := slices.Compact(slices.Sorted(slices.Values(convert(changed, engine.RowChange.String))))
	return 0, failure.New(ErrConflict, "nothing was undone, because %d of the commit's %d rows have changed since: %s",
		len(names), len(rows), failure.Shorten(strings.Join(names, ", "), failure.MaxMessage))
}

// undoAttempts is how often an undo reads the log further, because a commit since may have given one of its rows' ids away.
const undoAttempts = 8

func (s *Strand) submitUndo(ctx context.Context, position, checked Position, rows []engine.RowChange) (Position, error) {
	submit := func(keysOff bool) (Position, error) {
		program, err := engine.UndoProgram(position, checked, rows, keysOff) // which checks the values again, in its place
		if err != nil {
			return 0, err
		}
		return positionOf(s.strand().Submit(ctx, strand.Request{Program: program}))
	}
	at, err := submit(false)
	if engine.MetKeyAction(err) { // which may have reached only the commit's own rows
		if at, err := submit(true); !errors.Is(err, ErrRejected) {
			return at, err
		}
	}
	return at, err
}

// notStanding returns those of some changes that are no longer in place.
func (s *Strand) notStanding(ctx context.Context, rows []engine.RowChange) (changed []engine.RowChange, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	standing, err := s.readRemotely(ctx, convert(rows, func(r engine.RowChange) Statement { q := r.Stands(); return SQL(q.SQL, q.Args...) }))
	if err != nil {
		return nil, err
	}
	for i, result := range standing.Results {
		if result.Rows[0][0] != int64(1) {
			changed = append(changed, rows[i])
		}
	}
	return changed, nil
}

// rowsAmong returns the changes that left a row with one of some ids.
func rowsAmong(rows []engine.RowChange, ids programs.RowIDs) []engine.RowChange {
	if len(ids) == 0 {
		return nil
	}
	var among []engine.RowChange
	for _, r := range rows {
		if id, ok := r.NewID(); ok && ids.Has(r.Table.Name, id) {
			among = append(among, r)
		}
	}
	return among
}

// asWholeRows returns changes that stand only if every column is as the commit left it.
func asWholeRows(rows []engine.RowChange) []engine.RowChange {
	return convert(rows, func(r engine.RowChange) engine.RowChange { return engine.RowChange{Table: r.Table, New: r.New} })
}

// replacedSince reads the log on from checked, and returns those of a commit's rows whose ids may now be other rows'.
// SQLite gives a deleted row's id again. Where the log can't tell that from an update, the row must be the same in every column.
func (s *Strand) replacedSince(ctx context.Context, position Position, checked *Position, rows []engine.RowChange) (deleted []engine.RowChange, _ error) {
	r, err := s.roster(ctx, nil)
	if err != nil {
		return nil, err
	}
	// A later commit and the restore or undo that took it back leave each row its id.
	cancels := func(at Position) bool {
		by := r.Restores.Undoing(at).By
		return slices.ContainsFunc(r.Restores, func(u roster.Restore) bool {
			return (u.Position == at || u.Position == by) && u.After >= position && !u.Unsure
		})
	}
	type rowID struct {
		table string
		id    any
	}
	doubtful := map[rowID]engine.RowChange{}
	err = s.readSteps(ctx, checked, engine.NewIDs(rows).Append([]byte{}), func(at Position, _ *changelogpb.Record, step *changelogpb.Step) error {
		suspects := rowsAmong(rows, programs.DecodeRowIDs(step.GetVacated()))
		if len(suspects) == 0 || len(deleted) > 0 || cancels(at) {
			return nil
		}
		d, err := s.differenceOf(ctx, at, step)
		remains := map[rowID]bool{}
		for _, c := range d.Rows {
			if id, ok := c.NewID(); ok {
				remains[rowID{c.Table.Name, id}] = true
			} else if c.Table.HasRowID && c.New == nil {
				id, _ := c.Old[0].(int64)
				remains[rowID{c.Table.Name, id}] = false
			}
		}
		for _, row := range suspects {
			id := rowID{row.Table.Name, row.New[0]}
			redefined := slices.ContainsFunc(d.Objects, func(o engine.ObjectChange) bool { return o.Name == id.table })
			if stays, written := remains[id]; written && !stays {
				deleted = append(deleted, row)
			} else if written || redefined || d.Truncated {
				doubtful[id] = row
			}
		}
		return err
	})
	if err != nil || len(deleted) > 0 {
		return deleted, err
	}
	return s.notStanding(ctx, asWholeRows(slices.Collect(maps.Values(doubtful))))
}

// rowsToUndo also returns the ids that the commit vacated.
func (s *Strand) rowsToUndo(ctx context.Context, position Position) ([]engine.RowChange, programs.RowIDs, error) {
	answer, err := s.strand().AskChangelog()(ctx, &changelogpb.Query{After: max(position, 1) - 1})
	if err != nil {
		return nil, nil, err
	} else if len(answer.GetRecords()) == 0 {
		return nil, nil, failure.New(ErrInvalid, "the strand has not reached position %d", position)
	}
	step := answer.GetRecords()[0].GetSteps()[0]
	d, err := s.differenceOf(ctx, position, step)
	var why string
	switch {
	case err != nil:
		return nil, nil, err
	case len(d.Objects) > 0 || d.Migrates:
		why = "it changed the schema or the user_version: restore the position before it"
	case d.Truncated:
		why = "it changed too many rows for this device: restore the position before it"
	case len(d.Rows) == 0:
		why = "it changed no row"
	case slices.ContainsFunc(d.Rows, func(r engine.RowChange) bool { return strings.HasPrefix(r.Table.Name, "strand_") }):
		why = "it changed the strand's members: use grant, invite or revoke"
	default:
		return d.Rows, programs.DecodeRowIDs(step.GetVacated()), nil
	}
	return nil, nil, failure.New(ErrInvalid, "the commit at position %d can't be undone, because %s", position, why)
}
