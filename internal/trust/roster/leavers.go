package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// storageTarget returns whom an op asks to take storage from. A host that insists on leaving waits for nothing, so it is left out.
func storageTarget(m *rosterpb.Op) (who string, onlyDevice, takes bool) {
	switch change := m.GetChange().(type) {
	case *rosterpb.Op_Unseat:
		return change.Unseat, false, true
	case *rosterpb.Op_Retire:
		return Self, false, !change.Retire.GetInsist()
	case *rosterpb.Op_Grant:
		can, err := caps.Parse(change.Grant.GetCan())
		return change.Grant.GetWho(), true, err == nil && !can.Has(caps.Storage)
	}
	return "", false, false
}

// MayTakeStorage reports whether [Roster.StorageAfter] may find that an op, which may be nil, has anyone leave.
func MayTakeStorage(op []byte) bool {
	if op == nil {
		return false
	}
	m, _ := decode(op) // the leader refuses what is malformed
	_, _, takes := storageTarget(m)
	return takes
}

// StorageAfter divides the storage devices by what a device's op would do to them, if it committed.
func (r *Roster) StorageAfter(actor ids.Device, op []byte) (leaving, staying []ids.Device) {
	m, _ := decode(op)
	return r.storageAfter(actor, m)
}

func (r *Roster) storageAfter(actor ids.Device, m *rosterpb.Op) (leaving, staying []ids.Device) {
	who, onlyDevice, takes := storageTarget(m)
	t, err := r.Find(cmp.Or(who, r.Devices[actor].Member))
	takes = takes && err == nil && (!onlyDevice || !t.Device.IsZero())
	for _, d := range r.Active(func(d Device) bool { return d.Storage }) {
		if takes && t.has(d) {
			leaving = append(leaving, d.ID)
		} else {
			staying = append(staying, d.ID)
		}
	}
	return leaving, staying
}

// IfStorageIs has an op fail with a conflict if it would take storage from a strand that keeps a history, unless the
// storage devices are still those of checked. That is nil if nothing was checked. Two removals that each leave a holder
// of all the history may together leave none.
func IfStorageIs(checked *Roster, op []byte) []byte {
	return slices.Concat(op, encode(&rosterpb.Op{StorageChecked: checked.storageDigest()})) // encoded messages merge
}

func (r *Roster) storageDigest() []byte {
	sum := sha256.New()
	if r != nil {
		for _, d := range r.Active(func(d Device) bool { return d.Storage }) {
			sum.Write(d.ID[:])
		}
	}
	return sum.Sum(nil)[:16]
}

// confirmHandover is the leader's half of [IfStorageIs].
func (r *Roster) confirmHandover(actor ids.Device, m *rosterpb.Op) error {
	if _, _, takes := storageTarget(m); !takes || r.Changelog.Keep == 0 {
		return nil
	}
	switch leaving, _ := r.storageAfter(actor, m); {
	case len(leaving) == 0 || bytes.Equal(m.GetStorageChecked(), r.storageDigest()):
		return nil
	case len(m.GetStorageChecked()) == 0:
		return failure.New(failure.UpgradeRequired, "upgrade this device before it takes storage from a strand that keeps a history, or a part of that could be lost")
	}
	return failure.New(failure.Conflict, "the strand's storage devices have changed meanwhile, so nothing was changed: try again")
}
