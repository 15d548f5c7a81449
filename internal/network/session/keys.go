package session

import (
	"crypto/aes"
	"crypto/cipher"
)

// secrets are what a handshake has agreed.
type secrets struct {
	seal, open [32]byte
	// salt is saltSize, or 0 with a device of an earlier level.
	salt uint8
}

// keys are secrets, made ready for use.
type keys struct {
	seal, open cipher.AEAD
	secrets    secrets
}

// expand leaves the counting to the session. Packets arrive out of order, so they carry their nonces.
func (s secrets) expand() keys {
	aead := func(key [32]byte) cipher.AEAD {
		block, _ := aes.NewCipher(key[:]) // only a wrong length fails
		gcm, _ := cipher.NewGCMWithTagSize(block, tagSize-int(s.salt))
		return gcm
	}
	return keys{aead(s.seal), aead(s.open), s}
}
