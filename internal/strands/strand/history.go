package strand

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/contact"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/council"
)

// histories moves the device from one history of the strand to another, and saves what it has to abandon.
type histories struct {
	*local.Strand
	roles  *roles
	circle *circle
	copier *follow.Copier
	reader *localtxn.Reader
	outbox *outbox.Outbox
	// submitter is the outbox's owner.
	submitter *txn.Submitter
	arbiter   *arbiter.Arbiter
	contact   *contact.Contact
	comparer  *recovery.Comparer
	copies    recovery.Copies
	moved     func()

	reporting, mending atomic.Bool
}

func (h *histories) newArbiter() *arbiter.Arbiter {
	return h.contact.NewArbiter(arbiter.Options{
		State: func() arbiter.State { return recovery.StateOf(h.KnownState()) }, Move: h.move,
		CatchUp: func(ctx context.Context) error {
			_, err := h.reader.CatchUp(ctx)
			return err
		},
		Commit: h.commit,
	})
}

// commit returns once the replica shows what an op has done. The op may close the history, and the device may follow
// before its verdict comes. None ever comes then, so that ends the wait too.
func (h *histories) commit(ctx context.Context, op []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	history := h.History()
	h.Go(func() {
		defer cancel()
		_ = h.Advanced().Until(ctx, func() bool { return h.History() != history })
	})
	receipt, err := h.submitter.SubmitOwn(ctx, &wire.Transaction{Op: op})
	if receipt.Index == 0 {
		return err
	}
	return h.reader.WaitApplied(ctx, receipt.Index) // if it was rejected, another voter's may have come first
}

var (
	errMovedMeanwhile   = errors.New("the device has already moved to another history")
	errRecoveredWithout = errors.New("the strand goes on from an earlier state")
	errNeedsUser        = errors.New("only the device's user can give up its history")
)

// move puts the device on another history.
func (h *histories) move(ctx context.Context, m arbiter.Move) error {
	release, err := h.roles.seize(ctx)
	if err != nil {
		return err
	}
	defer release()
	if err := h.moveExclusively(m); err != nil || !m.Removed {
		return err
	}
	return h.leave(ctx) // no copy will follow, which is when others save what they abandon
}

// moveExclusively saves each step before the next, and tells the courier last, so that nothing is read from the old
// History or sent to the new one too early, after a crash either. The caller holds the role lock.
func (h *histories) moveExclusively(m arbiter.Move) error {
	if council.History(m.From) != h.History() {
		return errMovedMeanwhile
	}
	h.roles.drop()
	if m.Unasked && !h.holdsOnlyQueuedWrites(m.From) {
		return errNeedsUser
	}
	if m.Abandons(recovery.StateOf(h.Replica.AtLastStored(m.RecoveryOf(h.Replica.State().History())))) {
		h.Replica.Diverge(errRecoveredWithout)
	}
	if err := h.Replica.SaveDivergence(); err != nil {
		return err
	}
	return h.enter(m, h.KnownState())
}

// holdsOnlyQueuedWrites reports whether the outbox would send every commit since a recovery again. The device must be halted, and
// have been that history's only voter, so that its log holds them all and no more follow. The caller holds the role lock.
func (h *histories) holdsOnlyQueuedWrites(own *wire.Council) bool {
	state := h.Replica.State()
	if !h.Membership().Halted() || state.History() != council.History(own) || state.Index != h.Replica.Log().State().GetLastIndex() {
		return false
	}
	queued, err := h.outbox.CommitsAfter(own.GetOrigin())
	return err == nil && state.Position == own.GetOrigin()+queued
}

// enterOwn finishes a recovery that this device has installed, if a crash or an error has kept it from moving there.
// The caller holds the role lock.
func (h *histories) enterOwn() error {
	state, known := h.Replica.State(), h.Courier.Voters()
	if state.Diverged || state.History() == h.History() || council.Compare(state.Council(), known) < 0 {
		return nil
	}
	before := *state
	before.Position = 0 // how much the replica held of the old history is no longer known
	return h.enter(arbiter.Move{From: known, To: state.Council(), Steps: council.SinceRecovery(state.Config.GetCouncils())}, &before)
}

// enter finishes a move, given the replica's last state on the old history.
func (h *histories) enter(m arbiter.Move, state *replica.State) error {
	shared := state.Position
	if state.Diverged {
		shared = 0
	}
	resume, err := h.outbox.Recheck(shared)
	defer resume()
	if err != nil {
		return err
	}
	if err := h.outbox.LeaveHistory(m.ForOutbox(h.Membership(), recovery.StateOf(state))); err != nil {
		return err
	}
	h.circle.lock.Lock()
	defer h.circle.lock.Unlock()
	installed := h.Replica.State()
	if err := h.Remember(func(to *wire.Membership) {
		m.Record(to, recovery.StateOf(state), h.Device.Self, h.Device.Now())
		if installed.Seat(to.GetRecoverySeat()) != nil {
			to.TakeSeat(to.GetRecoverySeat(), to.GetRecoveryDisk())
			to.VerifiedDisk, to.NoCopy = to.GetRecoveryDisk(), false
			if me := installed.Roster.Devices.Get(h.Device.Self); me.Since == m.To.GetOrigin() { // the recovery has admitted it
				to.JoinedAt, to.Member, to.JoinedElsewhere, to.Link, to.Replacing = me.Since, me.Member, false, "", ""
			}
		}
		to.RecoverySeat, to.RecoveryDisk = 0, 0
	}); err != nil {
		return err
	}
	h.ForgetIndexes()
	h.contact.Switch(m)
	h.moved()
	return nil
}

