package council

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// SignRemovals adds a key's signature on those that a choice removes.
func SignRemovals(key ed25519.PrivateKey, strand ids.Strand, c *wire.Choice) {
	signer := ids.DeviceOf(key)
	c.Removers = append(c.Removers, &wire.Signature{Device: signer[:], Signature: ed25519.Sign(key, removedBy(strand, c))})
}

// Removers returns the devices and recovery keys that have signed for those.
func Removers(strand ids.Strand, c *wire.Choice) []ids.Device {
	return signersOf(removedBy(strand, c), c.GetRemovers()[:min(len(c.GetRemovers()), 2)]...)
}

func removedBy(strand ids.Strand, c *wire.Choice) []byte {
	b := append(chosen(strand, c), "remove"...)
	for _, id := range c.GetRemove() {
		b = append(binary.AppendUvarint(b, uint64(len(id))), id...)
	}
	return b
}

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
	c := &wire.Choice{Old: old, Recovered: recovered, KeepOld: keepOld}
	c.Signature = SignChoice(key, strand, c)
	return c
}

// SignChoice returns a key's signature on a choice.
func SignChoice(key ed25519.PrivateKey, strand ids.Strand, c *wire.Choice) *wire.Signature {
	signer := ids.DeviceOf(key)
	return &wire.Signature{Device: signer[:], Signature: ed25519.Sign(key, chosen(strand, c))}
}

// Choosers returns the devices and recovery keys that have signed a choice.
func Choosers(strand ids.Strand, c *wire.Choice) []ids.Device {
	return signersOf(chosen(strand, c), c.GetSignature(), c.GetSeconded())
}

func signersOf(message []byte, signatures ...*wire.Signature) (signers []ids.Device) {
	for _, s := range signatures {
		if signer, ok := ids.DeviceFrom(s.GetDevice()); ok && signer.Verify(message, s.GetSignature()) {
			signers = append(signers, signer)
		}
	}
	return signers
}
