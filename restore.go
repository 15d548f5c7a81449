package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/strand"
)

// restoreAttempts is how often a restore is prepared afresh because another commit has overtaken it.
const restoreAttempts = 3

// Restore makes the strand's schema and rows those of an export, or of any file that [CreateOptions.From] takes, in one commit.
// Members, devices and invitations stay as they are now. Only an admin may restore.
//
// A file with over 32 MiB of rows, or a strand of over 256 MiB, is restored by the rows that differ. Those must then fit 32 MiB,
// and nothing else may commit while they are found, or Restore fails with [ErrConflict].
func (s *Strand) Restore(ctx context.Context, path string) (Position, error) {
	r, err := s.roster(ctx, nil)
	if err != nil {
		return 0, err
	}
	if _, can, err := r.Authority(s.owner.node().Device()); err != nil || !can.Has(caps.Admin) {
		return 0, failure.New(ErrForbidden, "only an admin can restore a strand")
	}
	backup, err := engine.OpenBackup(ctx, path, s.owner.tempSpace())
	if err != nil {
		return 0, err
	}
	defer backup.Close()
	for range restoreAttempts {
		program, err := s.planRestore(ctx, backup)
		if err != nil {
			return 0, err
		}
		receipt, err := s.strand().Submit(ctx, strand.Request{Program: program})
		if !engine.IsOvertaken(err) {
			return receipt.Position, err
		}
	}
	return 0, failure.New(ErrConflict, "nothing was restored, because the strand kept changing. A large one must be quiet meanwhile, so choose a quiet time")
}

func (s *Strand) planRestore(ctx context.Context, backup *engine.Backup) ([]byte, error) {
	reading, err := s.strand().Read(ctx, strand.Fresh)
	if err != nil {
		return nil, err
	}
	defer reading.Release()
	return backup.Program(ctx, reading.Base.Pages, reading.Env.Position)
}
