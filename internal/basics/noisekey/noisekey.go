// Package noisekey lets a device's Ed25519 key take part in Noise handshakes: the same secret, on the equivalent curve.
package noisekey

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"fmt"
	"io"

	"filippo.io/edwards25519"
	"github.com/flynn/noise"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Key is a device's or a relay's private key.
type Key struct {
	Device ids.Device
	static *ecdh.PrivateKey
	seed   []byte
}

// New converts a key.
func New(key ed25519.PrivateKey) *Key {
	scalar := sha512.Sum512(key.Seed())
	static, _ := ecdh.X25519().NewPrivateKey(scalar[:32]) // only a wrong length fails
	return &Key{ids.DeviceOf(key), static, key.Seed()}
}

// Derive returns a secret for one purpose, which is the same in every run.
func (k *Key) Derive(purpose string, context []byte) []byte {
	mac := hmac.New(sha256.New, k.seed)
	mac.Write([]byte("strandline " + purpose + "\x00"))
	mac.Write(context)
	return mac.Sum(nil)
}

// Initiate starts a handshake with a peer whose key is known beforehand.
func (k *Key) Initiate(pattern noise.HandshakePattern, prologue []byte, peer ids.Device) (*noise.HandshakeState, error) {
	static, err := staticOf(peer)
	if err != nil {
		return nil, err
	}
	config := k.config(pattern, prologue)
	config.Initiator, config.PeerStatic = true, static
	return noise.NewHandshakeState(config)
}

// Respond starts the other side of such a handshake.
func (k *Key) Respond(pattern noise.HandshakePattern, prologue []byte) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(k.config(pattern, prologue))
}

// Proves reports whether the other side of a handshake holds a device's key.
func Proves(handshake *noise.HandshakeState, device ids.Device) bool {
	static, err := staticOf(device)
	return err == nil && bytes.Equal(handshake.PeerStatic(), static)
}

func (k *Key) config(pattern noise.HandshakePattern, prologue []byte) noise.Config {
	suite := noise.NewCipherSuite(&curve{static: k.static}, noise.CipherAESGCM, noise.HashSHA256)
	return noise.Config{CipherSuite: suite, Pattern: pattern, Prologue: prologue, StaticKeypair: pairOf(k.static)}
}

func staticOf(device ids.Device) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(device[:])
	// Anyone can work out the secret that is shared with a point of small order.
	if err != nil || new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, fmt.Errorf("device %s has no valid key", device.Short())
	}
	return point.BytesMontgomery(), nil
}

// curve is Noise's 25519 for one handshake. The library's own works out the public key afresh for every exchange,
// which doubles the cost.
type curve struct{ static, ephemeral *ecdh.PrivateKey }

func pairOf(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}

func (c *curve) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	if c.ephemeral, err = ecdh.X25519().GenerateKey(random); err != nil {
		return noise.DHKey{}, err
	}
	return pairOf(c.ephemeral), nil
}

// DH gives random bytes for a point of small order, so that the message fails to decrypt. An error would do as well for the
// specification (section 12.1), but after one the library leaves the handshake unable to read the real message.
func (c *curve) DH(private, public []byte) ([]byte, error) {
	theirs, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	ours := c.ephemeral
	if subtle.ConstantTimeCompare(private, c.static.Bytes()) == 1 {
		ours = c.static
	}
	secret, err := ours.ECDH(theirs)
	if err != nil {
		secret = make([]byte, c.DHLen())
		rand.Read(secret)
	}
	return secret, nil
}

func (*curve) DHLen() int     { return noise.DH25519.DHLen() }
func (*curve) DHName() string { return noise.DH25519.DHName() }
