package strandline

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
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
	rows, err := s.rowsToUndo(ctx, position)
	if err != nil {
		return 0, err
	}
	standing, err := s.readRemotely(ctx, convert(rows, func(r engine.RowChange) Statement { q := r.Stands(); return SQL(q.SQL, q.Args...) }))
	if err != nil {
		return 0, err
	}
	var changed []string
	for i, result := range standing.Results {
		if result.Rows[0][0] != int64(1) {
			changed = append(changed, rows[i].String())
		}
	}
	if len(changed) > 0 {
		return 0, failure.New(ErrConflict, "nothing was undone, because %d of the commit's %d rows have changed since: %s",
			len(changed), len(rows), failure.Shorten(strings.Join(changed, ", "), failure.MaxMessage))
	}
	program, err := engine.UndoProgram(position, rows) // which checks all that again, in its place
	if err != nil {
		return 0, err
	}
	return positionOf(s.strand().Submit(ctx, strand.Request{Program: program}))
}

func (s *Strand) rowsToUndo(ctx context.Context, position Position) ([]engine.RowChange, error) {
	answer, err := s.strand().AskChangelog()(ctx, &changelogpb.Query{After: max(position, 1) - 1})
	if err != nil {
		return nil, err
	} else if len(answer.GetRecords()) == 0 {
		return nil, failure.New(ErrInvalid, "the strand has not reached position %d", position)
	}
	d, err := s.differenceOf(ctx, position, answer.GetRecords()[0].GetSteps()[0])
	var why string
	switch {
	case err != nil:
		return nil, err
	case len(d.Objects) > 0:
		why = "it changed the schema: restore the position before it"
	case d.Truncated:
		why = "it changed too many rows for this device: restore the position before it"
	case len(d.Rows) == 0:
		why = "it changed no row"
	case slices.ContainsFunc(d.Rows, func(r engine.RowChange) bool { return strings.HasPrefix(r.Table.Name, "strand_") }):
		why = "it changed the strand's members: use grant, invite or revoke"
	default:
		return d.Rows, nil
	}
	return nil, failure.New(ErrInvalid, "the commit at position %d can't be undone, because %s", position, why)
}
