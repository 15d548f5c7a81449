package localtxn

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Reader shows the local replica as [txn.Fresh] and [txn.Stale]. It is safe for concurrent use.
type Reader struct {
	*local.Strand
	feed      *follow.Feed
	copier    *follow.Copier
	remote    *txn.RemoteClient
	outbox    *outbox.Outbox
	recalling atomic.Bool
	// caughtUp says that the replica has been verified and current at some time in this run.
	caughtUp atomic.Bool
	// checked says that the replica has had the leader's check of old data, and checkAwaited that [Reader.awaitCheck] has run its course.
	checked, checkAwaited, askingForCheck atomic.Bool
	// ranAhead counts the calls of [Reader.RunAhead].
	ranAhead atomic.Uint64
	// readStale is told of each stale read. It must not block.
	readStale func()
}

// NewReader returns a Reader that waits for the given feed and copier, and has the outbox check its commits if the voters have lost one.
func NewReader(strand *local.Strand, feed *follow.Feed, copier *follow.Copier, remote *txn.RemoteClient, own *outbox.Outbox, readStale func()) *Reader {
	return &Reader{Strand: strand, feed: feed, copier: copier, remote: remote, outbox: own, readStale: readStale}
}

// Fresh returns a snapshot with every commit acknowledged, to anyone, before the call.
func (r *Reader) Fresh(ctx context.Context) (*Reading, error) { return r.freshAt(ctx, time.Now(), 0) }

// freshAt is Fresh for a caller that asked for a read index at began.
func (r *Reader) freshAt(ctx context.Context, began time.Time, index uint64) (*Reading, error) {
	return unlessClosed(r.readFresh(ctx, r.Device.Self, began, index))
}

// unlessClosed fails a fresh read of a history that has ended, since it lacks what has been acknowledged in the one that goes on.
func unlessClosed(r *Reading, err error) (*Reading, error) {
	if err != nil {
		return nil, err
	}
	if err := r.Snapshot.Roster.Closed(); err != nil {
		r.Release()
		return nil, err
	}
	return r, nil
}

