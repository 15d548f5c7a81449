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
// Those are all since the mark's position, provided that the file is an unchanged export.
func (h *head) noteRestore(j *job, file engine.Restored) error {
	if err := h.signTenure(); err != nil {
		return err
	}
	return h.writer.System(func(s programs.System) error {
		tenure, err := TenureAt(s, file.Position)
		if err != nil {
			return err
		}
		restore := roster.Restore{Through: h.position - 1, Unsure: true}
		if file.Unchanged && file.Position != 0 && file.Position < h.position && file.Tenure == tenure {
			restore.After, restore.Unsure = file.Position, false
		} else if err := h.noteForeignFile(s, file.Origin); err != nil {
			return err
		}
		counted, err := h.roster.NoteRestoredCount(s, file.ReplacedVersion)
		if err != nil {
			return err
		}
		h.changeRoster(counted)
		asOf := file.Position
		if restore.Unsure && file.Shared() == 0 {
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

// MarkAt returns the mark of an export of a state, or of an earlier position of it.
func MarkAt(s programs.System, position uint64) (engine.Mark, error) {
	tenure, err := TenureAt(s, position)
	return engine.Mark{Position: position, Tenure: tenure}, err
}

// Mark is [MarkAt] for the state's own position.
func (s State) Mark(pool *engine.Pool) (engine.Mark, error) {
	tenure, err := s.Tenure(pool)
	return engine.Mark{Position: s.Position, Tenure: tenure}, err
}

// Lineage is what a state knows of its past, beside its tenures.
type Lineage struct {
	Position uint64
	Councils []*wire.Council
	Roster   *roster.Roster
}

// hasForked also asks the roster, since a history that was chosen over a recovery has no council of that.
func (l Lineage) hasForked() bool {
	return len(l.Roster.Closure.GetKept()) > 0 || slices.ContainsFunc(l.Councils, council.IsRecovery)
}

// Refusal says why a file may not be restored on the state, or is nil. An export has no verdicts, so rows of commits that the state
// lacks would be written again by whoever repeats them. Where nothing says who committed the file's position, a fork is reason enough.
func (l Lineage) Refusal(s programs.System, file engine.Origin) (refusal, _ error) {
	tenure, err := TenureAt(s, file.Position)
	var reason string
	switch {
	case file.Waived || err != nil:
		return nil, err
	case file.Position > l.Position || tenure != 0 && tenure != file.Tenure:
		reason = "the file holds commits that the strand lacks"
	case tenure == 0 && file.Position != 1 && l.hasForked(): // every history has the first position
		reason = "the strand has been recovered, and nothing shows that the file is from its own history"
	default:
		return nil, nil
	}
	return failure.New(failure.Invalid, "nothing was restored: %s. Rows would come back without the record of their writes, so one that is repeated, "+
		"or still queued, could count twice. Lost commits come back from a backup, with `strandline recover NAME --from FILE`. "+
		"If you have none and accept the risk, restore a copy on which you have run `%s`, and look for doubled rows once every device has followed",
		reason, file.Waiver()), nil
}

// checkRestore repeats the device's check, which may have been made on another history.
func (h *head) checkRestore(j *job) (refusal, _ error) {
	origin, isRestore := engine.OriginOf(j.tx.GetProgram())
	if !isRestore {
		return nil, nil
	}
	if err := h.signTenure(); err != nil {
		return nil, err
	}
	err := h.writer.System(func(s programs.System) (err error) {
		refusal, err = Lineage{h.position, h.Replica.State().Config.GetCouncils(), h.roster}.Refusal(s, origin)
		return err
	})
	return refusal, err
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
	if !h.roster.Members.Get(h.roster.Devices.Get(j.from).Member).Caps.Has(caps.Admin) {
		return engine.ErrUndoNeedsAdmin() // before a footprint of any size is decoded
	}
	unseen := !h.open.recorded || undo.Checked < max(h.openedAt, h.roster.Changelog.From)
	if unseen || h.footprints.mayMeet(undo.Checked, programs.DecodeFootprint(undo.Untouched)) {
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
	restore.Position, restore.Member, restore.Time = h.position, h.roster.Devices.Get(j.from).Member, h.open.now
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
	// Up to waitUntil programs wait for ended to be closed, and only then are they refused.
	waitUntil time.Time
	ended     chan struct{}
}

// stillWait is enough for most restores' last attempts, and leaves a payment time for its answer.
const stillWait = 2 * time.Second

var errRestoring = &failure.Error{Code: failure.Overloaded, RetryAfter: time.Second, Message: "an admin is restoring the strand; this transaction was not run"}

var errReminder = failure.New(failure.Invalid, "a reminder of a restore runs nothing")

func (s *stillness) refusal(j *job) error {
	if programs.IsReminder(j.tx.GetProgram()) {
		if j.from == s.admin && time.Now().Before(s.until) {
			s.prolong()
		}
		return errReminder
	}
	if s.keepsOut(j) && !time.Now().Before(s.waitUntil) {
		return errRestoring
	}
	return nil
}

func (s *stillness) keepsOut(j *job) bool {
	return !s.until.IsZero() && !time.Now().After(s.until) && len(j.tx.GetProgram()) > 0 && !j.tx.RunsNothing() && !programs.IsRestore(j.tx.GetProgram())
}

// yieldsToRestore holds a program that is about to run, if it is kept out. The admin's own are refused, since the restore would wait behind them.
func (h *head) yieldsToRestore(j *job) bool {
	s := h.stillness
	switch {
	case !s.keepsOut(j):
		return false
	case h.roster.Devices.Get(j.from).Member == h.roster.Devices.Get(s.admin).Member:
		h.refuse(errRestoring, j)
	default:
		h.holdUntil(j, s.ended, time.Until(s.waitUntil))
	}
	return true
}

func (s *stillness) prolong() { s.until = time.Now().Add(min(timing.Pursuit, time.Until(s.limit))) }

// noteAttempt follows each program. Only an admin's restore gets far enough to be overtaken.
func (h *head) noteAttempt(j *job, verdict *wire.Verdict) {
	if verdict == nil || verdict.GetFailure().Is(failure.Forbidden) || !programs.IsRestore(j.tx.GetProgram()) {
		return
	}
	if h.stillness.note(j, verdict, h.overhaulTime()); !engine.IsOvertaken(verdict.GetFailure().Err()) {
		h.beside(h.parts.discard)
	}
}

func (s *stillness) note(j *job, verdict *wire.Verdict, longest time.Duration) {
	switch f := verdict.GetFailure(); {
	case engine.IsOvertaken(f.Err()):
		s.admin, s.limit = j.from, time.Now().Add(longest)
		if time.Now().After(s.until) {
			s.waitUntil, s.ended = time.Now().Add(stillWait), make(chan struct{})
		}
		s.prolong()
	case !s.until.IsZero():
		s.until = time.Time{}
		close(s.ended)
	}
}

// markUndone has the verdict of an earlier commit say what a restore has done to it. A change of members is never undone.
func (h *head) markUndone(j *job, v *wire.Verdict) {
	restores, first := h.roster.Restores, v.GetFailure().GetCommittedAt()
	switch {
	case len(restores) == 0 || j.tx.GetOp() != nil || v.GetKeyIsFree():
	case v.GetFailure() == nil:
		if undoing := restores.Undoing(v.GetPosition()); undoing.By != 0 {
			v.UndoneBy, v.MaybeUndone, v.Results, v.ResultsLost = undoing.By, undoing.Unsure, nil, false
		}
	case first != 0 && v.GetFailure().Is(failure.Spent) && j.tx.GetMadeAfter() != nil: // its outbox follows the restores, as for a commit
		undoing := restores.Undoing(first)
		v.UndoneBy, v.MaybeUndone = undoing.By, undoing.Unsure
	case first != 0: // the key is spent, or a repeat that has read the restored rows passes for another transaction
		if undone := restores.Undoing(first).Err(first); undone != nil {
			v.Failure = wire.FailureOf(undone)
		}
	}
}
