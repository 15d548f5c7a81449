package letter

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/invariant"
)

const (
	day = 24 * time.Hour
	// KeyLife is how long a day key is kept, and so how much of a recording a stolen host opens.
	KeyLife = 30 * day
)

// secret is a key from which others are derived.
type secret [32]byte

func (s *secret) derive(purpose string, context []byte) secret {
	key, _ := hkdf.Expand(sha256.New, s[:], "strandline "+purpose+"\x00"+string(context), len(s)) // only a wrong length fails
	return secret(key)
}

// forVisit derives one of a visit's keys. The nonce is zero until the host has drawn it.
func (s *secret) forVisit(purpose string, id, nonce uint64) secret {
	return s.derive(purpose, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), id), nonce))
}

func (s *secret) cipher(id, nonce uint64) cipher.AEAD {
	key := s.forVisit("letters", id, nonce)
	aead, _ := chacha20poly1305.New(key[:]) // only a wrong length fails
	return aead
}

// draw returns a number that is not zero, and that no other run will draw. A machine that is resumed twice from one
// snapshot may have the same random numbers for a while, so the time is mixed in. See journal/resumed-nonces.md.
func draw(now time.Time) uint64 {
	var b [8]byte
	rand.Read(b[:])
	return max(binary.BigEndian.Uint64(b[:])^uint64(now.UnixNano()), 1)
}

// Grant is what a device needs to write to one host. The zero value is none.
type Grant struct {
	key    uint32
	secret secret
}

// GrantSize is what [Grant.Append] adds.
const GrantSize = 4 + len(secret{})

// Append writes the grant.
func (g Grant) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, g.key), g.secret[:]...)
}

// ParseGrant reads the start of b. It returns no grant if that is too short.
func ParseGrant(b []byte) Grant {
	if len(b) < GrantSize {
		return Grant{}
	}
	return Grant{binary.BigEndian.Uint32(b), secret(b[4:])}
}

// DayKeys are a host's, oldest first. It works a device's secret out again from them, and so stores none.
type DayKeys []dayKey

type dayKey struct {
	number uint32
	made   int64 // in Unix seconds
	secret secret
}

// age doesn't let a clock that was set back keep a key for longer.
func (k *dayKey) age(now time.Time) time.Duration { return now.Sub(time.Unix(k.made, 0)).Abs() }

func (k *dayKey) grant(device ids.Device) Grant {
	return Grant{k.number, k.secret.derive("visitor", device[:])}
}

// Expire erases the keys that are too old, and reports whether there were any.
func (keys *DayKeys) Expire(now time.Time) bool {
	before := len(*keys)
	*keys = slices.DeleteFunc(*keys, func(k dayKey) bool { return k.age(now) >= KeyLife })
	return len(*keys) < before
}

// Renew draws a key unless the newest is today's, and reports whether it did.
func (keys *DayKeys) Renew(now time.Time) bool {
	if n := len(*keys); n > 0 && (*keys)[n-1].age(now) < day {
		return false
	}
	fresh := dayKey{number: uint32(draw(now)) | 1, made: now.Unix()}
	rand.Read(fresh.secret[:])
	keys.Expire(now)
	*keys = append(slices.Delete(*keys, 0, max(len(*keys)+1-int(KeyLife/day), 0)), fresh)
	invariant.Check(len(*keys) <= int(KeyLife/day), "a host keeps no more day keys than their life has days")
	return true
}

// Grant returns a device's under the newest key. It must follow [DayKeys.Renew].
func (keys *DayKeys) Grant(device ids.Device) Grant { return (*keys)[len(*keys)-1].grant(device) }

// find returns a device's grant under one key, or none.
func (keys *DayKeys) find(number uint32, device ids.Device) Grant {
	for i := range *keys {
		if k := &(*keys)[i]; k.number == number {
			return k.grant(device)
		}
	}
	return Grant{}
}
