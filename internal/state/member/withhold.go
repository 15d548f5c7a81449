package member

import (
	"github.com/strandline/strandline/internal/network/wire"
)

// Trust is how much a device may be told of a strand.
type Trust uint8

// The degrees of trust.
const (
	// Reader may read every row, or the strand hides none.
	Reader Trust = iota
	// Unknown is no member, as far as this device knows. It may be a new voter, or a confined member under another key.
	Unknown
	// Confined reads only what it is granted.
	Confined
)

// withhold takes out of a message what would tell of hidden rows, and reports whether the rest may be sent. A checksum
// would confirm a guess at them, and free room show their size. A new kind of message reaches no confined member until it is listed here.
func withhold(e *wire.Envelope, to Trust) (rest bool) {
	if to == Reader {
		return true
	}
	e.Checksum = nil
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Standing:
		body.Standing.Checksum, body.Standing.RoomPages, body.Standing.DiskPages = nil, 0, 0
		body.Standing.Confined = to == Confined
		return true
	case *wire.Envelope_Feed:
		if to == Confined {
			body.Feed = &wire.Feed{Declined: true}
		}
		return true
	case *wire.Envelope_Verdicts, *wire.Envelope_Synced, *wire.Envelope_Summons, *wire.Envelope_Ticket, *wire.Envelope_Busy:
		return true
	default:
		return to != Confined
	}
}
