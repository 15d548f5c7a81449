package rewind

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/restore"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// restoreAttempts is how often a restore is prepared afresh because another commit has overtaken it.
const restoreAttempts = 3

// Restore makes the strand's schema and rows those of a file, in one commit.
func (s Strand) Restore(ctx context.Context, path string) (uint64, error) {
	return s.attendRestore(ctx, func(ctx context.Context, begin func() error) (uint64, error) { return s.restore(ctx, path, begin) })
}

// attendRestore leaves a restore behind if the disk hangs beneath its copies. It can't then begin to commit.
func (s Strand) attendRestore(ctx context.Context, restore func(_ context.Context, begin func() error) (uint64, error)) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var position uint64
	err := s.Owner.Inner().Disk().AttendFiles(ctx, func(begin func() error) (err error) {
		position, err = restore(ctx, begin)
		return err
	})
	if err != nil {
		return 0, err
	}
	return position, nil
}

func (s Strand) restore(ctx context.Context, path string, begin func() error) (uint64, error) {
	r, err := s.Roster(ctx, txn.Fresh)
	if err != nil {
		return 0, err
	}
	if _, can, err := r.Authority(s.Owner.Inner().Device()); err != nil || !can.Has(caps.Admin) {
		return 0, failure.New(failure.Forbidden, "only an admin can restore a strand")
	}
	ctx = s.ChargingFiles(ctx)
	file, err := restore.Open(ctx, path, s.Owner.TempSpace())
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var reminding sync.WaitGroup
	defer reminding.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var overtaken error
	for attempt := range restoreAttempts {
		if attempt == 1 {
			reminding.Go(func() { s.remindOfRestore(ctx) })
		}
		program, err := s.planRestore(ctx, file)
		if err == nil {
			err = file.SendParts(program, overtaken, func(part []byte) error {
				_, err := s.Part().Submit(ctx, strand.Request{Program: part, Harmless: true})
				return err
			})
		}
		if err == nil {
			err = begin()
		}
		if err != nil {
			return 0, err
		}
		receipt, err := s.Part().Submit(ctx, strand.Request{Program: program})
		if overtaken = err; !engine.IsOvertaken(err) {
			return receipt.Position, err
		}
	}
	return 0, failure.New(failure.Conflict, "nothing was restored, because the strand kept changing. A large one must be quiet meanwhile, so choose a quiet time")
}

// remindOfRestore has the leader go on keeping other writes out, until ctx ends.
func (s Strand) remindOfRestore(ctx context.Context) {
	for task.Sleep(ctx, timing.Answer) {
		_, _ = s.Part().Submit(ctx, strand.Request{Program: programs.Reminder(), Harmless: true}) // it is always refused
	}
}

func (s Strand) planRestore(ctx context.Context, file *restore.File) ([]byte, error) {
	reading, err := s.Part().Read(ctx, strand.Fresh)
	if err != nil {
		return nil, err
	}
	defer reading.Release()
	if file.Refusal, err = s.Part().RefusalOf(reading, file.Origin); err != nil {
		return nil, err
	}
	return file.Program(ctx, reading.Base.Pages, reading.Env.Position)
}

// ExportAt writes the state at a position of the changelog to a file, which must fit within some space.
func (s Strand) ExportAt(ctx context.Context, path string, position uint64, within dbfile.TempSpace) error {
	return s.Part().AtPosition(ctx, position, func(past engine.Base, mark engine.Mark) error {
		if err := within.Check(engine.ExportBytes(past.Pages)); err != nil {
			return err
		}
		return engine.ExportAt(s.ChargingFiles(ctx), past.Pages, mark, path)
	})
}

// RestoreAt is [Strand.Restore] of an export at a position.
func (s Strand) RestoreAt(ctx context.Context, position uint64) (uint64, error) {
	return s.attendRestore(ctx, func(ctx context.Context, begin func() error) (uint64, error) {
		return s.restoreAt(ctx, position, begin)
	})
}

func (s Strand) restoreAt(ctx context.Context, position uint64, begin func() error) (uint64, error) {
	dir, err := s.Owner.TempSpace().NewFolder("the earlier state")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, fmt.Sprint("position-", position))
	if err := s.ExportAt(ctx, path, position, s.Owner.TempSpace()); err != nil {
		return 0, err
	}
	return s.restore(ctx, path, begin)
}
