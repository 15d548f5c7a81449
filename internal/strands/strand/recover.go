package strand

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Recovery says where a recovered strand went on from.
type Recovery = recovery.Result

// RecoverOptions are an admin's word on a recovery. See [recovery.Survivor].
type RecoverOptions struct {
	// Key is nil unless the recovery is to rest on an admin's recovery key.
	Key           ed25519.PrivateKey
	Lost, Forfeit []ids.Device
	Trusts        func(ids.Device) bool
	Backup        *recovery.Backup
}

// Recover is [Strand.RecoverWith] for an admin who trusts every member, as in a simulation.
func (s *Strand) Recover(ctx context.Context, lost ...ids.Device) (Recovery, error) {
	return s.RecoverWith(ctx, RecoverOptions{Lost: lost, Trusts: func(ids.Device) bool { return true }})
}

// RecoverWith continues a strand whose majority is gone for good. See [recovery.Survivor.Recover].
func (s *Strand) RecoverWith(ctx context.Context, o RecoverOptions) (Recovery, error) {
	history, cancel := s.local.History(), s.seat.StandIn(0)
	result, err := s.histories.recover(ctx, o)
	if s.local.History() == history {
		cancel()
	}
	return result, err
}

// History is one side of a fork.
type History = recovery.History

// Histories saves and compares a frozen history and the recovered one. See [recovery.Comparer.Compare].
func (s *Strand) Histories(ctx context.Context) ([]History, error) {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	return s.histories.comparer.Compare(ctx, s.histories.copies.Dir)
}

// Choose has one of those go on, on the authority of an admin's recovery key, or of this device if that is nil.
func (s *Strand) Choose(ctx context.Context, key ed25519.PrivateKey, history string) error {
	return s.ChooseWith(ctx, arbiter.Chooser{RecoveryKey: key}, history)
}

// ChooseWith is Choose with a word on removals. It fills in the chooser's device.
func (s *Strand) ChooseWith(ctx context.Context, by arbiter.Chooser, history string) error {
	by.Device = s.local.Device.Key
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	return s.histories.arbiter.Choose(ctx, by, history)
}

// Shut says why the strand takes no writes, if a recovery has frozen or closed its history, or returns nil.
func (s *Strand) Shut() error { return s.histories.arbiter.Shut() }

