package roster

import (
	"cmp"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A device chooses for itself whether it keeps a copy. The roster records that, so that storage is not given to one that could never vote.

// The column no_copy holds twice the number of drops, less one while the device keeps no copy.
const createNoCopy = `CREATE TABLE IF NOT EXISTS strand_private_no_copy(id TEXT PRIMARY KEY, no_copy INT NOT NULL) STRICT, WITHOUT ROWID`

var noCopyTable = table{`SELECT id, no_copy FROM strand_private_no_copy`, (*Roster).addNoCopy}

func (r *Roster) addNoCopy(w *row) {
	id, n := w.device(), next[int64](w)
	r.Devices.update(id, func(d *Device) { d.NoCopy, d.Drops = n%2 == 1, (n+1)/2 })
}

// DropCopy records that the acting device keeps no copy of the strand.
func DropCopy() []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_DropCopy{DropCopy: true}})
}

// KeepCopy records that the acting device keeps a copy again, unless it has more [Device.Drops] by then.
func KeepCopy(drops int64) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_KeepCopy{KeepCopy: drops}})
}

// keepCopy ignores a report that a later drop has overtaken, and a confined member's.
func (c *change) keepCopy(drops int64) error {
	if drops < c.Devices.Get(c.Actor).Drops || c.holds.Confined() {
		return nil
	}
	return c.setNoCopy(false)
}

// dropCopy and [change.grantStorage] each refuse what the other has done, so the log lets only the first succeed.
func (c *change) dropCopy() error {
	switch {
	case c.Devices.Get(c.Actor).Storage:
		return failure.New(failure.Invalid, "this device stores the strand, so it needs its copy; have an admin take its storage capability away first")
	case c.Seated(c.Actor):
		return failure.New(failure.Overloaded, "this device may still be a voter: try again once the others have taken over")
	}
	return c.setNoCopy(true)
}

func (c *change) setNoCopy(noCopy bool) error {
	d := c.Devices.Get(c.Actor)
	n := 2 * d.Drops
	if noCopy {
		n++
	} else if !d.NoCopy {
		return nil
	}
	if !c.listsNoCopy {
		c.listsNoCopy = true
		if err := cmp.Or(c.db.Exec(createNoCopy), c.saveSettings(c.db)); err != nil {
			return err
		}
	}
	return c.write(`REPLACE INTO strand_private_no_copy VALUES (?, ?)`, c.Actor.String(), n)
}
