package council

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

func chosen(strand ids.Strand, c *wire.Choice) []byte {
	b := append([]byte("strandline choice\x00"), strand[:]...)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, c.GetOld()), c.GetRecovered())
	if c.GetKeepOld() {
		return append(b, 1)
	}
	return append(b, 0)
}

// NewChoice returns a key's signed word on which of two histories goes on.
func NewChoice(key ed25519.PrivateKey, strand ids.Strand, old, recovered uint64, keepOld bool) *wire.Choice {
	c, signer := &wire.Choice{Old: old, Recovered: recovered, KeepOld: keepOld}, ids.DeviceOf(key)
	c.Signature = &wire.Signature{Device: signer[:], Signature: ed25519.Sign(key, chosen(strand, c))}
	return c
}

// Chooser returns the device or recovery key that has signed a choice, or zero.
func Chooser(strand ids.Strand, c *wire.Choice) ids.Device {
	signer, ok := ids.DeviceFrom(c.GetSignature().GetDevice())
	if !ok || !signer.Verify(chosen(strand, c), c.GetSignature().GetSignature()) {
		return ids.Device{}
	}
	return signer
}
