package strandline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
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
	l, _, err := s.issueWith(ctx, private, roster.Offer{Kind: roster.Recovery})
	recovers := !errors.Is(err, ErrForbidden) // only the leader knows who is an admin just now
	if !recovers {
		if l, err = s.link(private); err == nil {
			_, err = s.change(ctx, roster.EnrolKey(l.Strand, s.owner.node().Device(), l.PublicKey(), false))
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
	l, err := s.link(nil)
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

// removeLost removes the device that made a recovery key, once this one has used the key. Repeating it does no harm,
// even if that device has turned up and been invited back.
func (s *Strand) removeLost(ctx context.Context, l invite.Link) error {
	usedHere, err := s.finishReplacing(ctx, l.ID())
	if err == nil && !usedHere { // it was a member already, so it has sent no redemption. A personal key's still removes the lost device
		if err = s.strand().Admission().Redeem(ctx, l, "", s.strand().KeepsNoCopy()); err != nil {
			return fmt.Errorf("the lost device may not be removed yet: %w", err)
		}
		usedHere, err = s.finishReplacing(ctx, l.ID())
	}
	switch {
	case err != nil:
		return fmt.Errorf("the lost device may not be removed yet: %w; the node keeps trying", err)
	case !usedHere:
		return errKeyUnused
	}
	return nil
}

var errKeyUnused = failure.New(ErrInvalid, "this device is already a member of the strand; the recovery key is still unused, and has removed no device")

// finishReplacing is removeLost for the key with a link's id.
func (s *Strand) finishReplacing(ctx context.Context, key string) (usedHere bool, err error) {
	r, err := s.strand().AskRoster(ctx, false)
	if err != nil {
		return false, err
	}
	self := s.owner.node().Device()
	if personal, _ := r.FindKey(invite.PersonalID(s.strand().ID(), key)); personal != nil { // its redemption has removed the lost device
		usedHere = bytes.Equal(personal.GetUsedBy(), self[:])
	} else if !r.IsConfined(self) {
		if usedHere, err = s.removeLostAdmin(ctx, key); err != nil {
			return usedHere, err
		}
	}
	return usedHere, s.strand().Admission().Remember(func(m *wire.Membership) {
		if m.GetReplacing() == key {
			m.Replacing = ""
		}
	})
}

// removeLostAdmin goes by positions, since a clock may have been wrong at any of the dates.
func (s *Strand) removeLostAdmin(ctx context.Context, key string) (usedHere bool, _ error) {
	unfinished := s.strand().Membership().GetReplacing() == key
	var lost string
	var admissions int
	result, err := s.Query(ctx, SQL(`SELECT coalesce(max(issuer_device) FILTER (WHERE id = ?), ''), count(*)
		FROM strand_invitations WHERE device = strand_device()`, key), Remote())
	if err == nil {
		err = result.Scan(&lost, &admissions)
	}
	// A device that has been admitted again since no longer knows the position at which it used the key.
	if err != nil || lost == "" || !unfinished && admissions != 1 {
		return lost != "", err
	}
	settled, err := s.isGoneOrBack(ctx, lost)
	if err == nil && !settled {
		_, err = s.RemoveWith(ctx, lost, RemoveOptions{RevokeKeys: true})
	}
	return true, err
}

// keepReplacing finishes each join with a recovery key that its caller has not, until ctx ends.
func (n *Node) keepReplacing(ctx context.Context) {
	for tries := 1; task.Sleep(ctx, task.Backoff(tries, time.Second, timing.BackgroundRetry)); tries++ {
		replaced, inner := n.replaced.Next(), n.node()
		strands, more := inner.Replacing()
		for _, s := range strands {
			if key := s.Membership().GetReplacing(); s.Admission().Joined() {
				_, _ = n.wrap(inner, s).finishReplacing(ctx, key) // the status warns until it has worked
			}
		}
		if len(strands) == 0 {
			select {
			case <-more:
			case <-replaced:
			case <-ctx.Done():
			}
			tries = 0
		}
	}
}

// isGoneOrBack reports whether another device has been removed, or has joined since this one did.
func (s *Strand) isGoneOrBack(ctx context.Context, device string) (bool, error) {
	r, err := s.strand().AskRoster(ctx, true)
	if err != nil {
		return false, err
	}
	id, err := ids.ParseDevice(device)
	return r.Devices.Get(id).Removed || r.Devices.Get(id).Since > r.Devices.Get(s.strand().node.Device()).Since, err
}
