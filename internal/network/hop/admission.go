package hop

import (
	"encoding/binary"
	"time"
)

// These frames are how a relay admits visits to a host. Only version [Salted] has them. See docs/formats/visits.md.

// IsAsk reports whether the frame may bring its receiver new work.
func (f *Frame) IsAsk() bool { return f.Type == TypeCall || f.Type == TypeSend && f.Asks }

// Yields reports whether an ask is from a device that has been refused or left unanswered, and so goes after fresh ones.
// It says that by its class.
func (f *Frame) Yields() bool { return f.Class == Feed }

// Mark follows the first frame of a visit. It counts the visits that the relay has let through to the host, from a random start.
type Mark uint32

// Frame wraps the mark.
func (m Mark) Frame() Frame {
	return Frame{Type: TypeMark, Body: binary.BigEndian.AppendUint32(nil, uint32(m))}
}

// ParseMark reads a frame's body.
func ParseMark(b []byte) (Mark, bool) {
	if len(b) != 4 {
		return 0, false
	}
	return Mark(binary.BigEndian.Uint32(b)), true
}

// Nudge is a mark with no number. It asks a host to show that it reads, by any packet.
var Nudge = Frame{Type: TypeMark}

// Grant lets so many visits follow the latest mark that a host has read. Each replaces the last, so a lost one does no harm.
type Grant struct {
	Read   Mark
	Visits uint8
}

// Release is a grant with no numbers. It ends the last, which would otherwise hold visitors back until it lapsed.
var Release = Frame{Type: TypeGrant}

// CreditWanted is the same on the way down. It tells a host that has been silent that the relay is holding its visitors back.
var CreditWanted = Frame{Type: TypeGrant}

// Frame wraps the grant.
func (g Grant) Frame() Frame {
	return Frame{Type: TypeGrant, Body: append(g.Read.Frame().Body, g.Visits)}
}

// ParseGrant reads a frame's body.
func ParseGrant(b []byte) (Grant, bool) {
	if len(b) != 5 {
		return Grant{}, false
	}
	return Grant{Mark(binary.BigEndian.Uint32(b)), b[4]}, true
}

// waitUnit is that of the one byte in a frame of [TypeWait] or [TypeJam].
const waitUnit = 10 * time.Millisecond

// WaitBody says how long to keep from a host. Zero says that the visit is not refused, but that answers will be slow.
func WaitBody(wait time.Duration) []byte { return []byte{byte(min(wait/waitUnit, 255))} }

// ParseWait reads a frame's body.
func ParseWait(b []byte) (time.Duration, bool) {
	if len(b) != 1 {
		return 0, false
	}
	return time.Duration(b[0]) * waitUnit, true
}
