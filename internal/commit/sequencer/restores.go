package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// noteRestore records, in the same batch, which commits the one that was just made has undone.
//
// Those are all since the mark's position, provided that the file is this history's state at that position. After a recovery
// or a rollback it may be another's, with commits that this one lacks, or has made again at later positions.
func (h *head) noteRestore(j *job, file engine.Restored) error {
	mark := file.Mark
	if err := h.signTenure(); err != nil {
		return err
	}
	return h.writer.System(func(s programs.System) error {
		tenure, err := TenureAt(s, mark.Position)
		if err != nil {
			return err
		}
		restore := roster.Restore{Through: h.position - 1, Unsure: true}
		if mark.Position != 0 && mark.Position < h.position && mark.Tenure == tenure {
			restore.After, restore.Unsure = mark.Position, false
		} else if err := h.noteForeignFile(s, file); err != nil {
			return err
		}
		counted, err := h.roster.NoteRestoredCount(s, file.ReplacedVersion)
		if err != nil {
			return err
		}
		h.changeRoster(counted)
		asOf := max(mark.Position, file.Claimed.Position)
		if restore.Unsure && !file.IsAncestor {
			asOf = h.beforeForks(asOf)
		}
		return h.listRestore(s, j, restore, asOf)
	})
}

// beforeForks lowers a position of another history to one that this history is sure to share with it.
func (h *head) beforeForks(position uint64) uint64 {
	for _, c := range h.Replica.State().Config.GetCouncils() {
		position = min(position, cmp.Or(c.GetAdoptedPosition(), position))
	}
	for _, choice := range h.roster.Closure.GetKept() {
		position = min(position, cmp.Or(choice.GetVoters().GetAdoptedPosition(), 1)) // only a history's first voters name its fork
	}
	return position
}

// checkRestore refuses one that could bring back lost commits without their keys and queues, so that those would count twice.
func (h *head) checkRestore(j *job) error {
	hasForked := func() bool { // a history that was chosen over a recovery has no council of that
		return len(h.roster.Closure.GetKept()) > 0 || slices.ContainsFunc(h.Replica.State().Config.GetCouncils(), council.IsRecovery)
	}
	if engine.HidesClaim(j.tx.GetProgram()) && hasForked() {
		return failure.New(failure.Invalid, "nothing was restored, because the strand has been recovered, and this device's release "+
			"can't keep the writes that a file brings back from counting twice: upgrade it")
	}
	return nil
}

// checkUndo lets a commit be undone only while it counts. Rows that look like those of one that doesn't are a later write's.
// Nor may a later commit have written any of its values. The device has ruled that out up to a position, and the leader does from there on.
func (h *head) checkUndo(j *job) error {
	if h.roster.Changelog.From == 0 && len(h.roster.Restores) == 0 {
		return nil
	}
	undo := programs.Undoes(j.tx.GetProgram())
	if undo.Position == 0 {
		return nil
	}
	if err := h.roster.Restores.CheckNotUndone(undo.Position); err != nil {
		return err
	}
	if !h.roster.Members[h.roster.Devices[j.from].Member].Caps.Has(caps.Admin) {
		return engine.ErrUndoNeedsAdmin() // before a claim of any size is decoded
	}
	claim, ok := undo.Claimed()
	if !ok {
		return failure.New(failure.Invalid, "nothing was undone, because this device's release can't tell whether that would harm a later commit: upgrade it")
	}
	unseen := !h.open.recorded || undo.Checked < max(h.openedAt, h.roster.Changelog.From)
	if unseen || h.footprints.mayMeet(undo.Checked, claim) {
		return engine.ErrOvertaken
	}
	return nil
}

// noteUndo lists an undo as a restore of just one commit.
func (h *head) noteUndo(j *job, position uint64) error {
	return h.writer.System(func(s programs.System) error {
		return h.listRestore(s, j, roster.Restore{After: position - 1, Through: position}, 0)
	})
}

func (h *head) listRestore(s programs.System, j *job, restore roster.Restore, asOf uint64) error {
	restore.Position, restore.Member, restore.Time = h.position, h.roster.Devices[j.from].Member, h.open.now
	done, err := h.roster.NoteRestore(s, restore, asOf)
	if err == nil {
		h.changeRoster(done)
	}
	return err
}

// stillness keeps other programs out from when a restore is overtaken until its next attempt, which on a busy strand
// would be overtaken too. They lose nothing by that: the restore would undo them.
// It lapses unless the admin's device keeps sending [programs.Reminder], since that may have been stopped or cut off.
type stillness struct {
	admin ids.Device
	// Reminders put off until, as far as limit.
	until, limit time.Time
}

var errRestoring = &failure.Error{Code: failure.Overloaded, RetryAfter: time.Second, Message: "an admin is restoring the strand; this transaction was not run"}

var errReminder = failure.New(failure.Invalid, "a reminder of a restore runs nothing")

func (s *stillness) refusal(j *job) error {
	if programs.IsReminder(j.tx.GetProgram()) {
		if j.from == s.admin && time.Now().Before(s.until) {
			s.prolong()
		}
		return errReminder
	}
	if s.until.IsZero() || time.Now().After(s.until) || len(j.tx.GetProgram()) == 0 || j.tx.RunsNothing() || programs.IsRestore(j.tx.GetProgram()) {
		return nil
	}
	return errRestoring
}

func (s *stillness) prolong() { s.until = time.Now().Add(min(timing.Pursuit, time.Until(s.limit))) }

// note follows each program. Only an admin's restore gets far enough to be overtaken.
func (s *stillness) note(j *job, verdict *wire.Verdict) {
	switch f := verdict.GetFailure(); {
	case verdict == nil || s.until.IsZero() && f == nil || f.Is(failure.Forbidden) || !programs.IsRestore(j.tx.GetProgram()):
	case engine.IsOvertaken(f.Err()):
		s.admin, s.limit = j.from, time.Now().Add(MaxSchemaTime)
		s.prolong()
	default:
		s.until = time.Time{}
	}
}

// markUndone has the verdict of an earlier commit say what a restore has done to it. A change of members is never undone.
func (h *head) markUndone(j *job, v *wire.Verdict) error {
	restores := h.roster.Restores
	switch {
	case len(restores) == 0 || j.tx.GetOp() != nil || v.GetKeyIsFree():
	case v.GetFailure() == nil:
		if undoing := restores.Undoing(v.GetPosition()); undoing.By != 0 {
			v.UndoneBy, v.MaybeUndone, v.Results, v.ResultsLost = undoing.By, undoing.Unsure, nil, false
		}
	case v.GetFailure().Is(failure.Invalid) && j.tx.GetKey() != "": // a repeat that has read the restored rows passes for another transaction
		first, err := h.memory.recallKey(h.roster.Devices[j.from].Member, &wire.Transaction{Key: j.tx.GetKey()})
		if first == nil || first.GetFailure() != nil {
			return err
		}
		if undone := restores.Undoing(first.GetPosition()).Err(first.GetPosition()); undone != nil {
			v.Failure = wire.FailureOf(undone)
		}
	}
	return nil
}
