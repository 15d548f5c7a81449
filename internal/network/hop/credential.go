package hop

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
)

const (
	keySize = len(ids.Device{})
	macSize = 16
	// A hello is Noise X's one message, whose payload is the device's id, and then a MAC of it under the pass.
	handshakeSize = keySize + 2*(keySize+TagSize)
	helloSize     = handshakeSize + macSize
	// A ticket is a nonce, and under it the device, the connection's key and an expiry.
	ticketSize = chacha20poly1305.NonceSizeX + keySize + chacha20poly1305.KeySize + 8 + TagSize
)

// Pass is the secret that admits a device to a relay.
type Pass [10]byte

func (p Pass) mac(handshake []byte) []byte {
	mac := hmac.New(sha256.New, p[:])
	mac.Write(handshake)
	return mac.Sum(nil)[:macSize]
}

func prologue(relay ids.Device) []byte {
	return slices.Concat([]byte("strandline relay"), []byte{Version}, relay[:])
}

// connOf derives a connection's id from its handshake, so that nobody can choose another's.
func connOf(handshake []byte) ConnID {
	sum := sha256.Sum256(handshake)
	return ConnID(binary.BigEndian.Uint64(sum[:]) | 1)
}

// Hello opens a connection with no round trip, since the device knows the relay's key.
type Hello struct {
	Conn ConnID
	Key  Key
	// Salted is set once the relay has spoken that version.
	Salted    bool
	handshake []byte
}

// NewHello does the device's public-key work.
func NewHello(self *noisekey.Key, relay ids.Device) (*Hello, error) {
	state, err := self.Initiate(noise.HandshakeX, prologue(relay), relay)
	if err != nil {
		return nil, err
	}
	handshake, shared, _, err := state.WriteMessage(nil, self.Device[:])
	if err != nil {
		return nil, err
	}
	return &Hello{Conn: connOf(handshake), Key: newKey(shared.UnsafeKey()), handshake: handshake}, nil
}

// Credential is what a packet of [KindHello] carries.
func (h *Hello) Credential(pass Pass) []byte {
	return slices.Concat(h.handshake, pass.mac(h.handshake))
}

// Identity is what a credential proves about a connection.
type Identity struct {
	Device ids.Device
	Key    Key
}

// Checker judges credentials for a relay. It is safe for concurrent use.
type Checker struct {
	self    *noisekey.Key
	pass    Pass
	tickets cipher.AEAD
}

// NewChecker returns a checker whose tickets last through restarts, but not through a change of pass.
func NewChecker(self *noisekey.Key, pass Pass) *Checker {
	tickets, _ := chacha20poly1305.NewX(self.Derive("tickets", pass[:])) // only a wrong length fails
	return &Checker{self, pass, tickets}
}

// HasPass is the cheap check of a packet of [KindHello]. A hello passes it for one connection only.
func (c *Checker) HasPass(up Up) bool {
	handshake := up.Credential[:handshakeSize]
	return hmac.Equal(c.pass.mac(handshake), up.Credential[handshakeSize:]) && connOf(handshake) == up.Conn
}

// OpenHello does the relay's public-key work, for a packet that has the pass.
func (c *Checker) OpenHello(up Up) (Identity, error) {
	handshake := up.Credential[:handshakeSize]
	state, err := c.self.Respond(noise.HandshakeX, prologue(c.self.Device))
	if err != nil {
		return Identity{}, err
	}
	payload, shared, _, err := state.ReadMessage(nil, handshake)
	if err != nil {
		return Identity{}, err
	}
	if device := ids.Device(payload); noisekey.Proves(state, device) {
		return Identity{device, newKey(shared.UnsafeKey())}, nil
	}
	return Identity{}, errors.New("the hello is for another device")
}

// Ticket seals an identity, so that the relay can forget it and get it back with no public-key work.
func (c *Checker) Ticket(conn ConnID, id Identity, expires time.Time) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX, ticketSize)
	rand.Read(nonce)
	contents := binary.BigEndian.AppendUint64(slices.Concat(id.Device[:], id.Key.secret[:]), uint64(expires.Unix()))
	return c.tickets.Seal(nonce, nonce, contents, appendPrefix(nil, KindTicket, conn))
}

// OpenTicket checks a packet of [KindTicket].
func (c *Checker) OpenTicket(up Up, now time.Time) (Identity, bool) {
	nonce, sealed := up.Credential[:chacha20poly1305.NonceSizeX], up.Credential[chacha20poly1305.NonceSizeX:]
	contents, err := c.tickets.Open(nil, nonce, sealed, appendPrefix(nil, KindTicket, up.Conn))
	if err != nil || now.Unix() > int64(binary.BigEndian.Uint64(contents[len(contents)-8:])) {
		return Identity{}, false
	}
	return Identity{ids.Device(contents), newKey([chacha20poly1305.KeySize]byte(contents[keySize:]))}, true
}
