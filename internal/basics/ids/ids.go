// Package ids names devices and strands.
package ids

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
)

// Encoding spells every identifier. It survives case-folding file systems and double-click selection.
var Encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Device is a device's Ed25519 public key.
type Device [ed25519.PublicKeySize]byte

// DeviceOf returns the device that holds key.
func DeviceOf(key ed25519.PrivateKey) Device { return Device(key[ed25519.SeedSize:]) }

// DeviceFrom converts bytes from the wire or the disk, and reports whether they had the right length.
func DeviceFrom(b []byte) (Device, bool) {
	if len(b) != len(Device{}) {
		return Device{}, false
	}
	return Device(b), true
}

// ParseDevice reverses [Device.String].
func ParseDevice(text string) (Device, error) {
	b, err := Encoding.DecodeString(text)
	d, ok := DeviceFrom(b)
	if err != nil || !ok {
		return Device{}, fmt.Errorf("%q is not a device id", text)
	}
	return d, nil
}

func (d Device) String() string { return Encoding.EncodeToString(d[:]) }

// Short is a prefix of the id, for logs and tables.
func (d Device) Short() string { return d.String()[:8] }

// IsZero reports whether d names no device.
func (d Device) IsZero() bool { return d == Device{} }

// Compare orders devices by their keys.
func (d Device) Compare(other Device) int { return bytes.Compare(d[:], other[:]) }

// Verify reports whether d signed message.
func (d Device) Verify(message, signature []byte) bool {
	return ed25519.Verify(d[:], message, signature)
}

// Strand identifies a strand for as long as it exists.
type Strand [16]byte

// NewStrand returns an identity that no other strand has.
func NewStrand() (s Strand) {
	rand.Read(s[:])
	return s
}

// StrandFrom converts bytes from the wire or the disk, and reports whether they had the right length.
func StrandFrom(b []byte) (Strand, bool) {
	if len(b) != len(Strand{}) {
		return Strand{}, false
	}
	return Strand(b), true
}

// ParseStrand reverses [Strand.String].
func ParseStrand(text string) (Strand, error) {
	b, err := Encoding.DecodeString(text)
	s, ok := StrandFrom(b)
	if err != nil || !ok {
		return Strand{}, fmt.Errorf("%q is not a strand id", text)
	}
	return s, nil
}

func (s Strand) String() string { return Encoding.EncodeToString(s[:]) }

// Nonce returns a random, positive 62-bit number. It fits a SQLite integer and is a valid Raft id.
func Nonce() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])>>2 | 1
}
