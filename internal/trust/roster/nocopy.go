package roster

import (
	"cmp"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A device chooses for itself whether it keeps a copy. The roster records that, so that storage is not given to one that could never vote.

const createNoCopy = `CREATE TABLE IF NOT EXISTS strand_private_no_copy(id TEXT PRIMARY KEY, no_copy INT NOT NULL) STRICT, WITHOUT ROWID`

var noCopyTable = table{`SELECT id, no_copy FROM strand_private_no_copy`, (*Roster).addNoCopy}

func (r *Roster) addNoCopy(w *row) {
	id := w.device()
	d := r.Devices[id]
	d.NoCopy = w.flag()
	r.Devices[id] = d
}

// KeepCopy records whether the acting device keeps a copy of the strand.
func KeepCopy(keeps bool) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_KeepCopy{KeepCopy: keeps}})
}

// keepCopy and [change.grantStorage] each refuse what the other has done, so the log lets only the first succeed.
func (c *change) keepCopy(keeps bool) error {
	switch {
	case keeps:
	case c.Devices[c.Actor].Storage:
		return failure.New(failure.Invalid, "this device stores the strand, so it needs its copy; have an admin take its storage capability away first")
	case c.Seated(c.Actor):
		return failure.New(failure.Overloaded, "this device may still be a voter: try again once the others have taken over")
	}
	return c.setNoCopy(!keeps)
}

func (c *change) setNoCopy(noCopy bool) error {
	if c.Devices[c.Actor].NoCopy == noCopy {
		return nil
	}
	if !c.listsNoCopy {
		c.listsNoCopy = true
		if err := cmp.Or(c.db.Exec(createNoCopy), c.saveSettings(c.db)); err != nil {
			return err
		}
	}
	return c.write(`REPLACE INTO strand_private_no_copy VALUES (?, ?)`, c.Actor.String(), noCopy)
}
