// Package recovery continues a strand whose majority is gone for good, and saves what a device has to abandon.
// Package arbiter decides which recoveries a device believes.
package recovery

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/roster"
)

// MayRecover reports whether a roster lets a device or recovery key authorize a recovery.
func MayRecover(r *roster.Roster, authority ids.Device) bool {
	return r != nil && r.MayRecover(authority)
}
