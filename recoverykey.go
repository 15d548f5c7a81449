package strandline

import (
	"context"
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/roster"
)

// RecoveryKey lets an admin replace a lost device. See [Strand.NewRecoveryKey].
type RecoveryKey struct {
	// ID is what [Strand.Revoke] takes.
	ID string `json:"id"`
	// Key is the secret, which is short enough to copy by hand. Whoever has it can become the admin.
	Key string `json:"key"`
	// Address is the strand's, as [Strand.Address] returns it.
	Address string `json:"address"`
}

// NewRecoveryKey commits a key that an admin keeps on paper, against the loss of this device. With it, [Node.Join] admits
// a new device and removes this one. It works once and doesn't expire. It ends when this device makes another, or is removed.
func (s *Strand) NewRecoveryKey(ctx context.Context) (RecoveryKey, error) {
	key := invite.NewRecoveryKey(s.strand().ID())
	private, err := key.Private(s.strand().ID())
	if err != nil {
		return RecoveryKey{}, err
	}
	l, _, err := s.issueWith(ctx, private, roster.Offer{Kind: roster.Recovery})
	if err != nil {
		return RecoveryKey{}, err
	}
	return RecoveryKey{ID: l.ID(), Key: key.String(), Address: l.Address()}, nil
}

// Address says where the strand can be found, for use with a recovery key, or by a member after a recovery. It needs no network, and admits nobody.
func (s *Strand) Address() (string, error) {
	l, err := s.link(nil)
	if err != nil {
		return "", err
	}
	return l.Address(), nil
}

// RecoverWithKey is [Strand.Recover] for any member's device, when the admin's own was lost along with the majority.
// It leaves the key unused, for the admin to [Node.Join] with at once, given this device's new [Strand.Address].
func (s *Strand) RecoverWithKey(ctx context.Context, key string, lost ...string) (Recovery, error) {
	k, err := invite.ParseRecoveryKey(key)
	if err != nil {
		return Recovery{}, err
	}
	private, err := k.Private(s.strand().ID())
	if err != nil {
		return Recovery{}, err
	}
	return s.recover(ctx, private, lost)
}

// removeLost removes the device that made a recovery key, once this one has used the key. Repeating it does no harm,
// even if that device has turned up and been invited back.
func (s *Strand) removeLost(ctx context.Context, key ed25519.PublicKey) error {
	var lost string
	var usedHere, returned bool
	// Nobody added the founder's device, and it is dated by its own clock, which may have been ahead of the strand's time.
	result, err := s.Query(ctx, SQL(`SELECT issuer_device, device IS strand_device(), added_by NOT NULL AND joined_at > issued_at
		FROM strand_invitations v JOIN strand_devices d ON d.id = issuer_device WHERE v.id = ?`, invite.IDOf(key)), Remote())
	if err == nil {
		err = result.Scan(&lost, &usedHere, &returned)
	}
	if err == nil && !usedHere {
		return failure.New(ErrInvalid, "this device is already a member of the strand; the recovery key is still unused")
	}
	if err == nil && !returned { // the strand's time may have stood still
		returned, err = s.joinedLater(ctx, lost)
	}
	if err == nil && !returned {
		_, err = s.Remove(ctx, lost)
	}
	if err != nil {
		return failure.New(failure.From(err).Code, "this device has joined, but the lost one may not be removed yet: %v; join again with the same key", err)
	}
	return nil
}

// joinedLater reports whether another device is a member, and has joined since this one did.
func (s *Strand) joinedLater(ctx context.Context, device string) (bool, error) {
	r, err := s.strand().WholeRoster(ctx)
	if err != nil {
		return false, err
	}
	id, err := ids.ParseDevice(device)
	return !r.Devices[id].Removed && r.Devices[id].Since > r.Devices[s.strand().node.Device()].Since, err
}
