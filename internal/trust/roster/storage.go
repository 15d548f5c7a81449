package roster

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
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
	signatures := slices.Concat(c.Devices.Get(c.Actor).Consent, endorsement)
	if err := c.write(`UPDATE strand_private_devices SET seat = ?2, consent = ?3 WHERE id = ?1`, c.Actor.String(), seat, signatures); err != nil {
		return err
	}
	return c.reviewStandIn()
}

func (c *change) grantStorage(d Device) error {
	if d.NoCopy && !c.IsConfined(d.ID) {
		return failure.New(failure.Invalid, "device %s keeps no copy of the strand, so it can't store it: have it fetch a copy first", d.ID.Short())
	}
	c.storageGrantedAt = c.Applied
	return cmp.Or(c.saveSettings(c.db), c.chooseStorage(d.ID), c.addStorage(d.ID))
}

// retire takes storage from a host that asks for that. Giving it up can't be taken back by the host, so it is refused
// unless leaving can be expected to finish. Safety doesn't rest on that guess: see [change.remove].
func (c *change) retire(m *rosterpb.Retire) error {
	// A request that was long on its way must not undo an admin's later adding of the host.
	if m.GetIndex() <= max(c.storageGrantedAt, c.Devices.Get(c.Actor).LogFrom) {
		return failure.New(failure.Overloaded, "the request to leave is out of date")
	}
	stored := c.Devices.Get(c.Actor).Storage
	if err := c.unseat(Self); err != nil || !stored || m.GetInsist() {
		return err
	}
	if !c.CanGoOnWith(func(d ids.Device) bool { return c.Devices.Get(d).Storage }, m.GetIndex()) {
		return failure.New(failure.Overloaded, "too few of its other voters are online and up to date to take over")
	}
	return nil
}

// dropStorage is takeStorage for anyone but a pool, which must not undo it.
func (c *change) dropStorage(t Target) error { return cmp.Or(c.release(t), c.takeStorage(t.has)) }

// takeStorage takes storage from some devices, provided that another is there to keep the strand.
func (c *change) takeStorage(isMeant func(Device) bool) error {
	leaving := c.Active(func(d Device) bool { return d.Storage && isMeant(d) })
	staying := c.Active(func(d Device) bool { return d.Storage && !isMeant(d) })
	if isMeant(c.Devices.Get(c.defaultStorage)) {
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
	return c.reviewStandIn()
}

// enoughHosts can spare one of their number. A fourth voter would add nothing, and while it slept they could spare none.
const enoughHosts = 3

// HostsToTakeOver returns the hosts that have seats, if they are enough to relieve the device that has storage only by default.
// Once that merely stands in, any storage devices will do.
func (r *Roster) HostsToTakeOver() []Device {
	if !r.Devices.Get(r.defaultStorage).Storage {
		return nil
	}
	hosts := r.Active(func(d Device) bool {
		return (d.Host || r.hasStoodIn) && d.Storage && d.Seat != 0 && d.ID != r.defaultStorage
	})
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

// reviewStandIn follows a change in the storage devices. Once hosts have taken over from the device that has storage by
// default, that stands in only to make three voters. It is often a phone, and as one of two it would stop the strand
// whenever it slept. [change.handToHosts] relieves it when there are three without it. It must be an admin's, since
// anyone may have run a recovery with the admin's key.
func (c *change) reviewStandIn() error {
	d, known := c.Devices.Find(c.defaultStorage)
	others := c.Active(func(other Device) bool { return other.Storage && other.ID != d.ID })
	switch {
	case known && !d.Storage && !d.NoCopy && c.MayRecover(d.ID) && len(others) == enoughHosts-1:
		c.hasStoodIn = true
		return cmp.Or(c.saveSettings(c.db), c.addStorage(d.ID))
	case d.Storage && c.hasStoodIn && len(others) == 1 && others[0].Seat != 0:
		return c.setStorage(d.ID, 0)
	}
	return nil
}

// chooseStorage notes that whether d has storage is no longer a matter of default.
func (c *change) chooseStorage(d ids.Device) error {
	if d != c.defaultStorage {
		return nil
	}
	c.defaultStorage = ids.Device{}
	return c.saveSettings(c.db)
}

// addStorage gives a device storage. It takes a seat by itself, once it has a copy.
func (c *change) addStorage(d ids.Device) error {
	if c.IsConfined(d) {
		return errConfinedStorage
	}
	return c.write(`UPDATE strand_devices SET storage = 1 WHERE id = ?`, d.String())
}

// setStorage gives a device storage and a seat, or takes both away if seat is 0.
func (c *change) setStorage(d ids.Device, seat uint64) error {
	c.Devices.update(d, func(device *Device) { device.Storage, device.Seat = seat != 0, seat })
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
	if member, holds, _ := r.Authority(authority); holds.Has(caps.Admin) && !r.IsLeaving(r.Devices.Get(authority)) { // a stranger holds nothing
		return max(r.promoted[member], r.Devices.Get(authority).LogFrom) < index
	}
	secret := invite.SecretOf(authority[:])
	return slices.ContainsFunc(r.RecoveryKeys(), func(v Invitation) bool { return v.Secret == secret && r.promoted[v.Issuer] < index })
}

// CheckSurveyor fails unless a device is a member, or has never been one and has the warrant of a recovery key that would work. r may be nil.
func (r *Roster) CheckSurveyor(strand ids.Strand, d ids.Device, warrant *wire.Signature) error {
	if r == nil {
		return failure.New(failure.CatchingUp, "this device has yet to learn the strand's members")
	}
	_, _, err := r.Authority(d)
	if err != nil && !r.HasRemoved(d) && r.MayRecover(council.Behind(strand, d, warrant)) {
		return nil
	}
	return err
}

// Recover leaves survivor as the only storage device, if [Roster.MayRecover] accepts the authority.
func Recover(s programs.System, survivor, authority ids.Device, seat uint64) error {
	r, err := Load(s)
	if err != nil {
		return err
	}
	if _, _, err := r.Authority(survivor); err != nil {
		return err
	}
	if !r.MayRecover(authority) || r.IsLeaving(r.Devices.Get(survivor)) {
		return failure.New(failure.Forbidden, "recovering a strand needs the admin capability, or a recovery key")
	}
	c := &change{Roster: r, db: s}
	for _, d := range r.Active(func(d Device) bool { return d.Storage }) {
		if err := c.setStorage(d.ID, 0); err != nil {
			return err
		}
	}
	c.defaultStorage, c.hasStoodIn = survivor, false
	c.rotateDiscoveryKey()                                                     // a device whose admission is lost has the newest, and can't be removed
	c.Closure = &wire.Closure{Kept: r.Closure.GetKept(), Leaving: r.Leaving()} // the new history takes writes, whatever became of the old
	return cmp.Or(c.saveSettings(s), c.setStorage(survivor, seat))
}

// Founder returns the admins' oldest device. That created the strand, unless that one has gone.
func (r *Roster) Founder() (founder ids.Device) {
	for _, d := range r.Active(func(d Device) bool { return r.Members.Get(d.Member).Caps.Has(caps.Admin) }) {
		if founder.IsZero() || d.Since < r.Devices.Get(founder).Since {
			founder = d.ID
		}
	}
	return founder
}
