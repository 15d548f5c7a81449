package roster

import (
	"cmp"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// storageTarget returns whom an op asks to take storage from. A host that insists on leaving waits for nothing, so it is left out.
func storageTarget(op []byte) (who string, onlyDevice, takes bool) {
	if op == nil {
		return "", false, false
	}
	m, _ := decode(op) // the leader refuses what is malformed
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
	_, _, takes := storageTarget(op)
	return takes
}

// StorageAfter divides the storage devices by what a device's op would do to them, if it committed.
func (r *Roster) StorageAfter(actor ids.Device, op []byte) (leaving, staying []ids.Device) {
	who, onlyDevice, takes := storageTarget(op)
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
