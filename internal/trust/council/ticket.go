package council

import (
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device that has kept only its key can follow the voters from the strand's id, but not across a recovery: nothing
// in the councils shows that an admin made it. So a storage device signs the recovery that it believes, and the
// strand keeps that signature for it.

// endorsed is not the council's statement, or an admin that had been fooled by a recovery would be signing it for everyone.
func endorsed(strand ids.Strand, recovery *wire.Council) []byte {
	return append([]byte("strandline endorsement\x00"), statement(strand, recovery)...)
}

// Endorse returns a device's note to itself that it believes chain's last recovery, or nil if there is none.
func Endorse(key ed25519.PrivateKey, strand ids.Strand, chain []*wire.Council) []byte {
	if epoch := SinceRecovery(chain); epoch != nil {
		return ed25519.Sign(key, endorsed(strand, epoch[0]))
	}
	return nil
}

// believes reports whether d has endorsed a recovery, or made it.
func believes(d ids.Device, strand ids.Strand, recovery *wire.Council, endorsement []byte) bool {
	isOwn := func(signer ids.Device) bool { return signer == d }
	return recovery.GetNumber() == 0 && (d.Verify(endorsed(strand, recovery), endorsement) || Signers(strand, recovery, isOwn) > 0)
}

// ForTicket returns the councils by which d, having lost its disk, can find the voters. endorsement may be empty or old.
func ForTicket(strand ids.Strand, chain []*wire.Council, d ids.Device, endorsement []byte) []*wire.Council {
	if epoch := SinceRecovery(chain); epoch != nil && believes(d, strand, epoch[0], endorsement) {
		return Page(epoch)
	}
	return Page(chain)
}

// FromTicket returns the newest council that chain proves to a device that knows only its key and the strand's id, or nil.
func FromTicket(strand ids.Strand, chain []*wire.Council, self ids.Device, endorsement []byte) *wire.Council {
	if len(chain) == 0 || identity(chain[0]) != strand && !believes(self, strand, chain[0], endorsement) {
		return nil
	}
	return Advance(strand, chain[0], chain, nil)
}
