package council

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// A voter signs that it has applied its strand's deletion, and gives the strand up only once a majority has. So that majority's
// signatures outlast the group, and any one holder can show them.

// deletionStatement names the last voters, so that former ones can't be had to sign for a living strand, by a false one with its id.
func deletionStatement(strand ids.Strand, voters *wire.Council) []byte {
	return append([]byte("strandline deletion 1\x00"), statement(strand, Renumbered(voters, voters.GetNumber(), Devices(voters)...))...)
}

// SignDeletion returns the word of a voter whose strand has had a chain of councils, or nil if the given voters are neither
// among those of its last history nor the next. A change of voters may commit just after the deletion, and those on either side must be able to finish.
func SignDeletion(key ed25519.PrivateKey, strand ids.Strand, chain []*wire.Council, outlived Outlived, voters *wire.Council) *wire.Signature {
	d, signed := ids.DeviceOf(key), deletionStatement(strand, voters)
	isThat := func(c *wire.Council) bool { return bytes.Equal(deletionStatement(strand, c), signed) }
	if len(chain) == 0 || outlived.Bars(d, voters) {
		return nil
	}
	// The history that a recovery went on from may be alive, as when a removed admin has made it from a backup.
	if last := chain[len(chain)-1]; compareHistories(last, voters) != 0 || !slices.ContainsFunc(chain, isThat) && !HandsOver(strand, last, voters) {
		return nil
	}
	return &wire.Signature{Device: d[:], Signature: ed25519.Sign(key, signed)}
}

// ProveDeletion returns those of the voters that have signed a deletion, if they are a majority, and otherwise nil.
func ProveDeletion(strand ids.Strand, voters *wire.Council, m *wire.Deletion) (signers []ids.Device) {
	if len(m.GetSignatures()) > 2*MaxVoters {
		return nil
	}
	signed := deletionStatement(strand, voters)
	for _, s := range m.GetSignatures() {
		if d, ok := ids.DeviceFrom(s.GetDevice()); ok && Has(voters, d) && !slices.Contains(signers, d) && d.Verify(signed, s.GetSignature()) {
			signers = append(signers, d)
		}
	}
	if len(signers) < Majority(voters) {
		return nil
	}
	return signers
}
