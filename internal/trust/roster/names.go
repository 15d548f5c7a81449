package roster

import (
	"cmp"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// Devices' names have a table of their own, which a strand gains with its first name. A column in strand_devices would
// make the word "name" ambiguous in every query that joins that table to strand_members.
const createNames = `CREATE TABLE IF NOT EXISTS strand_private_device_names(id TEXT PRIMARY KEY, name TEXT NOT NULL) STRICT, WITHOUT ROWID`

var namesTable = table{`SELECT id, name FROM strand_private_device_names`, (*Roster).addName}

func (r *Roster) addName(w *row) {
	r.Devices.update(w.device(), func(d *Device) { d.Name = next[string](w) })
}

// CheckName reports whether a member or a device could have this name.
func CheckName(name string) error {
	_, err := tidyName(name)
	return err
}

func (c *change) nameDevice(m *rosterpb.NameDevice) error {
	name, err := tidyName(m.GetName())
	if err != nil {
		return err
	}
	t, err := c.findActive(cmp.Or(m.GetWho(), c.Actor.String()))
	if err != nil {
		return err
	}
	if t.Member != c.member {
		if err := need(c.holds, caps.Admin, "naming another member's device"); err != nil {
			return err
		}
	}
	devices := c.Active(t.has)
	if len(devices) != 1 {
		return failure.New(failure.Invalid, "%s has %d devices: give the id of one", m.GetWho(), len(devices))
	}
	if !c.namesDevices {
		c.namesDevices = true
		if err := cmp.Or(c.db.Exec(createNames), c.saveSettings(c.db)); err != nil {
			return err
		}
	}
	return c.write(`REPLACE INTO strand_private_device_names VALUES (?, ?)`, devices[0].ID.String(), name)
}

// isCalled reports whether who is MEMBER/DEVICE for d. A device's name alone finds nothing, so it can't hide a member's.
func (r *Roster) isCalled(d Device, who string) bool {
	return d.Name != "" && sameName(who, r.Members.Get(d.Member).Name+"/"+d.Name)
}

// Describe gives a device's short id, with its member's name and its own as far as they are known.
func (r *Roster) Describe(id ids.Device) string {
	if r == nil {
		return id.Short()
	}
	switch d, known := r.Devices.Find(id); {
	case !known:
		return id.Short()
	case d.Name == "":
		return id.Short() + " (" + r.Members.Get(d.Member).Name + ")"
	default:
		return id.Short() + " (" + r.Members.Get(d.Member).Name + "/" + d.Name + ")"
	}
}
