package roster

import (
	"maps"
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
	// BeganMs is the time of that commit, or 0 if it was before level 3.
	BeganMs int64 `json:"-"`
	// ErasedMs is the time before which a shortening has erased it. A voter that missed that may since see a longer Keep.
	ErasedMs int64 `json:"-"`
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
		c.Changelog = Changelog{From: c.Position, BeganMs: c.Now.UnixMilli()}
		c.keepDeviceless()
	}
	if keep != 0 && keep < c.Changelog.Keep {
		c.Changelog.ErasedMs = max(c.Changelog.ErasedMs, c.Now.Add(-keep).UnixMilli())
	}
	if c.Changelog.Keep = keep; keep == 0 {
		c.joinedAt = nil
	}
	return c.saveSettings(c.db)
}

// SeesChangesAfter returns the position from which a device may be shown the changelog. Storage holds all of it anyway.
func (r *Roster) SeesChangesAfter(id ids.Device) uint64 {
	device := r.Devices.Get(id)
	if device.Storage || r.Members.Get(device.Member).Caps.Has(caps.Admin) {
		return 0
	}
	return r.joining(device)
}

// joining returns the position at which a device's member joined.
func (r *Roster) joining(device Device) uint64 {
	since := device.Since
	for _, d := range r.DevicesOf(device.Member) {
		since = min(since, d.Since)
	}
	if earlier, known := r.joinedAt[device.Member]; known {
		return min(since, earlier)
	}
	return since
}

// keepJoining precedes a removal, which may take the device by which a member joined. The caller saves the settings.
func (c *change) keepJoining(t Target) {
	if c.Changelog.Keep == 0 { // any later changelog begins after the member has joined
		return
	}
	joinedAt := map[string]uint64{}
	maps.Copy(joinedAt, c.joinedAt)
	if t.Device.IsZero() {
		delete(joinedAt, t.Member)
	} else if d := c.Devices.Get(t.Device); c.joining(d) == d.Since {
		joinedAt[d.Member] = d.Since
	}
	c.joinedAt = joinedAt
}

// keepDeviceless notes that the members who have no device as a changelog begins joined before it.
func (c *change) keepDeviceless() {
	joinedAt := map[string]uint64{}
	for m := range c.Members.All() {
		if !m.Removed {
			joinedAt[m.ID] = c.Position - 1
		}
	}
	for d := range c.Devices.All() {
		if !d.Removed {
			delete(joinedAt, d.Member)
		}
	}
	if len(joinedAt) > 0 {
		c.joinedAt = joinedAt
	}
}
