package roster

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/pool"
)

// outline is a roster as a device that keeps no copy of the strand gets it from a voter.
type outline struct {
	Name        string
	Level       level.Level
	DefaultCaps caps.Set
	Relays      []string
	Members     []Member
	Devices     []Device
	Invitations []Invitation
	Restores    Restores            `json:",omitempty"`
	KeyLifetime time.Duration       `json:",omitempty"`
	Forgettings Forgettings         `json:",omitempty"`
	Confines    bool                `json:",omitempty"`
	ForgetsKeys bool                `json:",omitempty"`
	Roles       map[string]caps.Set `json:",omitempty"`
	Migrations  Migrations          `json:",omitzero"`
	Changelog   Changelog           `json:",omitzero"`
	// DiscoveryKeys are the newest, and the one under which the device joined.
	DiscoveryKeys [][32]byte
	// Closure is encoded as in the settings.
	Closure []byte
	Pool    *pool.Table `json:",omitempty"`
	Pooled  *Pooled     `json:",omitempty"`
	// A whole outline has these too, for [Roster.StorageAfter].
	DefaultStorage ids.Device `json:",omitzero"`
	HasStoodIn     bool       `json:",omitempty"`
}

// Outline encodes the roster for a device. Unless whole is set, it holds only what the device needs to find the strand and
// to judge a recovery: its own member, the admins (with their removed devices), the storage members and the recovery keys.
// While those stay the same, so do its bytes.
func (r *Roster) Outline(reader ids.Device, whole bool) ([]byte, error) {
	return r.outline(reader, whole, r.Devices.All())
}

// isInEveryOutline reports whether all members' outlines list a device.
func (r *Roster) isInEveryOutline(d Device) bool {
	return !d.Removed && d.Storage || r.Members.Get(d.Member).Caps.Has(caps.Admin)
}

// outline looks only at some devices, which are in order and include all that it is to list.
func (r *Roster) outline(reader ids.Device, whole bool, candidates iter.Seq[Device]) ([]byte, error) {
	o := outline{Name: r.Name, DefaultCaps: r.DefaultCaps, Relays: r.Relays, DiscoveryKeys: r.DiscoveryKeysOf(reader), Closure: r.encodeClosure()}
	o.Level, o.Pool, o.Pooled = r.Level, r.Pool, r.Pooled
	o.Restores, o.KeyLifetime = r.Restores, r.keyLifetime
	o.Forgettings, o.ForgetsKeys = r.Forgettings, r.ForgetsKeys
	o.Roles, o.Migrations, o.Changelog = r.otherRoles, r.Migrations, r.Changelog
	if whole {
		o.DefaultStorage, o.HasStoodIn = r.defaultStorage, r.hasStoodIn
	}
	o.Confines = r.Confines
	confined := r.IsConfined(reader)
	var listed []string
	own := r.Devices.Get(reader).Member
	for d := range candidates {
		if whole || d.ID == reader || (!d.Removed || len(d.Keys) > 0) && d.Member == own || r.isInEveryOutline(d) {
			if d.Consent, d.Endorsement = nil, nil; d.ID != reader {
				d.Alias = ""
			}
			if !whole && d.Member != own {
				d.Keys = nil
			}
			if confined {
				d.AddedBy = ""
			}
			o.Devices, listed = append(o.Devices, d), append(listed, d.Member)
		}
	}
	if slices.Sort(listed); whole {
		o.Members, listed = slices.Collect(r.Members.All()), nil
	}
	listed = slices.Compact(listed)
	for _, id := range listed {
		if m, found := r.Members.Find(id); found {
			o.Members = append(o.Members, m)
		}
	}
	for _, invitation := range r.Invitations {
		if whole || invitation.Kind == Recovery && (!confined || slices.Contains(listed, invitation.Member)) {
			o.Invitations = append(o.Invitations, invitation)
		}
	}
	return json.Marshal(o)
}

// OutlineDigest spares a voter from sending an outline again, which would be a third of what a waking phone receives.
func OutlineDigest(encoded []byte) []byte {
	sum := sha256.Sum256(encoded)
	return sum[:16]
}

// FromOutline returns a roster that can be consulted, but not changed.
func FromOutline(encoded []byte) (*Roster, error) {
	var o outline
	if err := json.Unmarshal(encoded, &o); err != nil {
		return nil, err
	}
	if len(o.DiscoveryKeys) == 0 {
		return nil, errors.New("the roster's outline has no discovery key")
	}
	closure, err := closureFrom(o.Closure)
	if err != nil {
		return nil, err
	}
	r := &Roster{
		Name: o.Name, Level: o.Level, DefaultCaps: o.DefaultCaps, Relays: o.Relays, Invitations: o.Invitations, DiscoveryKeys: o.DiscoveryKeys,
		Devices: DevicesFrom(o.Devices...), Closure: closure, Pool: o.Pool, Pooled: o.Pooled,
		eras: []int64{1, 0}[:min(len(o.DiscoveryKeys), 2)], // every device is taken to have joined under the older key
	}
	r.Restores, r.keyLifetime = o.Restores, o.KeyLifetime
	r.Forgettings, r.ForgetsKeys, r.Confines = o.Forgettings, o.ForgetsKeys, o.Confines
	r.otherRoles, r.Migrations, r.Changelog = o.Roles, o.Migrations, o.Changelog
	r.defaultStorage, r.hasStoodIn = o.DefaultStorage, o.HasStoodIn
	r.Members.rows.gather()
	for _, m := range o.Members {
		r.Members.Put(m)
	}
	r.Members.rows.pack()
	return r, nil
}
