package sequencer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// The leader gathers the facts of a write, and does what [ledger.Decide] says.

// records are what a state has that bears on whether a write has happened.
type records struct {
	book   *ledger.Book
	roster *roster.Roster
	now    time.Time
}

// complete adds them to the facts of a transaction that a device sends as a member.
func (r *records) complete(s programs.System, f *ledger.Facts, device ids.Device, member string, tx *wire.Transaction) (err error) {
	f.Now, f.Forgettings = r.now, r.roster.Forgettings
	f.OfAnotherMember = tx.GetQueuedBy() != "" && tx.GetQueuedBy() != member
	f.Expired = tx.GetExpiresMs() != 0 && r.now.UnixMilli() > tx.GetExpiresMs()
	if f.BroughtBackBy, err = r.broughtBackBy(s, tx, f.MadeAfter); err != nil || !f.Keyed {
		return err
	}
	if f.Key, err = r.book.Find(s, member, tx, r.now); err == nil && len(f.Key.Rows) == 0 && len(r.roster.Restores) > 0 {
		f.Key.Rows, err = r.formerRows(s, device, tx)
	}
	return err
}

// gather returns the facts of a job, but for any earlier verdict or denial.
func (h *head) gather(j *job, member string) (f ledger.Facts, err error) {
	if f.Write = ledger.WriteOf(j.tx, j.submit.GetOrdered()); j.cancelled && f.Kind == ledger.Attempt {
		f.Kind = ledger.Cancellation
	}
	line := ledger.Line{History: h.Replica.State().History(), Position: h.position, Forgettings: h.roster.Forgettings}
	if line.Forgettings.Horizon().Inherited && j.tx.GetMadeAfter() != nil {
		line.Joined = h.roster.Devices.Get(j.from).Since
	}
	var isPlaced bool
	if f.MadeAfter, isPlaced = line.Place(j.tx, j.submit.GetOrdered()); !isPlaced {
		if err := h.placeInOldQueue(j, &f); err != nil {
			return f, err
		}
	}
	if f.OutOfTurn, err = h.memory.isOutOfTurn(j); err != nil {
		return f, err
	}
	r := records{&h.memory.book, h.roster, h.open.now}
	if !f.Keyed && len(h.roster.Restores) == 0 { // so no page is read
		return f, r.complete(nil, &f, j.from, member, j.tx)
	}
	err = h.writer.System(func(s programs.System) error { return r.complete(s, &f, j.from, member, j.tx) })
	return f, err
}

// recall returns what the ledger makes of a job that has had a verdict, or whose device may not write.
func (h *head) recall(j *job, earlier *wire.Verdict, denial *ledger.Denial, member string) (*wire.Verdict, error) {
	if earlier != nil && ledger.IsSettled(j.tx, earlier) {
		return earlier, nil
	}
	f, err := h.gather(j, member)
	if err != nil {
		return nil, err
	}
	f.Earlier, f.Denial = earlier, denial
	return ledger.Decide(f).Verdict, nil
}

// deny answers a removed device.
func (h *head) deny(j *job, cause error) error {
	device, former := h.roster.Devices.Get(j.from), j.tx.GetMember()
	h.open.uncertain = h.open.uncertain || !h.Replica.State().Removed(j.from)
	denial := &ledger.Denial{Cause: cause, ByOwnWord: former != ""}
	if former == "" && device.Removed {
		denial.RemovedAt = device.Since
	}
	verdict, err := h.recall(j, nil, denial, cmp.Or(former, device.Member))
	if err != nil || verdict.GetFailure() != nil || verdict.GetPosition() < denial.RemovedAt {
		return h.answer(j, verdict, err)
	}
	h.markUndone(j, verdict)
	h.hand(j, verdict) // which seeks no results from after its removal
	return nil
}

