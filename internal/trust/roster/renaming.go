package roster

import (
	"cmp"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// hostPrefix starts the name of every host and of nobody else, so that SQL can tell them apart in strand_members.
const hostPrefix = "host-"

func checkPersonsName(name string) error {
	if strings.HasPrefix(strings.ToLower(name), hostPrefix) {
		return failure.New(failure.Invalid, "only a host's name starts with %q: choose another", hostPrefix)
	}
	return nil
}

// unnamed is what a member is called who has no name.
func unnamed(member string) string { return "member-" + member[:6] }

// Rename gives a member, or the acting one if who is [Self], another name.
func Rename(who, name string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Rename{Rename: &rosterpb.NameDevice{Who: text(who), Name: text(name)}}})
}

// EraseNames takes away the names of a removed member and its devices, or of one removed device.
func EraseNames(who string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_EraseNames{EraseNames: text(who)}})
}

func (c *change) rename(m *rosterpb.NameDevice) error {
	name, err := tidyName(m.GetName())
	if err != nil {
		return err
	}
	t, err := c.findActive(cmp.Or(m.GetWho(), c.member))
	switch {
	case err != nil:
		return err
	case t.Member != c.member && !c.holds.Has(caps.Admin):
		return need(c.holds, caps.Admin, "renaming another member")
	case name == "":
		return failure.New(failure.Invalid, "give the new name")
	case !t.Device.IsZero():
		return failure.New(failure.Invalid, "%s is a device: name its member, or use `strandline name-device`", m.GetWho())
	case c.isHost(t.Member):
		return failure.New(failure.Invalid, "a host keeps its name, by which SQL tells it from people: name its device instead")
	}
	alike := looksLike(name)
	for other := range c.Members.All() { // others may go on paying that name
		if other.Removed && alike(other.Name) && !c.holds.Has(caps.Admin) {
			return need(c.holds, caps.Admin, "taking a former member's name")
		}
	}
	member := c.Members.Get(t.Member)
	c.Members.Put(Member{ID: member.ID, Removed: true}) // its own name is not in the way
	return cmp.Or(checkPersonsName(name), c.nameIsFree(name), c.setName(member, name))
}

func (r *Roster) isHost(member string) bool {
	for d := range r.Devices.All() {
		if d.Member == member && d.Host {
			return true
		}
	}
	return false
}

// setName leaves the old name in no invitation that has ended, either.
func (c *change) setName(m Member, name string) error {
	if err := c.write(`UPDATE strand_members SET name = ?2 WHERE id = ?1`, m.ID, name); err != nil {
		return err
	}
	return c.db.Exec(`UPDATE strand_invitations SET name = NULL WHERE name NOT NULL AND state != 'open' AND (member = ? OR member IS NULL AND name = ? COLLATE NOCASE)`, m.ID, m.Name)
}

func (c *change) eraseNames(who string) error {
	if err := need(c.holds, caps.Admin, "erasing a name"); err != nil {
		return err
	}
	t, err := c.findGone(who)
	if err != nil {
		return err
	}
	for d := range c.Devices.All() {
		if t.has(d) && c.namesDevices {
			err = cmp.Or(err, c.write(`DELETE FROM strand_private_device_names WHERE id = ?`, d.ID.String()))
		}
		if t.has(d) && c.hasAliases {
			err = cmp.Or(err, c.write(`DELETE FROM strand_private_aliases WHERE id = ?`, d.ID.String()))
		}
	}
	if err != nil || !t.Device.IsZero() || c.isHost(t.Member) {
		return err
	}
	return c.setName(c.Members.Get(t.Member), unnamed(t.Member))
}

// findGone is [Roster.Find] for members and devices that have been removed.
func (r *Roster) findGone(who string) (Target, error) {
	who = strings.TrimSpace(who)
	present, err := r.Find(who)
	var found []Target
	abbreviates := func(id string) bool { return len(who) >= minPrefix && strings.HasPrefix(id, who) }
	for m := range r.Members.All() {
		if m.Removed && (sameName(m.Name, who) || abbreviates(m.ID)) {
			found = append(found, Target{m.ID, ids.Device{}})
		}
	}
	for d := range r.Devices.All() {
		if d.Removed && (abbreviates(d.ID.String()) || r.isCalled(d, who)) {
			found = append(found, Target{d.Member, d.ID})
		}
	}
	switch {
	case err == nil && r.gone(present): // by its whole id
		return present, nil
	case len(found) == 1:
		return found[0], nil
	case len(found) > 1:
		return Target{}, failure.New(failure.Invalid, "%q could mean %d former members or devices: give a whole id", who, len(found))
	case err == nil:
		return Target{}, failure.New(failure.Invalid, "%s is still in the strand: remove or rename them first", who)
	}
	return Target{}, err
}
