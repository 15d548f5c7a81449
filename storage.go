package strandline

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/operations/admin"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Relays lists the addresses of the strand's relays.
func (s *Strand) Relays() ([]string, error) {
	if _, err := s.strand().Roster(); err != nil {
		return nil, err
	}
	return append([]string{}, s.strand().Relays()...), nil
}

// AddRelay adds a relay, or replaces the entry of one that the strand already has.
// It refuses to replace an address that works with one that doesn't.
// If it finds no majority, this device looks for one at that relay from then on, even if the call fails.
// A storage device that is no admin's likewise waits there for the admin, while no listed relay works.
func (s *Strand) AddRelay(ctx context.Context, address string) (Position, error) {
	return positionOf(s.admin().AddRelay(ctx, address))
}

// RemoveRelay takes a relay off the strand's list. It refuses to take the last that works, or that works over TCP or
// for the strand's browsers.
func (s *Strand) RemoveRelay(ctx context.Context, address string) (Position, error) {
	return positionOf(s.admin().RemoveRelay(ctx, address))
}

// Hosts lists the ids of the devices that store the strand as hosts.
func (s *Strand) Hosts() ([]string, error) {
	r, err := s.strand().Roster()
	if err != nil {
		return nil, err
	}
	return lists.Map(r.Active(func(d roster.Device) bool { return d.Host }), func(d roster.Device) string { return d.ID.String() }), nil
}

// AddHost makes the node with that [Node.HostAddress] a storage member. A host can read the whole strand.
// It votes once it has copied the data. A strand with no relay takes the host's.
// After any error it can be called again, and carries on.
func (s *Strand) AddHost(ctx context.Context, address string) error {
	return s.admin().AddHost(ctx, address)
}

// RemoveHost removes a host, given its address or device id. Repeating it does no harm.
func (s *Strand) RemoveHost(ctx context.Context, address string) (Position, error) {
	if host, err := node.ParseHostAddress(address); err == nil {
		address = host.Device.String()
	}
	r, err := s.roster(ctx, nil)
	if err != nil {
		return 0, err
	}
	target, err := r.Find(address)
	if err != nil || !r.Devices.Get(target.Device).Host && !slices.ContainsFunc(r.DevicesOf(target.Member), func(d roster.Device) bool { return d.Host }) {
		return 0, failure.New(ErrNotFound, "the strand has no such host")
	}
	return s.Remove(ctx, target.Member)
}

// Recovery reports what [Strand.Recover] did.
type Recovery struct {
	// Adopted is the position of the replica that the strand continues from, and Position the first one afterwards.
	Adopted  Position `json:"adopted"`
	Position Position `json:"position"`
	// FromBackup says that [Node.RecoverFrom] found no copy with more commits than its file.
	FromBackup bool `json:"from_backup,omitempty"`
	// KeyUnused says that it rests on a recovery key, with which the admin can now join.
	KeyUnused bool `json:"key_unused,omitempty"`
	// Warning says which promises the recovery suspended, and what each member must do.
	Warning string `json:"warning"`
	// Address is the recovered strand's, which each other member passes to [Node.Join]. It is empty if there is no relay.
	Address string `json:"address"`
}

// Recover continues a strand whose storage majority is gone for good, with this admin's device as its only storage.
// Commits that only the lost devices held are lost. Other members follow once their users [Node.Join] the recovered strand.
//
// It waits up to 75 s for a storage device that is silent, but that its relays don't know to be gone, and then fails
// with [ErrNoQuorum] and names it. One that they say is gone gets 25 s to return. lost lists the devices or members that it needn't wait for.
//
// If the latest copy is on a device of another member who is no admin and has no storage, it fails with [ErrInvalid], and
// names that device for [Strand.RecoverWith].
func (s *Strand) Recover(ctx context.Context, lost ...string) (Recovery, error) {
	return s.RecoverWith(ctx, RecoverOptions{Lost: lost})
}

// RecoverOptions are for [Strand.RecoverWith]. Each list names devices or members.
type RecoverOptions struct {
	// RecoveryKey is as in [Strand.RecoverWithKey], unless it is empty.
	RecoveryKey string `json:"recovery_key,omitempty"`
	// Lost are not waited for. One that answers all the same, and would need Trust, is given up only if it is named as a device.
	Lost []string `json:"lost,omitempty"`
	// Trust are those whose copy may be adopted, though they have no storage and could have altered it.
	Trust []string `json:"trust,omitempty"`
}

// RecoverWith is [Strand.Recover] with all its options.
func (s *Strand) RecoverWith(ctx context.Context, o RecoverOptions) (Recovery, error) {
	if o.RecoveryKey != "" {
		return s.recoverWithKey(ctx, o)
	}
	return s.recover(ctx, nil, o, nil)
}

func (s *Strand) recover(ctx context.Context, key ed25519.PrivateKey, o RecoverOptions, from *recovery.Backup) (Recovery, error) {
	r, err := s.admin().Recover(ctx, admin.RecoverOptions{Key: key, Lost: o.Lost, Trust: o.Trust, Backup: from})
	if err != nil {
		return Recovery{}, err
	}
	address, _ := s.Address() // a strand with no relay has none
	return Recovery{Adopted: r.Adopted, Position: r.Position, FromBackup: r.FromBackup, KeyUnused: r.KeyUnused, Warning: r.Warning, Address: address}, nil
}
