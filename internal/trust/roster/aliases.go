package roster

import (
	"cmp"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// An alias is what a device calls the strand, where that is not the strand's own name, as when it is in two of one name.
// The strand keeps it, so that a device which has lost its disk gets each strand back under the name that its programs use.

const createAliases = `CREATE TABLE IF NOT EXISTS strand_private_aliases(id TEXT PRIMARY KEY, alias TEXT NOT NULL) STRICT, WITHOUT ROWID`

// maxAlias is in bytes, and above any name that a device gives a strand.
const maxAlias = 512

var aliasesTable = table{`SELECT id, alias FROM strand_private_aliases`, (*Roster).addAlias}

func (r *Roster) addAlias(w *row) {
	r.Devices.update(w.device(), func(d *Device) { d.Alias = next[string](w) })
}

// NameOn returns what a device calls the strand.
func (r *Roster) NameOn(d ids.Device) string { return cmp.Or(r.Devices.Get(d).Alias, r.Name) }

// SetAlias records what the acting device calls the strand.
func SetAlias(name string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_SetAlias{SetAlias: text(name)}})
}

func (c *change) setAlias(name string) error {
	if len(name) > maxAlias {
		return errUnknownOp
	}
	if !c.hasAliases {
		c.hasAliases = true
		if err := cmp.Or(c.db.Exec(createAliases), c.saveSettings(c.db)); err != nil {
			return err
		}
	}
	return c.write(`REPLACE INTO strand_private_aliases VALUES (?, ?)`, c.Actor.String(), name)
}

// dropAlias forgets what a device that is admitted again called the strand before. It may have another name by now.
func (c *change) dropAlias() error {
	if c.Devices.Get(c.Actor).Alias == "" {
		return nil
	}
	return c.setAlias("")
}

// formerName is for a member that redeems a link. It is empty if the device may only be finishing its first join.
func (c *change) formerName(m *rosterpb.Redeem) (string, error) {
	_, admitted, err := c.fate(invite.IDOf(m.GetKey()))
	if !m.GetWantsName() || admitted == c.Actor.String() && c.Devices.Get(c.Actor).Alias == "" {
		return "", err
	}
	return c.NameOn(c.Actor), err
}