// runOnce ends a transaction that has no verdict yet: with its idempotency key's, or else with one that becomes the key's.
func (h *head) runOnce(j *job, env programs.Env) (*wire.Verdict, error) {
	tx := j.tx
	if len(wire.RequestKey(tx.GetKey())) > wire.MaxKey {
		return &wire.Verdict{Failure: wire.FailureOf(wire.CheckKey(tx.GetKey()))}, nil
	}
	facts, err := h.gather(j, env.Member)
	if err != nil {
		return nil, err
	}
	d := ledger.Decide(facts)
	if d.Action != ledger.Run {
		h.giveRoomBack(j)
	}
	if d.Action == ledger.Recall {
		return d.Verdict, nil
	}
	switch err := h.measureFullness(j, d.Action == ledger.Refuse || env.Caps.Has(caps.Admin)); {
	case err != nil:
		return nil, err
	case d.Action == ledger.Refuse && j.fullness == brimful:
		return h.refuseForRoom(j)
	case d.Takes != nil:
		return d.Verdict, h.recordKey(j, env.Member, &facts, &wire.Verdict{Failure: d.Takes})
	case d.Action == ledger.Refuse:
		return d.Verdict, nil
	}
	verdict, err := h.run(j, env)
	if err != nil || !facts.Keyed {
		return verdict, err
	}
	if ledger.LeavesKeyFree(tx, verdict.GetFailure()) {
		invariant.Check(!j.committed, "a write that has committed takes its key")
		return verdict, nil
	}
	return verdict, h.recordKey(j, env.Member, &facts, verdict)
}

func (h *head) terms() ledger.Terms {
	return ledger.Terms{Now: h.open.now, Latest: h.memory.latest, Life: h.roster.KeyLifetime(), Forgettings: h.roster.Forgettings}
}

// recordKey stores the verdict of a transaction for which its key was free.
func (h *head) recordKey(j *job, member string, facts *ledger.Facts, v *wire.Verdict) error {
	// Nobody repeats an automatic key but its own device, which asks a new history again.
	h.open.endsKeys = h.open.endsKeys || v.GetFailure() != nil && !strings.HasPrefix(j.tx.GetKey(), wire.AutomaticKey)
	keepResults := len(v.GetResults()) <= maxKeptResults && keepsResults(j.tx) && (j.tried == nil || !j.tried.noKeptResults)
	return h.writer.System(func(s programs.System) error {
		err := h.memory.book.Record(s, member, j.tx, facts, v, keepResults, h.terms())
		if isOld := j.nextMadeAfter != nil; err == nil && isOld && !facts.IsOnlyAttempt {
			err = h.holdHorizon(s)
		}
		// The standing order acts at a commit, since a device can tell only by a position that it has heard of it.
		if err != nil || !j.committed || !h.roster.ForgetsKeys || !h.roster.Forgettings.IsStepDue(h.open.now, h.roster.KeyLifetime()) {
			return err
		}
		until, err := h.horizonHeldUntil(s)
		if err != nil {
			return err
		}
		return h.noteForgettings(s, h.roster.Forgettings.Step(h.position, h.open.now, h.roster.KeyLifetime(), h.open.now.Before(until)))
	})
}

// tellOfForgetting lets the device's next write show that it follows the latest, unless this one did already.
func (h *head) tellOfForgetting(j *job, v *wire.Verdict) {
	mark := h.roster.Forgettings.Latest().Mark()
	if mark != 0 && !slices.Contains(j.tx.GetMadeAfter().GetForgettings(), mark) {
		if device, known := h.roster.Devices.Find(j.from); known && !device.Removed {
			v.Forgetting = mark
		}
	}
}

func (h *head) noteForgettings(s programs.System, f roster.Forgettings) error {
	done, err := h.roster.NoteForgettings(s, f)
	if err == nil {
		h.changeRoster(done)
	}
	return err
}

// keyEntry returns what is kept of a job's key, as a member's.
func (h *head) keyEntry(j *job, member string) (e ledger.Entry, _ error) {
	err := h.writer.System(func(s programs.System) (err error) {
		e, err = h.memory.book.Find(s, member, j.tx, h.open.now)
		return err
	})
	return e, err
}

// doubtIfAnothers keeps a write from being called rejected if it may have committed under the key of a member whose
// device this once was. Nothing records who that is, so any member counts that has committed the same write under that key.
func (h *head) doubtIfAnothers(j *job, v *wire.Verdict) error {
	if !j.tx.GetMemberUnknown() || v.GetFailure() == nil {
		return nil
	}
	device, known := h.roster.Devices.Find(j.from)
	write := ledger.WriteOf(j.tx, false)
	if !known || write.Digest == 0 {
		return nil
	}
	h.takeTime()
	for member := range h.roster.Members.All() {
		e, err := h.keyEntry(j, member.ID)
		if err != nil {
			return err
		}
		if member.ID != device.Member && slices.ContainsFunc(e.Rows, func(r ledger.Row) bool { return r.IsCommitOf(write) }) {
			v.Failure = wire.FailureOf(failure.New(failure.UnknownOutcome, "this attempt did not commit, but the same write has committed under its key as another member. "+
				"The id doesn't say whose it was, so if this device has been another member's, don't make the write again"))
			return nil
		}
	}
	return nil
}