// recover continues a strand whose majority is gone for good, on the authority of this device or of a recovery key.
func (h *histories) recover(ctx context.Context, o RecoverOptions) (Recovery, error) {
	ctx, done, err := h.Bind(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer done()
	history := h.History()
	if o.Backup != nil {
		h.brief(o.Backup)
		// A command that is repeated, as after a crash or with a later file, has the key that the first has used up.
		if r := o.Backup.Known; o.Key != nil && h.hasRecovered() && recovery.MayRecover(r, h.Device.Self) && !r.MayRecover(ids.DeviceOf(o.Key)) {
			o.Key = nil
		}
	}
	if err := h.checkRecoverable(ctx, o); err != nil {
		return Recovery{}, err
	}
	release, err := h.roles.seize(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer release()
	if h.History() != history {
		return Recovery{}, failure.New(failure.Invalid, "this device has made or followed a recovery meanwhile; see whether the strand still needs one")
	}
	h.roles.drop()
	var warrant *wire.Signature
	if o.Key != nil {
		warrant = council.Warrant(o.Key, h.ID, h.Device.Self)
	}
	copyFrom := func(ctx context.Context, from ids.Device, index uint64) error {
		return h.copyFrom(ctx, from, index, warrant)
	}
	known := h.KnownState()
	enter := func(m arbiter.Move, before *replica.State) error {
		if before.Roster == nil {
			before = known
		}
		return h.enter(m, before)
	}
	result, err := recovery.Survivor{
		Arbiter: h.arbiter, Key: h.Device.Key, RecoveryKey: o.Key, Replica: h.Replica, Disk: h.Device.Witness.Disk(),
		Level: h.Device.Level, Lost: o.Lost, Forfeit: o.Forfeit, Trusts: o.Trusts, CheckNeed: h.checkNeed, Copy: copyFrom, Abandon: h.leave, Leave: h.moveExclusively, Enter: enter,
		Backup: o.Backup, Presence: h.circle.presence,
	}.Recover(ctx)
	if err == nil {
		h.roles.change()
		// Its caller may have gone.
		h.Log.Warn("this device has recovered the strand", "adopted", result.Adopted, "position", result.Position,
			"could have altered it", result.Unvouched, "may hold more", slices.Concat(result.Missed, result.PassedOver), "unheard", result.Unheard, "left no list", result.Unlisted)
	} else if h.History() != history {
		err = failure.Unfinished(err, "this device has moved to the history that it meant to go on from, but has not finished the recovery: %v", err)
	}
	return result, err
}

// hasRecovered reports whether this device began the replica's history.
func (h *histories) hasRecovered() bool {
	since := council.SinceRecovery(h.Replica.State().Config.GetCouncils())
	return len(since) > 0 && council.Founder(since[0]) == h.Device.Self
}

func (h *histories) checkRecoverable(ctx context.Context, o RecoverOptions) error {
	r := h.Replica.State().Roster
	if o.Backup == nil && h.KeepsNoCopy() {
		return failure.New(failure.Invalid, "this device keeps no copy of the strand; recover it on one that does, or from a backup (--from FILE)")
	} else if o.Backup == nil && r == nil && !h.Joined() {
		return replica.ErrCopying
	}
	if h.Deleted() {
		return roster.ErrDeleted
	} else if h.Removed() {
		return recovery.ErrNotAdmin
	}
	refusal := error(failure.New(failure.Invalid, "%s", h.arbiter.Advice()))
	if !h.Membership().Halted() {
		refusal = h.checkNeed(ctx, o.Lost)
	}
	if refusal != nil && o.Backup != nil && !h.Joined() && errors.Is(refusal, failure.Forbidden) {
		return failure.New(failure.Invalid, "the strand's storage is running, so it needs no recovery: join it with its address and the recovery key")
	}
	// An only voter that has gone on without a backup's commits can turn to those by itself, as nobody else acknowledges any.
	if voters := council.Devices(h.Courier.Voters()); o.Backup != nil && errors.Is(refusal, failure.Invalid) && !h.Membership().Halted() &&
		slices.Equal(voters, []ids.Device{h.Device.Self}) && r != nil && (o.Key != nil || r.MayRecover(h.Device.Self)) {
		o.Backup.Serving = true
		return nil
	}
	// A key or an appointment may be newer than the replica, and an emptied disk has none. So a recovery that is needed
	// checks on the best copy in reach.
	if r = h.Replica.State().Roster; refusal != nil && o.Key == nil && r != nil && !recovery.MayRecover(r, h.Device.Self) {
		return recovery.ErrNotAdmin
	}
	return refusal
}

// checkNeed searches twice before it refuses on the voters' word, since the first may bring the last word of one that has just stopped.
func (h *histories) checkNeed(ctx context.Context, lost []ids.Device) (refusal error) {
	for range 2 {
		began := time.Now()
		switch _, err := h.Courier.ReadIndex(ctx); {
		case err == nil && h.Courier.NoRoom() != nil: // a full leader still confirms reads
			return cmp.Or(h.arbiter.Shut(), h.checkMajorityGone(began, lost))
		case err == nil:
			return cmp.Or[error](h.arbiter.Shut(), h.errNoNeed())
		case errors.Is(err, failure.Overloaded) && h.isFatal(lost): // that they are busy may be only a relay's word
		case errors.Is(err, failure.Overloaded):
			return failure.New(failure.Overloaded, "the strand was not recovered, since %v. If most of them are really gone, say that they are lost (--lost WHO)", err)
		case !courier.Unreached(err):
			return err
		}
		if err := h.MismatchWithout(lost); err != nil {
			return failure.New(failure.UpgradeRequired, "the strand was not recovered, since %v. If a device will never be upgraded, say that it is lost (--lost WHO)", err)
		}
		if refusal = h.checkMajorityGone(began, lost); refusal == nil {
			break
		}
	}
	return refusal
}

// errNoNeed tells the caller of a recovery that was interrupted, and yet took effect, where that went on from.
func (h *histories) errNoNeed() error {
	const noNeed = "the strand has a working majority, so it needs no recovery"
	if since := council.SinceRecovery(h.Replica.State().Config.GetCouncils()); len(since) > 0 && council.Founder(since[0]) == h.Device.Self {
		return failure.New(failure.Invalid, noNeed+". This device last recovered it from position %d, and `strandline address` prints what the members must join", since[0].GetAdoptedPosition())
	}
	return failure.New(failure.Invalid, noNeed)
}

// isFatal reports whether the voters have no majority without some devices.
func (h *histories) isFatal(lost []ids.Device) bool {
	voters := h.Courier.Voters()
	return len(slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return slices.Contains(lost, d) })) < council.Majority(voters)
}

