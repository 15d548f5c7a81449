package wire

import "slices"

// maxDeparted bounds the removed seats that a configuration remembers. Only a request that was on its way at a seat's removal
// can ask for it again, and each later removal is a commit of its own.
const maxDeparted = 64

// HasDeparted reports whether a seat has been removed, and so can never be in the group again.
func (c *Config) HasDeparted(seat uint64) bool { return slices.Contains(c.GetDeparted(), seat) }

// DepartedWith returns the removed seats to remember once one more has gone.
func (c *Config) DepartedWith(seat uint64) []uint64 {
	all := append(slices.Clip(c.GetDeparted()), seat)
	return all[max(0, len(all)-maxDeparted):]
}
