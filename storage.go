package strandline

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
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
	receipt, err := s.changeRelays(ctx, addingRelay(address))
	// The storage devices may still reach each other, by relays of their own or directly, where no admin can find them.
	needsHint := courier.Unreached(err) || errors.Is(err, ErrForbidden) && council.Has(s.strand().Membership().GetCouncil(), s.owner.node().Device())
	if _, malformed := relayaddr.ParseAddress(address); needsHint && malformed == nil && s.strand().Admission().HintRelay(address) == nil {
		err = failure.New(failure.From(err).Code, "%v. This device now looks for the strand at that relay too: "+
			"do the same on most of the storage devices, and then again on an admin's", err)
	}
	return positionOf(receipt, err)
}

// RemoveRelay takes a relay off the strand's list. It refuses to take the last that works, or that works over TCP or
// for the strand's browsers.
func (s *Strand) RemoveRelay(ctx context.Context, address string) (Position, error) {
	return positionOf(s.changeRelays(ctx, removingRelay(address)))
}

// Hosts lists the ids of the devices that store the strand as hosts.
func (s *Strand) Hosts() ([]string, error) {
	r, err := s.strand().Roster()
	if err != nil {
		return nil, err
	}
	return convert(r.Active(func(d roster.Device) bool { return d.Host }), func(d roster.Device) string { return d.ID.String() }), nil
}

// AddHost makes the node with that [Node.HostAddress] a storage member. A host can read the whole strand.
// It votes once it has copied the data. A strand with no relay takes the host's.
// After any error it can be called again, and carries on.
func (s *Strand) AddHost(ctx context.Context, address string) error {
	host, err := node.ParseHostAddress(address)
	if err != nil {
		return err
	}
	r, err := s.roster(ctx, nil)
	if err != nil {
		return err
	}
	if _, _, stranger := r.Authority(host.Device); stranger == nil {
		return s.resumeHost(ctx, address, r.Devices.Get(host.Device))
	}
	relays, err := s.adoptRelays(ctx, r, host.Relays)
	if err != nil {
		return err
	}
	l, _, err := s.issue(ctx, roster.Offer{Kind: roster.NewHost, Lifetime: 10 * time.Minute})
	if err != nil {
		return partlyAdded(len(relays) > 0, err)
	}
	if err := s.enlist(ctx, address, l); err != nil {
		_, unrevoked := s.Revoke(ctx, l.ID()) // only this proves that the host has not joined, and never will
		return partlyAdded(len(relays) > 0 || unrevoked != nil, err)
	}
	return partlyAdded(true, s.confirm(ctx, options{}))
}

// adoptRelays gives a strand that has no relay those of its hosts to be, and returns any that it has added.
func (s *Strand) adoptRelays(ctx context.Context, r *roster.Roster, relays []string) ([]string, error) {
	if len(r.Relays) > 0 {
		return nil, nil
	}
	for i, relay := range relays {
		if _, err := s.AddRelay(ctx, relay); err != nil {
			return nil, partlyAdded(i > 0, err)
		}
	}
	return relays, nil
}

// partlyAdded words the failure, if any, of a step of adding a host. begun says that an earlier step has or may have taken effect.
func partlyAdded(begun bool, err error) error {
	if err == nil || !begun {
		return err
	}
	return failure.Unfinished(err, "adding the host has begun, and is not finished: %v. Repeat it to carry on", err)
}

// resumeHost does what is left of adding a host that the roster already lists.
func (s *Strand) resumeHost(ctx context.Context, address string, host roster.Device) error {
	if !host.Host {
		return failure.New(ErrInvalid, "that device is already a member: grant it storage instead")
	}
	// A recovery or an eviction may have taken its storage away. So may a change that no read shows yet, which this one follows.
	if _, err := s.change(ctx, roster.Grant(host.ID.String(), caps.Set{}.With(caps.Storage))); err != nil {
		return err
	}
	return partlyAdded(!host.Storage, s.remindHost(ctx, address))
}

// remindHost is for a host that may not know that it was admitted, or may have evicted the strand. Any link tells a member where its strand is.
func (s *Strand) remindHost(ctx context.Context, address string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	l, err := s.link(key)
	if err != nil {
		return err
	}
	return s.enlist(ctx, address, l)
}

func (s *Strand) enlist(ctx context.Context, address string, l invite.Link) error {
	size, err := s.size(ctx)
	if err != nil {
		return err
	}
	return s.strand().node.Enlist(ctx, address, l, size)
}

