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
func (s *Strand) Recover(ctx context.Context) (Recovery, error) { return s.RecoverWith(ctx, nil) }

// RecoverWith is Recover on the authority of an admin's recovery key, unless that is nil.
func (s *Strand) RecoverWith(ctx context.Context, key ed25519.PrivateKey) (Recovery, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer done()
	if err := s.checkRecoverable(ctx, key); err != nil {
		return Recovery{}, err
	}
	release, err := s.seize(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer release()
	s.dropRole()
	result, err := recovery.Survivor{
		Arbiter: s.arbiter, Key: s.device.Key, RecoveryKey: key, Replica: s.replica, Disk: s.device.Witness.Disk(),
		Copy: s.copyFrom, Abandon: s.leaveHistory, Leave: s.moveExclusively, Enter: s.enterHistory,
	}.Recover(ctx)
	if err == nil {
		s.takeRole()
	}
	return result, err
}

func (s *Strand) checkRecoverable(ctx context.Context, key ed25519.PrivateKey) error {
	r := s.replica.State().Roster
	if s.KeepsNoCopy() {
		return failure.New(failure.Invalid, "this device keeps no copy of the strand; recover it on one that does")
	} else if r == nil {
		return replica.ErrCopying
	}
	authority := s.device.Self
	if key != nil {
		authority = ids.DeviceOf(key)
	}
	if s.Removed() || !recovery.MayRecover(r, authority) {
		return recovery.ErrNotAdmin
	}
	switch _, err := s.courier.ReadIndex(ctx); {
	case err == nil:
		return failure.New(failure.Invalid, "the strand has a working majority, so it needs no recovery")
	case errors.Is(err, failure.NoQuorum):
		return nil
	default:
		return err
	}
}

// copyFrom takes the pages of a device that needn't be a voter. The caller holds s.exclusive.
func (s *Strand) copyFrom(ctx context.Context, from ids.Device, index uint64) error {
	if err := s.leaveHistory(ctx); err != nil {
		return err
	}
	defer s.noteRoster()
	return s.copier.From(ctx, from, index)
}
