package pages

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

const (
	// compressFrom is the size below which zstd saves too few bytes for its microseconds.
	compressFrom = 1024
	// keepPages bounds the scratch space that outlives one large delta.
	keepPages = 1024
)

// Encoder makes deltas. The zero value is ready to use. Scratch space is pooled across the process,
// so an idle strand's encoder costs nothing.
type Encoder struct{}

var encodings = sync.Pool{New: func() any { return new(encoding) }}

// encoding is one delta in the making.
type encoding struct {
	numbers []uint32
	fresh   []*Page
	read    copies
	matcher matcher
	body    []byte
}

// Encode returns the delta from base to changes, compressed when that pays, and sum updated to match.
// Pages that equal their old versions cost nothing.
func (*Encoder) Encode(base Source, sum Checksum, c Changes) (delta []byte, after Checksum, err error) {
	e := encodings.Get().(*encoding)
	defer e.recycle()

	removed, err := sumFrom(base, c.Count)
	if err != nil {
		return nil, 0, err
	}
	if after, err = e.collect(base, sum-removed, c); err != nil {
		return nil, 0, err
	}
	e.body = binary.AppendUvarint(append(e.body[:0], formatPlain), uint64(c.Count))
	e.body = binary.AppendUvarint(e.body, uint64(len(e.numbers)))
	next := uint32(0)
	for _, n := range e.numbers {
		e.body = binary.AppendUvarint(e.body, uint64(n-next))
		next = n + 1
	}
	e.body = e.matcher.spell(e.body, e.fresh)

	if len(e.body) >= compressFrom {
		packed := Compress(append(make([]byte, 0, len(e.body)), formatCompressed), e.body[1:])
		if len(packed) < len(e.body) {
			return slices.Clone(packed), after, nil
		}
	}
	return slices.Clone(e.body), after, nil
}

// collect lists the pages that really changed, with both their versions.
func (e *encoding) collect(base Source, sum Checksum, c Changes) (Checksum, error) {
	written, err := writtenPages(e.numbers, base.Count(), c)
	if err != nil {
		return 0, err
	}
	e.numbers = written[:0]
	for _, n := range written {
		page := c.Pages[n]
		if page == nil {
			page = &zero
		}
		old, err := e.read.load(base, n)
		if err != nil {
			return 0, err
		}
		if old != &zero && *old == *page {
			continue
		}
		if len(e.numbers) == MaxChanged {
			return 0, ErrTooManyChanges
		}
		e.numbers, e.matcher.old, e.fresh = append(e.numbers, n), append(e.matcher.old, old), append(e.fresh, page)
		sum = sum.replace(n, old, page)
	}
	return sum, nil
}

// writtenPages appends, in order, the pages that c writes or adds to a database of count pages.
func writtenPages(dst []uint32, count uint32, c Changes) ([]uint32, error) {
	if c.Count > count && c.Count-count > MaxChanged {
		return nil, ErrTooManyChanges
	}
	for n := range c.Pages {
		if n >= c.Count {
			return nil, fmt.Errorf("page %d was written in a database of %d pages", n, c.Count)
		}
		if n < count {
			dst = append(dst, n)
		}
	}
	slices.Sort(dst)
	for n := count; n < c.Count; n++ {
		dst = append(dst, n)
	}
	return dst, nil
}

func (e *encoding) recycle() {
	large := len(e.numbers) > keepPages
	e.read.recycle()
	clear(e.matcher.old)
	clear(e.fresh)
	e.numbers, e.matcher.old, e.fresh = e.numbers[:0], e.matcher.old[:0], e.fresh[:0]
	if !large {
		encodings.Put(e)
	}
}
