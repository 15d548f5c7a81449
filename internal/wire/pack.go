package wire

import (
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
)

// Only messages of these sizes are packed. A smaller one fits a packet or two anyway.
const minPacked, maxPacked = 2 << 10, 256 << 10

// Pack compresses a long chain, or its conflicts, and returns any other message as it is. Both repeat the same text
// many times, and a burst larger than a lossy link's congestion window costs a round trip that a whole round waits for.
func Pack(e *Envelope) *Envelope {
	verdicts := e.GetVerdicts().GetVerdicts()
	if !e.GetSubmit().GetChain() && (len(verdicts) == 0 || !verdicts[len(verdicts)-1].GetFailure().Is(failure.Conflict)) {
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
	if err != nil || Unmarshal(b, inner) != nil || inner.GetSubmit() == nil && inner.GetVerdicts() == nil {
		return new(Envelope)
	}
	return inner
}