// checkMajorityGone fails if most voters have said that they vote since a time, not counting the lost. They may be electing
// a leader, or have one that this device can't reach, and would acknowledge commits until they heard of the recovery.
func (h *histories) checkMajorityGone(since time.Time, lost []ids.Device) error {
	voters, gone := h.Courier.Voters(), slices.Concat(h.Courier.Absent(since), lost)
	running := slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return slices.Contains(gone, d) })
	others := slices.DeleteFunc(slices.Clone(running), func(d ids.Device) bool { return d == h.Device.Self })
	if len(running) < council.Majority(voters) || len(others) == 0 {
		return nil
	}
	names, flags := recovery.Name(h.Replica.State().Roster, others)
	return failure.New(failure.Invalid, "the strand was not recovered, since most of its storage is running, and may have a leader that this device can't reach: %s. "+
		"See what `strandline doctor` says there. To recover in spite of it, say that it is lost (%s)", names, flags)
}

// copyFrom takes the pages of a device that needn't be a voter. The caller holds the role lock.
func (h *histories) copyFrom(ctx context.Context, from ids.Device, index uint64, warrant *wire.Signature) error {
	if err := h.Remember(func(m *wire.Membership) { m.NoCopy = false }); err != nil { // what is copied stays
		return err
	}
	if state := h.Replica.State(); state.Mendable() && state.History() == h.History() && index < state.Index {
		if h.mend(ctx, from) {
			return nil
		}
		// The log doesn't lead from those pages to this replica's commits, so they must be saved first.
		if index < h.Replica.Log().State().GetBaseIndex() && ctx.Err() == nil {
			h.Replica.Diverge(errRecoveredWithout)
		}
	}
	err := h.tryCopy(ctx, from, index, warrant)
	if errors.Is(err, follow.ErrOvertaken) {
		return h.tryCopy(ctx, from, index, warrant) // which first saves the replica, and finds the pages still staged
	}
	return err
}

func (h *histories) tryCopy(ctx context.Context, from ids.Device, index uint64, warrant *wire.Signature) error {
	if err := h.leave(ctx); err != nil {
		return err
	}
	defer h.circle.update()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go task.Report(h.Panicked, func() { cancel(h.awaitStall(ctx, from)) })
	if err := h.copier.From(ctx, from, index, warrant); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// awaitStall says why the copy has long gained nothing, once that is so. A copy would keep trying its only donor for ever.
func (h *histories) awaitStall(ctx context.Context, donor ids.Device) error {
	name := h.Replica.State().Roster.Describe(donor)
	for done, since := uint64(0), time.Now(); task.Sleep(ctx, time.Second); {
		switch p := h.copier.Progress(); {
		case p == nil:
		case p.Done != done:
			done, since = p.Done, time.Now()
		case p.Waiting && time.Since(since) >= timing.Pursuit:
			return cmp.Or[error](p.NoRoom, failure.New(failure.NoQuorum, "the copy on device %s can't be fetched: %s", name, p.Problem))
		}
	}
	return nil
}

// mend reports whether a damaged replica has been made whole from others' copies. The caller holds the role lock.
func (h *histories) mend(ctx context.Context, first ids.Device) bool {
	err := h.copier.Mend(ctx, first)
	if err != nil {
		h.Log.Warn("the damaged replica could not be mended for a recovery", "error", err)
	}
	return err == nil
}

// errMending makes a recovery wait, and then name the device. It would take catching_up to mean that there is nothing here.
var errMending = failure.New(failure.Overloaded, "this device's replica is damaged, and it is looking for those pages")

// mendFor returns errMending if a member's survey has found the replica damaged. It doesn't block.
func (h *histories) mendFor(surveyor ids.Device) error {
	if state := h.Replica.State(); !state.Mendable() || !state.Roster.Admits(surveyor) {
		return nil
	}
	h.Once(&h.mending, func(ctx context.Context) {
		if release, err := h.roles.seize(ctx); err == nil {
			h.roles.drop()
			h.mend(ctx, surveyor)
			release()
		}
		task.Sleep(ctx, timing.Search) // each try reads every page, and interrupts any repair from the voters
	})
	return errMending
}
