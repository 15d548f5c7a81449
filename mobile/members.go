package mobile

import (
	"cmp"
	"context"

	"github.com/strandline/strandline"
)

// InviteOptions adjusts [Strand.Invite].
type InviteOptions struct {
	// Can lists the capabilities to grant. Role names a role instead. With neither, the role is "member".
	Can  string
	Role string
	// ExpiresMillis is how long the invitation lasts. The default is 24 hours.
	ExpiresMillis int64
	// Name fixes the new member's name.
	Name string
	// Device invites another device of your own, in place of a new member.
	Device bool
	// ForMember lets an admin invite a device for a member who has lost theirs.
	ForMember string
	// Page makes the link an https address that opens this web page.
	Page string
}

// NewInviteOptions returns the defaults.
func NewInviteOptions() *InviteOptions { return &InviteOptions{} }

// Invitation admits one device.
type Invitation struct {
	ID string
	// Link is the secret to hand over.
	Link              string
	Can               string
	ExpiresUnixMillis int64
}

// Invite commits a single-use invitation. The link works while the inviter is offline. The options may be nil.
func (s *Strand) Invite(options *InviteOptions) (*Invitation, error) {
	options = cmp.Or(options, NewInviteOptions())
	return call(s, func(ctx context.Context) (*Invitation, error) {
		i, err := s.strand.Invite(ctx,
			strandline.InviteOptions{Can: options.Can, Role: options.Role, Expires: millis(options.ExpiresMillis), Name: options.Name, Device: options.Device, For: options.ForMember, Page: options.Page})
		if err != nil {
			return nil, err
		}
		return &Invitation{ID: i.ID, Link: i.Link, Can: i.Can, ExpiresUnixMillis: i.Expires.UnixMilli()}, nil
	})
}

// InvitationsJSON lists the invitations and recovery keys that can still be redeemed.
func (s *Strand) InvitationsJSON(level string) (string, error) {
	return listJSON(s, level, s.strand.Invitations)
}

// listJSON reads a list at a level.
func listJSON[T any](s *Strand, level string, read func(context.Context, ...strandline.Option) ([]T, error)) (string, error) {
	opts, err := readOptions(level)
	if err != nil {
		return "", err
	}
	return call(s, func(ctx context.Context) (string, error) { return toJSON(read(ctx, opts...)) })
}

// RecoveryKey lets a member replace a lost device.
type RecoveryKey struct {
	ID string
	// Key is the secret to write down. Whoever has it can become that member.
	Key string
	// Address is the strand's, as [Strand.Address] returns it.
	Address string
}

// NewRecoveryKey commits a key for [Node.JoinWithRecoveryKey], which a member keeps on paper. It works once, and doesn't expire.
// It ends when this device makes another. An admin's also ends when this device is removed.
// After any error, [Strand.NextRecoveryKey] still shows the key, and a repeat commits the same one.
func (s *Strand) NewRecoveryKey() (*RecoveryKey, error) {
	return call(s, func(ctx context.Context) (*RecoveryKey, error) {
		k, err := s.strand.CommitRecoveryKey(ctx, s.NextRecoveryKey())
		if err != nil {
			return nil, err
		}
		s.node.draftKeys.CompareAndDelete(s.strand.ID(), k.Key)
		return &RecoveryKey{ID: k.ID, Key: k.Key, Address: k.Address}, nil
	})
}

// NextRecoveryKey returns the key that [Strand.NewRecoveryKey] will commit, until that succeeds or the node closes.
// Show it first, and the member has a key that works even if the call ends in unknown_outcome, or the app is killed.
func (s *Strand) NextRecoveryKey() string {
	key, _ := s.node.draftKeys.LoadOrStore(s.strand.ID(), s.strand.DraftRecoveryKey())
	return key.(string)
}

// Address says where the strand can be found, for use with a recovery key. It needs no network, and admits nobody.
func (s *Strand) Address() (string, error) {
	address, err := s.strand.Address()
	return address, coded(err)
}

// NameDevice names the device who, or this one if who is empty, and returns the commit's position.
func (s *Strand) NameDevice(who, name string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.NameDevice(ctx, who, name)) })
}

// Rename gives the member who, or this device's if who is empty, another name, and returns the commit's position.
func (s *Strand) Rename(who, name string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.Rename(ctx, who, name)) })
}

// EraseNames has an admin erase the names of a former member and its devices, and returns the commit's position.
func (s *Strand) EraseNames(who string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.EraseNames(ctx, who)) })
}

// Revoke cancels an unused invitation or recovery key, and returns the commit's position.
func (s *Strand) Revoke(id string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.Revoke(ctx, id)) })
}

// MembersJSON lists everyone who is or was a member, with their devices.
func (s *Strand) MembersJSON(level string) (string, error) {
	return listJSON(s, level, s.strand.Members)
}

// Grant replaces the capabilities of a member or device, and returns the commit's position.
func (s *Strand) Grant(who, can string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.Grant(ctx, who, can)) })
}

// GrantRole gives a member a role, in place of its capabilities.
func (s *Strand) GrantRole(who, role string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.GrantRole(ctx, who, role)) })
}

// SetRole makes a role, or replaces the capabilities of all who have it.
func (s *Strand) SetRole(role, can string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.SetRole(ctx, role, can)) })
}

// Remove removes a member or device, ends its recovery keys, and returns the commit's position.
func (s *Strand) Remove(who string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.Remove(ctx, who)) })
}

// RemoveJSON is [Strand.Remove], but leaves a device's recovery keys and lists them. A thief may have made those, so for a stolen one set revokeKeys.
func (s *Strand) RemoveJSON(who string, revokeKeys bool) (string, error) {
	return call(s, func(ctx context.Context) (string, error) {
		return toJSON(s.strand.RemoveWith(ctx, who, strandline.RemoveOptions{RevokeKeys: revokeKeys}))
	})
}

// DraftRecoveryKey returns a random key for [Node.CommitRecoveryKeyJSON]. Show it first, so that the member has it whatever becomes of that call.
func DraftRecoveryKey() string { return strandline.DraftRecoveryKey() }

// CommitRecoveryKeyJSON makes a draft the key for all of this device's strands, and those that it joins later. It lists
// the strands, and says in which the key works already. It can be repeated.
func (n *Node) CommitRecoveryKeyJSON(draft string) (string, error) {
	return within(n, n.timeout, func(ctx context.Context) (string, error) { return toJSON(n.node.CommitRecoveryKey(ctx, draft)) })
}

// JoinAllJSON puts this device in the place of the one that made such a key, in each of its strands on a pool, and lists them.
// Like [Node.Join] it doesn't wait for the data. After unknown_outcome, whose message says which are still to do, call it again.
func (n *Node) JoinAllJSON(pool, key string, noCopy bool) (string, error) {
	return within(n, n.timeout, func(ctx context.Context) (string, error) {
		return toJSON(n.node.JoinAll(ctx, pool, strandline.JoinOptions{RecoveryKey: key, NoCopy: noCopy, NoWait: true}))
	})
}

// Delete has an admin end the strand for good, on its hosts too.
func (s *Strand) Delete() error {
	_, err := call(s, func(ctx context.Context) (int64, error) { return 0, s.strand.Delete(ctx) })
	return err
}

// Leave removes this device's own member, and returns the commit's position.
func (s *Strand) Leave() (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.Leave(ctx)) })
}
