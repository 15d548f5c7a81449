package follow

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
)

// Watchers is a [feed.Watchers] in the strand's membership.
type Watchers struct{ Strand *local.Strand }

// Load returns the devices that were last saved.
func (w Watchers) Load() (devices []ids.Device) {
	for _, key := range w.Strand.Membership().GetWatchers() {
		if len(key) == len(ids.Device{}) {
			devices = append(devices, ids.Device(key))
		}
	}
	return devices
}

// Save fails if the disk is full or has hung.
func (w Watchers) Save(devices []ids.Device) error {
	keys := make([][]byte, len(devices))
	for i := range devices {
		keys[i] = devices[i][:]
	}
	return w.Strand.RememberWithin(w.Strand.Context(), func(m *wire.Membership) { m.Watchers = keys })
}
