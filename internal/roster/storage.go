package roster

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
)

func (c *change) takeSeat(seat uint64, endorsement []byte) error {
	if err := need(c.holds, caps.Storage, "voting"); err != nil {
		return err
	}
	taken := c.Active(func(d Device) bool { return d.Seat == seat && d.ID != c.Actor })
	if seat == 0 || seat > math.MaxInt64 || len(taken) > 0 {
		return failure.New(failure.Invalid, "seat %d is not available", seat)
	}
	if len(endorsement) > ed25519.SignatureSize {
		return errUnknownOp
	}
	signatures := slices.Concat(c.Devices[c.Actor].Consent, endorsement)
	return c.write(`UPDATE strand_private_devices SET seat = ?2, consent = ?3 WHERE id = ?1`, c.Actor.String(), seat, signatures)
}

// dropStorage takes storage from t's devices, provided that another device is there to keep the strand.
func (c *change) dropStorage(t Target) error {
	leaving := c.Active(func(d Device) bool { return d.Storage && t.has(d) })
	staying := c.Active(func(d Device) bool { return d.Storage && !t.has(d) })
	if t.has(c.Devices[c.defaultStorage]) {
		if err := c.chooseStorage(c.defaultStorage); err != nil {
			return err
		}
	}
	switch {
	case len(leaving) == 0:
		return nil
	case len(staying) == 0:
		return failure.New(failure.Forbidden, "that would leave the strand with no storage device: grant storage to another first")
	case !slices.ContainsFunc(staying, func(d Device) bool { return d.Seat != 0 }):
		return failure.New(failure.Overloaded, "no other storage device has copied the strand yet: try again once one has")
	}
	for _, d := range leaving {
		if err := c.setStorage(d.ID, 0); err != nil {
			return err
		}
	}
	return c.standIn(len(staying))
}

// enoughHosts can spare one of their number. A fourth voter would add nothing, and while it slept they could spare none.
const enoughHosts = 3

// HostsToTakeOver returns the hosts that have seats, if they are enough to relieve the device that has storage only by default.
func (r *Roster) HostsToTakeOver() []Device {
	if !r.Devices[r.defaultStorage].Storage {
		return nil
	}
	hosts := r.Active(func(d Device) bool { return d.Host && d.Storage && d.Seat != 0 && d.ID != r.defaultStorage })
	if len(hosts) < enoughHosts {
		return nil
	}
	return hosts
}

func (c *change) handToHosts() error {
	if err := need(c.holds, caps.Storage, "handing the strand to its hosts"); err != nil || c.HostsToTakeOver() == nil {
		return err
	}
	return c.setStorage(c.defaultStorage, 0)
}

// standIn gives storage back to the device that has it by default, if too few others would be left.
// Swapping one of three hosts for another so ends with as many voters as it began with.
func (c *change) standIn(staying int) error {
	if d, known := c.Devices[c.defaultStorage]; !known || d.Storage || staying >= enoughHosts {
		return nil
	}
	return c.write(`UPDATE strand_devices SET storage = 1 WHERE id = ?`, c.defaultStorage.String())
}

// chooseStorage notes that whether d has storage is no longer a matter of default.
func (c *change) chooseStorage(d ids.Device) error {
	if d != c.defaultStorage {
		return nil
	}
	c.defaultStorage = ids.Device{}
	return c.saveSettings(c.db)
}

// setStorage gives a device storage and a seat, or takes both away if seat is 0.
func (c *change) setStorage(d ids.Device, seat uint64) error {
	if err := c.write(`UPDATE strand_devices SET storage = ?2 WHERE id = ?1`, d.String(), seat != 0); err != nil {
		return err
	}
	return c.write(`UPDATE strand_private_devices SET seat = ?2 WHERE id = ?1`, d.String(), seat)
}

// MayRecover reports whether authority is an admin's device, or the public half of a recovery key that would work.
func (r *Roster) MayRecover(authority ids.Device) bool {
	return r.MayRecoverFrom(authority, math.MaxUint64)
}

// MayRecoverFrom is [Roster.MayRecover] for a recovery that went on from a log index. A right that was given since, or given
// back, doesn't count, or it would bring to life a recovery that had been made without it.
func (r *Roster) MayRecoverFrom(authority ids.Device, index uint64) bool {
	if member, holds, _ := r.Authority(authority); holds.Has(caps.Admin) { // a stranger holds nothing
		return max(r.promoted[member], r.Devices[authority].LogFrom) < index
	}
	secret := invite.SecretOf(authority[:])
	return slices.ContainsFunc(r.RecoveryKeys(), func(v Invitation) bool { return v.Secret == secret && r.promoted[v.Issuer] < index })
}

// Recover leaves survivor as the only storage device, if [Roster.MayRecover] accepts the authority.
func Recover(s engine.System, survivor, authority ids.Device, seat uint64) error {
	r, err := Load(s)
	if err != nil {
		return err
	}
	if _, _, err := r.Authority(survivor); err != nil {
		return err
	}
	if !r.MayRecover(authority) {
		return failure.New(failure.Forbidden, "recovering a strand needs the admin capability, or a recovery key")
	}
	c := &change{Roster: r, db: s}
	for _, d := range r.Active(func(d Device) bool { return d.Storage }) {
		if err := c.setStorage(d.ID, 0); err != nil {
			return err
		}
	}
	c.defaultStorage = survivor
	for id, d := range r.Devices {
		if r.Members[d.Member].Caps.Has(caps.Admin) && !slices.Contains(r.adminsAtRecovery, id) {
			r.adminsAtRecovery = append(r.adminsAtRecovery, id)
		}
	}
	slices.SortFunc(r.adminsAtRecovery, ids.Device.Compare)
	return cmp.Or(c.saveSettings(s), c.setStorage(survivor, seat))
}

// Ousted lists the devices that were admins at a recovery and have been removed, as a stolen one would be. On the history that
// the recovery left they may be admins still. What has been granted or taken away since the recovery makes no difference.
func (r *Roster) Ousted() (ousted []ids.Device) {
	for id, d := range r.Devices {
		if d.Removed && (slices.Contains(r.adminsAtRecovery, id) || r.adminsAtRecovery == nil && r.Members[d.Member].Caps.Has(caps.Admin)) {
			ousted = append(ousted, id)
		}
	}
	slices.SortFunc(ousted, ids.Device.Compare)
	return ousted
}
