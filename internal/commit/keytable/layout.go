package keytable

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/strandline/strandline/internal/sql/programs"
)

// headerBytes bounds a page's columns, and the lengths of its two lists.
const headerBytes = numberCount*(binary.MaxVarintLen64+2) + 2*2

// layout works out the header that some records need. They are added in order.
type layout struct {
	spans   [numberCount]span
	forms   []form
	members []string
	counts  []int // for each member
	// listBytes is what the forms and members take.
	records, listBytes int
}

// span is what a column must hold.
type span struct {
	used      bool
	low, high uint64
	// bits are those that any of the numbers has.
	bits uint64
}

func (s *span) add(v uint64) {
	if !s.used {
		s.used, s.low = true, v
	}
	s.low, s.high, s.bits = min(s.low, v), max(s.high, v), s.bits|v
}

func (s *span) column() column {
	shift := bits.TrailingZeros64(s.bits) % 64
	return column{low: s.low, shift: shift, width: (bits.Len64((s.high-s.low)>>shift) + 7) / 8}
}

func (l *layout) add(r *record) {
	for i := range l.spans {
		if r.has(i) {
			l.spans[i].add(r.numbers[i])
		}
	}
	if !slices.Contains(l.forms, r.form) {
		l.forms, l.listBytes = append(l.forms, r.form), l.listBytes+1+protowire.SizeBytes(len(r.form))
	}
	if len(l.members) == 0 || l.members[len(l.members)-1] != r.member {
		l.members, l.counts = append(l.members, r.member), append(l.counts, 0)
		l.listBytes += 2 + protowire.SizeBytes(len(r.member))
	}
	l.counts[len(l.counts)-1]++
	l.records++
}

// bytes is at least what the records take in a page.
func (l *layout) bytes() int {
	recordSize := fixedBytes + halfBytes
	for i := range l.spans {
		recordSize += l.spans[i].column().width
	}
	return headerBytes + l.listBytes + l.records*recordSize
}

// fitting returns how many of the first records fit in so many bytes, but at least one, and the bytes that they take.
func fitting(records []record, limit int) (count, size int) {
	var l layout
	for i := range records {
		l.add(&records[i])
		grown := l.bytes()
		if grown > limit && i > 0 {
			return i, size
		}
		size = grown
	}
	return len(records), size
}

// pack encodes records that fit in a page. Those have fewer than 256 forms, so each gets a tag of its own.
func pack(records []record) []byte {
	var l layout
	for i := range records {
		l.add(&records[i])
	}
	var columns [numberCount]column
	data := make([]byte, 0, pageBytes)
	for i := range columns {
		c := l.spans[i].column()
		if i == rowOffset { // which alone may fall, so it is given half of its spare range below
			spare := c.mask() - (l.spans[i].high-c.low)>>c.shift
			c.low -= min(spare/2, c.low>>c.shift) << c.shift
		}
		columns[i], data = c, append(binary.AppendVarint(data, int64(c.low)), byte(c.shift), byte(c.width))
	}
	var tags, counts []byte
	for _, f := range l.forms {
		tag := byte(xxh3.HashString(string(f)))
		for bytes.IndexByte(tags, tag) >= 0 {
			tag++
		}
		tags = append(tags, tag)
	}
	data = programs.AppendBytes(data, tags)
	for _, f := range l.forms {
		data = programs.AppendBytes(data, string(f))
	}
	for _, count := range l.counts {
		counts = binary.BigEndian.AppendUint16(counts, uint16(count))
	}
	data = programs.AppendBytes(data, counts)
	for _, member := range l.members {
		data = programs.AppendBytes(data, member)
	}
	for i := range records {
		data = appendRecord(data, &columns, &records[i], tags[slices.Index(l.forms, records[i].form)])
	}
	for i := range records {
		data = appendHighHalf(data, &records[i])
	}
	if len(data) > pageBytes {
		panic("keytable: the records don't fit in a page")
	}
	return data[:pageBytes]
}
