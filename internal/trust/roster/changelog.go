package roster

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

const maxKeep = 100 * 366 * 24 * time.Hour

// Changelog says whether the voters keep a record of each commit. It is zero if they never have.
type Changelog struct {
	// Keep is for how long, or 0 if they keep none now.
	Keep time.Duration
	// From is the position at which they last began to.
	From uint64
}

// CheckKeep reports whether [Changelog.Keep] could have a value.
func CheckKeep(keep time.Duration) error {
	if keep != 0 && (keep < time.Second || keep > maxKeep) {
		return failure.New(failure.Invalid, "history can be kept for from a second to a hundred years")
	}
	return nil
}

// KeepChangelog sets [Changelog.Keep].
func KeepChangelog(keep time.Duration) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_KeepChangelogNs{KeepChangelogNs: int64(keep)}})
}

func (c *change) keepChangelog(keep time.Duration) error {
	if err := need(c.holds, caps.Admin, "choosing how long history is kept"); err != nil {
		return err
	}
	if err := CheckKeep(keep); err != nil {
		return err
	}
	if c.Changelog.Keep == 0 && keep != 0 {
		c.Changelog.From = c.Position
	}
	c.Changelog.Keep = keep
	return c.saveSettings(c.db)
}

// SeesChangesAfter returns the position from which a device may be shown the changelog. Storage holds all of it anyway.
func (r *Roster) SeesChangesAfter(id ids.Device) uint64 {
	device := r.Devices[id]
	if device.Storage || r.Members[device.Member].Caps.Has(caps.Admin) {
		return 0
	}
	for _, d := range r.DevicesOf(device.Member) {
		device.Since = min(device.Since, d.Since)
	}
	return device.Since
}
