package hop

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"time"
)

// A machine that is resumed twice from its memory uses its counters again. So from version [Salted] on, each nonce has a
// part that is drawn for its packet. See journal/resumed-nonces.md.

// A packet has no room to grow, so its salt takes the place of the first half of the connection's id. Only one with a
// credential has that half too, after its counter.
const saltSize = 4

// Salt draws one. Twins' random numbers may be the same for a while, unless the hypervisor has told the kernel,
// so the time is mixed in.
func Salt(now time.Time) uint32 {
	var b [saltSize]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint32(b[:]) ^ uint32(now.UnixNano())
}

func saltOf(header []byte) []byte { return header[2 : 2+saltSize] }

func addSalt(header []byte, now time.Time) {
	header[0] = Salted
	binary.BigEndian.PutUint32(saltOf(header), Salt(now))
}

// Short is the part of an id that every packet has.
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
	b = AppendUpHeader(b, kind, h.Conn, counter, nil)
	if addSalt(b[len(b)-upHeader:], now); kind != KindUp {
		b = binary.BigEndian.AppendUint32(b, uint32(h.Conn>>32))
	}
	return append(b, credential...)
}

// AppendSaltedHeader is [Run.AppendHeader] for a device that speaks version [Salted].
func (r *Run) AppendSaltedHeader(b []byte, conn ConnID, now time.Time) []byte {
	b = r.AppendHeader(b, conn)
	header := b[len(b)-DownHeader:]
	addSalt(header, now)
	toggleSalt(header)
	return b
}

// toggleSalt turns the run in a salted header into the start of its nonce, or back.
func toggleSalt(header []byte) {
	subtle.XORBytes(header[prefixSize:], header[prefixSize:], saltOf(header))
}
