package wire

import (
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/pages"
)

// Only messages of these sizes are packed. A smaller one fits a packet or two anyway.
const minPacked, maxPacked = 2 << 10, 1 << 20

// Pack compresses a run of queued writes, and returns any other message as it is. They repeat the same SQL many times,
// and when thousands of phones come back at once they are most of what the relays carry.
func Pack(e *Envelope) *Envelope {
	if !e.GetSubmit().GetOrdered() {
		return e
	}
	if size := proto.Size(e); size < minPacked || size >= maxPacked {
		return e
	}
	return &Envelope{Body: &Envelope_Packed{Packed: pages.Compress(nil, Marshal(e))}}
}

// Unpack reverses [Pack]. A damaged message becomes an empty one.
func Unpack(e *Envelope) *Envelope {
	if e.GetPacked() == nil {
		return e
	}
	inner := new(Envelope)
	b, err := pages.Decompress(nil, e.GetPacked(), maxPacked)
	if err != nil || Unmarshal(b, inner) != nil || inner.GetSubmit() == nil {
		return new(Envelope)
	}
	return inner
}
