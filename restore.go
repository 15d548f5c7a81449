package strandline

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Restore describes a commit that [Strand.Restore] or [Strand.Undo] made.
type Restore struct {
	Position Position `json:"position"`
	// BackTo is the position of the export, so the commits after it were undone.
	// It is 0 if that is not known, and any commit before Position may have been.
	BackTo Position `json:"back_to,omitempty"`
	// Through is the last commit that it undid. For [Strand.Undo] that is the only one, and those after it stand.
	Through Position `json:"through"`
	// Member is the id of the admin who made it.
	Member string    `json:"member"`
	Time   time.Time `json:"time"`
}

func restoreOf(r roster.Restore) Restore {
	return Restore{Position: r.Position, BackTo: r.After, Through: r.Through, Member: r.Member, Time: r.Time}
}

// Restore makes the strand's schema and rows those of an export, or of any file that [CreateOptions.From] takes, in one commit.
// It refuses an empty file, another strand's export, and one with commits that the strand lacks: those come back only from a backup.
// Members, devices and invitations stay as they are now. Only an admin may restore.
// The writes that it undoes become [Undone], their keys give [ErrUndone], and no AUTOINCREMENT id is given again.
//
// A file with over 32 MiB of rows, or a strand of over 256 MiB, is restored by the rows that differ, however many they are.
// They are found while others write. Those then wait while it looks at what they have changed, and commits.
// If that takes over two seconds they get [ErrOverloaded], as the admin's own do at once.
func (s *Strand) Restore(ctx context.Context, path string) (Position, error) {
	return s.past().Restore(ctx, path)
}

// PositionAt returns the position of the last commit that is no later than a time, if the strand's history has it.
func (s *Strand) PositionAt(ctx context.Context, t time.Time) (Position, error) {
	answer, err := s.strand().AskChangelog()(ctx, &changelogpb.Query{TimeMs: new(t.UnixMilli())})
	return answer.GetPosition(), err
}

// ExportAt is [Strand.Export] as it would have been at a position of the strand's history.
func (s *Strand) ExportAt(ctx context.Context, path string, position Position) error {
	return awaitExport(ctx, path, func() error { return s.past().ExportAt(ctx, path, position, dbfile.TempSpace{}) })
}

// RestoreAt is [Strand.Restore] of an export at a position.
func (s *Strand) RestoreAt(ctx context.Context, position Position) (Position, error) {
	return s.past().RestoreAt(ctx, position)
}

// Undo reverses the rows of the commit at a position, in a new commit, and keeps all later ones. No trigger fires. It takes an admin.
// It fails with [ErrConflict], and says why, if a later commit has written any of the same values, or redefined their tables.
// The write becomes [Undone], as after a restore.
func (s *Strand) Undo(ctx context.Context, position Position) (Position, error) {
	return s.past().Undo(ctx, position)
}
