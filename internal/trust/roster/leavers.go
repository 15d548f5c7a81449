package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// storageTargets returns whom an op asks to take storage from, where [Self] is its sender's member. A host that insists
// on leaving waits for nothing, so it is left out.
func (r *Roster) storageTargets(m *rosterpb.Op) []string {
	switch change := m.GetChange().(type) {
	case *rosterpb.Op_Unseat:
		return []string{change.Unseat}
	case *rosterpb.Op_Retire:
		if !change.Retire.GetInsist() {
			return []string{Self}
		}
	case *rosterpb.Op_Grant:
		if can, err := caps.Parse(change.Grant.GetCan()); err == nil && !can.Has(caps.Storage) {
			return []string{change.Grant.GetWho()}
		}
	case *rosterpb.Op_Dismiss:
		host, _ := ids.DeviceFrom(change.Dismiss)
		return []string{host.String()}
	case *rosterpb.Op_HandToHosts:
		return []string{r.defaultStorage.String()}
	case *rosterpb.Op_Close:
		if cause := new(wire.Close); wire.Unmarshal(change.Close, cause) == nil && removesByChoice(cause) {
			return cause.GetChoice().GetRemove()
		}
	}
	return nil
}

// MayTakeStorage reports whether [Roster.StorageAfter] may find that an op, which may be nil, has anyone leave.
func MayTakeStorage(op []byte) bool {
	if op == nil {
		return false
	}
	m, _ := decode(op) // the leader refuses what is malformed
	return len(new(Roster).storageTargets(m)) > 0
}

// Handover divides the storage devices by what an op does to them.
type Handover struct{ Leaving, Staying []Device }

// StorageAfter foresees what a device's op would do, if it committed.
func (r *Roster) StorageAfter(actor ids.Device, op []byte) Handover {
	m, _ := decode(op)
	var targets Targets
	for _, who := range r.storageTargets(m) {
		// A grant to a whole member leaves its devices' storage alone.
		if t, err := r.Find(cmp.Or(who, r.Devices.Get(actor).Member)); err == nil && (m.GetGrant() == nil || !t.Device.IsZero()) {
			targets = append(targets, t)
		}
	}
	isStandIn := func(d Device) bool { return r.hasStoodIn && d.ID == r.defaultStorage }
	h := r.divideStorage(targets.Has)
	if others := slices.DeleteFunc(slices.Clone(h.Staying), isStandIn); len(h.Leaving) > 0 && len(others) == 1 && others[0].Seat != 0 { // see [change.reviewStandIn]
		return r.divideStorage(func(d Device) bool { return d.ID != others[0].ID })
	}
	return h
}

func (r *Roster) divideStorage(leaves func(Device) bool) Handover {
	return Handover{
		Leaving: r.Active(func(d Device) bool { return d.Storage && leaves(d) }),
		Staying: r.Active(func(d Device) bool { return d.Storage && !leaves(d) }),
	}
}

// IfHandoverIs has an op fail with a conflict if it would take storage from a strand that keeps a history, unless it does
// just what was checked. That is zero if nothing was. Two removals that each leave a holder of all the history may together leave none.
func IfHandoverIs(checked Handover, op []byte) []byte {
	return slices.Concat(op, encode(&rosterpb.Op{StorageChecked: checked.digest()})) // encoded messages merge
}

func (h Handover) digest() []byte {
	sum := sha256.New()
	for _, d := range h.Leaving {
		fmt.Fprintln(sum, d.ID)
	}
	for _, d := range h.Staying {
		fmt.Fprintln(sum, d.ID, d.Seat) // with a new seat it may have a new archive
	}
	return sum.Sum(nil)[:16]
}

// confirmHandover is the leader's half of [IfHandoverIs]. It goes by what the op has done, and not by what was foreseen.
func (r *Roster) confirmHandover(m *rosterpb.Op, after *Roster) error {
	if r.Changelog.Keep == 0 || len(r.storageTargets(m)) == 0 {
		return nil
	}
	switch done := r.divideStorage(func(d Device) bool { return !after.Devices.Get(d.ID).Storage }); {
	case len(done.Leaving) == 0 || bytes.Equal(m.GetStorageChecked(), done.digest()):
		return nil
	case len(m.GetStorageChecked()) > 0:
		return failure.New(failure.Conflict, "the strand's storage devices have changed meanwhile, so nothing was changed: try again")
	case r.Level < level.Ledger && (m.GetDismiss() != nil || m.GetHandToHosts()): // hosts that have yet to be upgraded must still replace a dead one
		return nil
	}
	return failure.New(failure.UpgradeRequired, "upgrade this device before it takes storage from a strand that keeps a history, or a part of that could be lost")
}