// leave prepares the replica for pages that don't follow from its own. The caller holds the role lock.
func (h *histories) leave(ctx context.Context) error {
	state := h.Replica.State()
	if state.Roster != nil && state.History() != h.History() {
		// The seat's log is about to go. It must not vote again if the device ever comes back.
		if err := h.Remember(func(m *wire.Membership) { m.Seat = 0 }); err != nil {
			return err
		}
	}
	if !state.Diverged {
		return nil
	}
	// The seat may have acknowledged entries that are about to go. A later term makes its leader forget that.
	if log := h.Replica.Log(); h.Membership().GetSeat() != 0 {
		if err := consensus.Abstain(log, log.State().GetTerm()+1); err != nil {
			return err
		}
	}
	return h.Replica.Abandon(func(last *replica.Draft) error {
		// Damaged pages may leave the mark without its lists. The rows are saved all the same.
		mark, _ := sequencer.State{Pages: last, Position: last.Position}.Mark(h.Replica.Pool)
		path, err := h.copies.Keep(ctx, last, last.Position, last.Checksum, mark)
		if err != nil {
			h.Log.Error("the commits that the strand lacks can't be saved, so the replica is not replaced yet", "error", err)
			return err
		}
		h.Log.Warn("the commits that the strand lacks have been saved", "copy", path)
		recheck := h.outbox.RollBack
		if state.History() != h.History() {
			recheck = func() (func(), error) { return h.outbox.Recheck(0) }
		}
		resume, err := recheck()
		defer resume()
		if err = errors.Join(err, h.noteAbandoned(last)); err != nil {
			return err
		}
		h.ForgetIndexes()
		defer h.reportLosses()
		return h.Remember(func(m *wire.Membership) {
			m.AbandonedCopy, m.Acknowledged, m.VerifiedDisk = wire.Text(path), 0, 0
			m.FloorTerm, m.FloorIndex = 0, 0 // the log that it stood for is one that the strand has gone on without
		})
	})
}

// reportLosses lists what an abandoned history held that the strand lacks, once the replica is current again.
// If that fails the copy is still there, and the next start tries again.
func (h *histories) reportLosses() {
	if h.Membership().GetAbandonedCopy() == "" {
		return
	}
	h.Once(&h.reporting, func(ctx context.Context) {
		if h.Replica.Advanced().Until(ctx, func() bool { return h.Replica.State().Usable() && h.Verified() }) != nil {
			return
		}
		// Queued writes that are being sent again are not lost.
		draining, cancel := context.WithTimeout(ctx, local.LongestCatchUp)
		defer cancel()
		if h.outbox.Drain(draining) == nil {
			_ = h.reader.WaitApplied(draining, h.Own.Acknowledged()) // at worst the report lists them
		}
		head, err := h.Replica.Head()
		if err == nil {
			defer head.Release()
			err = head.Roster.Readable(h.Device.Level)
		}
		if err == nil {
			err = h.copies.Report(ctx, head, head.Position)
		}
		if err != nil && ctx.Err() == nil {
			h.Log.Warn("the rows that the strand lacks could not be listed", "error", err)
		}
	})
}

// warnings tells the user what this device has had to abandon, and of a recovery that may yet prove false.
func (h *histories) warnings() (warnings []string) {
	if h.Replica.State().Diverged {
		warnings = append(warnings, "this device holds commits that the strand lacks. It answers nothing until it has saved them and copied the strand afresh, "+
			"which can take free disk of twice the strand's size")
	}
	// A frozen history waits for an admin, and not for each user to follow.
	if advice := h.arbiter.Advice(); advice != "" && (h.arbiter.Shut() == nil || h.Membership().Halted()) {
		warnings = append(warnings, advice)
	}
	if h.Membership().GetAbandonedCopy() != "" {
		warnings = append(warnings, h.copies.Warnings()...)
	}
	if lost, more := h.outbox.Relisted(); lost > 0 {
		count := strconv.FormatUint(lost, 10)
		if more {
			count = "at least " + count
		}
		warnings = append(warnings, "the strand went on without the commits of "+count+" dismissed writes. "+
			"The outbox lists them again: make anew those that are missing and still wanted, and then dismiss them")
	}
	return append(warnings, h.arbiter.Warnings()...)
}

// finishOldMove judges the replica of a data folder in which an earlier version had believed a recovery, but not copied it.
func (h *histories) finishOldMove(m *wire.Membership) {
	state := h.Replica.State()
	if m.GetAdopted() == 0 || state.History() == h.History() {
		return
	}
	if state.Index > m.GetAdopted() || m.GetAdoptedTerm() != 0 && state.Term > m.GetAdoptedTerm() {
		h.Replica.Diverge(errRecoveredWithout)
	}
}
