package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/pages"
)

func TestPack(t *testing.T) {
	chain := &Envelope{Body: &Envelope_Submit{Submit: &Submit{Ordered: true, Transactions: []*Transaction{{Program: bytes.Repeat([]byte("UPDATE "), 1000)}}}}}
	packed := Pack(chain)
	if proto.Size(packed) > 200 || !proto.Equal(Unpack(packed), chain) {
		t.Errorf("a chain packs to %d bytes, or doesn't come back", proto.Size(packed))
	}
	for name, b := range map[string][]byte{
		"damaged":  packed.GetPacked()[:10],
		"nested":   pages.Compress(nil, Marshal(packed)),
		"too long": pages.Compress(nil, Marshal(&Envelope{Strand: make([]byte, maxPacked), Body: chain.GetBody()})),
	} {
		if Unpack(&Envelope{Body: &Envelope_Packed{Packed: b}}).GetBody() != nil {
			t.Errorf("a %s message was accepted", name)
		}
	}
}