// readFresh shows a device the replica once that has reached a read index. It asks for one if index is 0.
func (r *Reader) readFresh(ctx context.Context, reader ids.Device, began time.Time, index uint64) (*Reading, error) {
	if r.KeepsNoCopy() {
		return nil, r.errNoCopy()
	}
	ctx, done, err := r.Bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if index != 0 && r.Verified() {
		err = r.finishWaiting(ctx, began, index)
	}
	// A replica that was replaced during that wait is a new one, and has yet to be verified.
	if err == nil && (index == 0 || !r.Verified()) {
		_, err = r.CatchUp(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.caughtUp.Store(true)
	r.awaitCheck(ctx)
	return r.reading(ctx, reader, txn.Fresh)
}

// awaitCheck gives the leader a while to check what another SQLite wrote, as it does just after an upgrade or an import.
// A statement that needs such data would fail as catching_up until then. Only a run's first fresh reads look, or wait.
func (r *Reader) awaitCheck(ctx context.Context) {
	if r.checked.Load() || r.checkAwaited.Load() {
		return
	}
	waiting, cancel := context.WithTimeout(ctx, timing.Search)
	defer cancel()
	_ = r.Replica.Advanced().Until(waiting, func() bool { // the read itself reports whatever went wrong
		r.feed.Need(0)
		return r.isChecked()
	})
	if ctx.Err() == nil {
		r.checkAwaited.Store(true)
	}
}

// askForCheck wakes the leader for that check, which a strand that is only read stale would never do. If that fails, the next read asks again.
func (r *Reader) askForCheck() {
	if r.checked.Load() {
		return
	}
	r.Chore(&r.askingForCheck, func(ctx context.Context) error {
		if !r.isChecked() {
			_ = r.Device.Recalls.Do(ctx, r.ID, func() error { _, err := r.readIndex(ctx); return err })
		}
		return nil
	})
}

// isChecked is false only if some object of the replica is known to wait for the leader.
func (r *Reader) isChecked() bool {
	head, err := r.Replica.Head()
	if err != nil {
		return true
	}
	defer head.Release()
	quarantine, err := r.Device.Pool.Quarantine(head.Base())
	r.checked.Store(err == nil && !quarantine.Waiting)
	return !quarantine.Waiting
}

// Stale waits at most a while for the device's own commits.
func (r *Reader) Stale(ctx context.Context, wait time.Duration) (*Reading, error) {
	if r.Context().Err() != nil {
		return nil, member.ErrClosed
	}
	if r.KeepsNoCopy() {
		return nil, r.errNoCopy()
	}
	doubted := r.MayHaveGoneBack()
	if doubted && r.Replica.State().Roster != nil {
		return nil, r.errMayHaveGoneBack()
	}
	r.feed.Need(0)
	if !r.Removed() {
		r.NoteNeed()
		r.readStale()
		r.recallOwnCommits()
		r.askForCheck()
		if own := r.Own.Acknowledged(); wait > 0 && r.Replica.State().Index < own {
			r.WaitBriefly(ctx, wait, own)
		}
	}
	shown, err := r.reading(ctx, r.Device.Self, txn.Stale)
	if err == nil && doubted { // its first copy has arrived meanwhile
		shown.Release()
		return nil, r.errMayHaveGoneBack()
	}
	return shown, err
}

func (r *Reader) errMayHaveGoneBack() error {
	if r.Membership().GetVerifiedDisk() == 0 { // on no disk, so not on another
		return failure.New(failure.CatchingUp, "this device's copy may be older than what the device has shown, until it has caught up with the strand's storage members")
	}
	return failure.New(failure.CatchingUp, "this device's data was restored or copied, and it has not reached the strand's storage members since")
}

// MayHaveGoneBack reports whether the replica, or the one that is being copied, may be older than what the device has shown.
// A device that has been removed can never catch up, so what it holds is all that it will ever have to show.
func (r *Reader) MayHaveGoneBack() bool {
	if r.Verified() || r.Removed() {
		return false
	}
	// Late news of a rollback before this run says nothing against a replica that has caught up since.
	fate := r.Device.Witness.FateOf(r.Membership().GetVerifiedDisk())
	mended := fate.Spared && r.caughtUp.Load()
	return !fate.Intact && !mended
}

func (r *Reader) reading(ctx context.Context, reader ids.Device, freshness txn.Freshness) (*Reading, error) {
	snapshot, err := r.Show(ctx, freshness)
	if err != nil {
		return nil, err
	}
	shown := &Reading{Snapshot: snapshot, Base: snapshot.Base(), LacksOwnWrites: freshness == txn.Stale && r.Own.MayLack(snapshot.Index)}
	if shown.Env, err = r.env(snapshot, reader); err != nil {
		snapshot.Release()
		return nil, err
	}
	shown.Env.Stale = freshness == txn.Stale
	return shown, nil
}

// Show returns the replica's present state once it is safe on disk. Only a fresh read insists on that very state.
func (r *Reader) Show(ctx context.Context, freshness txn.Freshness) (replica.Snapshot, error) {
	index, wait, syncing := r.Replica.State().Index, timing.Search, ctx
	if r.Replica.SafeIndex() < index { // most reads need no timer
		if freshness != txn.Fresh {
			wait = max(OwnWritesWait-r.Device.Disk.Stalled(), 0)
		}
		var cancel func()
		syncing, cancel = context.WithTimeout(ctx, wait)
		defer cancel()
	}
	snapshot, err := r.Replica.Show(syncing, index)
	if err == nil && freshness == txn.Fresh && snapshot.Index < index {
		snapshot.Release()
		snapshot, err = replica.Snapshot{}, errDiskLags
	}
	if err != nil && ctx.Err() != nil { // the disk may only have needed longer than the caller had
		err = context.Cause(ctx)
	}
	if errors.Is(err, replica.ErrCopying) {
		err = cmp.Or(context.Cause(r.Context()), r.copier.Paused(), err) // a replica that has closed shows nothing either
	}
	return snapshot, err
}

func (r *Reader) env(snapshot replica.Snapshot, d ids.Device) (env programs.Env, err error) {
	if err := snapshot.Roster.Readable(r.Device.Level); err != nil {
		return env, err
	}
	env.Device, env.Position = d, snapshot.Position
	r.Freshen(&env)
	env.Member, env.Caps, err = snapshot.Roster.Authority(d)
	return env, err
}

// ReadIndex returns a log index that covers every commit acknowledged before the call.
func (r *Reader) ReadIndex(ctx context.Context) (uint64, error) {
	ctx, done, err := r.Bind(ctx)
	if err != nil {
		return 0, err
	}
	defer done()
	return r.readIndex(ctx)
}

func (r *Reader) readIndex(ctx context.Context) (uint64, error) {
	if r.Removed() {
		return 0, r.WhyRemoved()
	}
	r.feed.Need(0)
	before, own := r.Replica.State(), r.Own.Acknowledged()
	standing, err := r.AskReadIndex(ctx)
	index := standing.GetIndex()
	if err == nil {
		r.checkReadIndex(before, standing)
		r.Own.Recall(index)
		if index < own { // the voters have lost a commit of this device's
			r.outbox.Confirm()
		}
	}
	return index, err
}

// CatchUp returns once the replica holds every commit acknowledged before the call.
func (r *Reader) CatchUp(ctx context.Context) (uint64, error) { return r.catchUp(ctx, time.Now()) }

func (r *Reader) catchUp(ctx context.Context, began time.Time) (uint64, error) {
	verify := r.BeginVerifying()
	asking, cancel := context.WithDeadlineCause(ctx, began.Add(longestRequest), replica.ErrCopying)
	defer cancel()
	index, err := r.readIndex(asking)
	if err == nil {
		err = r.finishWaiting(ctx, began, index)
	}
	if err == nil && !r.Verified() && !r.KeepsNoCopy() {
		err = r.RememberWithin(ctx, verify)
		if err == nil && r.Membership().GetVerifiedDisk() == 0 { // a live query has run ahead of that index
			return r.catchUp(ctx, began)
		}
	}
	if err == nil {
		r.caughtUp.Store(true)
	}
	return index, err
}

// longestRequest bounds the wait for the voters and the wait for the replica together.
const longestRequest = 20 * time.Second

// finishWaiting is WaitApplied for a request that may have waited long for the voters already, as it does across a recovery.
func (r *Reader) finishWaiting(ctx context.Context, began time.Time, index uint64) error {
	ctx, cancel := context.WithDeadlineCause(ctx, began.Add(longestRequest), replica.ErrCopying)
	defer cancel()
	return r.WaitApplied(ctx, index)
}

// WaitApplied returns once the replica has reached a committed index. It gives up if that takes so long that the caller
// had better hear of it, and sooner if the replica stands still for a reason that won't soon pass.
func (r *Reader) WaitApplied(ctx context.Context, index uint64) error {
	if r.KeepsNoCopy() {
		return r.remote.RenewOutline(ctx)
	}
	for began := time.Now(); ; {
		state := r.Replica.State()
		if state.Usable() && state.Index >= index {
			return nil
		}
		if err := cmp.Or(r.Outgrown(), r.copier.Paused()); err != nil {
			return err
		}
		r.feed.Need(index)
		wait, cancel := context.WithTimeout(ctx, timing.Search)
		_ = r.Replica.Advanced().Until(wait, func() bool { // the cases below tell why it ended
			now := r.Replica.State()
			return now.Usable() && now.Index >= index || r.Removed()
		})
		cancel()
		switch now := r.Replica.State(); {
		case now.Usable() && now.Index >= index:
		case r.Removed():
			return r.WhyRemoved()
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case now.Index == state.Index && r.copier.Stuck() || time.Since(began) >= local.LongestCatchUp:
			return cmp.Or[error](r.copier.Obstacle(), replica.ErrCopying)
		}
	}
}

// checkReadIndex compares the replica with a confirmed read index, which was asked for when it was in the given state.
func (r *Reader) checkReadIndex(before *replica.State, standing *wire.Standing) {
	r.Replica.ExpectAtLeast(before, standing.GetIndex())
	if state := r.Replica.State(); standing.Checksum != nil && state.History() == r.History() && state.History() == before.History() {
		r.Replica.Expect(standing.GetIndex(), pages.Checksum(standing.GetChecksum()))
	}
}

// recallOwnCommits asks for a read index in the background. If that fails, the next stale read asks again.
func (r *Reader) recallOwnCommits() {
	if r.Own.Forgetful() {
		r.Chore(&r.recalling, func(ctx context.Context) error {
			_ = r.Device.Recalls.Do(ctx, r.ID, func() error {
				if !r.Own.Forgetful() {
					return nil // a fresh read has asked meanwhile
				}
				_, err := r.readIndex(ctx)
				return err
			})
			return nil
		})
	}
}

var errDiskLags error = failure.New(failure.CatchingUp, "this device's disk is full or too slow to store the latest commits")

func (r *Reader) errNoCopy() error {
	switch {
	case r.Membership().GetEraseCopy(): // the call began while there was a copy, and the strand is about to be reopened
		return member.ErrClosed
	case r.Removed(): // which has taken its kept views, and no grant or copy would help
		return r.WhyRemoved()
	case r.Outline().IsConfined(r.Device.Self):
		return roster.ErrConfined
	}
	return failure.New(failure.Invalid, "this device keeps no copy of the strand, so it can make only fresh and remote reads; "+
		"get one with `strandline copy %s fetch`", r.Membership().GetName())
}
