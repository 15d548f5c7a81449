package hop

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"time"
)

// A machine that is resumed twice from its memory uses its counters again. So from version [Salted] on, each nonce has a
// part that is drawn for its packet. See journal/resumed-nonces.md.

const (
	upSalt = runSize
	// A packet from a relay has no room to grow, so its salt takes the place of the first half of the connection's id.
	downSalt = 4
)

// Salt draws 48 bits. Twins' random numbers may be the same for a while, unless the hypervisor has told the kernel,
// so the time is mixed in.
func Salt(now time.Time) uint64 {
	var b [counterSize]byte
	rand.Read(b[:])
	return (readCounter(b[:]) ^ uint64(now.UnixNano())) & (1<<48 - 1)
}

// Short is the part of an id that every packet from a relay has.
func (c ConnID) Short() uint32 { return uint32(c) }

// offer is a ping of a size that a relay of version 2 ignores.
var offer = Frame{Type: TypePing, Body: []byte{Salted, 0}}

const offerSize = frameHeader + 2

// OffersSalt reports whether the frame says that its sender speaks version [Salted].
func (f *Frame) OffersSalt() bool {
	return f.Type == TypePing && len(f.Body) == len(offer.Body) && f.Body[0] >= Salted
}

// AppendHeader starts a packet for the relay. Until that is known to speak version [Salted], each credential is followed
// by an offer of it. The offer is sealed, so nobody on the path can hold a connection to the older version.
func (h *Hello) AppendHeader(b []byte, kind Kind, counter uint64, credential []byte, now time.Time) []byte {
	if !h.Salted {
		if b = AppendUpHeader(b, kind, h.Conn, counter, credential); kind != KindUp {
			b = offer.Append(b)
		}
		return b
	}
	start := len(b)
	b = append(AppendUpHeader(b, kind, h.Conn, counter, nil), make([]byte, upSalt)...)
	b[start] = Salted
	putCounter(b[start+upHeader:], Salt(now)<<1) // even, as no run is
	return append(b, credential...)
}

// AppendSaltedHeader is [Run.AppendHeader] for a device that speaks version [Salted].
func (r *Run) AppendSaltedHeader(b []byte, conn ConnID, now time.Time) []byte {
	b = r.AppendHeader(b, conn)
	header := b[len(b)-DownHeader:]
	header[0] = Salted
	binary.BigEndian.PutUint32(header[2:], uint32(Salt(now)))
	toggleSalt(header)
	return b
}

// toggleSalt turns the run in a salted header into the start of its nonce, or back.
func toggleSalt(header []byte) {
	subtle.XORBytes(header[prefixSize:], header[prefixSize:], header[2:2+downSalt])
}
