package roster

import (
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A confined member reads only through its select capabilities. Its devices keep no copy, and learn of no other
// ordinary member.

// IsConfined reports whether a device is, or was, a confined member's. r may be nil.
func (r *Roster) IsConfined(d ids.Device) bool {
	return r != nil && r.Confines && r.Members.Get(r.Devices.Get(d).Member).Caps.Confined()
}

// HidesFrom reports whether the strand may have rows that a device must learn nothing of. Anyone can make a stranger's key.
func (r *Roster) HidesFrom(d ids.Device) bool {
	if r == nil || !r.Confines {
		return false
	}
	_, held, _ := r.Authority(d) // a stranger holds nothing
	return !held.Has(caps.Read)
}

// ErrConfined refuses a confined member whatever is not SQL on its grants.
var ErrConfined error = failure.New(failure.Forbidden,
	"this needs the read capability: a member who reads only through select: gets no copy, history, export or list of members")

var errConfinedStorage = failure.New(failure.Invalid, "a storage device holds the whole strand, so its member needs the read capability")

// confinedMay lists the changes that a confined member may ask for. A new kind is refused until it is added here.
func confinedMay(m *rosterpb.Op) bool {
	switch m.GetChange().(type) {
	case *rosterpb.Op_Invite, *rosterpb.Op_Revoke, *rosterpb.Op_Remove, *rosterpb.Op_Unseat, *rosterpb.Op_DropCopy, *rosterpb.Op_KeepCopy,
		*rosterpb.Op_NameDevice, *rosterpb.Op_SetAlias, *rosterpb.Op_PushAddress, *rosterpb.Op_EnrolKey:
		return true
	default:
		return false
	}
}

// Find is [Roster.Find], but tells a confined member nothing of others.
func (c *change) Find(who string) (Target, error) {
	t, err := c.Roster.Find(who)
	if c.holds.Confined() && (err != nil || t.Member != c.member) {
		return Target{}, failure.New(failure.Forbidden, "%.64q is not you or one of your devices, and acting on others needs the admin capability", who)
	}
	return t, err
}

// mayConfine checks that a member could do without read.
func (r *Roster) mayConfine(member string, seated func(ids.Device) bool) error {
	for _, d := range r.DevicesOf(member) {
		if d.Storage {
			return failure.New(failure.Invalid, "%s stores the strand on the device %s, so it needs the read capability: take that storage away first",
				r.Members.Get(member).Name, d.ID.Short())
		} else if seated != nil && seated(d.ID) {
			return failure.New(failure.Overloaded, "device %s is still a voter: try again once the others have taken over", d.ID.Short())
		}
	}
	return nil
}

// mayNameSelect checks that no voter is of a release which can't read such a capability, and would serve a confined member
// as any other. None can join later.
func (r *Roster) mayNameSelect(ctx Context) error {
	if r.Confines {
		return nil
	}
	for _, d := range r.Active(func(d Device) bool { return d.Storage || ctx.Seated(d.ID) }) {
		switch theirs := ctx.LevelOf(d.ID); {
		case theirs == level.None:
			return failure.New(failure.Overloaded, "before a strand's first select: capability, every storage device must show that it is upgraded, "+
				"and %s has not been heard: bring it online or remove it, and try again", d.ID.Short())
		case theirs < level.Ledger:
			return failure.New(failure.UpgradeRequired, "select: needs every storage device at level %d, and %s has level %d: upgrade or remove it",
				level.Ledger, d.ID.Short(), theirs)
		}
	}
	return nil
}

// noteSelect precedes the storing of any capabilities.
func (c *change) noteSelect(can caps.Set) error {
	if c.Confines || !can.IsMarked() {
		return nil
	}
	if err := c.mayNameSelect(c.Context); err != nil {
		return err
	}
	c.beginConfining()
	return c.saveSettings(c.db)
}

func (r *Roster) beginConfining() { r.Confines, r.ReadLevel = true, max(r.ReadLevel, level.Ledger) }

// admitsConfined reports whether an invitation is for a confined member's device.
func (r *Roster) admitsConfined(v Invitation) bool {
	return v.Caps.Confined() || r.Members.Get(v.Member).Caps.Confined()
}

func (c *change) joinsWithoutCopy(v Invitation) bool {
	return c.JoinsWithoutCopy || c.admitsConfined(v)
}

// confinedSuffix ends the result of a confined member's redemption. No strand's name has it.
const confinedSuffix = "\x00"

func redemption(member, formerName string, confined bool) string {
	if confined {
		return member + formerName + confinedSuffix
	}
	return member + formerName
}

// RedeemedConfined reports whether the result of a [Redeem] is for a confined member's device, which must keep no copy.
func RedeemedConfined(result []byte) bool { return strings.HasSuffix(string(result), confinedSuffix) }
