package roster

import "github.com/strandline/strandline/internal/basics/ids"

// Admits reports whether a device is a member. r may be nil.
func (r *Roster) Admits(d ids.Device) bool {
	var device Device
	return r != nil && r.Devices.findFlags(d, &device) && !device.Removed
}

// HasRemoved reports whether a device was a member, and no longer is. r may be nil.
func (r *Roster) HasRemoved(d ids.Device) bool { return r != nil && r.Devices.Get(d).Removed }
