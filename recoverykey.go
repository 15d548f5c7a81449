package strandline

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// RecoveryKey lets a member replace a lost device. See [Strand.NewRecoveryKey].
type RecoveryKey struct {
	// ID is what [Strand.Revoke] takes.
	ID string `json:"id"`
	// Key is the secret, which is short enough to copy by hand. Whoever has it can become that member.
	Key string `json:"key"`
	// Address is the strand's, as [Strand.Address] returns it.
	Address string `json:"address"`
	// Recovers says that it is an admin's, which can also recover the strand.
	Recovers bool `json:"recovers,omitempty"`
}

// NewRecoveryKey commits a key that a member keeps on paper, against the loss of this device. With it, [Node.Join] admits
// a new device and removes this one. It works once and doesn't expire. It ends when this device makes another for this strand.
// An admin's can also recover the strand, and ends when this device is removed. Any other member's outlasts that.
// So after [ErrUnknownOutcome] keep both the earlier key and the error's RecoveryKey: the new one works if the error's ID commits, and the earlier one if not.
func (s *Strand) NewRecoveryKey(ctx context.Context) (RecoveryKey, error) {
	return s.CommitRecoveryKey(ctx, s.DraftRecoveryKey())
}

// DraftRecoveryKey returns a random key, which works only after [Strand.CommitRecoveryKey]. It changes nothing, and needs no network.
func (s *Strand) DraftRecoveryKey() string { return invite.NewRecoveryKey(s.strand().ID()).String() }

// CommitRecoveryKey is [Strand.NewRecoveryKey] for a draft. Whoever has written that down first has a key that
// works, whatever becomes of the call. After [ErrUnknownOutcome] it can be repeated with the same draft.
func (s *Strand) CommitRecoveryKey(ctx context.Context, draft string) (RecoveryKey, error) {
	key, err := invite.ParseRecoveryKey(draft)
	if err != nil {
		return RecoveryKey{}, err
	} else if key.ForAll() {
		return RecoveryKey{}, failure.New(ErrInvalid, "that is a draft of a key for all strands, and not for this one")
	}
	private, err := key.Private(s.strand().ID())
	if err != nil {
		return RecoveryKey{}, err
	}
	l, _, err := s.admin().Issue(ctx, private, roster.Offer{Kind: roster.Recovery})
	recovers := !errors.Is(err, ErrForbidden) // only the leader knows who is an admin just now
	if !recovers {
		if l, err = s.strand().Link(private); err == nil {
			_, err = s.held.Change(ctx, roster.EnrolKey(l.Strand, s.owner.node().Device(), l.PublicKey(), false))
		}
	}
	if errors.Is(err, ErrUnknownOutcome) {
		doubt := *failure.From(err)
		doubt.Message += ". If it commits, any earlier recovery key of this device ends: keep both that and the new one until the outcome is known"
		doubt.RecoveryKey = key.String()
		return RecoveryKey{}, &doubt
	} else if err != nil {
		return RecoveryKey{}, err
	}
	made := RecoveryKey{ID: l.ID(), Key: key.String(), Address: l.Address(), Recovers: recovers}
	if !recovers {
		made.ID = invite.PersonalID(l.Strand, made.ID)
	}
	return made, nil
}

// Address says where the strand can be found, for use with a recovery key, or by a member after a recovery. It needs no network, and admits nobody.
func (s *Strand) Address() (string, error) {
	l, err := s.strand().Link(nil)
	if err != nil {
		return "", err
	}
	return l.Address(), nil
}

// RecoverWithKey is [Strand.Recover] for any member's device, when the admin's own was lost along with the majority.
// It leaves the key unused, for the admin to [Node.Join] with at once, given this device's new [Strand.Address].
func (s *Strand) RecoverWithKey(ctx context.Context, key string, lost ...string) (Recovery, error) {
	return s.recoverWithKey(ctx, RecoverOptions{RecoveryKey: key, Lost: lost})
}

func (s *Strand) recoverWithKey(ctx context.Context, o RecoverOptions) (Recovery, error) {
	private, err := s.parseRecoveryKey(o.RecoveryKey)
	if err != nil {
		return Recovery{}, err
	}
	return s.recover(ctx, private, o, nil)
}
