// Package council follows a strand's voters through time. Each set of voters is signed by a majority of the set
// before it, so a device that slept through changes can learn today's voters from anyone, and believe no ex-voter.
package council

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// MaxVoters bounds a council.
const MaxVoters = 64

// EpochShift places the epoch above the bits that count log indexes and terms,
// so that a recovery numbers them above those of the history that it continues.
const EpochShift = 40

// New returns an unsigned council.
func New(epoch, number uint64, devices ...ids.Device) *wire.Council {
	c := &wire.Council{Epoch: epoch, Number: number}
	for _, d := range slices.SortedFunc(slices.Values(devices), ids.Device.Compare) {
		c.Devices = append(c.Devices, d[:])
	}
	return c
}

// Renumbered returns an unsigned council of c's history.
func Renumbered(c *wire.Council, number uint64, devices ...ids.Device) *wire.Council {
	next := New(c.GetEpoch(), number, devices...)
	if c.GetEpoch() > 0 {
		next.Salt, next.Origin = c.GetSalt(), c.GetOrigin()
	}
	return next
}

// Follows reports whether next comes straight after prev, in the same history.
func Follows(prev, next *wire.Council) bool {
	return compareHistories(prev, next) == 0 && next.GetNumber() == prev.GetNumber()+1
}

// First returns a new strand's first council, and the strand's id, which is a hash of it.
func First(founder ids.Device) (ids.Strand, *wire.Council) { return FirstWith(founder, ids.Nonce()) }

// FirstWith is [First] for a given salt, so that another device can know the id beforehand.
func FirstWith(founder ids.Device, salt uint64) (ids.Strand, *wire.Council) {
	c := New(0, 0, founder)
	c.Salt = salt
	return identity(c), c
}

func identity(first *wire.Council) ids.Strand {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(statement(ids.Strand{}, first), first.GetSalt()))
	return ids.Strand(sum[:len(ids.Strand{})])
}

// Devices lists the voters.
func Devices(c *wire.Council) []ids.Device {
	devices := make([]ids.Device, 0, len(c.GetDevices()))
	for _, b := range c.GetDevices() {
		if d, ok := ids.DeviceFrom(b); ok {
			devices = append(devices, d)
		}
	}
	return devices
}

// Has reports whether d votes in c.
func Has(c *wire.Council, d ids.Device) bool {
	return slices.ContainsFunc(c.GetDevices(), func(b []byte) bool { return bytes.Equal(b, d[:]) })
}

// IsOnly reports whether d votes in c, and nobody else does.
func IsOnly(c *wire.Council, d ids.Device) bool { return len(c.GetDevices()) == 1 && Has(c, d) }

// Majority is the number of voters that can act for c.
func Majority(c *wire.Council) int { return len(c.GetDevices())/2 + 1 }

// Compare orders councils by age, oldest first.
func Compare(a, b *wire.Council) int {
	return cmp.Or(compareHistories(a, b), cmp.Compare(a.GetNumber(), b.GetNumber()))
}

// compareHistories puts a history after its ancestors, and of two that are unrelated the one that was started later.
func compareHistories(a, b *wire.Council) int {
	return cmp.Or(cmp.Compare(a.GetOrigin(), b.GetOrigin()), cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(History(a), History(b)))
}

// After returns the part of chain that is newer than known.
func After(chain []*wire.Council, known *wire.Council) []*wire.Council {
	first := len(chain)
	for first > 0 && Compare(chain[first-1], known) > 0 {
		first--
	}
	return chain[first:]
}

// pageBytes keeps a message with councils small enough to be taken from a stranger.
const pageBytes = 24 << 10

// Page returns as much of the start of chain as one message carries. The receiver probes again for the rest.
func Page(chain []*wire.Council) []*wire.Council {
	size := 0
	for i, c := range chain {
		if size += proto.Size(c); size > pageBytes && i > 0 {
			return chain[:i]
		}
	}
	return chain
}

