package strandline

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/restore"
	"github.com/strandline/strandline/internal/strands/strand"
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

// restoreNotice is how long a restore is a warning: as long as the keys of the writes that it undid may be repeated.
const restoreNotice = 30 * 24 * time.Hour

// restoreWarnings tells of each restore that still stands, and of the last undo. Those may be many, and each takes only one commit.
func restoreWarnings(r *roster.Roster, now time.Time) (warnings []string) {
	for _, one := range r.Restores {
		isUndo, later := !one.Unsure && one.Through == one.After+1, r.Restores.Undoing(one.Position)
		if now.Sub(one.Time) > restoreNotice || later.By != 0 || isUndo && one.Position != r.Restores.Latest() {
			continue
		}
		undone := fmt.Sprint("took the tables back to position ", one.After)
		if one.Unsure {
			undone = "may have undone any earlier write"
		} else if one.Through < one.Position-1 {
			undone = fmt.Sprint("undid the commit at position ", one.Through)
		}
		warnings = append(warnings, fmt.Sprintf("a restore on %s, at position %d, %s. Ask %s, who made it, before you make an undone write again",
			one.Time.Format(time.DateOnly), one.Position, undone, r.Members.Get(one.Member).Name))
	}
	return warnings
}

// restoreAttempts is how often a restore is prepared afresh because another commit has overtaken it.
const restoreAttempts = 3

// Restore makes the strand's schema and rows those of an export, or of any file that [CreateOptions.From] takes, in one commit.
// It refuses an empty file, another strand's export, and one with commits that the strand lacks: those come back only from a backup.
// Members, devices and invitations stay as they are now. Only an admin may restore.
// The writes that it undoes become [Undone], their keys give [ErrUndone], and no AUTOINCREMENT id is given again.
//
// A file with over 32 MiB of rows, or a strand of over 256 MiB, is restored by the rows that differ, however many they are.
// They are found while others write. Those then wait while it looks at what they have changed, and commits.
// If that takes over two seconds they get [ErrOverloaded], as the admin's own do at once.
func (s *Strand) Restore(ctx context.Context, path string) (Position, error) {
	return s.attendRestore(ctx, func(ctx context.Context, begin func() error) (Position, error) { return s.restore(ctx, path, begin) })
}

// attendRestore leaves a restore behind if the disk hangs beneath its copies. It can't then begin to commit.
func (s *Strand) attendRestore(ctx context.Context, restore func(_ context.Context, begin func() error) (Position, error)) (Position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var position Position
	err := s.owner.node().Disk().AttendFiles(ctx, func(begin func() error) (err error) {
		position, err = restore(ctx, begin)
		return err
	})
	if err != nil {
		return 0, err
	}
	return position, nil
}

func (s *Strand) restore(ctx context.Context, path string, begin func() error) (Position, error) {
	r, err := s.roster(ctx, nil)
	if err != nil {
		return 0, err
	}
	if _, can, err := r.Authority(s.owner.node().Device()); err != nil || !can.Has(caps.Admin) {
		return 0, failure.New(ErrForbidden, "only an admin can restore a strand")
	}
	ctx = s.chargingFiles(ctx)
	file, err := restore.Open(ctx, path, s.owner.tempSpace())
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
				_, err := s.strand().Submit(ctx, strand.Request{Program: part, Harmless: true})
				return err
			})
		}
		if err == nil {
			err = begin()
		}
		if err != nil {
			return 0, err
		}
		receipt, err := s.strand().Submit(ctx, strand.Request{Program: program})
		if overtaken = err; !engine.IsOvertaken(err) {
			return receipt.Position, err
		}
	}
	return 0, failure.New(ErrConflict, "nothing was restored, because the strand kept changing. A large one must be quiet meanwhile, so choose a quiet time")
}

// remindOfRestore has the leader go on keeping other writes out, until ctx ends.
func (s *Strand) remindOfRestore(ctx context.Context) {
	for task.Sleep(ctx, timing.Answer) {
		_, _ = s.strand().Submit(ctx, strand.Request{Program: programs.Reminder(), Harmless: true}) // it is always refused
	}
}

func (s *Strand) planRestore(ctx context.Context, file *restore.File) ([]byte, error) {
	reading, err := s.strand().Read(ctx, strand.Fresh)
	if err != nil {
		return nil, err
	}
	defer reading.Release()
	if file.Refusal, err = s.strand().RefusalOf(reading, file.Origin); err != nil {
		return nil, err
	}
	return file.Program(ctx, reading.Base.Pages, reading.Env.Position)
}
