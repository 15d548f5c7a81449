package session

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A frame's first byte is its type, plus a lane or a channel.
const (
	frameAck   = 0x10
	frameFloor = 0x20
	frameFirst = 0x30
	frameMore  = 0x40
	// framePacked is frameFirst for a message that has stems.
	framePacked = 0x50
	frameType   = 0xf0
)

// maxFrames is the room in a packet after its header and flags.
const maxFrames = maxPlain - headerSize - 1

func varintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

// reader takes fields from a packet. After the first that is missing it returns zeros, and bad is set.
type reader struct {
	b   []byte
	bad bool
}

func (r *reader) more() bool { return len(r.b) > 0 }

func (r *reader) fail() { r.b, r.bad = nil, true }

func (r *reader) bytes(n int) []byte {
	if n > len(r.b) {
		r.fail()
		return nil
	}
	b := r.b[:n:n]
	r.b = r.b[n:]
	return b
}

// counted reads bytes that follow their length.
func (r *reader) counted() []byte { return r.bytes(int(min(r.varint(), math.MaxInt32))) }

// fixed reads a big-endian number of n bytes.
func (r *reader) fixed(n int) (value uint64) {
	for _, b := range r.bytes(n) {
		value = value<<8 | uint64(b)
	}
	return value
}

// varint refuses numbers so large that adding to them could overflow.
func (r *reader) varint() uint64 {
	value, n := binary.Uvarint(r.b)
	if n <= 0 || value >= 1<<48 {
		r.fail()
		return 0
	}
	r.b = r.b[n:]
	return value
}
