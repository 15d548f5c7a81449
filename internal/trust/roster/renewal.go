package roster

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/invite"
)

// Removals are those that one roster shows, for a recovery that goes on from another.
type Removals struct {
	// Devices has the position at which each was removed.
	Devices map[string]uint64 `json:"devices"`
	Members []string          `json:"members"`
	// Keepers are the storage and admins' devices that remain, of which the other roster may lack some.
	Keepers []string `json:"keepers"`
	// Withheld says that there is one which the asker lacks, and has shown no right to be told of.
	Withheld bool `json:"withheld,omitempty"`
}

// Removals lists everyone who has been removed. r may be nil.
func (r *Roster) Removals() Removals {
	all := Removals{Devices: map[string]uint64{}}
	if r == nil {
		return all
	}
	for d := range r.Devices.All() {
		if d.Removed {
			all.Devices[d.ID.String()] = d.Since
		} else if d.Storage || r.Members.Get(d.Member).Caps.Has(caps.Admin) {
			all.Keepers = append(all.Keepers, d.ID.String())
		}
	}
	for m := range r.Members.All() {
		if m.Removed {
			all.Members = append(all.Members, m.ID)
		}
	}
	return all
}

// Took reports whether they show a device to have been removed since the admission that a roster has of it.
func (all Removals) Took(d Device) bool { return all.Devices[d.ID.String()] > d.Since }

// Renewal is what a recovery from a backup does to the roster, which may be far older than the loss.
type Renewal struct {
	// Actor, in the Context, is the recovering device. Authority is that, or the public half of a recovery key.
	Context
	Authority ids.Device
	// Member, unless empty, is the admin that the device has acted for. It counts only if the roster has never known the device.
	Member  string
	Consent []byte
	Remove  []Target
}

// MayRenew is [Roster.MayRecover] for a device that may have come after the roster: as an admin's, or with no member but a recovery key.
func (r *Roster) MayRenew(d, authority ids.Device, member string) bool {
	switch _, known := r.Devices.Find(d); {
	case known:
		return r.Admits(d) && r.MayRecover(authority)
	case member == "":
		return r.MayRecover(authority)
	}
	return !r.Members.Get(member).Removed && r.Members.Get(member).Caps.Has(caps.Admin)
}

// Recover is [Recover] with the renewal. It ends every invitation and recovery key, since any may have been used or revoked.
// The only exception is the key that it rests on, if the admin has yet to join with that.
func (n Renewal) Recover(s programs.System, seat uint64) error {
	n.Seated = func(ids.Device) bool { return false }
	step := func(do func(*change) error) error {
		r, err := Load(s)
		if err != nil {
			return err
		}
		return do(&change{Context: n.Context, Roster: r, db: s})
	}
	if err := step(n.admit); err != nil {
		return err
	}
	if err := Recover(s, n.Actor, n.Authority, seat); err != nil {
		return err
	}
	return step(n.clear)
}

// admit adds the recovering device, if the roster lacks it. With a recovery key it takes the place of the device that made that.
func (n *Renewal) admit(c *change) error {
	if !c.MayRenew(n.Actor, n.Authority, n.Member) {
		return failure.New(failure.Forbidden, "recovering a strand needs the admin capability, or a recovery key")
	}
	if c.Admits(n.Actor) {
		return c.setNoCopy(false)
	}
	member, secret := n.Member, invite.SecretOf(n.Authority[:])
	if i := slices.IndexFunc(c.Invitations, func(v Invitation) bool { return v.Secret == secret }); member == "" {
		key := c.Invitations[i]
		member, n.Remove = key.Issuer, append(slices.Clip(n.Remove), Target{key.Issuer, key.IssuerDevice})
		if err := cmp.Or(c.close(key.ID, stateUsed), c.write(`UPDATE strand_invitations SET member = ?2, device = ?3 WHERE id = ?1`, key.ID, member, n.Actor.String())); err != nil {
			return err
		}
	}
	n.Authority = n.Actor
	return c.admitDevice(Device{ID: n.Actor, Member: member, AddedBy: member, Consent: n.Consent})
}

func (n *Renewal) clear(c *change) error {
	for _, t := range n.Remove {
		if c.Members.Get(t.Member).ID == "" || c.gone(t) {
			continue
		}
		if t.has(c.Devices.Get(n.Actor)) {
			return failure.New(failure.Invalid, "the strand was not recovered, since that would remove this device")
		}
		if err := cmp.Or(c.release(t), c.expel(t)); err != nil {
			return err
		}
	}
	needsKey, secret := !c.MayRecover(n.Actor), invite.SecretOf(n.Authority[:])
	if needsKey && !c.MayRecover(n.Authority) && c.keepsAnAdmin(Target{}) != nil {
		return failure.New(failure.Forbidden, "the strand was not recovered, since it would be left with no admin")
	}
	return cmp.Or(c.endKeys(func(Device, *PersonalKey) bool { return true }), c.closeWhere(stateCancelled, func(v Invitation) bool { return !needsKey || v.Secret != secret }))
}
