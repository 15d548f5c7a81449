package invite

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A personal key is a recovery key that only brings its member back. One may serve many strands, and a device must be able
// to enrol it in those that it joins later, without the secret. So the device keeps the public half, and shows that to nobody:
// a strand gets two hashes of it, which are of no use in another strand, or for another device. See journal/personal-keys.md.

// PersonalID is a personal key's id in one strand. linkID is its [Link.ID].
func PersonalID(strand ids.Strand, linkID string) string {
	sum := sha256.Sum256(slices.Concat([]byte("strandline personal key id\x00"), strand[:], []byte(linkID)))
	return ids.Encoding.EncodeToString(sum[:10])
}

// PersonalCheck says that a key may replace one device in one strand.
func PersonalCheck(strand ids.Strand, replaces ids.Device, key ed25519.PublicKey) []byte {
	sum := sha256.Sum256(slices.Concat([]byte("strandline personal key check\x00"), strand[:], replaces[:], key))
	return sum[:]
}

// ProveKey returns the key's word that a device may ask a host for its strands. It is useless to any other pair.
func ProveKey(key ed25519.PrivateKey, asker, host ids.Device) []byte {
	return ed25519.Sign(key, proofMessage(asker, host))
}

// CheckProof verifies the result of [ProveKey].
func CheckProof(key ed25519.PublicKey, asker, host ids.Device, proof []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, proofMessage(asker, host), proof)
}

func proofMessage(asker, host ids.Device) []byte {
	return slices.Concat([]byte("strandline find strands\x00"), asker[:], host[:])
}