// size is how large the strand is for a host, with the free pages that a quota counts. A device with no copy asks a voter.
func (s *Strand) size(ctx context.Context) (size int64, _ error) {
	if !s.strand().KeepsNoCopy() {
		return s.strand().FileBytes(), nil
	}
	result, err := s.Query(ctx, SQL("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"))
	if err == nil {
		err = result.Scan(&size)
	}
	return size, err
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

// devicesCalled finds devices by their ids, which the roster may lack, or by any name for them or their members.
// singly are those that were not named by way of their member.
func (s *Strand) devicesCalled(names []string, from *recovery.Backup) (devices, singly []ids.Device, err error) {
	for _, name := range names {
		if d, err := ids.ParseDevice(strings.TrimSpace(name)); err == nil {
			devices, singly = append(devices, d), append(singly, d)
			continue
		}
		r, target, err := s.findForRecovery(name, from)
		if err != nil {
			return nil, nil, err
		}
		if !target.Device.IsZero() {
			singly = append(singly, target.Device)
		}
		for _, d := range r.DevicesOf(target.Member) {
			if target.Device.IsZero() || target.Device == d.ID {
				devices = append(devices, d.ID)
			}
		}
	}
	return devices, singly, nil
}

// findForRecovery looks in a backup's roster first, if there is one, since the device's own may be an outline.
func (s *Strand) findForRecovery(name string, from *recovery.Backup) (*roster.Roster, roster.Target, error) {
	r, unknown := s.strand().Roster()
	if from != nil {
		if target, err := from.State.Roster.Find(name); err == nil || unknown != nil {
			return from.State.Roster, target, err
		}
	}
	if unknown != nil {
		return nil, roster.Target{}, failure.New(ErrInvalid, "this device has lost its copy, so it can't tell who %q is: give the device's whole id, which `strandline recover` prints", name)
	}
	target, err := r.Find(name)
	return r, target, err
}

func (s *Strand) recover(ctx context.Context, key ed25519.PrivateKey, o RecoverOptions, from *recovery.Backup) (Recovery, error) {
	lost, forfeit, err := s.devicesCalled(o.Lost, from)
	if err != nil {
		return Recovery{}, err
	}
	trusted, _, err := s.devicesCalled(o.Trust, from)
	if err != nil {
		return Recovery{}, err
	}
	options := strand.RecoverOptions{Backup: from, Key: key, Lost: lost, Forfeit: forfeit, Trusts: func(d ids.Device) bool { return slices.Contains(trusted, d) }}
	p := s.strand()
	r, err := onDisk(ctx, p.node, true, func() (strand.Recovery, error) { return p.RecoverWith(ctx, options) })
	if err != nil {
		return Recovery{}, err
	}
	warning := fmt.Sprintf("Any commit after position %d is lost, even if it was acknowledged, and that includes removals, changes of capabilities and redeemed invitations: check the members. "+
		"A queued write among them may commit again. This device is now the only storage device: add more, and replace unused invitations, and the address that is kept with any recovery key.", r.Adopted)
	if len(r.Unheard) > 0 {
		warning += fmt.Sprintf(" These storage devices did not answer: %s.", strings.Join(convert(r.Unheard, ids.Device.Short), ", "))
	}
	if len(r.Missed) > 0 {
		warning += fmt.Sprintf(" These members' devices did not answer, and may hold later commits: %s.", firstNames(r.Missed))
	}
	if len(r.Unlisted) > 0 {
		warning += fmt.Sprintf(" The lists of members from these storage devices are not complete, so one that only they knew may hold later commits: %s.",
			strings.Join(convert(r.Unlisted, ids.Device.Short), ", "))
	}
	if len(r.PassedOver) > 0 {
		warning += fmt.Sprintf(" These devices may hold commits of another history, which each saves to a file when it follows: %s.", firstNames(r.PassedOver))
	}
	if r.Unvouched != "" {
		warning += fmt.Sprintf(" The data came from %q, who had no storage and could have altered it: check it against an export.", r.Unvouched)
	}
	if from != nil {
		warning += " Every invitation and recovery key has ended, but for one with which the admin has yet to join: make new ones, and then a new backup."
	}
	if r.FromBackup && key == nil && !from.State.Roster.Admits(p.node.Device()) {
		warning += " This device joined after the backup, so those that know of that will need `strandline join --overrule`."
	}
	if len(r.Removed) > 0 {
		warning += fmt.Sprintf(" These devices have been removed since the backup, and stay out: %s.", firstNames(r.Removed))
	}
	if len(r.Untold) > 0 {
		warning += fmt.Sprintf(" These devices don't know this one or its key, and so didn't say whom they know to be removed: %s. Check the members.", firstNames(r.Untold))
	}
	warning += " No other device commits here until its user joins again, with the strand's new address or a new link. It keeps its identity and its queued writes."
	address, _ := s.Address() // a strand with no relay has none
	members, _ := p.Roster()  // it has one now
	unused := key != nil && recovery.MayRecover(members, ids.DeviceOf(key))
	return Recovery{Adopted: r.Adopted, Position: r.Position, FromBackup: r.FromBackup, KeyUnused: unused, Warning: warning, Address: address}, nil
}
