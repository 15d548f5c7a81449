package node

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Evict deletes a guest and bars it. It reports whether the host has left the strand, which then counts on it no more.
// Without force it deletes nothing unless it has: see [strand.Strand.LeaveAsHost] for why that is safe.
func (h *Host) Evict(ctx context.Context, s *strand.Strand, force bool) (left bool, err error) {
	if !h.IsGuest(s) {
		return false, failure.New(failure.Invalid, "%q is a strand of this device's own member, and no guest: leave it instead", s.Name())
	}
	// Whatever can refuse comes before leaving, which would stand.
	e := erasure{next: forgotten}
	if err := s.Preserve(nil); force && err != nil && s.HoldsUnsaved() { // its own pages may be what takes the room
		h.device.Logger.Warn("a forced eviction gives up commits that only this host may hold, since they can't be saved", "strand", s.Name(), "error", err)
		e.dropsUnsaved = true
	} else if err != nil {
		return false, err
	}
	if err := h.checkErasable(s, e); err != nil {
		return false, err
	}
	if s.Orphaned() && !force {
		return true, h.evictOrphan(s)
	}
	if force && errors.Is(h.device.Disk.Writable(), failure.DiskFull) {
		// The whole node waits for the room. Once the pages have gone, it is too late to stop.
		if err := s.MakeRoom(); err != nil {
			return false, err
		}
		ctx = context.WithoutCancel(ctx)
	}
	// A host that has left deletes the guest by itself, and no repeat would then find it to bar it.
	id := s.ID()
	if h.device.Disk.Writable() == nil {
		_ = h.record(evictingKey(id), []byte{1}) // only an interruption needs it
	}
	err = s.LeaveAsHost(ctx, force)
	left, begun := err == nil, errors.Is(err, failure.UnknownOutcome)
	if !left && !begun && (!force || ctx.Err() != nil) {
		h.dropEviction(id)
	}
	switch {
	case left, force && ctx.Err() == nil:
	case begun:
		return false, failure.Unfinished(err, "%q was not deleted, but this host may have begun to leave it: %v. It then stops voting once "+
			"the others can take over. Repeat the eviction to finish it, or have the strand's admin undo it with `hosts add`", s.Name(), err)
	case ctx.Err() != nil:
		return false, context.Cause(ctx)
	default: // with a code that no client retries
		return false, failure.New(failure.Forbidden, "%q was not deleted, since this host can't leave it: %v. "+
			"Its admin can add storage, or bring the rest online. Only a forced eviction deletes it now", s.Name(), err)
	}
	err = h.barAndForget(s, e)
	if err != nil && (left || begun) {
		if errors.Is(err, failure.DiskFull) { // once there is room the guest deletes itself, and no repeat would find it
			h.keepTrying(func() error { return h.Bar(id[:], true) })
		}
		err = failure.Unfinished(err, "this host has left %q, or begun to, but has not deleted and barred it: %v. Repeat the eviction", s.Name(), err)
	}
	return left, err
}

func evictingKey(id ids.Strand) []byte { return hostKey(evictingPrefix, id[:]) }

func (h *Host) isEvicting(id ids.Strand) bool {
	noted, _ := h.device.Disk.Get(evictingKey(id)) // unreadable counts as not noted, which bars nothing
	return noted != nil
}

// dropEviction forgets one that has been refused or undone.
func (h *Host) dropEviction(id ids.Strand) {
	if h.isEvicting(id) {
		_ = h.record(evictingKey(id), nil) // at worst the guest is barred once it has gone
	}
}

// finishEviction leaves a barred guest that a restored disk has brought back. It uses no force, which is the operator's to repeat.
func (h *Host) finishEviction(id ids.Strand) {
	if _, running := h.evicting.LoadOrStore(id, true); running {
		return
	}
	h.spawn(func() {
		defer h.evicting.Delete(id)
		for tries := 1; task.Retry(h.ctx, tries, timing.Sweep, timing.MaxRelayRest) && h.slotOf(id) != nil && h.isBarred(id); tries++ {
			// Any relay may be the only one that knows of a lifting. The one that was read last may just have brought it.
			if _, unread := h.relaysToFileAt(); len(unread) > 0 || !h.isBarred(id) {
				continue
			}
			s, err := h.StrandByID(id)
			if err != nil || !h.IsGuest(s) { // only its copy will tell
				continue
			}
			if _, err := h.Evict(h.ctx, s, false); err != nil {
				h.device.Logger.Warn("this host still has a guest that is barred, and can't leave it yet", "strand", s.Name(), "error", err)
			}
		}
	})
}

func (h *Host) barAndForget(s *strand.Strand, e erasure) error {
	id := s.ID()
	// A host that has left may delete the strand by itself at any moment, which is as good.
	if err := h.readyToErase(s, e); err != nil && !h.hasForgotten(s) { // on a full disk, this makes room for the bar
		return err
	}
	if err := h.Bar(id[:], true); err != nil {
		return err
	}
	if err := h.forget(s, e); err != nil && !h.hasForgotten(s) {
		return errOnlyBarred(s.Name(), err)
	}
	return nil
}

func errOnlyBarred(name string, cause error) error {
	return failure.Unfinished(cause, "%q is barred, but could not be deleted: %v", name, cause)
}

// EvictUnopened deletes a guest that can't be opened, and bars it. Nothing can tell what the strand loses by that, so it takes force.
func (h *Host) EvictUnopened(u Unopened, force bool) error {
	if u.Creator.IsZero() { // it may be a strand of the device's own member
		return u.Err()
	}
	if !force {
		return failure.New(failure.Forbidden, "%v. Only a forced eviction deletes it now", u.Err())
	}
	barred := false
	err := h.eraseUnopened(u.ID, func(*wire.Membership) error {
		err := h.device.Disk.MakeRoom(u.ID)
		if err == nil {
			err = h.Bar(u.ID[:], true)
		}
		barred = err == nil
		return err
	})
	if err != nil && barred {
		return errOnlyBarred(u.Name, err)
	}
	return err
}
