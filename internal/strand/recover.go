package strand

import (
	"context"
	"crypto/ed25519"
	"errors"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/replica"
)

// Recovery says where a recovered strand went on from.
type Recovery = recovery.Result

// Recover continues a strand whose majority is gone for good. See [recovery.Survivor.Recover].
func (s *Strand) Recover(ctx context.Context, lost ...ids.Device) (Recovery, error) {
	return s.RecoverWith(ctx, nil, lost...)
}

// RecoverWith is Recover on the authority of an admin's recovery key, unless that is nil.
func (s *Strand) RecoverWith(ctx context.Context, key ed25519.PrivateKey, lost ...ids.Device) (Recovery, error) {
	return s.histories.recover(ctx, key, lost)
}

// recover continues a strand whose majority is gone for good, on the authority of this device or of a recovery key.
func (h *histories) recover(ctx context.Context, key ed25519.PrivateKey, lost []ids.Device) (Recovery, error) {
	ctx, done, err := h.Bind(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer done()
	if err := h.checkRecoverable(ctx, key); err != nil {
		return Recovery{}, err
	}
	release, err := h.roles.seize(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer release()
	h.roles.drop()
	result, err := recovery.Survivor{
		Arbiter: h.arbiter, Key: h.Device.Key, RecoveryKey: key, Replica: h.Replica, Disk: h.Device.Witness.Disk(),
		Lost: lost, CheckNeed: h.checkNeed, Copy: h.copyFrom, Abandon: h.leave, Leave: h.moveExclusively, Enter: h.enter,
	}.Recover(ctx)
	if err == nil {
		h.roles.change()
	}
	return result, err
}

func (h *histories) checkRecoverable(ctx context.Context, key ed25519.PrivateKey) error {
	r := h.Replica.State().Roster
	if h.KeepsNoCopy() {
		return failure.New(failure.Invalid, "this device keeps no copy of the strand; recover it on one that does")
	} else if r == nil {
		return replica.ErrCopying
	}
	authority := h.Device.Self
	if key != nil {
		authority = ids.DeviceOf(key)
	}
	if h.Removed() || !recovery.MayRecover(r, authority) {
		return recovery.ErrNotAdmin
	}
	if h.Membership().Halted() {
		return failure.New(failure.Invalid, "%s", h.arbiter.Advice())
	}
	return h.checkNeed(ctx)
}

func (h *histories) checkNeed(ctx context.Context) error {
	switch _, err := h.Courier.ReadIndex(ctx); {
	case err == nil:
		return failure.New(failure.Invalid, "the strand has a working majority, so it needs no recovery")
	case errors.Is(err, failure.NoQuorum):
		return nil
	default:
		return err
	}
}

// copyFrom takes the pages of a device that needn't be a voter. The caller holds the role lock.
func (h *histories) copyFrom(ctx context.Context, from ids.Device, index uint64) error {
	if err := h.leave(ctx); err != nil {
		return err
	}
	defer h.circle.update()
	return h.copier.From(ctx, from, index)
}
