package mesh

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/edwards25519"
	"github.com/flynn/noise"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/mesh/meshpb"
)

// A session starts with Noise IK. The caller knows the callee's key, so its first message is already encrypted and
// can carry data. Each handshake message is the version, a 16-bit length, and that many bytes.
const (
	version = 1
	// maxEarly bounds the messages in the first flight, and maxEarlyCount their number.
	maxEarly      = 16 << 10
	maxEarlyCount = 64
	maxFlight     = maxEarly + 1<<10
)

// keys is a device's key in the form that Noise uses: the same secret, on the equivalent curve.
type keys struct {
	self   ids.Device
	static *ecdh.PrivateKey
}

func newKeys(key ed25519.PrivateKey) keys {
	scalar := sha512.Sum512(key.Seed())
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:32]) // only a wrong length fails
	return keys{ids.DeviceOf(key), private}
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

func (c *curve) DH(private, public []byte) ([]byte, error) {
	theirs, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(private, c.static.Bytes()) == 1 {
		return c.static.ECDH(theirs)
	}
	return c.ephemeral.ECDH(theirs)
}

func (*curve) DHLen() int     { return noise.DH25519.DHLen() }
func (*curve) DHName() string { return noise.DH25519.DHName() }

func staticOf(device ids.Device) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(device[:])
	if err != nil {
		return nil, fmt.Errorf("device %s has no valid key: %w", device.Short(), err)
	}
	return point.BytesMontgomery(), nil
}

// ciphers is the outcome of a handshake.
type ciphers struct{ send, receive *noise.CipherState }

type handshake struct {
	state      *noise.HandshakeState
	peerStatic []byte
	ciphers    ciphers
}

func (k keys) handshake(peer ids.Device, calling bool) (*handshake, error) {
	peerStatic, err := staticOf(peer)
	if err != nil {
		return nil, err
	}
	suite := noise.NewCipherSuite(&curve{static: k.static}, noise.CipherAESGCM, noise.HashSHA256)
	config := noise.Config{CipherSuite: suite, Pattern: noise.HandshakeIK, Initiator: calling, StaticKeypair: pairOf(k.static)}
	caller, callee := peer, k.self
	if calling {
		caller, callee, config.PeerStatic = k.self, peer, peerStatic
	}
	config.Prologue = slices.Concat([]byte("strandline session"), []byte{version}, caller[:], callee[:])
	state, err := noise.NewHandshakeState(config)
	return &handshake{state: state, peerStatic: peerStatic}, err
}

// write returns this side's flight.
func (h *handshake) write(hello *meshpb.Hello) ([]byte, error) {
	payload, err := proto.Marshal(hello)
	if err != nil {
		return nil, err
	}
	flight, toCallee, toCaller, err := h.state.WriteMessage([]byte{version, 0, 0}, payload)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint16(flight[1:], uint16(len(flight)-3))
	h.ciphers = ciphers{send: toCaller, receive: toCallee} // set only by the second flight, which is the callee's
	return flight, nil
}

// read takes the other side's flight, and nothing beyond it.
func (h *handshake) read(r io.Reader) (*meshpb.Hello, error) {
	var header [3]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint16(header[1:])
	if header[0] != version || size > maxFlight {
		return nil, errors.New("the device speaks another version; one of the two needs an upgrade")
	}
	flight := make([]byte, size)
	if _, err := io.ReadFull(r, flight); err != nil {
		return nil, err
	}
	payload, toCallee, toCaller, err := h.state.ReadMessage(nil, flight)
	if err != nil || !bytes.Equal(h.state.PeerStatic(), h.peerStatic) {
		return nil, errors.New("the other end could not prove who it is")
	}
	h.ciphers = ciphers{send: toCallee, receive: toCaller}
	hello := &meshpb.Hello{}
	return hello, proto.Unmarshal(payload, hello)
}
