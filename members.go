package strandline

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Member is a person, or a host, with one or more devices.
type Member struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Can lists the member's capabilities, as [Strand.Grant] takes them.
	Can string `json:"can"`
	// Role, unless empty, is the role that those follow.
	Role    string `json:"role,omitempty"`
	Removed bool   `json:"removed,omitempty"`
	// Host says that it is no person. Its name then starts with "host-".
	Host    bool     `json:"host,omitempty"`
	Devices []Device `json:"devices"`
}

// Device is one of a member's devices.
type Device struct {
	ID      string    `json:"id"`
	Name    string    `json:"name,omitempty"`
	Joined  time.Time `json:"joined"`
	Storage bool      `json:"storage"`
	Host    bool      `json:"host,omitempty"`
	Removed bool      `json:"removed,omitempty"`
	// AddedBy is the member who invited the device. An admin who replaces a lost device shows here.
	AddedBy string `json:"added_by,omitempty"`
	// HasKey says that a recovery key can put another device in its place, even once it is removed.
	HasKey bool `json:"has_key,omitempty"`
}

// Members lists everyone who is or was a member, by name. It is fresh unless given [Stale].
func (s *Strand) Members(ctx context.Context, opts ...Option) ([]Member, error) {
	r, err := s.roster(ctx, opts)
	if err != nil {
		return nil, err
	}
	return membersOf(r), nil
}

func membersOf(r *roster.Roster) []Member {
	devices := map[string][]Device{}
	for d := range r.Devices.All() {
		devices[d.Member] = append(devices[d.Member], Device{
			ID: d.ID.String(), Name: d.Name, Joined: d.Joined, Storage: d.Storage, Host: d.Host, Removed: d.Removed, AddedBy: d.AddedBy, HasKey: len(d.OpenKeys()) > 0,
		})
	}
	members := make([]Member, 0, r.Members.Len())
	for m := range r.Members.All() {
		members = append(members, Member{
			ID: m.ID, Name: m.Name, Can: m.Caps.String(), Role: m.Role, Removed: m.Removed, Devices: append([]Device{}, devices[m.ID]...),
			Host: slices.ContainsFunc(devices[m.ID], func(d Device) bool { return d.Host }),
		})
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return members
}

func positionOf(r strand.Receipt, err error) (Position, error) { return r.Position, err }

// Grant replaces the capabilities of who, which is a member's name or id, a device's id, a unique prefix of an id,
// or a device's name as MEMBER/DEVICE.
//
// can is a comma-separated list of read, write, select:VIEW, select:VIEW/COLUMN, insert:TABLE, update:TABLE, delete:TABLE, schema, invite, devices,
// storage and admin. Storage belongs to a device and the rest to its member. "storage" alone adds storage and changes
// nothing else. Naming a device without "storage" takes its storage away.
func (s *Strand) Grant(ctx context.Context, who, can string) (Position, error) {
	set, err := caps.ParseInput(can)
	if err != nil {
		return 0, err
	}
	return positionOf(s.held.Change(ctx, roster.Grant(who, set)))
}

// NameDevice names the device who, or this one if who is empty. Only an admin may name another member's.
func (s *Strand) NameDevice(ctx context.Context, who, name string) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.NameDevice(who, name)))
}

// Rename gives the member who, or this device's if who is empty, another name. Its id stays.
// Only an admin may rename another member or a confined one, or give out a former member's name.
func (s *Strand) Rename(ctx context.Context, who, name string) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.Rename(who, name)))
}

// EraseNames has an admin take the names of a removed member and its devices, or of one removed device, out of the live data.
// The ids stay, as does whatever the application's own tables hold. docs/security.md says where else a name lasts.
func (s *Strand) EraseNames(ctx context.Context, who string) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.EraseNames(who)))
}

// nameNewDevice names this device after it has created or joined the strand, unless name is empty.
func (s *Strand) nameNewDevice(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	if _, err := s.NameDevice(ctx, roster.Self, name); err != nil {
		return failure.Unfinished(err, "this device is in strand %q, but could not be named: %v", s.Name(), err)
	}
	return nil
}

// Remove removes a member with all its devices, or one device, and cancels their unused invitations.
// From the position returned, they commit nothing and receive nothing.
// A storage device first loses its storage. If only that is done, the error is [ErrUnknownOutcome]: repeat the removal.
//
// It ends a device's recovery keys, since a thief may have made them, and fails with [ErrInviteUsed] if one has been used.
// [Strand.RemoveWith] can leave them to its member.
func (s *Strand) Remove(ctx context.Context, who string) (Position, error) {
	removal, err := s.RemoveWith(ctx, who, RemoveOptions{RevokeKeys: true})
	return removal.Position, err
}

// RemoveOptions adjusts [Strand.RemoveWith].
type RemoveOptions struct {
	// RevokeKeys ends the device's recovery keys in the same commit, since a thief may have made them. It also works for a
	// device that has been removed, and fails with [ErrInviteUsed] if one of its keys has been used.
	RevokeKeys bool `json:"revoke_keys,omitempty"`
}

// Removal is what [Strand.RemoveWith] has done.
type Removal struct {
	Position Position `json:"position"`
	// RecoveryKeys can still bring the removed device's member back. Offer to revoke them.
	RecoveryKeys []KeyLeft `json:"recovery_keys,omitempty"`
	// ReplacedBy is a device that such a key had already put in its place. That stays, so check that it is no thief's.
	ReplacedBy string `json:"replaced_by,omitempty"`
}

// KeyLeft is a recovery key's id, the device that made it, and when.
type KeyLeft = roster.KeyLeft

// RemoveWith is [Strand.Remove], but a device's recovery keys outlast it unless they can recover the strand, or o revokes them.
// It says which are left.
func (s *Strand) RemoveWith(ctx context.Context, who string, o RemoveOptions) (Removal, error) {
	if who == roster.Self {
		return Removal{}, failure.New(ErrInvalid, "name the member or device to remove")
	}
	return s.remove(ctx, who, o)
}

// Leave removes this device's own member. The local replica stays readable until [Node.Forget].
func (s *Strand) Leave(ctx context.Context) (Position, error) {
	removal, err := s.remove(ctx, roster.Self, RemoveOptions{})
	if err == nil {
		s.strand().NoteRemoval() // the replica says so too, but perhaps not before a call to Forget
	}
	return removal.Position, err
}

// Delete has an admin end the strand for good. Its hosts erase it, and members keep their copies until [Node.Forget].
// Every device then gets [ErrRemoved], with the deletion as its reason. So does each queued write that had not committed.
// After [ErrUnknownOutcome], call it again.
func (s *Strand) Delete(ctx context.Context) error { return s.strand().Delete(ctx) }

func (s *Strand) remove(ctx context.Context, who string, o RemoveOptions) (Removal, error) {
	receipt, err := s.admin().Remove(ctx, who, o.RevokeKeys)
	left := roster.LeftBy(receipt.Results)
	return Removal{receipt.Position, left.RecoveryKeys, left.ReplacedBy}, err
}
