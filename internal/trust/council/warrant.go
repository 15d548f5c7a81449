package council

import (
	"crypto/ed25519"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// A recovery usually rests on its founder's being an admin's device. If that is the device that was lost, the admin's
// recovery key speaks for another member's device in its place. The key's public half is written like a device's id.

// Authority returns the device or recovery key whose signature a recovery rests on, which is its first.
func Authority(recovery *wire.Council) (d ids.Device) {
	if signatures := recovery.GetSignatures(); len(signatures) > 0 {
		d, _ = ids.DeviceFrom(signatures[0].GetDevice())
	}
	return d
}

// authorized reports whether a recovery is signed by its founder and by its authority, and whether that may recover.
func authorized(strand ids.Strand, recovery *wire.Council, mayRecover MayRecover) bool {
	founder, authority := Founder(recovery), Authority(recovery)
	signedBy := func(signer ids.Device) bool {
		return Signers(strand, recovery, func(d ids.Device) bool { return d == signer }) > 0
	}
	return mayRecover != nil && mayRecover(authority) && signedBy(authority) && (authority == founder || signedBy(founder))
}

// Authorize makes a recovery rest on a recovery key.
func Authorize(key ed25519.PrivateKey, strand ids.Strand, recovery *wire.Council) {
	recovery.Signatures = slices.Insert(recovery.Signatures, 0, Sign(key, strand, recovery))
}

func warranted(strand ids.Strand, d ids.Device) []byte {
	return slices.Concat([]byte("strandline recovery warrant\x00"), strand[:], d[:])
}

// Warrant returns a recovery key's word that d is gathering the strand for a recovery.
func Warrant(key ed25519.PrivateKey, strand ids.Strand, d ids.Device) *wire.Signature {
	signer := ids.DeviceOf(key)
	return &wire.Signature{Device: signer[:], Signature: ed25519.Sign(key, warranted(strand, d))}
}

// Behind returns whose authority d acts on: that of the warrant's signer if the warrant is sound, and otherwise its own.
func Behind(strand ids.Strand, d ids.Device, warrant *wire.Signature) ids.Device {
	if signer, ok := ids.DeviceFrom(warrant.GetDevice()); ok && signer.Verify(warranted(strand, d), warrant.GetSignature()) {
		return signer
	}
	return d
}
