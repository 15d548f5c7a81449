package pages

import (
	"crypto/sha256"

	"github.com/zeebo/xxh3"
)

// Checksum is an order-independent sum of per-page hashes, so it is updated from the changed pages alone.
// It catches accidents, not forgeries. The checksum of [Empty] is 0.
type Checksum uint64

// Hash is the fast hash of a page's contents that checksums are built from.
func Hash(page *Page) uint64 { return xxh3.Hash(page[:]) }

// Term is what page n adds to a checksum when its contents have the given [Hash].
func Term(n uint32, hash uint64) Checksum {
	// SplitMix64's finalizer. Without it, swapping two pages would leave the sum unchanged.
	x := hash + (uint64(n)+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return Checksum(x ^ x>>31)
}

// Sum reads every page of src and returns its checksum.
func Sum(src Source) (Checksum, error) { return sumFrom(src, 0) }

// sumFrom returns the terms of the pages numbered first and above.
func sumFrom(src Source, first uint32) (sum Checksum, err error) {
	if first >= src.Count() {
		return 0, nil
	}
	page := new(Page)
	for n := first; n < src.Count(); n++ {
		if err := src.Read(n, page); err != nil {
			return 0, err
		}
		sum += Term(n, Hash(page))
	}
	return sum, nil
}

// DigestSize is the size of a [Digest] in bytes.
const DigestSize = 20

// Digest is SHA-256 cut to 160 bits. Unlike a [Hash], it holds against someone who chooses the contents.
// The zero Digest stands for a page that is missing or damaged.
type Digest [DigestSize]byte

// DigestOf returns the digest of b.
func DigestOf(b []byte) Digest {
	sum := sha256.Sum256(b)
	return Digest(sum[:DigestSize])
}
