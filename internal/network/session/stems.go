package session

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Two voters name the same strands, seats and disks in every message. So each lane numbers such stems, and sends just the
// number once a message that spelled the stem out has been acknowledged. A number keeps its meaning for as long as the
// session lasts, so neither loss nor order can confuse it. Only whole stems that the sender has marked are matched, so
// no message's size says anything of another's data. See journal/fewer-bytes.md.

const (
	// maxStems bounds a lane's. Any more are spelled out until the session is renewed.
	maxStems = 1 << 14
	// A stem has so many bytes, and a packed message at most maxUnpacked.
	leastStem, mostStem, maxUnpacked = 6, 39, 16 << 10
	// stemBytes is about what one takes in a table.
	stemBytes = 64
	checkSize = 4
)

// stem has no pointer, since a host keeps tens of thousands.
type stem struct {
	size  uint8
	bytes [mostStem]byte
}

func stemOf(b []byte) (s stem) {
	s.size = uint8(copy(s.bytes[:], b))
	return s
}

// sentStems is the sender's table.
type sentStems struct {
	numbers map[stem]uint16
	// known says, by number, whether the receiver has the stem.
	known []bool
}

// pack replaces a message's data, and notes the stems that it spells out.
func (t *sentStems) pack(m *outgoing) {
	if m.Stems == nil || len(m.Data) > maxUnpacked {
		return
	}
	b, done := binary.BigEndian.AppendUint32(make([]byte, 0, len(m.Data)+2*checkSize), uint32(xxh3.Hash(m.Data))), 0
	m.Stems(m.Data, func(from, to int) {
		number, ok := t.number(m.Data[from:to])
		if !ok {
			return
		}
		b, done = appendCounted(b, m.Data[done:from]), to
		if t.known[number] {
			b = binary.AppendUvarint(b, uint64(number)<<1)
		} else {
			b, m.spelled = appendCounted(binary.AppendUvarint(b, uint64(number)<<1|1), m.Data[from:to]), append(m.spelled, number)
		}
	})
	m.Data, m.packed = appendCounted(b, m.Data[done:]), true
}

func appendCounted(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// number reports false if the bytes are no stem, or are new to a full table.
func (t *sentStems) number(b []byte) (number uint16, ok bool) {
	if len(b) < leastStem || len(b) > mostStem {
		return 0, false
	}
	s := stemOf(b)
	if number, ok = t.numbers[s]; ok || len(t.known) == maxStems {
		return number, ok
	}
	if t.numbers == nil {
		t.numbers = map[stem]uint16{}
	}
	number = uint16(len(t.known))
	t.numbers[s], t.known = number, append(t.known, false)
	return number, true
}

// acknowledge takes a chunk that has arrived. The receiver may drop one that was abandoned, or is only part of a message.
func (t *sentStems) acknowledge(c *chunk) {
	if !c.abandoned && len(c.data) == len(c.message.Data) {
		for _, number := range c.message.spelled {
			t.known[number] = true
		}
	}
}

// heardStems is the receiver's table.
type heardStems map[uint16]stem

// unpack reports false if the two tables differ, as they can once either machine has been resumed from a snapshot.
func (t *heardStems) unpack(packed []byte) (data []byte, ok bool) {
	r := reader{b: packed}
	check := uint32(r.fixed(checkSize))
	data = append(make([]byte, 0, len(packed)+3*mostStem), r.counted()...)
	for r.more() && len(data) <= maxUnpacked {
		code := r.varint()
		if code>>1 >= maxStems {
			return nil, false
		}
		if code&1 != 0 {
			if *t == nil {
				*t = heardStems{}
			}
			(*t)[uint16(code>>1)] = stemOf(r.counted())
		}
		s := (*t)[uint16(code>>1)]
		data = append(append(data, s.bytes[:s.size]...), r.counted()...)
	}
	return data, !r.bad && len(data) <= maxUnpacked && uint32(xxh3.Hash(data)) == check
}
