package roster

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
)

// OutlineIndex lets an outline cost as much as it holds, however large its roster is. It never changes.
type OutlineIndex struct {
	members, devices rows
	// common are the devices that every outline lists. The others are in the order of their members' hashes.
	common []ids.Device
	others []memberDevice
}

type memberDevice struct {
	member uint64
	device ids.Device
}

func byMember(a, b memberDevice) int { return cmp.Compare(a.member, b.member) }

// IndexOutlines walks the roster once.
func (r *Roster) IndexOutlines() *OutlineIndex {
	x := &OutlineIndex{members: r.Members.rows, devices: r.Devices.rows, others: make([]memberDevice, 0, r.Devices.Len())}
	for d := range r.Devices.All() {
		if r.isInEveryOutline(d) {
			x.common = append(x.common, d.ID)
		} else {
			x.others = append(x.others, memberDevice{maphash.String(blockSeed, d.Member), d.ID})
		}
	}
	slices.SortFunc(x.others, byMember)
	return x
}

// Fits reports whether a roster has the members and devices that were indexed. x may be nil.
func (x *OutlineIndex) Fits(r *Roster) bool {
	return x != nil && x.members.same(r.Members.rows) && x.devices.same(r.Devices.rows)
}

// Common counts the devices that every outline lists.
func (x *OutlineIndex) Common() int { return len(x.common) }

// Outline is [Roster.Outline], not whole, for a roster that x fits.
func (x *OutlineIndex) Outline(r *Roster, reader ids.Device) ([]byte, error) {
	own := memberDevice{member: maphash.String(blockSeed, r.Devices.Get(reader).Member)}
	candidates := slices.Clone(x.common)
	for i, _ := slices.BinarySearchFunc(x.others, own, byMember); i < len(x.others) && x.others[i].member == own.member; i++ {
		candidates = append(candidates, x.others[i].device)
	}
	slices.SortFunc(candidates, ids.Device.Compare)
	return r.outline(reader, false, func(visit func(Device) bool) {
		for i := 0; i < len(candidates) && visit(r.Devices.Get(candidates[i])); i++ {
		}
	})
}
