package strandline

import (
	"context"
	"time"
)

// Member is a person, or a host, with one or more devices.
type Member struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Can lists the member's capabilities, as [Strand.Grant] takes them.
	Can     string   `json:"can"`
	Removed bool     `json:"removed,omitempty"`
	Devices []Device `json:"devices"`
}

// Device is one of a member's devices.
type Device struct {
	ID      string `json:"id"`
	Storage bool   `json:"storage"`
	Host    bool   `json:"host,omitempty"`
	Removed bool   `json:"removed,omitempty"`
	// AddedBy is the member who invited the device. An admin who replaces a lost device shows here.
	AddedBy string `json:"added_by,omitempty"`
}

// Members lists everyone who is or was a member, as the local replica knows them.
func (s *Strand) Members(ctx context.Context, opts ...Option) ([]Member, error) {
	return nil, errUnwired
}

// InviteOptions adjusts [Strand.Invite].
type InviteOptions struct {
	// Can lists the capabilities to grant. The default is the strand's. For a device only "storage" is allowed.
	Can string `json:"can,omitempty"`
	// Expires is how long the invitation lasts. The default is 24 hours.
	Expires time.Duration `json:"expires_ns,omitempty"`
	// Name fixes the new member's name.
	Name string `json:"name,omitempty"`
	// Device invites another device of your own, in place of a new member.
	Device bool `json:"device,omitempty"`
	// For lets an admin invite a device for another member, who has lost theirs. It implies Device.
	For string `json:"for,omitempty"`
}

// Invitation admits one device.
type Invitation struct {
	ID string `json:"id"`
	// Link is the secret to hand over. Only Invite returns it.
	Link    string    `json:"link,omitempty"`
	Can     string    `json:"can"`
	Expires time.Time `json:"expires"`
	// Name is the new member's name, if fixed. For is the id of the member who gains a device, if one does.
	Name string `json:"name,omitempty"`
	For  string `json:"for,omitempty"`
	// Issuer is the id of the member who made it.
	Issuer string `json:"issuer,omitempty"`
}

// Invite commits a single-use invitation. The link works while the inviter is offline. Nobody can grant more than they hold.
func (s *Strand) Invite(ctx context.Context, o InviteOptions) (Invitation, error) {
	return Invitation{}, errUnwired
}

// Invitations lists the invitations that can still be redeemed.
func (s *Strand) Invitations(ctx context.Context, opts ...Option) ([]Invitation, error) {
	return nil, errUnwired
}

// Revoke cancels an unused invitation.
func (s *Strand) Revoke(ctx context.Context, id string) (Position, error) { return 0, errUnwired }

// Grant replaces the capabilities of who, which is a member's name or id, a device's id, or a unique prefix of an id.
//
// can is a comma-separated list of read, write, insert:TABLE, update:TABLE, delete:TABLE, schema, invite, devices,
// storage and admin. Storage belongs to a device and the rest to its member. "storage" alone adds storage and changes
// nothing else. Naming a device without "storage" takes its storage away.
func (s *Strand) Grant(ctx context.Context, who, can string) (Position, error) { return 0, errUnwired }

// Remove removes a member with all its devices, or one device, and cancels their unused invitations.
// From the position returned, they commit nothing and receive nothing.
func (s *Strand) Remove(ctx context.Context, who string) (Position, error) { return 0, errUnwired }

// Leave removes this device's own member. The local replica stays readable until [Node.Forget].
func (s *Strand) Leave(ctx context.Context) (Position, error) { return 0, errUnwired }

// Relays lists the addresses of the strand's relays.
func (s *Strand) Relays() ([]string, error) { return nil, errUnwired }

// AddRelay adds a relay, or replaces the entry of one that the strand already has.
func (s *Strand) AddRelay(ctx context.Context, address string) (Position, error) {
	return 0, errUnwired
}

// RemoveRelay takes a relay off the strand's list.
func (s *Strand) RemoveRelay(ctx context.Context, address string) (Position, error) {
	return 0, errUnwired
}

// Hosts lists the ids of the devices that store the strand as hosts.
func (s *Strand) Hosts() ([]string, error) { return nil, errUnwired }

// AddHost makes the node with that [Node.HostAddress] a storage member. A host can read the whole strand.
func (s *Strand) AddHost(ctx context.Context, address string) error { return errUnwired }

// RemoveHost removes a host, given its address or device id.
func (s *Strand) RemoveHost(ctx context.Context, address string) (Position, error) {
	return 0, errUnwired
}

// Recovery reports what [Strand.Recover] did.
type Recovery struct {
	// Adopted is the position of the replica that the strand continues from, and Position the first one afterwards.
	Adopted  Position `json:"adopted"`
	Position Position `json:"position"`
	// Warning says which promises the recovery suspended.
	Warning string `json:"warning"`
}

// Recover continues a strand whose storage majority is gone for good, with this admin's device as its only storage.
// Commits that only the lost devices held are lost.
func (s *Strand) Recover(ctx context.Context) (Recovery, error) { return Recovery{}, errUnwired }
