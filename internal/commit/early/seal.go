package early

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/strandline/strandline/internal/network/wire"
)

// key is the XOR of its parts, so any fewer than all say nothing of it. It seals one message, so the nonce can be zero.
type key [chacha20poly1305.KeySize]byte

var nonce [chacha20poly1305.NonceSize]byte

func (k *key) add(part []byte) { subtle.XORBytes(k[:], k[:], part) }

func (k *key) cipher() cipher.AEAD {
	c, _ := chacha20poly1305.New(k[:]) // it fails only for a key of another size
	return c
}

// NewKey returns the parts of a key for one message. There must be at least one.
func NewKey(parts int) (keyParts [][]byte) {
	for range parts {
		part := new(key)
		rand.Read(part[:])
		keyParts = append(keyParts, part[:])
	}
	return keyParts
}

// Seal encrypts a message, so that it opens only with all the parts of a [NewKey]. No other may be sealed with that.
func Seal(m *wire.Early, keyParts [][]byte) []byte {
	var k key
	for _, part := range keyParts {
		k.add(part)
	}
	return k.cipher().Seal(nil, nonce[:], wire.Marshal(m), nil)
}

// open returns nil unless the key is whole.
func (k *key) open(sealed []byte) *wire.Early {
	m := new(wire.Early)
	if plain, err := k.cipher().Open(nil, nonce[:], sealed, nil); err != nil || wire.Unmarshal(plain, m) != nil {
		return nil
	}
	return m
}
