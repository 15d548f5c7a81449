package invite

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/ids"
)

// RecoveryKey is a secret that is short enough to copy by hand. With its strand's address it makes a [Link].
// It is random bytes, then the start of the strand's id, then a checksum of those. A key for all of a device's strands
// has more random bytes in place of the id, and its checksum is inverted.
type RecoveryKey [secretBytes + strandBytes + checkBytes]byte

const (
	secretBytes, strandBytes, checkBytes = 16, 2, 2
	// A key is written in groups of this many characters.
	keyGroup = 4
)

// NewRecoveryKey returns a random key.
func NewRecoveryKey(strand ids.Strand) (k RecoveryKey) {
	rand.Read(k[:secretBytes])
	copy(k[secretBytes:], strand[:strandBytes])
	binary.BigEndian.PutUint16(k[secretBytes+strandBytes:], k.checksum())
	return k
}

// NewKeyForAll returns a random key that belongs to no one strand.
func NewKeyForAll() (k RecoveryKey) {
	rand.Read(k[:secretBytes+strandBytes])
	binary.BigEndian.PutUint16(k[secretBytes+strandBytes:], ^k.checksum())
	return k
}

// ForAll reports whether k comes from [NewKeyForAll].
func (k RecoveryKey) ForAll() bool {
	return binary.BigEndian.Uint16(k[secretBytes+strandBytes:]) == ^k.checksum()
}

func (k RecoveryKey) checksum() uint16 {
	return uint16(crc32.ChecksumIEEE(k[:secretBytes+strandBytes]))
}

// String is the key as it is written down.
func (k RecoveryKey) String() string {
	text := []byte(strings.ToUpper(ids.Encoding.EncodeToString(k[:])))
	return string(bytes.Join(slices.Collect(slices.Chunk(text, keyGroup)), []byte("-")))
}

// lookAlikes are the digits that base32 leaves out because handwriting makes letters look like them.
var lookAlikes = strings.NewReplacer("0", "o", "1", "i", "8", "b")

// ParseRecoveryKey reads a key as it was typed. Its errors never repeat the text.
func ParseRecoveryKey(text string) (k RecoveryKey, err error) {
	code := base32Only(lookAlikes.Replace(unwrap(text[:min(len(text), maxText)])))
	if want := ids.Encoding.EncodedLen(len(k)); len(code) != want {
		return k, invalid("a recovery key has %d characters, from A to Z and 2 to 7, and this has %d of those", want, len(code))
	}
	_, err = ids.Encoding.Decode(k[:], []byte(code))
	if err != nil || binary.BigEndian.Uint16(k[secretBytes+strandBytes:]) != k.checksum() && !k.ForAll() {
		return RecoveryKey{}, invalid("the recovery key has a mistake in it: check each character")
	}
	return k, nil
}

// ParseKeyForAll reads a key for all strands, and also returns the key that signs for it.
func ParseKeyForAll(text string) (RecoveryKey, ed25519.PrivateKey, error) {
	key, err := ParseRecoveryKey(text)
	if err != nil {
		return key, nil, err
	} else if !key.ForAll() {
		return key, nil, invalid("the recovery key is for one strand, so it goes with that strand's address")
	}
	private, err := key.Private(ids.Strand{})
	return key, private, err
}

// Private returns the key that signs for k in a strand.
func (k RecoveryKey) Private(strand ids.Strand) (ed25519.PrivateKey, error) {
	if k.ForAll() {
		seed := sha256.Sum256(slices.Concat([]byte("strandline key for all strands\x00"), k[:secretBytes+strandBytes]))
		return ed25519.NewKeyFromSeed(seed[:]), nil
	} else if !bytes.HasPrefix(k[secretBytes:], strand[:strandBytes]) {
		return nil, invalid("the recovery key belongs to another strand")
	}
	seed := sha256.Sum256(slices.Concat([]byte("strandline recovery key\x00"), strand[:], k[:secretBytes]))
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// ParseAddress reads a strand's address, as a link whose key no strand knows.
func ParseAddress(text string) (l Link, ok bool) {
	found, err := parse(addressPrefix, text)
	if found == nil || err != nil {
		return Link{}, false
	}
	_, found.Key, err = ed25519.GenerateKey(nil)
	return *found, err == nil
}

// Recover joins a recovery key to the address of its strand, or to any link to that strand, however old.
func Recover(key, address string) (Link, error) {
	k, err := ParseRecoveryKey(key)
	if err != nil {
		return Link{}, err
	}
	l, err := parse(addressPrefix, address)
	if l == nil && err == nil {
		l, err = parse(linkPrefix, address)
	}
	if err != nil {
		return Link{}, err
	}
	if l == nil {
		return Link{}, invalid("a recovery key goes with the strand's address, which starts with %s: any member can print it", addressPrefix)
	}
	l.Replaces = true
	l.Key, err = k.Private(l.Strand)
	return *l, err
}
