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
	changed, err := s.notStanding(ctx, rows)
	if err == nil && len(changed) == 0 {
		changed, err = s.replacedSince(ctx, position, rows)
	}
	if err != nil {
		return 0, err
	} else if len(changed) > 0 {
		return 0, failure.New(ErrConflict, "nothing was undone, because %d of the commit's %d rows have changed since: %s",
			len(changed), len(rows), failure.Shorten(strings.Join(convert(changed, engine.RowChange.String), ", "), failure.MaxMessage))
	}
	submit := func(keysOff bool) (Position, error) {
		program, err := engine.UndoProgram(position, rows, keysOff) // which checks the values again, in its place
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

// replacedSince returns the rows that a commit updated, and whose ids may now be other rows'. SQLite gives a deleted row's id again.
// Only the log can tell that from a change of the row's other columns.
func (s *Strand) replacedSince(ctx context.Context, position Position, rows []engine.RowChange) (replaced []engine.RowChange, _ error) {
	var whole []engine.RowChange
	for _, r := range rows {
		if r.Table.HasRowID && r.Old != nil && r.New != nil {
			whole = append(whole, engine.RowChange{Table: r.Table, New: r.New})
		}
	}
	differing, err := s.notStanding(ctx, whole)
	if len(differing) == 0 {
		return nil, err
	}
	suspects := map[string]map[any]engine.RowChange{} // by table and row id
	for _, r := range differing {
		if suspects[r.Table.Name] == nil {
			suspects[r.Table.Name] = map[any]engine.RowChange{}
		}
		suspects[r.Table.Name][r.New[0]] = r
	}
	for commit, err := range s.Log(ctx, position) {
		if err != nil || commit.Truncated {
			return differing, err
		}
		for _, c := range commit.Changes {
			switch ofTable := suspects[c.Table]; {
			case c.Op == "drop" || c.Op == "alter": // a table that is built anew may number its rows anew
				replaced = slices.AppendSeq(replaced, maps.Values(ofTable))
				clear(ofTable)
			case c.Op == "delete" && c.RowID != nil && ofTable[*c.RowID].Table != nil:
				replaced = append(replaced, ofTable[*c.RowID])
				delete(ofTable, *c.RowID)
			}
		}
	}
	return replaced, nil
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
	case len(d.Objects) > 0 || d.Migrates:
		why = "it changed the schema or the user_version: restore the position before it"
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