func statement(strand ids.Strand, c *wire.Council) []byte {
	b := append([]byte("strandline council 1\x00"), strand[:]...)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, c.GetEpoch()), c.GetNumber())
	b = binary.BigEndian.AppendUint64(b, c.GetAdopted())
	for _, d := range c.GetDevices() {
		b = append(append(b, byte(len(d))), d...)
	}
	if term := c.GetAdoptedTerm(); term != 0 {
		b = append(binary.BigEndian.AppendUint64([]byte("strandline recovery 1\x00"), term), b...)
	}
	if c.GetAdoptedPosition()|c.GetAdoptedTenure() != 0 {
		prefix := binary.BigEndian.AppendUint64([]byte("strandline adopted 1\x00"), c.GetAdoptedPosition())
		b = append(binary.BigEndian.AppendUint64(prefix, c.GetAdoptedTenure()), b...)
	}
	if c.GetEpoch() > 0 && c.GetSalt()|c.GetOrigin()|c.GetParent() != 0 {
		prefix := []byte("strandline history 1\x00")
		for _, field := range []uint64{c.GetSalt(), c.GetOrigin(), c.GetParent()} {
			prefix = binary.BigEndian.AppendUint64(prefix, field)
		}
		b = append(prefix, b...)
	}
	return b
}

// Sign returns a device's signature on c.
func Sign(key ed25519.PrivateKey, strand ids.Strand, c *wire.Council) *wire.Signature {
	d := ids.DeviceOf(key)
	return &wire.Signature{Device: d[:], Signature: ed25519.Sign(key, statement(strand, c))}
}

// Signers counts the distinct eligible devices that have signed c.
func Signers(strand ids.Strand, c *wire.Council, eligible func(ids.Device) bool) int {
	if len(c.GetDevices()) == 0 || len(c.GetDevices()) > MaxVoters || len(c.GetSignatures()) > MaxVoters {
		return 0
	}
	signed, seen := statement(strand, c), map[ids.Device]bool{}
	for _, s := range c.GetSignatures() {
		if d, ok := ids.DeviceFrom(s.GetDevice()); ok && !seen[d] && eligible(d) && d.Verify(signed, s.GetSignature()) {
			seen[d] = true
		}
	}
	return len(seen)
}

// HandsOver reports whether a majority of prev has signed next as its successor.
func HandsOver(strand ids.Strand, prev, next *wire.Council) bool {
	return Follows(prev, next) && Signers(strand, next, func(d ids.Device) bool { return Has(prev, d) }) >= Majority(prev)
}

// Forged reports whether a chain that ends in a strand's first history fails to lead there from the council of which the id is
// a hash. Anyone may have a host store a strand under any id, and what the host signed there would be good for the true one.
// Nothing ties a recovery to the id, so a later history can't be judged.
func Forged(strand ids.Strand, chain []*wire.Council) bool {
	if len(chain) == 0 {
		return true
	}
	return History(chain[len(chain)-1]) == 0 && (identity(chain[0]) != strand || len(Proved(strand, chain[0], chain, nil)) != len(chain)-1)
}

// MayRecover reports whether the signature of a device or recovery key alone starts a new history.
type MayRecover func(authority ids.Device) bool

// Advance returns the newest council that chain proves to descend from known, or known itself.
// If mayRecover is nil, it stays within known's history.
func Advance(strand ids.Strand, known *wire.Council, chain []*wire.Council, mayRecover MayRecover) *wire.Council {
	if proved := Proved(strand, known, chain, mayRecover); len(proved) > 0 {
		return proved[len(proved)-1]
	}
	return known
}

// Proved returns the steps that [Advance] takes.
func Proved(strand ids.Strand, known *wire.Council, chain []*wire.Council, mayRecover MayRecover) []*wire.Council {
	chain = After(chain, known)
	for i, next := range chain {
		recovered := IsRecovery(next) && compareHistories(next, known) > 0 && authorized(strand, next, mayRecover)
		if !recovered && !HandsOver(strand, known, next) {
			return chain[:i]
		}
		known = next
	}
	return chain
}
