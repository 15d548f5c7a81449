package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/strandline/strandline/internal/basics/ids"
)

// The numbers of [Envelope]'s fields.
const strandField, peerField = 1, 10

// Skim returns the strand that an encoded [Envelope] names, and whether its body is a [Peer]. It decodes no body, so
// its cost doesn't grow with the message. A malformed message gives what could be read of it.
func Skim(b []byte) (strand ids.Strand, isPeer bool) {
	const maxFields = 8
	b = b[min(len(b), 1):] // the version
	for range maxFields {
		number, kind, tag := protowire.ConsumeTag(b)
		if tag < 0 || kind == protowire.StartGroupType {
			break
		}
		size := protowire.ConsumeFieldValue(number, kind, b[tag:])
		if size < 0 {
			break
		}
		if number == strandField && kind == protowire.BytesType {
			id, _ := protowire.ConsumeBytes(b[tag:])
			strand, _ = ids.StrandFrom(id) // the zero id names no strand
		}
		isPeer = isPeer || number == peerField
		b = b[tag+size:]
	}
	return strand, isPeer
}
