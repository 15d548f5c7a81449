package roster

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// ErrDeleted answers whatever is tried in a strand that has been deleted. Its code is one that every program already handles.
var ErrDeleted error = failure.New(failure.Removed, "an admin has deleted the strand")

// Delete ends the strand. Nothing has a verdict after it, so each voter that applies it holds the same, last ledger.
func Delete() []byte { return encode(&rosterpb.Op{Change: &rosterpb.Op_Delete{Delete: true}}) }

func (c *change) deleteStrand() error {
	if err := need(c.holds, caps.Admin, "deleting the strand"); err != nil {
		return err
	} else if c.Pool != nil {
		return failure.New(failure.Invalid, "a pool can't be deleted, since its hosts look after other strands by it")
	}
	for _, d := range c.Active(func(d Device) bool { return d.Storage || c.Seated(d.ID) }) {
		if theirs := c.LevelOf(d.ID); theirs != level.None && theirs < level.Ledger {
			return failure.New(failure.UpgradeRequired, "the storage device %s would keep the strand, since it has level %d: upgrade or remove it first", d.ID.Short(), theirs)
		}
	}
	c.Deleted = true
	return c.saveSettings(c.db)
}
